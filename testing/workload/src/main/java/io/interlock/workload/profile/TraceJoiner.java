package io.interlock.workload.profile;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.interlock.protocol.http.ReplicaProfile.Trace;
import io.interlock.workload.operator.TimedExchange;
import io.interlock.workload.operator.TimedExchange.Purpose;
import io.interlock.workload.profile.RequestBreakdown.LocatedTrace;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Joins each exchange with the traces of its {@code requestId}. Only {@link #addExchange} is thread-safe. */
final class TraceJoiner {
    /** Leaves time for the profile of a replica that was paused. */
    static final long JOIN_DELAY_NS = SECONDS.toNanos(6);

    /** Exceeds the client's timeout and the delay of the join. */
    private static final long TRACE_RETENTION_NS = SECONDS.toNanos(20);

    final PhaseStatistics operators = new PhaseStatistics();
    final PhaseStatistics bursts = new PhaseStatistics();

    private final Queue<TimedExchange> exchanges = new ConcurrentLinkedQueue<>();
    private final SequencedMap<String, Attempts> attemptsByRequestId = new LinkedHashMap<>();

    private volatile long startTimeNs = Long.MAX_VALUE;

    private record Attempts(long arrivalTimeNs, List<LocatedTrace> traces) {}

    void startMeasurement(long timeNs) {
        startTimeNs = timeNs;
    }

    /** Ignores an exchange that was scheduled before the measurement. */
    void addExchange(TimedExchange exchange) {
        if (exchange.scheduledTimeNs() >= startTimeNs
                && exchange.isAnswered()
                && (exchange.purpose().isOperatorRequest() || exchange.purpose() == Purpose.BURST)) {
            exchanges.add(exchange);
        }
    }

    void addTrace(ReplicaTimeline replica, Trace trace, long nowNs) {
        attemptsByRequestId
                .computeIfAbsent(trace.requestId(), unused -> new Attempts(nowNs, new ArrayList<>(1)))
                .traces()
                .add(new LocatedTrace(replica, trace));
    }

    /** Joins the exchanges that were answered {@link #JOIN_DELAY_NS} before {@code nowNs}, or earlier. */
    void joinExchanges(long nowNs) {
        while (!exchanges.isEmpty() && nowNs - exchanges.element().answerTimeNs() >= JOIN_DELAY_NS) {
            TimedExchange exchange = exchanges.remove();
            Attempts attempts = attemptsByRequestId.remove(exchange.request().requestId());
            RequestBreakdown breakdown =
                    attempts == null ? null : RequestBreakdown.divideLatency(exchange, attempts.traces());
            PhaseStatistics statistics = exchange.purpose() == Purpose.BURST ? bursts : operators;
            if (breakdown == null) {
                statistics.recordUntracedRequest(
                        NANOSECONDS.toMicros(exchange.answerTimeNs() - exchange.scheduledTimeNs()));
            } else {
                statistics.recordRequest(breakdown);
                statistics.recordPeak(
                        breakdown,
                        NANOSECONDS.toMillis(exchange.scheduledTimeNs() - startTimeNs),
                        exchange.purpose().name().toLowerCase(Locale.ROOT));
            }
        }
        while (!attemptsByRequestId.isEmpty()
                && nowNs - attemptsByRequestId.firstEntry().getValue().arrivalTimeNs() > TRACE_RETENTION_NS) {
            attemptsByRequestId.pollFirstEntry();
        }
    }
}
