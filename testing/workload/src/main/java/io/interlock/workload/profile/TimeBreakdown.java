package io.interlock.workload.profile;

import java.util.List;
import java.util.Map;

/**
 * Where the time of one run went. It covers the answered requests that were scheduled during the measurement.
 *
 * @param operators every request except empty entries and those of bursts
 */
public record TimeBreakdown(Limit limit, Requests operators, Requests bursts, List<ReplicaUsage> replicas) {
    /** The percentiles of one duration. */
    public record Distribution(double meanMs, double p50Ms, double p90Ms, double p99Ms, double p999Ms, double maxMs) {}

    /**
     * The least time of a logged request on these hosts, measured after the load has ended.
     *
     * @param clientRoundTripMs the median time of an HTTP request that the leader answers at once
     * @param peerRoundTripMs the shortest round trip of a follower that completes the leader's majority
     * @param syncMs the median time that a replica takes to write and sync its log
     * @param emptyEntry requests that decide nothing, one at a time
     */
    public record Limit(double clientRoundTripMs, double peerRoundTripMs, double syncMs, Distribution emptyEntry) {
        public double sumMs() {
            return clientRoundTripMs + peerRoundTripMs + syncMs;
        }
    }

    /**
     * The phases of one group of requests.
     *
     * @param untracedCount requests without a trace from any replica, which count only toward {@code total}
     * @param phases in their order; a request that skips a phase counts as 0
     * @param peaks the slowest request of each of the slowest seconds, in the order of time
     */
    public record Requests(
            long count,
            long untracedCount,
            Distribution total,
            Map<String, Distribution> phases,
            Slowest slowest,
            List<Peak> peaks) {}

    /**
     * One traced request.
     *
     * @param scheduledMs from the start of the measurement
     * @param phasesMs the phases that took a tenth of its time or more, the longest first
     */
    public record Peak(long scheduledMs, String purpose, double latencyMs, Map<String, Double> phasesMs) {}

    /**
     * The slowest 1% of the traced requests.
     *
     * @param countsByLongestPhase the most frequent first
     * @param collectorPauseCount those that spent a quarter of their time or more in a replica's collector pauses
     * @param leaderChangeCount those during which the leader changed
     */
    public record Slowest(
            long count,
            double minMs,
            Map<String, Long> countsByLongestPhase,
            long collectorPauseCount,
            long leaderChangeCount) {}

    /**
     * How one replica spent the measurement, or the part of it in which it responded.
     *
     * @param leaderPercent the share of that time in which it led
     * @param waitingCores the mean number of threads that waited for a core
     * @param logWritePercent the share of the time in which it wrote and synced its log
     * @param coresByThread the busiest first
     */
    public record ReplicaUsage(
            String id,
            double seconds,
            double leaderPercent,
            double cpuSeconds,
            double waitingCores,
            long residentMiB,
            long peakResidentMiB,
            double collectorPausePercent,
            double longestCollectorPauseMs,
            double logWritePercent,
            Distribution logWrite,
            StateThreadUsage stateThread,
            Map<String, Double> coresByThread) {}

    /** Shares of the elapsed time. For the rest, the thread was idle, paused by the collector, or blocked. */
    public record StateThreadUsage(
            double computingPercent, double kernelPercent, double runQueuePercent, long diskKiB) {}
}
