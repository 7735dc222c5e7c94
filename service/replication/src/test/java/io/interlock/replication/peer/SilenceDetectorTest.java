package io.interlock.replication.peer;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SilenceDetectorTest {
    private final SilenceDetector detector = new SilenceDetector();

    @Test
    void startsWithTheLongestTimeout() {
        assertThat(measureTimeoutTicks()).isEqualTo(Ticks.MAX_SILENCE_FAST_TICKS);
    }

    @Test
    void backsOffForAMinuteAfterTheSecondGap() {
        receiveKeepalives(Ticks.GAP_OBSERVATION_FAST_TICKS);

        receiveAfterGap(20);
        assertThat(detector.computeTimeoutTicks()).isEqualTo(Ticks.MIN_SILENCE_FAST_TICKS);
        receiveAfterGap(12);
        receiveKeepalives(Ticks.GAP_WINDOW_FAST_TICKS - 13);
        assertThat(detector.computeTimeoutTicks()).isEqualTo(16);
        receiveKeepalives(1);
        assertThat(detector.computeTimeoutTicks()).isEqualTo(Ticks.MIN_SILENCE_FAST_TICKS);
    }

    @Test
    void doesNotBackOffAfterFailures() {
        receiveKeepalives(Ticks.GAP_OBSERVATION_FAST_TICKS);

        receiveAfterGap(Ticks.MAX_SILENCE_FAST_TICKS);
        receiveAfterGap(500);

        assertThat(measureTimeoutTicks()).isEqualTo(Ticks.MIN_SILENCE_FAST_TICKS);
    }

    @Test
    void backsOffOnlyAfterTheSecondPeriodOfSlowness() {
        receiveKeepalives(Ticks.GAP_OBSERVATION_FAST_TICKS);

        receiveSlowly();
        assertThat(detector.computeTimeoutTicks()).isEqualTo(Ticks.MIN_SILENCE_FAST_TICKS);
        receiveSlowly();
        assertThat(detector.computeTimeoutTicks()).isEqualTo(18);
    }

    private void receiveSlowly() {
        for (int count = 0; count < 20; count++) {
            receiveAfterGap(14);
            receiveKeepalives(1);
        }
        receiveKeepalives(100);
    }

    private void receiveKeepalives(int count) {
        for (int i = 0; i < count; i++) {
            receiveAfterGap(1);
        }
    }

    private void receiveAfterGap(int gapTicks) {
        for (int i = 0; i < gapTicks; i++) {
            detector.onFastTick();
        }
        detector.onInput();
    }

    private int measureTimeoutTicks() {
        int tickCount = 0;
        for (; !detector.isSilent(); tickCount++) {
            detector.onFastTick();
        }
        return tickCount;
    }
}
