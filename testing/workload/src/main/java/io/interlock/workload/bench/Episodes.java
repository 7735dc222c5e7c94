package io.interlock.workload.bench;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.interlock.workload.bench.BenchReport.Episode;
import io.interlock.workload.operator.TimedExchange;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The operators' latency during each fault or other event of a run, and for two seconds after it. Thread-safe. */
final class Episodes {
    private static final long RECOVERY_TIME_NS = SECONDS.toNanos(2);

    private final List<Interval> intervals = new ArrayList<>();

    private static final class Interval {
        final String name;
        final @Nullable String replicaId;
        final long startNs = System.nanoTime();
        final LatencyRecorder recorder = new LatencyRecorder();
        volatile @Nullable String error;
        volatile long endNs = Long.MAX_VALUE;

        Interval(String name, @Nullable String replicaId) {
            this.replicaId = replicaId;
            this.name = name;
        }

        boolean isRunningAt(long timeNs) {
            return timeNs - RECOVERY_TIME_NS < endNs;
        }
    }

    /** Starts an episode, which lasts until {@code event} completes or fails. The result completes after that is recorded. */
    synchronized <T> CompletableFuture<T> addEpisode(
            String name, @Nullable String replicaId, CompletableFuture<T> event) {
        Interval interval = new Interval(name, replicaId);
        intervals.add(interval);
        return event.whenComplete((result, error) -> {
            interval.error = error == null
                    ? null
                    : Objects.requireNonNullElse(error.getCause(), error).getMessage();
            interval.endNs = System.nanoTime();
        });
    }

    synchronized boolean hasRunningEpisode() {
        return intervals.stream().anyMatch(interval -> interval.isRunningAt(System.nanoTime()));
    }

    synchronized void recordExchange(TimedExchange exchange) {
        for (Interval interval : intervals) {
            if (exchange.answerTimeNs() >= interval.startNs && interval.isRunningAt(exchange.scheduledTimeNs())) {
                interval.recorder.recordExchange(exchange);
            }
        }
    }

    synchronized List<Episode> summarizeEpisodes(long measurementStartNs) {
        return intervals.stream()
                .map(interval -> new Episode(
                        interval.name,
                        interval.replicaId,
                        NANOSECONDS.toMillis(interval.startNs - measurementStartNs),
                        NANOSECONDS.toMillis(interval.endNs - interval.startNs),
                        interval.error,
                        interval.recorder.summarizeLatency()))
                .toList();
    }
}
