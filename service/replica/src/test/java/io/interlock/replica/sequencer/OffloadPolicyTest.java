package io.interlock.replica.sequencer;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Request;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OffloadPolicyTest {
    @ParameterizedTest
    @CsvSource({
        "1000, 150, false, false",
        "1000, 250, false, true",
        "1000, 250, true, true",
        "200, 1250, false, false",
        "200, 2100, false, true",
        "200, 2100, true, false"
    })
    void offloadsCheapRequestsOnlyNearSaturation(
            long attemptUs, int requestsPerSecond, boolean isDelegating, boolean expected) {
        OffloadPolicy policy = new OffloadPolicy(0);
        long nowNs = 0;
        for (; nowNs < SECONDS.toNanos(5); nowNs += SECONDS.toNanos(1) / requestsPerSecond) {
            policy.recordAttempt(nowNs, nowNs + MICROSECONDS.toNanos(attemptUs));
        }

        assertThat(policy.shouldOffload(new Request.Dispatch("request", "permit"), isDelegating, nowNs))
                .isEqualTo(expected);
    }
}
