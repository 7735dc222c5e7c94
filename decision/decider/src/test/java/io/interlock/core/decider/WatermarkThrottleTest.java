package io.interlock.core.decider;

import static io.interlock.core.decider.StateFixtures.assertAccepted;
import static io.interlock.core.model.Action.CLOSE;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Reading;
import io.interlock.core.api.telemetry.PointValue;
import io.interlock.core.api.telemetry.StationReport;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WatermarkThrottleTest {
    private final TestInterlock interlock = StateFixtures.createInterlock();

    @ParameterizedTest
    @ValueSource(ints = {1, 60, 100, 130, 199})
    void logsOneWatermarkInEachProbeIntervalAtAnyPhase(int phaseMs) {
        int loggedCount = 0;
        for (int interval = 0; interval < 100; interval++) {
            interlock.advanceSilently(phaseMs);
            loggedCount += sendWatermark("g1", 0, 2L * interval + 1, 0) ? 1 : 0;
            interlock.advanceSilently(200 - phaseMs);
            loggedCount += sendWatermark("g2", 0, 2L * interval + 2, 0) ? 1 : 0;
        }
        assertThat(loggedCount).isBetween(100, 102);
    }

    @Test
    void logsEveryWatermarkOfALaggingStation() {
        interlock.advanceSilently(1_500);
        for (int count = 0; count < 10; count++) {
            interlock.advanceSilently(10);
            assertThat(sendWatermark("g1", 0, 0, 1_500)).isTrue();
        }
    }

    @Test
    void logsEveryWatermarkOfAStationWithADispatchedCommand() {
        interlock.advanceSilently(10);
        assertThat(sendWatermark("g2", 0, 0, 0)).isFalse();
        assertAccepted(interlock.dispatchPermit(interlock.requestPermit("alice", "c.Q0", CLOSE)));
        assertThat(sendWatermark("g2", 0, 0, 0)).isTrue();
    }

    @Test
    void appliesAChangeRightAfterAWatermark() {
        interlock.advanceSilently(1);
        interlock.changePoint("c.Q0", PointValue.CLOSED);
        assertThat(interlock.getReading("c.Q0")).isEqualTo(Reading.CLOSED);
    }

    /** Sends a report of station C without data, and returns true if it was logged. */
    private boolean sendWatermark(String gateway, long fromSequence, long toSequence, long ageMs) {
        long version = interlock.getState().getVersion();
        interlock.sendReports(
                gateway,
                new StationReport(
                        "C",
                        1,
                        fromSequence,
                        toSequence,
                        null,
                        List.of(),
                        List.of(),
                        interlock.createWatermark(ageMs)));
        return interlock.getState().getVersion() > version;
    }
}
