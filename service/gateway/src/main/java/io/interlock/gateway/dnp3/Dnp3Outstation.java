package io.interlock.gateway.dnp3;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.interlock.dnp3.application.InputValue;
import io.interlock.dnp3.master.MasterRequest;
import io.interlock.dnp3.pointlist.Dnp3Point;
import io.interlock.dnp3.pointlist.Dnp3PointList;
import io.interlock.gateway.driver.DialedOutstation;
import io.interlock.gateway.driver.LinkTimeouts;
import io.interlock.gateway.driver.PollSchedule;
import io.interlock.gateway.driver.StationPair;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** The DNP3 stations at one socket address, which share a connection. The constructor rejects stations that cannot. */
public record Dnp3Outstation(List<ConfiguredDnp3Station> stations) implements DialedOutstation {
    private static final int CONNECT_TIMEOUT_MS = 30_000;

    /** An owner whose lease has expired can send one more poll, at most this much later. */
    private static final long MAX_POLL_INTERVAL_NS = MILLISECONDS.toNanos(1_500);

    public Dnp3Outstation {
        Map<Integer, Dnp3Station> settingsByAddress = new HashMap<>();
        Map<String, Dnp3Station> ownersByIndex = new HashMap<>();
        for (ConfiguredDnp3Station station : stations) {
            Dnp3Station settings = station.settings();
            checkConnectionSettings(new StationPair<>(stations.getFirst().settings(), settings));
            for (int address : station.listOutstationAddresses()) {
                checkAssociationSettings(
                        new StationPair<>(settingsByAddress.computeIfAbsent(address, absent -> settings), settings));
            }
            for (Dnp3Point point : station.points()) {
                for (String index : point.describeIndexes()) {
                    Dnp3Station owner = ownersByIndex.putIfAbsent(index, settings);
                    if (owner != null) {
                        throw new StationPair<>(owner, settings)
                                .createError(" and " + index + " (point '" + point.point() + "')");
                    }
                }
            }
        }
        stations.stream()
                .flatMap(station -> station.points().stream())
                .collect(Collectors.groupingBy(Dnp3Point::outstationAddress))
                .values()
                .forEach(Dnp3PointList::checkPassThroughRows);
    }

    @Override
    public Dnp3Station getSettings() {
        return stations.getFirst().settings();
    }

    @Override
    public int getConnectTimeoutMs() {
        return CONNECT_TIMEOUT_MS;
    }

    /** An outstation keeps the events of a response from other connections until its confirmation times out. */
    @Override
    public LinkTimeouts getLinkTimeouts() {
        return new LinkTimeouts(
                getSettings().resolveConfirmTimeoutNs(), MAX_POLL_INTERVAL_NS, PollSchedule.TIMEOUT_NS, false);
    }

    public List<Integer> listOutstationAddresses() {
        return stations.stream()
                .flatMap(station -> station.listOutstationAddresses().stream())
                .distinct()
                .toList();
    }

    /** Returns the settings of the first station with a row at {@code outstationAddress}. Those of the association are equal for all. */
    public Dnp3Station getAssociationSettings(int outstationAddress) {
        return stations.stream()
                .filter(station -> station.listOutstationAddresses().contains(outstationAddress))
                .findFirst()
                .orElseThrow()
                .settings();
    }

    /** Returns the request that reads the events and then the inputs of {@code outstationAddress}. */
    public MasterRequest createPoll(int outstationAddress) {
        if (!getAssociationSettings(outstationAddress).readsRanges()) {
            return MasterRequest.INTEGRITY_POLL;
        }
        Map<InputValue.Kind, IntSummaryStatistics> indexesByKind = new EnumMap<>(InputValue.Kind.class);
        stations.stream()
                .flatMap(station -> station.listModelPoints().stream())
                .filter(point -> point.outstationAddress() == outstationAddress)
                .forEach(point -> point.listMonitoredAddresses()
                        .forEach(indexesByKind.computeIfAbsent(
                                point.type().getInputKind(), kind -> new IntSummaryStatistics())::accept));
        return MasterRequest.createRangePoll(indexesByKind.entrySet().stream()
                .map(entry -> MasterRequest.createRange(
                        entry.getKey(),
                        entry.getValue().getMin(),
                        entry.getValue().getMax()))
                .toList());
    }

    private static void checkConnectionSettings(StationPair<Dnp3Station> pair) {
        pair.requireSameConnection();
        pair.requireEqual("responseTimeoutMs", Dnp3Station::resolveResponseTimeoutNs);
        pair.requireEqual("confirmTimeoutMs", Dnp3Station::resolveConfirmTimeoutNs);
        pair.requireEqual("halfDuplex", Dnp3Station::usesHalfDuplex);
    }

    private static void checkAssociationSettings(StationPair<Dnp3Station> pair) {
        pair.requireEqual("masterAddress", Dnp3Station::resolveMasterAddress);
        pair.requireEqual("interrogationIntervalMs", settings -> settings.getInterrogationIntervalNs(0));
        pair.requireEqual("readRanges", Dnp3Station::readsRanges);
        pair.requireEqual("timeZone", Dnp3Station::getZone);
        pair.requireEqual("shadow", Dnp3Station::isShadow);
        pair.requireEqual("relayedFunctions", settings -> String.valueOf(settings.relayedFunctions()));
        pair.requireEqual("clockSync", Dnp3Station::setsClock);
    }
}
