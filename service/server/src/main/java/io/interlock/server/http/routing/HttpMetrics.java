package io.interlock.server.http.routing;

import io.interlock.core.api.Decision;
import io.interlock.core.api.Outcome;
import io.interlock.core.api.Reason;
import io.interlock.core.api.ReasonCode;
import io.interlock.protocol.codec.ExtensibleCodes;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Meter.MeterProvider;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The latency of each route, and the outcomes of the decisions that this replica returned. */
final class HttpMetrics {
    private static final Duration MAX_DECISION_DURATION = Duration.ofMillis(250);
    private static final Duration[] LATENCY_BUCKETS = IntStream.of(1, 2, 5, 10, 25, 50, 100, 250, 1000)
            .mapToObj(Duration::ofMillis)
            .toArray(Duration[]::new);

    private final List<Counter> decisionsByOutcome;
    private final List<Counter> refusalsByReason;
    private final MeterProvider<Timer> latencies;
    // These exist from the start, because Prometheus computes no increase for the first sample of a series.
    private final Counter internalErrors;
    private final Counter overloadResponses;
    private final Counter slowDecisions;
    private final MeterProvider<Counter> copies;

    HttpMetrics(MeterRegistry registry) {
        decisionsByOutcome = Stream.of(Outcome.values())
                .map(outcome -> Counter.builder("interlock.decisions")
                        .description("Decisions that this replica returned, without replays")
                        .tag("outcome", outcome.name())
                        .register(registry))
                .toList();
        refusalsByReason = ExtensibleCodes.listSentCodes(ReasonCode.class).stream()
                .map(code -> Counter.builder("interlock.refusals")
                        .description("Reasons of the refusals that this replica returned")
                        .tag("reason", code.name())
                        .register(registry))
                .toList();
        internalErrors = Counter.builder("interlock.http.internal.errors")
                .description("Responses with status 500")
                .register(registry);
        overloadResponses = Counter.builder("interlock.http.overload.responses")
                .description("Responses with status 429")
                .register(registry);
        slowDecisions = Counter.builder("interlock.http.slow.decisions")
                .description("Commands and dispatches that were answered after more than 250 ms")
                .register(registry);
        copies = Counter.builder("interlock.http.request.copies")
                .description(
                        "Copies of requests to the leader, which no other HTTP metric counts; 429 means not needed")
                .withRegistry(registry);
        latencies = Timer.builder("interlock.http.request.duration")
                .description("Time from the request's header to its response")
                .serviceLevelObjectives(LATENCY_BUCKETS)
                .withRegistry(registry);
    }

    /** Counts a problem document, also of a request that reached no route. */
    void recordProblem(int status) {
        if (status == 500) {
            internalErrors.increment();
        } else if (status == 429) {
            overloadResponses.increment();
        }
    }

    void recordCopy(int status) {
        copies.withTag("status", Integer.toString(status)).increment();
    }

    void recordResponse(Route route, int status, long durationNs, @Nullable Object reply) {
        latencies
                .withTags("method", route.method().name(), "route", route.path(), "status", Integer.toString(status))
                .record(Duration.ofNanos(durationNs));
        if (durationNs > MAX_DECISION_DURATION.toNanos()
                && (route.path().equals("/v1/commands") || route.path().endsWith("/dispatch"))) {
            slowDecisions.increment();
        }
        if (reply instanceof Decision decision && !decision.replayed()) {
            decisionsByOutcome.get(decision.outcome().ordinal()).increment();
            for (Reason reason : decision.reasons()) {
                refusalsByReason.get(reason.code().ordinal()).increment();
            }
        }
    }
}
