package io.interlock.replica.tracing;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.interlock.core.api.Request;
import io.interlock.core.api.Submission;
import io.interlock.core.state.log.EntryContent;
import io.interlock.core.state.log.LogEntry;
import io.interlock.protocol.http.ReplicaProfile.Span;
import io.interlock.protocol.http.ReplicaProfile.SpanKind;
import io.interlock.protocol.http.RequestPhase;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;

/**
 * The phases of the logged requests of one replica. A trace is found by the identity of its {@link Request}, so no caller
 * passes it along, and a client's second copy of a request has its own. A call for a request without a trace does
 * nothing. Thread-safe.
 */
public final class RequestTracer {
    /** A leader drops its requests without an answer at the end of its term. Their traces are discarded after this time. */
    static final long MAX_TRACE_DURATION_NS = SECONDS.toNanos(60);

    private static final int MAX_REQUEST_ID_LENGTH = 128;
    private static final long NO_HAND_OFF = -1;
    private static final Duration[] BUCKETS = LongStream.of(50, 200, 1_000, 2_500, 10_000, 25_000, 100_000, 250_000)
            .mapToObj(microseconds -> Duration.of(microseconds, ChronoUnit.MICROS))
            .toArray(Duration[]::new);

    private final LongSupplier clockNs;
    private final long originNs;
    private final Map<RequestIdentity, RequestTrace> pendingTraces = new ConcurrentHashMap<>();
    private final Map<RequestPhase, Timer> phaseTimers = new EnumMap<>(RequestPhase.class);
    private final Map<SpanKind, Timer> spanTimers = new EnumMap<>(SpanKind.class);
    private final RecentRecords records = new RecentRecords();

    private volatile long nextExpiryNs;

    /** When the running task of {@link #timeHandOffs} was submitted. Used on the state thread. */
    private long handOffNs = NO_HAND_OFF;

    private record RequestIdentity(Request request) {
        @Override
        @SuppressWarnings("ReferenceEquality")
        public boolean equals(Object other) {
            return other instanceof RequestIdentity identity && identity.request == request;
        }

        @Override
        public int hashCode() {
            return System.identityHashCode(request);
        }
    }

    public RequestTracer(MeterRegistry registry, LongSupplier clockNs) {
        this.clockNs = clockNs;
        originNs = clockNs.getAsLong();
        for (RequestPhase phase : RequestPhase.values()) {
            phaseTimers.put(
                    phase,
                    registerTimer(registry, "request.phase", "Time of a logged request in one phase", "phase", phase));
        }
        for (SpanKind kind : SpanKind.values()) {
            spanTimers.put(
                    kind,
                    registerTimer(registry, "span", "Time of a pause, a log write or a round trip", "kind", kind));
        }
    }

    /** Returns the time on the clock of the traces and spans. */
    public long getUptimeNs() {
        return clockNs.getAsLong() - originNs;
    }

    public RecentRecords getRecords() {
        return records;
    }

    /** Starts the trace of a request whose header arrived {@code elapsedNs} ago, and returns the task that ends it. */
    public Runnable startTrace(Submission submission, long elapsedNs) {
        addTrace(submission, false, RequestPhase.RECEIVING, getUptimeNs() - elapsedNs);
        return () -> finishTrace(new RequestIdentity(submission.request()));
    }

    /**
     * Marks the arrival of {@code submission} at the leader, on the state thread. If another replica received it, this starts
     * a trace, which the returned callback ends.
     */
    public <T> Consumer<T> traceAtLeader(Submission submission, Consumer<T> callback) {
        RequestIdentity identity = new RequestIdentity(submission.request());
        if (pendingTraces.containsKey(identity)) {
            enterPhase(submission, RequestPhase.QUEUED);
            return callback;
        }
        addTrace(submission, true, RequestPhase.QUEUED, getHandOffNs());
        return result -> {
            callback.accept(result);
            finishTrace(identity);
        };
    }

    public void enterPhase(Submission submission, RequestPhase phase) {
        enterPhase(submission, phase, getUptimeNs());
    }

