package io.interlock.faultharness.checker;

import io.interlock.faultharness.grid.Grid;
import io.interlock.faultharness.recording.RecordedExchange;
import io.interlock.faultharness.recording.RecordedObservation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Checks that nothing crashes, that the service resumes after each fault, and that it does not refuse everything. */
record AvailabilityCheck(RunHistory run, Report report) {
    static final double MAX_RECOVERY_SECONDS = 5;
    /** A SCADA that reconnects interrogates its station, which takes this long on the slowest line. */
    private static final double SLOW_INTERROGATION_SECONDS = 8;

    /** The cache's age of 5 s, and 2 s for the next poll and its reply. */
    private static final double QUARANTINE_SECONDS = 7;

    private static final int PRINTED_GAP_COUNT = 5;

    void checkAvailability() {
        for (RecordedObservation.ProcessFailure failure :
                run.clients().listObservations(RecordedObservation.ProcessFailure.class)) {
            report.addCase(Promise.NO_CRASH, false, failure::description);
        }
        List<RecordedExchange> exchanges = run.clients().listObservations(RecordedExchange.class);
        exchanges.forEach(exchange -> report.addCase(
                Promise.NO_CRASH, exchange.status() < 500 || exchange.status() == 503, exchange::toString));
        report.addNote("Duration: %.0f s".formatted((run.clients().getEndNs() - run.startNs()) / 1e9));
        addCounts(
                "HTTP statuses (0 is no reply)", exchanges.stream().map(exchange -> String.valueOf(exchange.status())));
        checkProgress();
        // These decisions prove a quorum and fresh readings.
        List<TimedDecision> permits = run.clients().getTimedDecisions().stream()
                .filter(timed ->
                        timed.decision().isAccepted() && !timed.decision().isLoadBreakingOpening())
                .toList();
        checkRecovery(permits);
        describeGaps(permits);
    }

    private void checkProgress() {
        List<RecordedDecision> decisions = run.clients().getTimedDecisions().stream()
                .map(TimedDecision::decision)
                .toList();
        List<FieldHistory.Movement> movements = run.field().listMovements();
        addCounts("Decisions", decisions.stream().map(RecordedDecision::outcome));
        addCounts(
                "Reasons",
                decisions.stream()
                        .flatMap(decision -> decision.reasonCodes().stream().distinct()));
        addCounts(
                "Movements",
                movements.stream()
                        .map(movement -> (movement.isClose() ? "CLOSE " : "OPEN ")
                                + movement.device().kind()));
        for (Grid.Kind kind : List.of(Grid.Kind.BREAKER, Grid.Kind.DISCONNECTOR, Grid.Kind.EARTHING_SWITCH)) {
            if (run.grid().listPoints().stream().anyMatch(point -> point.kind() == kind)) {
                report.addCase(
                        Promise.PROGRESS,
                        movements.stream()
                                .anyMatch(movement ->
                                        movement.isClose() && movement.device().kind() == kind),
                        () -> "no " + kind + " was closed");
            }
        }
    }

    private void checkRecovery(List<TimedDecision> permits) {
        int silentStationCount = run.storm() == null ? 0 : run.storm().silentStationCount();
        List<RecordedExchange> freshStatuses = run.clients().listExchanges("GET", "/v1/status").stream()
                .filter(status -> status.reportsHealthyReplica(silentStationCount))
                .toList();
        List<Double> durations = new ArrayList<>();
        for (RecordedObservation.HealedFault fault :
                run.clients().listObservations(RecordedObservation.HealedFault.class)) {
            double permitSeconds = computeDelaySeconds(
                    fault,
                    permits.stream()
                            .filter(timed -> timed.earliestNs() > fault.healedNs())
                            .map(TimedDecision::latestNs));
            double freshSeconds = computeDelaySeconds(
                    fault,
                    freshStatuses.stream()
                            .filter(exchange -> exchange.sendNs() > fault.healedNs())
                            .map(RecordedExchange::receiveNs));
            Map<String, Double> limitsByStation = computeExtendedLimitsSeconds(fault);
            double otherFreshSeconds = Math.min(
                    freshSeconds, computeOtherFreshSeconds(fault, limitsByStation.keySet(), silentStationCount));
            long overdueCount = limitsByStation.entrySet().stream()
                    .filter(limit -> Math.min(freshSeconds, computeStationFreshSeconds(fault, limit.getKey()))
                            > limit.getValue())
                    .count();
            durations.add(Math.max(permitSeconds, otherFreshSeconds));
            report.addCase(
                    Promise.RECOVERY,
                    durations.getLast() <= MAX_RECOVERY_SECONDS
                            && overdueCount <= silentStationCount
                            && freshSeconds
                                    <= limitsByStation.values().stream().reduce(MAX_RECOVERY_SECONDS, Math::max),
                    () -> "after %s, a permit took %.1f s and fresh readings of all stations %.1f s"
                            .formatted(fault.description(), permitSeconds, freshSeconds));
        }
        if (!durations.isEmpty()) {
            Collections.sort(durations);
            report.addNote("Recovery after %d faults: median %.2f s, maximum %.2f s"
                    .formatted(durations.size(), durations.get(durations.size() / 2), durations.getLast()));
        }
    }

