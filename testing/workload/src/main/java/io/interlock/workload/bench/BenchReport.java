package io.interlock.workload.bench;

import io.interlock.protocol.simulator.ControlMessages.Accident;
import io.interlock.protocol.simulator.ControlMessages.GridSummary;
import io.interlock.workload.profile.TimeBreakdown;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The result of one run, and the output of {@code bench --json}.
 *
 * @param gridAfterScenarios null without a scenario of the simulator
 * @param consoles null without that traffic
 * @param outstandingPermitCount as of the end of the run
 * @param timeBreakdown null if the replicas have no {@code /v1/profile}
 */
public record BenchReport(
        BenchSettings settings,
        int stationCount,
        @Nullable GridSummary gridAfterScenarios,
        Latencies latency,
        Rates rates,
        Outcomes outcomes,
        Openings emergencyOpenings,
        int outstandingPermitCount,
        ReplicaLoad replicaLoad,
        List<Episode> episodes,
        @Nullable Consoles consoles,
        Safety safety,
        List<ProcessUsage> processes,
        @Nullable TimeBreakdown timeBreakdown) {
    /**
     * Times from the scheduled send to the answer.
     *
     * @param over250MsCount includes {@code failureCount}
     * @param missCount the requests that were late, failed or got an undecided refusal
     */
    public record Latency(
            long count,
            double p50Ms,
            double p99Ms,
            double p999Ms,
            double maxMs,
            long over250MsCount,
            long failureCount,
            long undecidedCount,
            long missCount) {}

    /**
     * Latencies by the purpose of the request.
     *
     * @param all every measured request except empty entries and those of bursts
     * @param firstCommandMs the latency of the earliest command of the run
     * @param longestGapMs the longest time in which a request was waiting and none was answered
     */
    public record Latencies(
            Latency all,
            Latency request,
            Latency dispatch,
            Latency emptyEntry,
            Latency cancellation,
            Latency heldPermit,
            Latency emergencyOpening,
            Latency override,
            Latency tag,
            Latency reclosing,
            Latency burst,
            Latency burstCancellation,
            Latency warmUp,
            double firstCommandMs,
            double longestGapMs) {}

    /**
     * A fault or another event, with the operators' latency during it and the two seconds after it.
     *
     * @param replicaId the leader that a fault hit
     * @param startMs from the start of the measurement
     * @param error why the event failed, or null
     */
    public record Episode(
            String name,
            @Nullable String replicaId,
            long startMs,
            long durationMs,
            @Nullable String error,
            Latency latency) {}

    /**
     * What the open consoles observed.
     *
     * @param streamFailureCount how often an event stream was refused, ended or timed out
     * @param longestStreamSilenceMs the longest time for which a console received nothing
     */
    public record Consoles(
            int count,
            Map<String, Latency> reads,
            Map<String, Long> failuresByStatus,
            long streamBytes,
            long streamFailureCount,
            long longestStreamSilenceMs) {}

    /** Achieved rates per second. {@code decisions} counts answered commands and dispatches. */
    public record Rates(double commands, double decisions, double deviceMovements, double updates) {}

    /**
     * The answers to the operators' commands and dispatches. A refusal with several reasons counts under each.
     *
     * @param voidedCount permits that were refused at dispatch
     * @param decisionCount all decisions, also those on held permits, emergency openings, reclosings and bursts
     * @param undecidedCount the refusals among {@code decisionCount} whose every reason is a work limit
     */
    public record Outcomes(
            long permittedCount,
            long refusedCount,
            long dispatchedCount,
            long voidedCount,
            long decisionCount,
            long undecidedCount,
            Map<String, Long> burstOutcomes,
            long commandCountOfTenBusiestStations,
            Map<String, Long> refusalsByReason,
            Map<String, Long> voidedPermitsByReason,
            Map<String, Long> failuresByStatus) {}

    /**
     * Emergency openings, each counted once however often it was repeated.
     *
     * @param overriddenCount the part of {@code dispatchedCount} that needed an override
     * @param blockedCount those refused at least once for a reason that is not overridable, a tag or the position
     * @param longestBlockedMs the longest time from the first request for an opening to its last such refusal
     */
    public record Openings(
            long count,
            long dispatchedCount,
            long overriddenCount,
            long blockedCount,
            Map<String, Long> blockedByReason,
            long longestBlockedMs) {}

    /**
     * Samples of the replicas during the measurement.
     *
     * @param longestRequestMs the longest time of one request on a leader's state thread, or null if no replica told
     *     it. A replica keeps its maximum for some minutes, so this includes the warm-up.
     * @param electionCount the terms that began, whether a leader was elected in them or not
     * @param electionCountsByCause from {@code interlock_elections_total}
     */
    public record ReplicaLoad(
            double meanPermitCount,
            int maxPermitCount,
            double meanStaleStationCount,
            @Nullable Double longestRequestMs,
            long electionCount,
            Map<String, Long> electionCountsByCause) {}

    /**
     * Accidents include the warm-up. Mismatches are those of the replicas that responded, since their start.
     *
     * @param tripAccidentCount accidents that a trip after the dispatch caused; not part of {@code accidentCount}
     */
    public record Safety(
            long accidentCount,
            long tripAccidentCount,
            List<Accident> latestAccidents,
            long verificationMismatchCount,
            int respondingReplicaCount) {
        public boolean hasViolation() {
            return accidentCount > 0 || verificationMismatchCount > 0;
        }
    }

    /** Memory at the end of the run, and the mean CPU use during it. */
    public record ProcessUsage(String id, long residentMiB, long peakResidentMiB, double cores) {}
}
