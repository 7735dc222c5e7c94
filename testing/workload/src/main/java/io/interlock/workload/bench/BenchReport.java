package io.interlock.workload.bench;

import io.interlock.protocol.simulator.ControlMessages.Accident;
import io.interlock.protocol.simulator.ControlMessages.GridSummary;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The result of one run, and the output of {@code bench --json}.
 *
 * @param gridAfterScenarios null without a scenario
 * @param outstandingPermitCount as of the end of the run
 */
public record BenchReport(
        BenchSettings settings,
        int stationCount,
        @Nullable GridSummary gridAfterScenarios,
        Latencies latency,
        Rates rates,
        Outcomes outcomes,
        int outstandingPermitCount,
        Safety safety,
        List<ProcessUsage> processes) {
    /** Times from the scheduled send to the answer. {@code over250MsCount} includes {@code failureCount}. */
    public record Latency(
            long count,
            double p50Ms,
            double p99Ms,
            double p999Ms,
            double maxMs,
            long over250MsCount,
            long failureCount) {}

    /** {@code firstCommandMs} is the latency of the earliest command of the run. {@code longestGapMs} is the longest time in which a request was waiting and none was answered. */
    public record Latencies(
            Latency request,
            Latency dispatch,
            Latency emptyEntry,
            Latency cancellation,
            Latency heldPermit,
            Latency warmUp,
            double firstCommandMs,
            double longestGapMs) {}

    /** Achieved rates per second. {@code decisions} counts answered commands and dispatches. */
    public record Rates(double commands, double decisions, double deviceMovements, double updates) {}

    /** A refusal with several reasons counts under each. A voided permit is one that was refused at dispatch. */
    public record Outcomes(
            long permittedCount,
            long refusedCount,
            long dispatchedCount,
            long voidedCount,
            long commandCountOfTenBusiestStations,
            Map<String, Long> refusalsByReason,
            Map<String, Long> voidedPermitsByReason,
            Map<String, Long> failuresByStatus) {}

    /** Accidents include the warm-up. Mismatches are those of the replicas that responded, since their start. */
    public record Safety(
            long accidentCount,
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
