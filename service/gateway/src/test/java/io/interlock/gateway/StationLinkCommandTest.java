package io.interlock.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.telemetry.CommandStatus;
import io.interlock.core.api.telemetry.FieldCommand;
import io.interlock.core.model.Action;
import io.interlock.protocol.gateway.ReplicaToGateway.DeliverCommand;
import io.interlock.protocol.station.CommandState;
import io.interlock.protocol.station.SwitchState;
import org.junit.jupiter.api.Test;

class StationLinkCommandTest extends AbstractStationLinkTest {
    @Test
    void deliversACommandUnchanged() {
        leader.sendMessage(
                new DeliverCommand(new FieldCommand("p1", 1, "A", "A.Q0", Action.CLOSE, true, 7, 900), null));
        runForMs(5);
        assertThat(station.commands)
                .singleElement()
                .extracting(
                        "permitId", "incarnation", "epoch", "deadlineStationClockMs", "device", "target", "synchronize")
                .containsExactly("p1", 1L, 7L, 900L, "A.Q0", SwitchState.SWITCH_STATE_CLOSED, true);
    }

    @Test
    void keepsACommandStatusAcrossAGapAndReportsTheEndOfAPendingCommand() {
        station.sendUpdates(1, createToggles(5000));
        station.sendCommandUpdate("p1", "A.Q0", CommandState.COMMAND_STATE_ACCEPTED);
        gatewayProcess.pause();
        runForMs(10);
        gatewayProcess.resume();
        runForMs(10);
        assertThat(leader.getCommandStatuses("A")).containsExactly(CommandStatus.ACKNOWLEDGED);
        assertThat(leader.getSnapshotReports("A").getLast().snapshot().pendingDevices())
                .containsExactly("A.Q0");
        station.sendCommandUpdate("p1", "A.Q0", CommandState.COMMAND_STATE_FINISHED);
        runForMs(250);
        assertThat(leader.getSnapshotReports("A").getLast().snapshot().pendingDevices())
                .isEmpty();
    }

    @Test
    void fencesTheOldIncarnationAfterARestore() {
        follower.incarnation = 2;
        follower.term = 1;
        runUntil(() -> follower.getSnapshotReports("A").stream()
                .anyMatch(report -> report.snapshot().incarnation() == 2));
        leader.sendMessage(
                new DeliverCommand(new FieldCommand("p1", 1, "A", "A.Q0", Action.CLOSE, false, 7, 900), null));
        runForMs(300);
        assertThat(station.commands).isEmpty();
    }
}