    /** As {@link #enterPhase}, only from {@code expectedPhase}. For a worker, whose request may have been decided meanwhile. */
    public void changePhase(Submission submission, RequestPhase expectedPhase, RequestPhase nextPhase) {
        RequestTrace trace = pendingTraces.get(new RequestIdentity(submission.request()));
        if (trace != null) {
            trace.changePhase(expectedPhase, nextPhase, getUptimeNs());
        }
    }

    /** Moves the requests that {@code entries} answer to {@code phase}. */
    public void enterPhase(List<LogEntry> entries, RequestPhase phase) {
        enterPhase(entries, phase, getUptimeNs());
    }

    /** Ends the replication of the requests that {@code entries} answer when consensus passed their commit to the state thread. */
    public void markCommit(List<LogEntry> entries) {
        enterPhase(entries, RequestPhase.APPLYING, getHandOffNs());
    }

    public void recordSpan(SpanKind kind, long durationNs) {
        recordSpan(kind, durationNs, getUptimeNs());
    }

    /** {@code endNs} is on the clock of {@link #getUptimeNs}. */
    public void recordSpan(SpanKind kind, long durationNs, long endNs) {
        requireNonNull(spanTimers.get(kind)).record(durationNs, NANOSECONDS);
        records.addRecord(new Span(kind, NANOSECONDS.toMicros(endNs), NANOSECONDS.toMicros(durationNs)));
    }

    /** Returns an executor that records each task of {@code executor} as a span. */
    public Executor timeTasks(SpanKind kind, Executor executor) {
        return task -> executor.execute(() -> {
            long startNs = getUptimeNs();
            task.run();
            recordSpan(kind, getUptimeNs() - startNs);
        });
    }

    /** Returns {@code stateLoop} for the use of consensus, so that a wait for a busy state thread does not count as replication. */
    public Executor timeHandOffs(Executor stateLoop) {
        return task -> {
            long submitNs = getUptimeNs();
            stateLoop.execute(() -> {
                handOffNs = submitNs;
                try {
                    task.run();
                } finally {
                    handOffNs = NO_HAND_OFF;
                }
            });
        };
    }

    private long getHandOffNs() {
        return handOffNs == NO_HAND_OFF ? getUptimeNs() : handOffNs;
    }

    private void enterPhase(List<LogEntry> entries, RequestPhase phase, long timeNs) {
        for (LogEntry entry : entries) {
            if (entry.content() instanceof EntryContent.Answer answer) {
                enterPhase(answer.receipt().submission(), phase, timeNs);
            }
        }
    }

    private void enterPhase(Submission submission, RequestPhase phase, long timeNs) {
        RequestTrace trace = pendingTraces.get(new RequestIdentity(submission.request()));
        if (trace != null) {
            trace.enterPhase(phase, timeNs);
        }
    }

    private void addTrace(Submission submission, boolean isForwarded, RequestPhase phase, long startNs) {
        if (startNs >= nextExpiryNs) {
            nextExpiryNs = startNs + SECONDS.toNanos(1);
            pendingTraces.values().removeIf(trace -> startNs - trace.getStartNs() > MAX_TRACE_DURATION_NS);
        }
        Request request = submission.request();
        String requestId = requireNonNullElse(request.requestId(), "");
        // The leader has not rejected a long requestId yet, and the ring buffer would retain it.
        String shortId = requestId.substring(0, Math.min(requestId.length(), MAX_REQUEST_ID_LENGTH));
        pendingTraces.put(new RequestIdentity(request), new RequestTrace(shortId, isForwarded, phase, startNs));
    }

    private void finishTrace(RequestIdentity identity) {
        RequestTrace trace = pendingTraces.remove(identity);
        if (trace != null) {
            trace.finishTrace(getUptimeNs(), phaseTimers);
            records.addRecord(trace);
        }
    }

    private static Timer registerTimer(
            MeterRegistry registry, String name, String description, String tagName, Enum<?> tagValue) {
        return Timer.builder("interlock." + name)
                .description(description)
                .tag(tagName, tagValue.name().toLowerCase(Locale.ROOT))
                .serviceLevelObjectives(BUCKETS)
                .register(registry);
    }
}
