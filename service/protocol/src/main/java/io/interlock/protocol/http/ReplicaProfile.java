package io.interlock.protocol.http;

import java.util.List;

/**
 * The reply of {@code GET /v1/profile}: where one replica has spent its time. Times are on its own monotonic clock.
 *
 * @param uptimeUs the current time
 * @param cursor the {@code after} of the next call
 * @param traces the logged requests that have ended since the given cursor
 * @param spans the other timed events since the given cursor
 * @param threads the totals since the start of the process; empty except on Linux
 */
public record ReplicaProfile(
        long uptimeUs,
        long cursor,
        boolean isLeader,
        List<Trace> traces,
        List<Span> spans,
        List<ThreadUsage> threads,
        long residentBytes,
        long peakResidentBytes) {
    /**
     * The phases of one request on this replica.
     *
     * @param isForwarded whether another replica received the request
     */
    public record Trace(String requestId, boolean isForwarded, long endUs, List<PhaseTime> phases) {
        public long sumDurationsUs() {
            return phases.stream().mapToLong(PhaseTime::durationUs).sum();
        }
    }

    /** The total time of a request in one phase. */
    public record PhaseTime(RequestPhase phase, long durationUs) {}

    /** An event that is not a request. */
    public record Span(SpanKind kind, long endUs, long durationUs) {}

    /** What a {@link Span} measures. */
    public enum SpanKind {
        /** The garbage collector stopped all threads. */
        COLLECTOR_PAUSE,
        /** The replica lost its leader, or learned of a new one. It has no duration. */
        LEADER_CHANGE,
        /** Writing and syncing one batch of the log. */
        LOG_WRITE,
        /** A round trip between the state threads of this replica and the leader. */
        PEER_ROUND_TRIP
    }

    /**
     * The use of the threads whose names differ only in their numbers.
     *
     * @param kernelUs the part of {@code cpuUs} in system calls, which is mostly sending and receiving
     * @param runQueueUs the time spent waiting for a core
     * @param diskBytes the bytes read from and written to storage
     */
    public record ThreadUsage(String name, long cpuUs, long kernelUs, long runQueueUs, long diskBytes) {
        public ThreadUsage add(ThreadUsage other) {
            return new ThreadUsage(
                    name,
                    cpuUs + other.cpuUs,
                    kernelUs + other.kernelUs,
                    runQueueUs + other.runQueueUs,
                    diskBytes + other.diskBytes);
        }

        public ThreadUsage subtract(ThreadUsage other) {
            return add(new ThreadUsage(name, -other.cpuUs, -other.kernelUs, -other.runQueueUs, -other.diskBytes));
        }
    }
}
