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

    static long computeLatencyUs(TimedExchange exchange) {
        long latencyUs = TimeUnit.NANOSECONDS.toMicros(exchange.answerTimeNs() - exchange.scheduledTimeNs());
        return exchange.isAnswered() ? latencyUs : Math.max(latencyUs, FAILURE_LATENCY_US);
    }

    void recordExchange(TimedExchange exchange) {
        long latencyUs = computeLatencyUs(exchange);
        if (!exchange.isAnswered()) {
            failureCount++;
        }
        if (latencyUs > DEADLINE_US) {
            lateCount++;
        }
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
                failureCount);
    }

    private double getPercentileMs(double percentile) {
        return latenciesUs.getValueAtPercentile(percentile) / 1000.0;
    }
}
