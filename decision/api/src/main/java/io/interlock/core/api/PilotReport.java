package io.interlock.core.api;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The results of shadow mode, over all the time that each station has spent in it. */
public record PilotReport(Row total, List<Row> stations) {
    /**
     * The results of one station, or of all.
     *
     * @param station null in the total
     * @param operations the observations other than {@code possibleTrips}
     * @param possibleTrips the observed breaker openings without a relayed command
     * @param unobservedCount the movements without an observation, because of a flood or an outage of all replicas
     * @param freshMs the part of {@code shadowMs} in which the readings counted
     * @param interruptionCount how often they stopped counting
     */
    public record Row(
            @Nullable String station,
            Tally operations,
            Tally possibleTrips,
            long unobservedCount,
            long shadowMs,
            long freshMs,
            long interruptionCount) {
        public double computeFreshPercent() {
            return shadowMs == 0 ? 0 : Math.floorDiv(10_000 * freshMs, shadowMs) / 100.0;
        }

        private Row addRow(Row other) {
            return new Row(
                    null,
                    operations.addTally(other.operations),
                    possibleTrips.addTally(other.possibleTrips),
                    unobservedCount + other.unobservedCount,
                    shadowMs + other.shadowMs,
                    freshMs + other.freshMs,
                    interruptionCount + other.interruptionCount);
        }
    }

    /**
     * Counts of observations.
     *
     * @param overridableCount the refused ones that two users could have overridden
     * @param refusedByRule a refusal counts once for each code among its reasons
     */
    public record Tally(
            long observedCount, long refusedCount, long overridableCount, Map<ReasonCode, Long> refusedByRule) {
        public static final Tally ZERO = new Tally(0, 0, 0, Map.of());

        public static Tally countObservation(Observation observation) {
            Map<ReasonCode, Long> counts = new TreeMap<>();
            observation.reasons().forEach(reason -> counts.put(reason.code(), 1L));
            boolean isRefused = observation.outcome() == Outcome.REFUSED;
            boolean isOverridable = isRefused && observation.reasons().stream().allMatch(Reason::allowsOverride);
            return new Tally(1, isRefused ? 1 : 0, isOverridable ? 1 : 0, counts);
        }

        public Tally addTally(Tally other) {
            Map<ReasonCode, Long> counts = new TreeMap<>(refusedByRule);
            other.refusedByRule.forEach((code, count) -> counts.merge(code, count, Long::sum));
            return new Tally(
                    observedCount + other.observedCount,
                    refusedCount + other.refusedCount,
                    overridableCount + other.overridableCount,
                    counts);
        }
    }

    public static PilotReport sumRows(List<Row> stations) {
        return new PilotReport(
                stations.stream().reduce(new Row(null, Tally.ZERO, Tally.ZERO, 0, 0, 0, 0), Row::addRow), stations);
    }
}
