package io.interlock.systemtests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Decision;
import io.interlock.core.api.Outcome;
import io.interlock.core.api.Reading;
import io.interlock.core.api.Request;
import io.interlock.core.api.RuleModes;
import io.interlock.core.api.Submission;
import io.interlock.core.model.Action;
import io.interlock.replica.simulation.SimulatedReplica;
import io.interlock.replica.simulation.SimulatedReplicaGroup;
import io.interlock.simulator.rtu.OutstationBehavior;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A restore loses the permit of a disconnector whose travel its IEC 104 station hides. */
class Iec104RestoreTest {
    private static final String DEVICE = "C.Q9";
    private static final long OPERATING_WINDOW_MS = 42_000;

    private final ByteArrayOutputStream backup = new ByteArrayOutputStream();
    private SimulatedCluster cluster;
    private SimulatedReplicaGroup group;

    @BeforeEach
    void createBackup(@TempDir Path directory) throws IOException {
        cluster = new SimulatedCluster(
                1,
                3,
                RuleModes.DEFAULTS,
                Iec104Field.create(
                        Map.of("C", Set.of(OutstationBehavior.HIDDEN_TRAVEL)), directory.resolve("points.csv")));
        group = cluster.group;
        cluster.runForMs(2_000);
        group.awaitResult(group.getLeader().getService().createBackup()).writeTo(backup);
    }

    @Test
    void keepsTheSwitchUnknownForItsOperatingWindowIfTheGatewaysRestartedToo() throws IOException {
        dispatchCloseAndRestore();
        for (String gateway : SimulatedCluster.GATEWAYS) {
            cluster.getGatewayProcess(gateway).kill();
            cluster.startGateway(gateway);
        }

        assertThat(awaitReadingDuringTravel()).isEqualTo(Reading.COMMAND_PENDING);
        cluster.runForMs(44_000);
        assertThat(getReading()).isEqualTo(Reading.CLOSED);
    }

    @Test
    void keepsOtherSwitchesKnownIfTheGatewaysKeptRunning() throws IOException {
        cluster.runForMs(OPERATING_WINDOW_MS);
        dispatchCloseAndRestore();

        assertThat(awaitReadingDuringTravel()).isEqualTo(Reading.COMMAND_PENDING);
        assertThat(cluster.log.getState().getStationLinks().getLast().pendingDevices())
                .containsExactly(DEVICE);
        cluster.runForMs(OPERATING_WINDOW_MS + 2_000);
        assertThat(getReading()).isEqualTo(Reading.CLOSED);
    }

    @Test
    void keepsTheSwitchUnknownIfOnlyAGatewayThatMissedTheCommandRemains() throws IOException {
        cluster.runForMs(OPERATING_WINDOW_MS);
        group.getReplicas().forEach(replica -> cluster.world.partition("g2", replica.getId()));
        cluster.runForMs(10_000);
        dispatchCloseAndRestore();
        cluster.getGatewayProcess("g1").kill();
        cluster.world.heal();

        assertThat(awaitReadingDuringTravel()).isEqualTo(Reading.COMMAND_PENDING);
        cluster.runForMs(44_000);
        assertThat(getReading()).isEqualTo(Reading.CLOSED);
    }

    private void dispatchCloseAndRestore() throws IOException {
        Decision close = (Decision) group.awaitResult(group.getLeader()
                .getService()
                .submitRequest(new Submission(
                        "alice", new Request.Command("close", DEVICE, Action.CLOSE, false, null, true))));
        assertThat(close.outcome()).isEqualTo(Outcome.DISPATCHED);
        cluster.runForMs(100);
        for (SimulatedReplica replica : group.getReplicas()) {
            replica.getProcess().kill();
            cluster.log.rewindToSnapshot(
                    replica.restoreBackup(SimulatedReplicaGroup.INCARNATION + 1, backup.toByteArray()));
        }
    }

    private Reading awaitReadingDuringTravel() {
        group.getReplicas().forEach(SimulatedReplica::start);
        cluster.waitUntilHealthy();
        assertThat(cluster.field.getDeviceState(DEVICE).operating()).isTrue();
        return getReading();
    }

    private Reading getReading() {
        return cluster.log.getState().getPointStatus(DEVICE).reading();
    }
}
