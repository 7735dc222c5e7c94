package io.interlock.core.decider;

import static io.interlock.core.api.telemetry.PointValue.CLOSED;
import static io.interlock.core.api.telemetry.PointValue.OPEN;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.AlarmCode;
import io.interlock.core.api.Decision;
import io.interlock.core.api.Reading;
import io.interlock.core.api.telemetry.CommandStatus;
import io.interlock.core.api.telemetry.StationReport;
import io.interlock.core.model.Action;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The link from station A to g1 has returned after a gap, which the slower g2 may cover. */
class SharedStreamGapTest {
    private final TestInterlock interlock = StateFixtures.createInterlock();

    @Test
    void recordsATripThatArrivesAfterASnapshotBridgedItsGap() {
        StationReport trip = interlock.createChangeReport("feeder", OPEN, CLOSED);
        interlock.advanceSilently(3_000);
        interlock.sendReports("g1", interlock.createSnapshotReport("A"));
        interlock.sendReports("g2", trip);
        interlock.sendReports("g2", trip);

        assertThat(interlock.getState().findAlarm(AlarmCode.TRIP, "A")).isNotNull();
        assertThat(interlock.getState().findAlarm(AlarmCode.REPEATED_TRIP, "A")).isNull();
        assertThat(interlock.getReading("feeder")).isEqualTo(Reading.CLOSED);
    }

    @Test
    void recordsASkippedTripOnceAcrossLeaderChanges() {
        StationReport opening = interlock.createChangeReport("feeder", OPEN);
        StationReport closing = interlock.createChangeReport("feeder", CLOSED);
        interlock.advanceSilently(3_000);
        interlock.sendReports("g1", interlock.createSnapshotReport("A"));
        for (StationReport report : List.of(opening, closing, opening, closing)) {
            interlock.reloadFollower();
            interlock.startTerm(0);
            interlock.sendReports("g2", report);
        }

        assertThat(interlock.getState().findAlarm(AlarmCode.TRIP, "A")).isNotNull();
        assertThat(interlock.getState().findAlarm(AlarmCode.REPEATED_TRIP, "A")).isNull();
    }

    @Test
    void recordsATripThatArrivedWhileTheGapWasLeftToTheOtherGateway() {
        interlock.createChangeReport("extension", OPEN);
        interlock.sendReports("g1", interlock.createSnapshotReport("A"));
        interlock.changePoint("feeder", OPEN, CLOSED);
        interlock.advanceTime(1_000);
        interlock.sendReports("g1", interlock.createSnapshotReport("A"));

        assertThat(interlock.getState().findAlarm(AlarmCode.TRIP, "A")).isNotNull();
    }

    @Test
    void requestsAnotherSnapshotIfACommandStatusFollowsTheDeferredOne() {
        Decision closing = interlock.requestAndDispatch("a.Q0", Action.CLOSE);
        interlock.createChangeReport("extension", OPEN);
        interlock.sendReports("g1", interlock.createSnapshotReport("A"));
        interlock.reportStatus("A", closing.permitId(), CommandStatus.ACKNOWLEDGED);
        interlock.advanceSilently(1_000);

        assertThat(interlock
                        .sendReports("g1", interlock.createChangeReport("extension"))
                        .snapshotRequests())
                .containsExactly("A");
    }

    @Test
    void waitsForASlowGatewayWhileItsWatermarkAdvances() {
        Decision permit = interlock.requestPermit("alice", "a.Q8", Action.CLOSE);
        StationReport echo = interlock.createChangeReport("extension");
        StationReport missed = interlock.createChangeReport("extension", OPEN);
        interlock.advanceTime(1_000, "A");
        for (int count = 0; count < 4; count++) {
            interlock.advanceTime(250, "A");
            interlock.sendReports("g2", echo.withWatermark(interlock.createWatermark(1_000)));
            interlock.sendReports("g1", interlock.createSnapshotReport("A"));
        }
        interlock.sendReports("g2", missed);
        interlock.advanceTime(250);

        StateFixtures.assertAccepted(interlock.dispatchPermit(permit));
    }
}
