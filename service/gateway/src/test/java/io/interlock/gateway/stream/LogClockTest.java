package io.interlock.gateway.stream;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class LogClockTest {
    @Property(seed = "1", tries = 500)
    void neverUnderstatesAnAgeUnderDelayDriftAndJumps(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        long gatewayNsPerMs = random.nextLong(999_100, 1_000_900);
        long logOffsetMs = random.nextLong(1_000_000);
        LogClock clock = new LogClock(1, logOffsetMs, 0);
        for (long nowMs = 1000; nowMs < 60_000; nowMs += random.nextLong(1, 1000)) {
            clock.addSample(logOffsetMs + nowMs - random.nextLong(1000), nowMs * gatewayNsPerMs);
            logOffsetMs += random.nextInt(50) == 0 ? 31_000 : 0;
            long ageMs = random.nextLong(5000);
            assertThat(logOffsetMs + nowMs - clock.toLogTimeMs((nowMs - ageMs) * gatewayNsPerMs))
                    .isGreaterThanOrEqualTo(ageMs);
        }
    }
}
