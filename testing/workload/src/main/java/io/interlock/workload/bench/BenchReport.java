package io.interlock.workload.bench;

import io.interlock.client.ClusterFile;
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
 * @param killedLeader null without a leader kill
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
        ClusterFile.@Nullable Replica killedLeader,
        Safety safety,
        List<ProcessUsage> processes,
        @Nullable TimeBreakdown timeBreakdown) {
    /** Times from the scheduled send to the answer. {@code over250MsCount} includes {@code failureCount}. */
    public record Latency(
            long count,
            double p50Ms,
            double p99Ms,
            double p999Ms,
            double maxMs,
            long over250MsCount,
            long failureCount) {}

    /**
     * Latencies by the purpose of the request.
     *
     * @param all every measured request except empty entries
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
            Latency warmUp,
            double firstCommandMs,
            double longestGapMs) {}

    /** Achieved rates per second. {@code decisions} counts answered commands and dispatches. */
    public record Rates(double commands, double decisions, double deviceMovements, double updates) {}

    /**
     * The answers to the operators' commands and dispatches. A refusal with several reasons counts under each.
     *
     * @param voidedCount permits that were refused at dispatch
     * @param decisionCount all decisions, also those on held permits and emergency openings
     * @param undecidedCount the refusals among {@code decisionCount} whose every reason is a work limit
     */
    public record Outcomes(
            long permittedCount,
            long refusedCount,
            long dispatchedCount,
            long voidedCount,
            long decisionCount,
            long undecidedCount,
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
     */
    public record ReplicaLoad(
            double meanPermitCount,
            int maxPermitCount,
            double meanStaleStationCount,
            @Nullable Double longestRequestMs) {}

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
