package io.interlock.server.http.routing;

import io.interlock.core.api.Decision;
import io.interlock.core.rules.Reason;
import io.micrometer.core.instrument.Meter.MeterProvider;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The latency of each route, and the outcomes of the decisions that this replica returned. */
final class HttpMetrics {
    private static final Duration[] LATENCY_BUCKETS = IntStream.of(1, 2, 5, 10, 25, 50, 100, 250, 1000)
            .mapToObj(Duration::ofMillis)
            .toArray(Duration[]::new);

    private final MeterRegistry registry;
    private final MeterProvider<Timer> latencies;

    HttpMetrics(MeterRegistry registry) {
        this.registry = registry;
        latencies = Timer.builder("interlock.http.request.duration")
                .description("Time from the request's header to its response")
                .serviceLevelObjectives(LATENCY_BUCKETS)
                .withRegistry(registry);
    }

    void recordResponse(Route route, int status, long durationNs, @Nullable Object reply) {
        latencies
                .withTags("method", route.method().name(), "route", route.path(), "status", Integer.toString(status))
                .record(Duration.ofNanos(durationNs));
        if (reply instanceof Decision decision && !decision.replayed()) {
            registry.counter(
                            "interlock.decisions", "outcome", decision.outcome().name())
                    .increment();
            for (Reason reason : decision.reasons()) {
                registry.counter("interlock.refusals", "reason", reason.code().name())
                        .increment();
            }
        }
    }
}
