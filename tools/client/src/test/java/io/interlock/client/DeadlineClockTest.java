package io.interlock.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.protocol.http.LogTime;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class DeadlineClockTest {
    @Test
    void takesTheTimeOfAnyIncarnationThatHasAQuorum() {
        DeadlineClock clock = new DeadlineClock();

        Stream.of(new LogTime(9, 100), new LogTime(3, 500), LogTime.UNKNOWN, new LogTime(3, 400))
                .forEach(time -> clock.recordTime(time, 0));

        assertThat(clock.findDeadline(TimeUnit.SECONDS.toNanos(10))).isEqualTo(new LogTime(3, 10_500));
        assertThat(clock.findDeadline(TimeUnit.HOURS.toNanos(1))).isEqualTo(new LogTime(3, 30_500));
    }
}
