package io.interlock.systemtests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Decision;
import io.interlock.core.api.Movement;
import io.interlock.core.api.Outcome;
import io.interlock.core.api.Reading;
import io.interlock.core.api.Request;
import io.interlock.core.api.RuleModes;
import io.interlock.core.api.Submission;
import io.interlock.core.model.Action;
import io.interlock.protocol.simulator.ControlMessages;
import io.interlock.simulator.iec104.OutstationBehavior;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Compares the recorded causes of a breaker's movements with the field, at each kind of IEC 104 outstation. */
class MovementCauseSimulationTest {
    private static final String BREAKER = "A.SPARE";

    @TempDir
    Path directory;

    private SimulatedCluster cluster;
    private int requestCount;

    @ParameterizedTest
    @EnumSource
    void recordsCommandsAndALaterTripWithTheirCauses(OutstationBehavior behavior) {
        startCluster(behavior);
        dispatchCommand(Action.CLOSE, 8_000);
        dispatchCommand(Action.OPEN, 8_000);
        cluster.moveDevice(BREAKER, ControlMessages.Indication.CLOSED);
        cluster.runForMs(8_000);
        tripBreaker(8_000);
        assertMovements("CLOSE PERMIT", "OPEN PERMIT", "CLOSE UNCOMMANDED", "OPEN UNCOMMANDED");
    }

    @ParameterizedTest
    @EnumSource(names = {"STATION_WIDE_CACHE", "CACHED_REPLIES"})
    void attributesAnOpeningWhileTheCacheContradictsTheClose(OutstationBehavior behavior) {
        startCluster(behavior);
        dispatchCommand(Action.CLOSE, behavior == OutstationBehavior.CACHED_REPLIES ? 650 : 2_000);
        assertThat(cluster.log.getState().getPointStatus(BREAKER).reading()).isEqualTo(Reading.UNCONFIRMED);
        dispatchCommand(Action.OPEN, 8_000);
        assertMovements("CLOSE PERMIT", "OPEN PERMIT");
    }

    @Test
    void recordsATripThatTheCacheHidesFromALaterOpening() {
        startCluster(OutstationBehavior.STATION_WIDE_CACHE);
        dispatchCommand(Action.CLOSE, 8_000);
        tripBreaker(2_000);
        dispatchCommand(Action.OPEN, 8_000);
        assertMovements("CLOSE PERMIT", "OPEN UNCOMMANDED");
    }

    private void startCluster(OutstationBehavior behavior) {
        cluster = new SimulatedCluster(
                1,
                3,
                RuleModes.DEFAULTS,
                Iec104Field.create(Map.of("A", Set.of(behavior)), directory.resolve("points.csv")));
        cluster.runForMs(5_000);
    }

    private void dispatchCommand(Action action, long waitMs) {
        Request request = new Request.Command("request-" + ++requestCount, BREAKER, action, false, null, true);
        cluster.group.awaitResult(
                cluster.group.findLeader().orElseThrow().getService().submitRequest(new Submission("alice", request)));
        assertThat(cluster.log.listChanges(Decision.class).getLast().outcome()).isEqualTo(Outcome.DISPATCHED);
        cluster.runForMs(waitMs);
    }

    private void tripBreaker(long waitMs) {
        cluster.moveDevice(BREAKER, ControlMessages.Indication.OPEN);
        cluster.runForMs(waitMs);
    }

    private void assertMovements(String... expected) {
        assertThat(cluster.log.listChanges(Movement.class))
                .map(movement -> movement.action() + " " + movement.cause())
                .containsExactly(expected);
    }
}
