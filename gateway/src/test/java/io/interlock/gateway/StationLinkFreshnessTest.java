package io.interlock.gateway;

import static io.interlock.core.telemetry.PointValue.CLOSED;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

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
