package io.interlock.core.decider;

import static io.interlock.core.decider.StateFixtures.assertAccepted;
import static io.interlock.core.decider.StateFixtures.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.AdminAction;
import io.interlock.core.api.Reading;
import io.interlock.core.api.ReasonCode;
import io.interlock.core.api.RuleModes;
import io.interlock.core.api.telemetry.PointValue;
import io.interlock.core.api.telemetry.StationReport;
import io.interlock.core.model.Action;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Thresholds and point lists reach the readings only through snapshots. */
class DueSnapshotTest {
    private final TestInterlock interlock = StateFixtures.createInterlock();

    @Test
    void makesSensorsUnknownFromANewThresholdUntilASnapshot() {
        interlock.applyChange(new AdminAction.SetLiveVoltage(5));
        interlock.reloadFollower();
        interlock.startTerm(0);

        assertThat(interlock.getReading("a.VT").isUnknown()).isTrue();
        assertRefused(interlock.requestPermit("alice", "a.Q8", Action.CLOSE), ReasonCode.VOLTAGE_PRESENT);
        assertThat(interlock.getReading("a.Q9")).isEqualTo(Reading.OPEN);
        assertThat(interlock
                        .sendReports("g2", interlock.createChangeReport("a.Q9"))
                        .snapshotRequests())
                .containsExactly("A");

        interlock.sendReports("g2", interlock.createSnapshotReport("A"));
        assertAccepted(interlock.requestPermit("alice", "a.Q8", Action.CLOSE));
    }

    @Test
    void appliesAThresholdOfLevel3WithoutChangingReadings() {
        TestInterlock old = new TestInterlock(StateFixtures.createNetwork().buildDefinition(), RuleModes.DEFAULTS, 3);
        old.connectStations();
        old.applyChange(new AdminAction.SetLiveVoltage(5));

        assertThat(old.getReading("a.VT")).isEqualTo(Reading.DEAD);
    }

    @Test
    void requestsADroppedSnapshotOnceItsGatewayHasCaughtUp() {
        StationReport outdated = interlock.createSnapshotReport("C");
        StationReport closing = interlock.createChangeReport("c.Q0", PointValue.CLOSED);
        interlock.sendReports("g1", closing);

        assertThat(interlock.sendReports("g2", outdated).snapshotRequests()).isEmpty();
        assertThat(interlock.sendReports("g2", closing).snapshotRequests()).containsExactly("C");
        interlock.sendReports("g2", interlock.createSnapshotReport("C"));
        assertThat(interlock.sendReports("g2", closing).snapshotRequests()).isEmpty();
    }

    @Test
    void requestsASnapshotOfAStationWithAPendingDeviceFromANewLeader() {
        interlock.sendReports("g2", interlock.createSnapshotReport("A", "tie1"));
        assertThat(interlock.getReading("tie1")).isEqualTo(Reading.COMMAND_PENDING);
        interlock.startTerm(0);

        assertThat(interlock
                        .sendReports("g1", interlock.createChangeReport("a.Q9"))
                        .snapshotRequests())
                .containsExactly("A");
        interlock.sendReports("g1", interlock.createSnapshotReport("A", "tie1"));
        assertThat(interlock
                        .sendReports("g1", interlock.createChangeReport("a.Q9"))
                        .snapshotRequests())
                .isEmpty();
    }

    @Test
    void leavesNoChangeOfThePointListToTheOtherGateway() {
        interlock.createChangeReport("extension", PointValue.OPEN);
        var snapshot = new StationReport.Snapshot(
                interlock.createSnapshotReport("A").snapshot().readings().stream()
                        .filter(reading -> !reading.point().equals("a.Q9"))
                        .toList(),
                1,
                List.of());
        interlock.sendReports(
                "g1", new StationReport("A", 1, 1, 1, snapshot, List.of(), List.of(), interlock.createWatermark(0)));

        assertThat(interlock.getReading("a.Q9")).isEqualTo(Reading.NEVER_REPORTED);
    }
}
