package io.interlock.server.http.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.vertx.core.http.HttpMethod;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Prometheus computes no increase for the first sample of a series, so each counter of an alert exists from the start. */
class HttpMetricsTest {
    @Test
    void countsTheFirstResponseWithStatus429() {
        Route route = Route.define(HttpMethod.GET, "/v1/busy", "Reject").replyWith(String.class, exchange -> {
            throw new ProblemException(429, "busy");
        });
        try (TestDispatcher dispatcher = new TestDispatcher(route)) {
            Counter counter =
                    dispatcher.registry.get("interlock.http.overload.responses").counter();
            assertThat(counter.count()).isZero();

            dispatcher.createRequest(HttpMethod.GET, "/v1/busy", "alice").send().await();

            assertThat(counter.count()).isOne();
        }
    }

    @ParameterizedTest
    @CsvSource({
        "/v1/commands, 251, 1",
        "/v1/permits/{permitId}/dispatch, 251, 1",
        "/v1/commands, 250, 0",
        "/v1/model, 251, 0"
    })
    void countsTheFirstSlowDecision(String path, long durationMs, int expectedCount) {
        SimpleMeterRegistry registry = new SimpleMeterRegistry();
        HttpMetrics metrics = new HttpMetrics(registry);
        Counter counter = registry.get("interlock.http.slow.decisions").counter();
        Route route = Route.define(HttpMethod.POST, path, "Decide").replyWith(String.class, exchange -> null);

        metrics.recordResponse(route, 503, Duration.ofMillis(durationMs).toNanos(), null);

        assertThat(counter.count()).isEqualTo(expectedCount);
    }
}