    /**
     * Returns the limits above {@link #MAX_RECOVERY_SECONDS}, by station and counted from the healing. A quarantine counts only from
     * the first poll of a new connection or from the RTU's signal of an overflow, which must itself come within the ordinary limit.
     */
    private Map<String, Double> computeExtendedLimitsSeconds(RecordedObservation.HealedFault fault) {
        Map<String, Double> limitsByStation = new HashMap<>();
        long deadlineNs = fault.healedNs() + (long) (MAX_RECOVERY_SECONDS * 1e9);
        for (String station : run.field().getCachingStations()) {
            Stream.concat(
                            run.field().listFirstPollTimesNs(station, fault.startNs(), deadlineNs).stream(),
                            run.field().listOverflowTimesNs(station, fault.startNs(), deadlineNs).stream())
                    .map(gapNs -> (gapNs - fault.healedNs()) / 1e9 + QUARANTINE_SECONDS)
                    .filter(limitSeconds -> limitSeconds > MAX_RECOVERY_SECONDS)
                    .forEach(limitSeconds -> limitsByStation.merge(station, limitSeconds, Math::max));
        }
        run.field()
                .getSlowInterrogationStations()
                .forEach(station -> limitsByStation.put(station, MAX_RECOVERY_SECONDS + SLOW_INTERROGATION_SECONDS));
        return limitsByStation;
    }

    private double computeStationFreshSeconds(RecordedObservation.HealedFault fault, String station) {
        return computeDelaySeconds(
                fault,
                run.clients().listObservations(RecordedObservation.LinkSample.class).stream()
                        .filter(sample -> sample.sendNs() > fault.healedNs()
                                && !sample.staleStations().contains(station))
                        .map(RecordedObservation.LinkSample::receiveNs));
    }

    /** Returns when a replica was ready, and all stations were fresh except {@code slowStations}. */
    private double computeOtherFreshSeconds(
            RecordedObservation.HealedFault fault, Set<String> slowStations, int silentStationCount) {
        if (slowStations.isEmpty()) {
            return Double.POSITIVE_INFINITY;
        }
        return Math.max(
                computeDelaySeconds(
                        fault,
                        run.clients().listExchanges("GET", "/v1/status").stream()
                                .filter(status -> status.sendNs() > fault.healedNs()
                                        && status.reportsHealthyReplica(silentStationCount + slowStations.size()))
                                .map(RecordedExchange::receiveNs)),
                computeDelaySeconds(
                        fault,
                        run.clients().listObservations(RecordedObservation.LinkSample.class).stream()
                                .filter(sample -> sample.sendNs() > fault.healedNs()
                                        && sample.staleStations().stream()
                                                        .filter(station -> !slowStations.contains(station))
                                                        .count()
                                                <= silentStationCount)
                                .map(RecordedObservation.LinkSample::receiveNs)));
    }

    private static double computeDelaySeconds(RecordedObservation.HealedFault fault, Stream<Long> timesNs) {
        return timesNs.mapToDouble(timeNs -> (timeNs - fault.healedNs()) / 1e9)
                .min()
                .orElse(Double.POSITIVE_INFINITY);
    }

    /** The reader of an attached run compares these gaps with the faults that the harness does not know. */
    private void describeGaps(List<TimedDecision> permits) {
        double[] seconds = permits.stream()
                .mapToDouble(timed -> (timed.latestNs() - run.startNs()) / 1e9)
                .toArray();
        report.addNote("Longest times without a permit: "
                + IntStream.range(1, seconds.length)
                        .boxed()
                        .sorted(Comparator.comparingDouble(index -> seconds[index - 1] - seconds[index]))
                        .limit(PRINTED_GAP_COUNT)
                        .map(index -> "%.1f s from second %.0f"
                                .formatted(seconds[index] - seconds[index - 1], seconds[index - 1]))
                        .toList());
    }

    private void addCounts(String title, Stream<String> keys) {
        report.addNote(
                title + ": " + keys.collect(Collectors.groupingBy(key -> key, TreeMap::new, Collectors.counting())));
    }
}
