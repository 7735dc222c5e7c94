package io.interlock.gateway.iec104;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.interlock.gateway.driver.DialedOutstation;
import io.interlock.gateway.driver.LinkTimeouts;
import io.interlock.gateway.driver.StationPair;
import io.interlock.iec104.link.LinkParameters;
import io.interlock.iec104.pointlist.PointList;
import io.interlock.iec104.pointlist.PointList.PointAddress;
import io.interlock.iec104.pointlist.PointType;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The stations at one socket address, which share a connection. The constructor rejects stations that cannot.
 *
 * @param defaultLink applies unless the stations have their own {@code link}
 */
public record Outstation(List<ConfiguredStation> stations, LinkParameters defaultLink) implements DialedOutstation {
    public Outstation {
        Map<Integer, Iec104Station> settingsByCommonAddress = new HashMap<>();
        for (ConfiguredStation station : stations) {
            StationPair<Iec104Station> pair =
                    new StationPair<>(stations.getFirst().settings(), station.settings());
            pair.requireSameConnection();
            pair.requireEqual("link", settings -> requireNonNullElse(settings.link(), defaultLink));
            for (int commonAddress : station.listCommonAddresses()) {
                checkPollSettings(new StationPair<>(
                        settingsByCommonAddress.computeIfAbsent(commonAddress, key -> station.settings()),
                        station.settings()));
            }
        }
        if (stations.size() > 1) {
            checkObjectAddresses(stations);
            stations.stream()
                    .flatMap(station -> station.points().stream())
                    .collect(Collectors.groupingBy(PointAddress::commonAddress))
                    .values()
                    .forEach(PointList::checkPassThroughRows);
        }
    }

    private record ObjectOwner(Iec104Station station, PointAddress point) {}

    @Override
    public Iec104Station getSettings() {
        return stations.getFirst().settings();
    }

    public LinkParameters getLinkParameters() {
        return requireNonNullElse(getSettings().link(), defaultLink);
    }

    @Override
    public int getConnectTimeoutMs() {
        return getLinkParameters().t0Seconds() * 1_000;
    }

    @Override
    public LinkTimeouts getLinkTimeouts() {
        LinkParameters link = getLinkParameters();
        return new LinkTimeouts(
                SECONDS.toNanos(link.t1Seconds()),
                SECONDS.toNanos(link.t3Seconds()),
                SECONDS.toNanos(link.t2Seconds()),
                link.w() > 1);
    }

    /** One poll serves all stations with the same common address. */
    private static void checkPollSettings(StationPair<Iec104Station> pair) {
        pair.requireEqual("interrogationGroup", Iec104Station::getInterrogationQualifier);
        pair.requireEqual("interrogationTermination", Iec104Station::expectsInterrogationTermination);
        pair.requireEqual(
                "interrogationIntervalMs", settings -> requireNonNullElse(settings.interrogationIntervalMs(), 0));
        pair.requireEqual("originatorAddress", Iec104Station::getOriginatorAddress);
        pair.requireEqual("mirrorsOriginator", Iec104Station::hasMirroredOriginator);
        pair.requireEqual("readMissingPoints", Iec104Station::readsMissingPoints);
    }

    private static void checkObjectAddresses(List<ConfiguredStation> stations) {
        Map<List<Integer>, ObjectOwner> ownersByAddress = new HashMap<>();
        for (ConfiguredStation station : stations) {
            for (PointAddress point : station.points()) {
                ObjectOwner owner = new ObjectOwner(station.settings(), point);
                Stream.concat(point.listMonitoredAddresses().stream(), point.listCommandAddresses().stream())
                        .forEach(address -> checkSameOwner(
                                ownersByAddress.computeIfAbsent(List.of(point.commonAddress(), address), key -> owner),
                                owner,
                                address));
            }
        }
    }

    /** Stations may share an overflow signal, because they share the outstation's event buffer. */
    private static void checkSameOwner(ObjectOwner first, ObjectOwner second, int address) {
        boolean isOverflowSignal =
                first.point().type() == PointType.OVERFLOW && second.point().type() == PointType.OVERFLOW;
        if (!first.station().equals(second.station()) && !isOverflowSignal) {
            throw new StationPair<>(first.station(), second.station())
                    .createError(", common address " + first.point().commonAddress() + " and object address " + address
                            + " (points '" + first.point().point() + "' and '"
                            + second.point().point() + "')");
        }
    }
}
