package io.interlock.systemtests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The owner fails while a new leader still waits for the gateways' first reports. */
class EarlyTakeoverSimulationTest extends AbstractOwnerTest {
    @ParameterizedTest
    @CsvSource({
        "exclusive, false, 0, false",
        "perConnection, false, 0, false",
        "exclusive, true, 0, false",
        "exclusive, true, 300, false",
        "exclusive, true, 1000, false",
        "exclusive, true, 0, true",
        "exclusive, true, 300, true",
        "exclusive, true, 1000, true",
        "perConnection, true, 0, false",
        "perConnection, true, 300, false",
        "perConnection, true, 0, true",
        "perConnection, true, 300, true"
    })
    void isFreshWithinThreeSecondsOfTheFailure(String eventQueue, boolean killsLeader, int delayMs, boolean isSilent) {
        startCluster(1, Map.of("eventQueue", eventQueue, "maxCacheAgeMs", 1_000));
        if (killsLeader) {
            cluster.runForMs(3_000);
            cluster.group.getLeader().getProcess().kill();
            cluster.runForMs(delayMs);
        }
        String failed = getOwner();

        if (isSilent) {
            cutGatewayPower(failed);
        } else {
            cluster.getGatewayProcess(failed).kill();
        }

        assertThat(waitUntil(() -> !getOwner().equals(failed) && isFresh())).isLessThan(3_000);
    }
}
