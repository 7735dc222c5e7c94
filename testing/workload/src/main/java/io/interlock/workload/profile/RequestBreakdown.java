package io.interlock.workload.profile;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.interlock.protocol.http.ReplicaProfile.Trace;
import io.interlock.protocol.http.RequestPhase;
import io.interlock.workload.operator.TimedExchange;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The latency of one request, divided among {@link #PHASE_NAMES}. It compares durations only, so hosts need no common clock. */
final class RequestBreakdown {
    /**
     * The generator's delay after the scheduled time; the time outside the replicas, in the client, the network and
     * earlier attempts; and the phases of the replicas.
     */
    static final List<String> PHASE_NAMES = Stream.concat(
                    Stream.of("generator", "client"),
                    Stream.of(RequestPhase.values()).map(phase -> phase.name().toLowerCase(Locale.ROOT)))
            .toList();

    private static final int GENERATOR_INDEX = 0;
    private static final int CLIENT_INDEX = 1;
    private static final int FIRST_REPLICA_INDEX = 2;

    private final long[] durationsUs = new long[PHASE_NAMES.size()];
    private final long latencyUs;
    private long collectorPauseUs;
    private boolean hasLeaderChange;

    /** A trace, and the replica on whose clock it ended. */
    record LocatedTrace(ReplicaTimeline replica, Trace trace) {}

    private RequestBreakdown(long latencyUs) {
        this.latencyUs = latencyUs;
    }

    /**
     * Returns null if {@code traces} lack the attempt that was answered. That is the longest one that fits into the
     * client's time: a longer one was abandoned, and a shorter one is a later copy that waited for the same commit.
     */
    static @Nullable RequestBreakdown divideLatency(TimedExchange exchange, List<LocatedTrace> traces) {
        long callUs = NANOSECONDS.toMicros(exchange.answerTimeNs() - exchange.sendTimeNs());
        LocatedTrace received = findLongestTrace(traces, false, callUs);
        if (received == null) {
            return null;
        }
        RequestBreakdown breakdown =
                new RequestBreakdown(NANOSECONDS.toMicros(exchange.answerTimeNs() - exchange.scheduledTimeNs()));
        breakdown.durationsUs[GENERATOR_INDEX] = breakdown.latencyUs - callUs;
        breakdown.durationsUs[CLIENT_INDEX] = callUs;
        breakdown.addTrace(received, CLIENT_INDEX, callUs);
        int routingIndex = FIRST_REPLICA_INDEX + RequestPhase.ROUTING.ordinal();
        LocatedTrace forwarded = findLongestTrace(traces, true, breakdown.durationsUs[routingIndex]);
        if (forwarded != null) {
            breakdown.addTrace(forwarded, routingIndex, callUs);
        }
        return breakdown;
    }

    long getLatencyUs() {
        return latencyUs;
    }

    long getDurationUs(int phaseIndex) {
        return durationsUs[phaseIndex];
    }

    String findLongestPhase() {
        return PHASE_NAMES.get(IntStream.range(0, durationsUs.length)
                .boxed()
                .max(Comparator.comparingLong(index -> durationsUs[index]))
                .orElseThrow());
    }

    Map<String, Double> listLongPhasesMs() {
        Map<String, Double> durationsMs = IntStream.range(0, durationsUs.length)
                .filter(index -> durationsUs[index] >= latencyUs / 10)
                .boxed()
                .collect(Collectors.toMap(PHASE_NAMES::get, index -> durationsUs[index] / 1000.0));
        return Distributions.sortByDescendingValue(durationsMs);
    }

    long getCollectorPauseUs() {
        return collectorPauseUs;
    }

    boolean hasLeaderChange() {
        return hasLeaderChange;
    }

    /** A replica writes its response before it ends the trace, so the time of replying may exceed {@code limitUs}. */
    private static @Nullable LocatedTrace findLongestTrace(
            List<LocatedTrace> traces, boolean isForwarded, long limitUs) {
        return traces.stream()
                .filter(located -> located.trace().isForwarded() == isForwarded
                        && located.trace().phases().stream()
                                        .filter(time -> time.phase() != RequestPhase.REPLYING)
                                        .mapToLong(time -> time.durationUs())
                                        .sum()
                                <= limitUs)
                .max(Comparator.comparingLong(located -> located.trace().sumDurationsUs()))
                .orElse(null);
    }

    /** Moves time from the phase at {@code outerIndex} to those of {@code located}. */
    private void addTrace(LocatedTrace located, int outerIndex, long callUs) {
        Trace trace = located.trace();
        trace.phases().forEach(time -> {
            long durationUs = Math.min(time.durationUs(), durationsUs[outerIndex]);
            durationsUs[outerIndex] -= durationUs;
            durationsUs[FIRST_REPLICA_INDEX + time.phase().ordinal()] += durationUs;
        });
        // The interval starts before the trace, because a paused replica reads no header.
        long startUs = trace.endUs() - callUs;
        collectorPauseUs = Math.max(collectorPauseUs, located.replica().sumPausesUs(startUs, trace.endUs()));
        hasLeaderChange |= located.replica().hasLeaderChange(startUs, trace.endUs());
    }
}
