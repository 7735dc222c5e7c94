package io.interlock.gateway;

import static io.interlock.protocol.station.SwitchState.SWITCH_STATE_CLOSED_VALUE;
import static io.interlock.protocol.station.SwitchState.SWITCH_STATE_OPEN_VALUE;

import io.interlock.core.api.telemetry.StationReport;
import io.interlock.transport.Identity;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;

/** A gateway with stations A and B connected over the station link. */
abstract class AbstractStationLinkTest extends SimulatedGatewayTest {
    static final int MAX_UPDATES_PER_SECOND = 100_000;

    FakeStation station;

    @BeforeEach
    void connectStations() {
        startGateway(null, new GatewayConfiguration.Tuning(null, null, null, null, MAX_UPDATES_PER_SECOND));
        station = connectStation("A");
        connectStation("B");
        runUntil(() -> leader.isLinkUp("A") && leader.isLinkUp("B"));
    }

    FakeStation connectStation(String id) {
        return new FakeStation(world.startProcess(id), new Identity(Identity.Role.STATION, id));
    }

    static int[] createToggles(int count) {
        return IntStream.range(0, count)
                .map(index -> index % 2 == 0 ? SWITCH_STATE_CLOSED_VALUE : SWITCH_STATE_OPEN_VALUE)
                .toArray();
    }

    static long countGaps(List<StationReport> reports) {
        return IntStream.range(1, reports.size())
                .filter(index -> reports.get(index).fromSequence()
                        > reports.get(index - 1).toSequence())
                .count();
    }
}
