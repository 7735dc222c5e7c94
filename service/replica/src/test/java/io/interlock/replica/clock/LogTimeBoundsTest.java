package io.interlock.replica.clock;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class LogTimeBoundsTest {
    @Property(seed = "1")
    void newClockIsNeverBehindTheOldLeadersDespiteDelayAndDrift(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        LogTimeBounds bounds = new LogTimeBounds();
        TermClock oldClock = new TermClock(3, random.nextLong(1_000_000), 0, false);
        double leaderRate = random.nextDouble(0.999, 1.001);
        long followerOriginNs = random.nextLong();
        long timeNs = 0;
        for (int probeCount = random.nextInt(1, 20); probeCount > 0; probeCount--) {
            long sentNs = followerOriginNs + timeNs;
            timeNs += random.nextLong(1L << random.nextInt(30));
            bounds.addSample(3, oldClock.getTimeMs((long) (timeNs * leaderRate)), sentNs);
            timeNs += random.nextLong(1L << random.nextInt(40));
        }

        TermClock newClock = bounds.startClock(4, 3, oldClock.startLogTimeMs(), followerOriginNs + timeNs);

        assertThat(newClock.hasJumped()).isFalse();
        assertThat(newClock.startLogTimeMs()).isGreaterThan(oldClock.getTimeMs((long) (timeNs * leaderRate)));
    }

    @Test
    void oneSlowRoundTripDoesNotLoosenTheBound() {
        LogTimeBounds bounds = new LogTimeBounds();
        bounds.addSample(3, 1_000, 0);
        bounds.addSample(3, 2_900, MILLISECONDS.toNanos(100));

        assertThat(bounds.getUpperBoundMs(3, MILLISECONDS.toNanos(2_000))).hasValue(3_004);
    }

    @Test
    void jumpsWithoutAPlausibleBoundOfTheLastLoggedTerm() {
        LogTimeBounds bounds = new LogTimeBounds();
        bounds.addSample(3, 1_000, 0);

        assertThat(bounds.startClock(5, 4, 900, 0)).isEqualTo(new TermClock(5, 31_900, 0, true));
        assertThat(bounds.startClock(5, 3, 5_000, 0)).isEqualTo(new TermClock(5, 36_000, 0, true));
    }
}
