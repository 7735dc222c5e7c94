package io.interlock.workload.profile;

import static io.interlock.protocol.http.RequestPhase.DECIDING;
import static io.interlock.protocol.http.RequestPhase.QUEUED;
import static io.interlock.protocol.http.RequestPhase.ROUTING;
import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Acknowledgement;
import io.interlock.core.api.Request;
import io.interlock.protocol.http.ReplicaProfile;
import io.interlock.protocol.http.ReplicaProfile.PhaseTime;
import io.interlock.protocol.http.ReplicaProfile.Span;
import io.interlock.protocol.http.ReplicaProfile.SpanKind;
import io.interlock.protocol.http.ReplicaProfile.ThreadUsage;
import io.interlock.protocol.http.ReplicaProfile.Trace;
import io.interlock.protocol.http.RequestPhase;
import io.interlock.workload.operator.TimedExchange;
import io.interlock.workload.profile.TimeBreakdown.Peak;
import io.interlock.workload.profile.TimeBreakdown.Requests;
import io.interlock.workload.profile.TimeBreakdown.Slowest;
import io.interlock.workload.profile.TimeBreakdown.StateThreadUsage;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class TraceJoinerTest {
    private static final long TRACE_END_US = 1_000_000;

    private final TraceJoiner joiner = new TraceJoiner();
    private final ReplicaTimeline replica = new ReplicaTimeline("r1");

    @BeforeEach
    void startMeasurement() {
        joiner.startMeasurement(0);
    }

    @Test
    void dividesRetriedRequestAndIgnoresAbandonedAttempt() {
        addExchange("a", 100, 1000);
        addTrace("a", false, QUEUED, 50_000);
        addTrace("a", false, ROUTING, 400);
        addTrace("a", true, DECIDING, 250);

        Map<String, Double> maximaMs = summarizeRequests().phases().entrySet().stream()
                .filter(phase -> phase.getValue().maxMs() > 0)
                .collect(Collectors.toMap(
                        Map.Entry::getKey, phase -> phase.getValue().maxMs()));

        assertThat(maximaMs).isEqualTo(Map.of("generator", 0.1, "client", 0.5, "routing", 0.15, "deciding", 0.25));
    }

    @Test
    void explainsOnlySlowestPercent() {
        replica.addProfile(createProfile(
                TRACE_END_US,
                List.of(),
                new Span(SpanKind.COLLECTOR_PAUSE, TRACE_END_US - 500, 600),
                new Span(SpanKind.LEADER_CHANGE, TRACE_END_US - 1800, 0)));
        for (int index = 0; index < 198; index++) {
            addExchange("fast" + index, 0, 300);
            addTrace("fast" + index, false, DECIDING, 200);
        }
        addExchange("paused", 0, 1500);
        addTrace("paused", false, QUEUED, 1400);
        addExchange("elected", 0, 2000);
        addTrace("elected", false, ROUTING, 1900);
        addExchange("untraced", 0, 100);

        Requests requests = summarizeRequests();

        assertThat(requests.slowest()).isEqualTo(new Slowest(2, 1.5, Map.of("queued", 1L, "routing", 1L), 2, 1));
        assertThat(requests.peaks()).containsExactly(new Peak(0, "command", 2.0, Map.of("routing", 1.9)));
        assertThat(requests.count()).isEqualTo(201);
        assertThat(requests.untracedCount()).isEqualTo(1);
    }

    @Test
    void sumsUsageAcrossRestart() {
        replica.addProfile(createProfile(5_000_000, List.of(new ThreadUsage("state", 900_000, 0, 0, 0))));
        replica.addProfile(createProfile(6_000_000, List.of(new ThreadUsage("state", 1_400_000, 100_000, 0, 0))));
        replica.addProfile(createProfile(1_000_000, List.of(new ThreadUsage("state", 0, 0, 0, 0))));
        replica.addProfile(createProfile(2_000_000, List.of(new ThreadUsage("state", 100_000, 0, 40_000, 2048))));

        assertThat(replica.summarizeUsage().stateThread()).isEqualTo(new StateThreadUsage(25, 5, 2, 2));
    }

    private static ReplicaProfile createProfile(long uptimeUs, List<ThreadUsage> threads, Span... spans) {
        return new ReplicaProfile(uptimeUs, 0, true, List.of(), List.of(spans), threads, 0, 0);
    }

    private void addExchange(String requestId, long sendTimeUs, long answerTimeUs) {
        joiner.addExchange(new TimedExchange(
                TimedExchange.Purpose.COMMAND,
                "operator1",
                new Request.NoOperation(requestId),
                0,
                MICROSECONDS.toNanos(sendTimeUs),
                MICROSECONDS.toNanos(answerTimeUs),
                200,
                new Acknowledgement(1)));
    }

    private void addTrace(String requestId, boolean isForwarded, RequestPhase phase, long durationUs) {
        joiner.addTrace(
                replica, new Trace(requestId, isForwarded, TRACE_END_US, List.of(new PhaseTime(phase, durationUs))), 0);
    }

    private Requests summarizeRequests() {
        joiner.joinExchanges(2 * TraceJoiner.JOIN_DELAY_NS);
        return joiner.operators.summarizeRequests();
    }
}
