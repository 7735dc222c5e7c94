package io.interlock.workload.profile;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.interlock.protocol.http.ReplicaProfile;
import io.interlock.protocol.http.ReplicaProfile.Span;
import io.interlock.protocol.http.ReplicaProfile.SpanKind;
import io.interlock.protocol.http.ReplicaProfile.ThreadUsage;
import io.interlock.workload.profile.TimeBreakdown.ReplicaUsage;
import io.interlock.workload.profile.TimeBreakdown.StateThreadUsage;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** The successive profiles of one replica: its recent pauses and leader changes, and its use since {@link #resetUsage}. */
final class ReplicaTimeline {
    private static final long RETENTION_US = SECONDS.toMicros(60);
    private static final double MIN_LISTED_CORES = 0.005;
    private static final ThreadUsage NO_STATE_THREAD = new ThreadUsage("state", 0, 0, 0, 0);

    private final String id;
    private final Deque<Span> interruptions = new ArrayDeque<>();
    private final Map<SpanKind, Histogram> durationsUsByKind = new EnumMap<>(SpanKind.class);
    private final Map<String, ThreadUsage> usageByThread = new HashMap<>();
    private @Nullable ReplicaProfile latest;
    private long elapsedUs;
    private long leaderUs;

    ReplicaTimeline(String id) {
        this.id = id;
    }

    long getCursor() {
        return latest == null ? 0 : latest.cursor();
    }

    void addProfile(ReplicaProfile profile) {
        // The counters and the clock of a restarted replica begin again.
        if (latest != null && profile.uptimeUs() >= latest.uptimeUs()) {
            addUsage(latest, profile);
        } else {
            interruptions.clear();
        }
        latest = profile;
        profile.spans().stream()
                .filter(span -> span.kind() == SpanKind.COLLECTOR_PAUSE || span.kind() == SpanKind.LEADER_CHANGE)
                .forEach(interruptions::add);
        interruptions.removeIf(span -> profile.uptimeUs() - span.endUs() > RETENTION_US);
    }

    long sumPausesUs(long startUs, long endUs) {
        return findSpans(SpanKind.COLLECTOR_PAUSE, startUs, endUs)
                .mapToLong(span -> Math.min(endUs, span.endUs()) - Math.max(startUs, span.endUs() - span.durationUs()))
                .sum();
    }

    boolean hasLeaderChange(long startUs, long endUs) {
        return findSpans(SpanKind.LEADER_CHANGE, startUs, endUs).findAny().isPresent();
    }

    void resetUsage() {
        durationsUsByKind.clear();
        usageByThread.clear();
        elapsedUs = 0;
        leaderUs = 0;
    }

    Histogram getDurationsUs(SpanKind kind) {
        return durationsUsByKind.computeIfAbsent(kind, unused -> Distributions.createHistogram());
    }

    /** Returns null if fewer than two profiles bound the interval. */
    @Nullable
    ReplicaUsage summarizeUsage() {
        if (latest == null || elapsedUs == 0) {
            return null;
        }
        Map<String, Double> coresByThread = new HashMap<>();
        usageByThread.forEach((name, usage) ->
                coresByThread.put(name, Math.round(computePercent(usage.cpuUs()) * 10) / 1000.0));
        coresByThread.values().removeIf(cores -> cores < MIN_LISTED_CORES);
        ThreadUsage state = usageByThread.getOrDefault(NO_STATE_THREAD.name(), NO_STATE_THREAD);
        ThreadUsage total = usageByThread.values().stream().reduce(NO_STATE_THREAD, ThreadUsage::add);
        Histogram pausesUs = getDurationsUs(SpanKind.COLLECTOR_PAUSE);
        Histogram writesUs = getDurationsUs(SpanKind.LOG_WRITE);
        return new ReplicaUsage(
                id,
                elapsedUs / 1e6,
                computePercent(leaderUs),
                total.cpuUs() / 1e6,
                computePercent(total.runQueueUs()) / 100,
                latest.residentBytes() >> 20,
                latest.peakResidentBytes() >> 20,
                computePercent(sumDurationsUs(pausesUs)),
                pausesUs.getMaxValue() / 1000.0,
                computePercent(sumDurationsUs(writesUs)),
                Distributions.summarizeHistogram(writesUs),
                new StateThreadUsage(
                        computePercent(Math.max(0, state.cpuUs() - state.kernelUs())),
                        computePercent(state.kernelUs()),
                        computePercent(state.runQueueUs()),
                        state.diskBytes() >> 10),
                Distributions.sortByDescendingValue(coresByThread));
    }

    private void addUsage(ReplicaProfile previous, ReplicaProfile next) {
        long intervalUs = next.uptimeUs() - previous.uptimeUs();
        elapsedUs += intervalUs;
        leaderUs += next.isLeader() ? intervalUs : 0;
        next.spans().forEach(span -> getDurationsUs(span.kind()).recordValue(span.durationUs()));
        next.threads().forEach(usage -> usageByThread.merge(usage.name(), usage, ThreadUsage::add));
        previous.threads().forEach(usage -> usageByThread.merge(usage.name(), usage, ThreadUsage::subtract));
    }

    private Stream<Span> findSpans(SpanKind kind, long startUs, long endUs) {
        return interruptions.stream()
                .filter(span ->
                        span.kind() == kind && span.endUs() >= startUs && span.endUs() - span.durationUs() <= endUs);
    }

    private static long sumDurationsUs(Histogram durationsUs) {
        return Math.round(durationsUs.getMean() * durationsUs.getTotalCount());
    }

    private double computePercent(long durationUs) {
        return Math.round(10_000.0 * durationUs / elapsedUs) / 100.0;
    }
}
