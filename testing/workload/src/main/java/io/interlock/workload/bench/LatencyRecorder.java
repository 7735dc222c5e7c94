package io.interlock.workload.bench;

import io.interlock.client.ClientSettings;
import io.interlock.workload.bench.BenchReport.Latency;
import io.interlock.workload.operator.TimedExchange;
import java.util.concurrent.TimeUnit;
import org.HdrHistogram.Histogram;

/** The latencies of one kind of request. A failure is a miss, and counts as at least the client's timeout. */
final class LatencyRecorder {
    private static final long DEADLINE_US = 250_000;
    private static final long FAILURE_LATENCY_US = TimeUnit.MILLISECONDS.toMicros(ClientSettings.DEFAULT_TIMEOUT_MS);

    private final Histogram latenciesUs = new Histogram(3);
    private long lateCount;
    private long failureCount;
    private long undecidedCount;
    private long missCount;

    static long computeLatencyUs(TimedExchange exchange) {
        return computeLatencyUs(exchange.answerTimeNs() - exchange.scheduledTimeNs(), exchange.isAnswered());
    }

    void recordExchange(TimedExchange exchange) {
        recordLatency(
                exchange.answerTimeNs() - exchange.scheduledTimeNs(), exchange.isAnswered(), exchange.isUndecided());
    }

    void recordLatency(long elapsedNs, boolean isAnswered, boolean isUndecided) {
        long latencyUs = computeLatencyUs(elapsedNs, isAnswered);
        boolean isLate = latencyUs > DEADLINE_US;
        failureCount += isAnswered ? 0 : 1;
        lateCount += isLate ? 1 : 0;
        undecidedCount += isUndecided ? 1 : 0;
        missCount += isLate || isUndecided ? 1 : 0;
        latenciesUs.recordValue(latencyUs);
    }

    Latency summarizeLatency() {
        return new Latency(
                latenciesUs.getTotalCount(),
                getPercentileMs(50),
                getPercentileMs(99),
                getPercentileMs(99.9),
                getPercentileMs(100),
                lateCount,
                failureCount,
                undecidedCount,
                missCount);
    }

    private static long computeLatencyUs(long elapsedNs, boolean isAnswered) {
        return Math.max(TimeUnit.NANOSECONDS.toMicros(elapsedNs), isAnswered ? 0 : FAILURE_LATENCY_US);
    }

    private double getPercentileMs(double percentile) {
        return latenciesUs.getValueAtPercentile(percentile) / 1000.0;
    }
}
