package io.interlock.replica.tracing;

import static io.interlock.protocol.http.RequestPhase.DECIDING;
import static io.interlock.protocol.http.RequestPhase.QUEUED;
import static io.interlock.protocol.http.RequestPhase.RECEIVING;
import static io.interlock.protocol.http.RequestPhase.SEARCHING;
import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Request;
import io.interlock.core.api.Submission;
import io.interlock.protocol.http.ReplicaProfile.PhaseTime;
import io.interlock.protocol.http.ReplicaProfile.SpanKind;
import io.interlock.protocol.http.ReplicaProfile.Trace;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class RequestTracerTest {
    private final SimpleMeterRegistry registry = new SimpleMeterRegistry();
    private final Submission submission = createSubmission();
    private long nowNs;
    private final RequestTracer tracer = new RequestTracer(registry, () -> nowNs);

    @Test
    void sumsRepeatedPhasesAndIgnoresLateWorker() {
        advanceClock(100);
        Runnable finisher = tracer.startTrace(submission, MICROSECONDS.toNanos(10));
        tracer.enterPhase(submission, DECIDING);
        advanceClock(20);
        tracer.enterPhase(submission, SEARCHING);
        advanceClock(300);
        tracer.enterPhase(submission, DECIDING);
        tracer.changePhase(submission, SEARCHING, QUEUED);
        advanceClock(4);
        finisher.run();

        assertThat(readTraces())
                .containsExactly(new Trace(
                        "r",
                        false,
                        424,
                        List.of(
                                new PhaseTime(RECEIVING, 10),
                                new PhaseTime(DECIDING, 24),
                                new PhaseTime(SEARCHING, 300))));
        assertThat(registry.get("interlock.request.phase")
                        .tag("phase", "deciding")
                        .timer()
                        .totalTime(MICROSECONDS))
                .isEqualTo(24);
    }

    @Test
    void tracesForwardedCopyApartAndFromItsHandOff() {
        Runnable finisher = tracer.startTrace(submission, 0);
        List<Runnable> stateTasks = new ArrayList<>();
        List<Consumer<String>> callbacks = new ArrayList<>();
        tracer.timeHandOffs(stateTasks::add)
                .execute(() -> callbacks.add(tracer.traceAtLeader(createSubmission(), reply -> {})));
        advanceClock(50);
        stateTasks.getFirst().run();
        callbacks.getFirst().accept("reply");
        finisher.run();

        assertThat(readTraces())
                .containsExactly(
                        new Trace("r", true, 50, List.of(new PhaseTime(QUEUED, 50))),
                        new Trace("r", false, 50, List.of(new PhaseTime(RECEIVING, 50))));
    }

    @Test
    void discardsTraceThatNoCallbackEnds() {
        Consumer<String> callback = tracer.traceAtLeader(submission, reply -> {});
        nowNs += RequestTracer.MAX_TRACE_DURATION_NS + 1;
        tracer.startTrace(createSubmission(), 0);
        callback.accept("reply");

        assertThat(readTraces()).isEmpty();
    }

    @Test
    void returnsRetainedRecordsAfterAnyCursor() {
        int count = RecentRecords.CAPACITY + 5;
        for (int index = 0; index < count; index++) {
            tracer.recordSpan(SpanKind.LOG_WRITE, MICROSECONDS.toNanos(index));
        }
        RecentRecords records = tracer.getRecords();

        assertThat(records.readRecords(0).spans().getFirst().durationUs()).isEqualTo(5);
        assertThat(records.readRecords(count - 2).spans()).hasSize(2);
        assertThat(records.readRecords(count).spans()).isEmpty();
        assertThat(records.readRecords(count + 1).spans()).hasSize(RecentRecords.CAPACITY);
        assertThat(records.readRecords(-1).cursor()).isEqualTo(count);
    }

    private static Submission createSubmission() {
        return new Submission("operator", new Request.NoOperation("r"));
    }

    private void advanceClock(long durationUs) {
        nowNs += MICROSECONDS.toNanos(durationUs);
    }

    private List<Trace> readTraces() {
        return tracer.getRecords().readRecords(0).traces();
    }
}
