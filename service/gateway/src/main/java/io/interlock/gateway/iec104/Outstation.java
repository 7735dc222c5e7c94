package io.interlock.gateway.iec104;

import static java.util.Objects.requireNonNullElse;

import io.interlock.core.InvalidInputException;
import io.interlock.iec104.link.LinkParameters;
import io.interlock.iec104.pointlist.PointList;
import io.interlock.iec104.pointlist.PointList.PointAddress;
import io.interlock.iec104.pointlist.PointType;
import io.interlock.transport.DialOptions;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The stations at one socket address, which share a connection. The constructor rejects stations that cannot.
 *
 * @param defaultLink applies unless the stations have their own {@code link}
 */
public record Outstation(List<ConfiguredStation> stations, LinkParameters defaultLink) {
    private static final int MIN_RETRANSMISSION_MS = 1_000;

    public Outstation {
        Map<Integer, Iec104Station> settingsByCommonAddress = new HashMap<>();
        for (ConfiguredStation station : stations) {
            checkConnectionSettings(new StationPair(stations.getFirst().settings(), station.settings()), defaultLink);
            for (int commonAddress : station.listCommonAddresses()) {
                checkPollSettings(new StationPair(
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

    private record StationPair(Iec104Station first, Iec104Station second) {
        void requireEqual(String setting, Function<Iec104Station, Object> getter) {
            if (!getter.apply(first).equals(getter.apply(second))) {
                throw createError(", but differ in " + setting);
            }
        }

        InvalidInputException createError(String suffix) {
            return new InvalidInputException("stations '" + first.station() + "' and '" + second.station()
                    + "' share the address " + first.address() + suffix);
        }
    }

    private record ObjectOwner(Iec104Station station, PointAddress point) {}

    /** Returns the settings of the first station. Those that concern the connection are equal for all. */
    public Iec104Station getSettings() {
        return stations.getFirst().settings();
    }

    public LinkParameters getLinkParameters() {
        return requireNonNullElse(getSettings().link(), defaultLink);
    }

    /** A command frame is sent by its deadline, so it must not be retransmitted for longer than {@code maxCommandDelayMs}. */
    public DialOptions createDialOptions() {
        Iec104Station settings = getSettings();
        int maxCommandDelayMs = stations.stream()
                .mapToInt(station -> station.settings().getMaxCommandDelayMs())
                .min()
                .orElseThrow();
        return new DialOptions(
                getLinkParameters().t0Seconds() * 1_000,
                // The last fifth is left for the transit and the station.
                Math.max(MIN_RETRANSMISSION_MS, maxCommandDelayMs * 4 / 5),
                settings.allowsTls12(),
                settings.listCipherSuites(),
                settings.certificate());
    }

    public List<String> listProxyAddresses() {
        return stations.stream()
                .flatMap(station -> Stream.ofNullable(station.settings().proxyAddress()))
                .distinct()
                .toList();
    }

    public List<String> listStationIds() {
        return stations.stream().map(ConfiguredStation::getId).toList();
    }

    private static void checkConnectionSettings(StationPair pair, LinkParameters defaultLink) {
        pair.requireEqual("plaintext", Iec104Station::plaintext);
        pair.requireEqual("minTlsVersion", Iec104Station::allowsTls12);
        pair.requireEqual("cipherSuites", Iec104Station::listCipherSuites);
        pair.requireEqual("certificate", settings -> Optional.ofNullable(settings.certificate()));
        pair.requireEqual("link", settings -> requireNonNullElse(settings.link(), defaultLink));
        pair.requireEqual("singleActiveConnection", Iec104Station::usesSingleActiveConnection);
        pair.requireEqual(
                "eventQueue",
                settings -> List.of(
                        settings.getProfile().eventQueue(),
                        settings.getProfile().allowsHandover()));
        pair.requireEqual("maxCacheAgeMs", settings -> settings.getProfile().maxCacheAgeMs());
    }

    /** One poll serves all stations with the same common address. */
    private static void checkPollSettings(StationPair pair) {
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
            throw new StationPair(first.station(), second.station())
                    .createError(", common address " + first.point().commonAddress() + " and object address " + address
                            + " (points '" + first.point().point() + "' and '"
                            + second.point().point() + "')");
        }
    }
}
