package io.interlock.workload.bench;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Decision;
import io.interlock.core.api.Outcome;
import io.interlock.core.api.Reason;
import io.interlock.core.api.ReasonCode;
import io.interlock.core.api.Request;
import io.interlock.core.model.Action;
import io.interlock.workload.bench.BenchReport.Latency;
import io.interlock.workload.operator.TimedExchange;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ExchangeStatisticsTest {
    private static final Request COMMAND = new Request.Command("r", "Q", Action.OPEN, false, null, false);
    private static final List<Reason> REASONS =
            List.of(Reason.of(ReasonCode.TAGGED, "first"), Reason.of(ReasonCode.TAGGED, "second"));

    private final ExchangeStatistics statistics = new ExchangeStatistics();

    @BeforeEach
    void startMeasurement() {
        statistics.startMeasurement(0);
    }

    @Test
    void countsFastOverloadResponseAsMissAndSeparatesWarmUp() {
        recordExchange(-500, 1, 200);
        recordExchange(0, 2, 200);
        recordExchange(10, 11, 429);
        recordExchange(20, 271, 200);
        Latency latency = statistics.summarizeLatencies().request();
        assertThat(latency.count()).isEqualTo(3);
        assertThat(latency.over250MsCount()).isEqualTo(2);
        assertThat(latency.maxMs()).isGreaterThanOrEqualTo(10_000);
        assertThat(statistics.summarizeLatencies().warmUp().over250MsCount()).isEqualTo(1);
        assertThat(statistics.summarizeOutcomes().failuresByStatus()).isEqualTo(Map.of("429", 1L));
        assertThat(statistics.summarizeOutcomes().refusalsByReason()).isEqualTo(Map.of("TAGGED", 2L));
    }

    @Test
    void measuresGapFromOldestWaitingRequestAndIgnoresIdleTime() {
        recordExchange(0, 1, 200);
        recordExchange(1040, 1050, 503);
        recordExchange(1070, 1080, 200);
        recordExchange(1000, 1100, 200);
        assertThat(statistics.summarizeLatencies().longestGapMs()).isEqualTo(80);
    }

    @Test
    void countsBlockedOpeningOnceAndMeasuresItsWholeWait() {
        Decision blocked = createDecision(List.of(Reason.of(ReasonCode.PERMIT_CONFLICT, "conflict")));
        recordExchange(TimedExchange.Purpose.EMERGENCY_OPENING, 0, 1, 200, createDecision(REASONS));
        recordExchange(TimedExchange.Purpose.EMERGENCY_OPENING, 1000, 1001, 200, blocked);
        recordExchange(TimedExchange.Purpose.REPEATED_OPENING, 7999, 8000, 200, blocked);
        recordExchange(TimedExchange.Purpose.REPEATED_OPENING, 8200, 8201, 200, createDecision(List.of()));

        assertThat(statistics.summarizeOpenings())
                .isEqualTo(new BenchReport.Openings(2, 1, 0, 1, Map.of("PERMIT_CONFLICT", 1L), 7000));
    }

    private void recordExchange(long scheduledTimeMs, long answerTimeMs, int status) {
        recordExchange(
                TimedExchange.Purpose.COMMAND,
                scheduledTimeMs,
                answerTimeMs,
                status,
                status == 200 ? createDecision(REASONS) : null);
    }

    private void recordExchange(
            TimedExchange.Purpose purpose, long scheduledTimeMs, long answerTimeMs, int status, Decision reply) {
        statistics.recordExchange(new TimedExchange(
                purpose,
                "u",
                COMMAND,
                TimeUnit.MILLISECONDS.toNanos(scheduledTimeMs),
                TimeUnit.MILLISECONDS.toNanos(scheduledTimeMs),
                TimeUnit.MILLISECONDS.toNanos(answerTimeMs),
                status,
                reply));
    }

    private static Decision createDecision(List<Reason> reasons) {
        Outcome outcome = reasons.isEmpty() ? Outcome.DISPATCHED : Outcome.REFUSED;
        return new Decision(
                "d",
                outcome,
                1,
                null,
                reasons,
                List.of(),
                false,
                0,
                "u",
                "r",
                "A",
                "Q",
                Action.OPEN,
                false,
                null,
                List.of(),
                null,
                null);
    }
}
