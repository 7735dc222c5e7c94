package io.interlock.faultharness.checker;

import io.interlock.faultharness.recording.RecordedExchange;
import io.interlock.faultharness.recording.RecordedObservation;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** What the service said of itself over time: when it had a leader, and which stations it counted as fresh. */
final class ServiceHistory {
    /** A station that a sample found fresh stays so for this long, unless it loses its links. */
    private static final long LINK_SAMPLE_VALIDITY_NS =
            FieldHistory.MAX_READING_AGE_NS - TimeUnit.MILLISECONDS.toNanos(RecordedObservation.LinkSample.MAX_AGE_MS);

    private record Period(long startNs, long endNs) {}

    private final List<RecordedObservation.HealedFault> faults;
    private final List<RecordedObservation.GatewayChange> gatewayChanges;
    private final Map<Long, Period> leadershipsByTerm = new HashMap<>();
    private final NavigableMap<Long, RecordedObservation.LinkSample> samplesBySendTime = new TreeMap<>();
    private final NavigableMap<Long, RecordedObservation.LinkSample> samplesByReceiveTime = new TreeMap<>();

    ServiceHistory(ClientHistory clients) {
        faults = clients.listObservations(RecordedObservation.HealedFault.class);
        gatewayChanges = clients.listObservations(RecordedObservation.GatewayChange.class);
        for (RecordedExchange status : clients.listExchanges("GET", "/v1/status")) {
            if (status.reply().path("role").asText().equals("LEADER")
                    && status.reply().path("ready").asBoolean()) {
                leadershipsByTerm.merge(
                        status.reply().path("term").asLong(),
                        new Period(status.receiveNs(), status.sendNs()),
                        (first, second) -> new Period(
                                Math.min(first.startNs(), second.startNs()), Math.max(first.endNs(), second.endNs())));
            }
        }
        for (RecordedObservation.LinkSample sample : clients.listObservations(RecordedObservation.LinkSample.class)) {
            samplesBySendTime.put(sample.sendNs(), sample);
            samplesByReceiveTime.put(sample.receiveNs(), sample);
        }
    }

    /** Returns the part of an interval that leaders measured on their clocks, which excludes every jump of log time. */
    long computeLeaderTimeNs(long startNs, long endNs) {
        return leadershipsByTerm.values().stream()
                .mapToLong(period -> Math.max(0, Math.min(endNs, period.endNs()) - Math.max(startNs, period.startNs())))
                .sum();
    }

    /** Returns a test for the stations that were fresh just before and after {@code timed}, with no fault in between. */
    Predicate<String> findFreshStations(TimedDecision timed) {
        var before = samplesByReceiveTime.floorEntry(timed.earliestNs());
        var after = samplesBySendTime.ceilingEntry(timed.latestNs());
        if (before == null || after == null) {
            return station -> false;
        }
        long startNs = before.getValue().sendNs();
        long endNs = after.getValue().receiveNs();
        boolean areSamplesValid = endNs - startNs <= LINK_SAMPLE_VALIDITY_NS
                && listFaults(startNs, endNs).isEmpty();
        return station -> areSamplesValid
                && !before.getValue().lateStations().contains(station)
                && !after.getValue().lateStations().contains(station);
    }

    /** Returns the samples that were sent between the two times and found {@code station} fresh, oldest first. */
    Stream<RecordedObservation.LinkSample> listFreshSamples(String station, long startNs, long endNs) {
        return samplesBySendTime.subMap(startNs, endNs).values().stream()
                .filter(sample -> !sample.lateStations().contains(station));
    }

    /** Returns whether one leader followed {@code station} through one gateway, fresh and without a fault, between the two times. */
    boolean isStreamUninterrupted(String station, long startNs, long endNs) {
        var first = samplesByReceiveTime.floorEntry(startNs);
        if (first == null
                || !listFaults(startNs, endNs).isEmpty()
                || leadershipsByTerm.values().stream()
                        .noneMatch(period -> period.startNs() <= startNs && endNs <= period.endNs())
                || hasGatewayChange(station, startNs, endNs)) {
            return false;
        }
        long previousSendNs = first.getValue().sendNs();
        for (RecordedObservation.LinkSample sample :
                samplesBySendTime.tailMap(previousSendNs).values()) {
            if (sample.lateStations().contains(station)
                    || sample.receiveNs() - previousSendNs > LINK_SAMPLE_VALIDITY_NS) {
                return false;
            }
            if (sample.receiveNs() >= endNs) {
                return true;
            }
            previousSendNs = sample.sendNs();
        }
        return false;
    }

    /** Returns whether a sample between the two times showed another active gateway of {@code station}. */
    private boolean hasGatewayChange(String station, long startNs, long endNs) {
        return gatewayChanges.stream()
                .anyMatch(change ->
                        change.station().equals(station) && startNs <= change.sendNs() && change.sendNs() <= endNs);
    }

    /** Returns the last sample whose reply arrived before {@code timeNs}. */
    Optional<RecordedObservation.LinkSample> findLastSample(long timeNs) {
        return Optional.ofNullable(samplesByReceiveTime.lowerEntry(timeNs)).map(Map.Entry::getValue);
    }

    /** Returns whether no leader is known at {@code timeNs} that led at {@code startNs}, and another one led by {@code endNs}. */
    boolean hasNewLeader(long startNs, long timeNs, long endNs) {
        return leadershipsByTerm.values().stream()
                        .noneMatch(period -> period.startNs() <= startNs && timeNs <= period.endNs())
                && leadershipsByTerm.values().stream()
                        .anyMatch(period -> startNs < period.startNs() && period.startNs() <= endNs);
    }

    List<RecordedObservation.HealedFault> listFaults(long startNs, long endNs) {
        return faults.stream()
                .filter(fault -> fault.startNs() <= endNs && startNs <= fault.healedNs())
                .toList();
    }
}
