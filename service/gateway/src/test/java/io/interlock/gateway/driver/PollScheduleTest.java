package io.interlock.gateway.driver;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;

class PollScheduleTest {
    private final PollSchedule schedule = new PollSchedule(delayNs -> {}, new Random(1), MILLISECONDS.toNanos(500), 0);

    @Test
    void defersAPollOnlyAsLongAsASlowBatchKeepsTheReadingsFresh() {
        recordPoll(0, 800);
        recordPoll(1_400, 200);

        assertThat(isDueWhileBusy(1_400 + 900)).isFalse();
        assertThat(isDueWhileBusy(1_400 + 1_050)).isTrue();
    }

    @Test
    void forgetsOneLongPause() {
        recordPoll(0, 5_000);
        for (int index = 10; index <= 40; index++) {
            recordPoll(index * 500L, 10);
        }

        assertThat(isDueWhileBusy(20_000 + 1_450)).isFalse();
    }

    private void recordPoll(long sendTimeMs, long durationMs) {
        schedule.recordRequest(MILLISECONDS.toNanos(sendTimeMs));
        schedule.recordReply(MILLISECONDS.toNanos(sendTimeMs + durationMs));
    }

    private boolean isDueWhileBusy(long timeMs) {
        return schedule.isDue(true, MILLISECONDS.toNanos(timeMs));
    }
}
