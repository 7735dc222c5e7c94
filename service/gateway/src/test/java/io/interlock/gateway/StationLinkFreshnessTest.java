package io.interlock.gateway;

import static io.interlock.core.api.telemetry.PointValue.CLOSED;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StationLinkFreshnessTest extends AbstractStationLinkTest {
    @Test
    void keepsAStationFreshThatIs1500MsBehind() {
        station.lagMs = 1500;
        for (int step = 0; step < 1000; step++) {
            runForMs(5);
            assertThat(leader.getAgeMs("A")).isLessThan(1750);
        }
        assertThat(leader.getAgeMs("A")).isGreaterThanOrEqualTo(1500);
    }

    @Test
    void agesAStationThatIs3000MsBehindHoweverMuchItDelivers() {
        station.lagMs = 3000;
        runForMs(3000);
        for (int step = 0; step < 200; step++) {
            station.sendUpdates(0, createToggles(2));
            runForMs(25);
            assertThat(leader.getAgeMs("A")).isGreaterThanOrEqualTo(3000);
        }
        assertThat(leader.getValues("A.Q0")).contains(CLOSED);
    }

    @ParameterizedTest
    @CsvSource({"3, 190, 194", "100, 199, 201", "170, 190, 211", "5000, 190, 211"})
    void probesWithinFivePercentOfTheIntervalAndInStepWithCyclicUpdates(
            int updateIntervalMs, long minIntervalMs, long maxIntervalMs) {
        for (int elapsedMs = 0; elapsedMs < 10_000; elapsedMs += updateIntervalMs) {
            station.sendUpdates(2, 131_000);
            runForMs(updateIntervalMs);
        }
        var watermarks = leader.getWatermarks("A").reversed();
        for (int index = 0; index < 20; index++) {
            // Watermarks are rounded to milliseconds.
            assertThat(watermarks.get(index).logTimeMs()
                            - watermarks.get(index + 1).logTimeMs())
                    .isBetween(minIntervalMs - 1, maxIntervalMs + 1);
        }
    }

    @Test
    void countsAPauseOfTheGatewayTowardTheAge() {
        station.lagMs = 1000;
        runForMs(500);
        gatewayProcess.pause();
        runForMs(2500);
        int watermarkCount = leader.getWatermarks("A").size();
        gatewayProcess.resume();
        runUntil(() -> leader.getWatermarks("A").size() > watermarkCount);
        assertThat(leader.getAgeMs("A")).isGreaterThanOrEqualTo(2500);
    }
}
