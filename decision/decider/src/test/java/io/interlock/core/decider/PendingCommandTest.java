package io.interlock.core.decider;

import static io.interlock.core.decider.StateFixtures.assertAccepted;
import static io.interlock.core.decider.StateFixtures.assertRefused;
import static io.interlock.core.decider.StateFixtures.assertRejected;
import static io.interlock.core.model.Action.CLOSE;
import static io.interlock.core.model.Action.OPEN;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Decision;
import io.interlock.core.api.OrderStep;
import io.interlock.core.api.PermitState;
import io.interlock.core.api.Reading;
import io.interlock.core.api.Reason;
import io.interlock.core.api.ReasonCode;
import io.interlock.core.api.Rejection;
import io.interlock.core.api.Request;
import io.interlock.core.api.SwitchingOrder;
import io.interlock.core.api.TagKind;
import io.interlock.core.api.telemetry.CommandStatus;
import io.interlock.core.api.telemetry.PointValue;
import io.interlock.core.model.Action;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A command counts as dispatched while it can move its device, whatever the state of its permit. */
class PendingCommandTest {
    private final TestInterlock interlock = StateFixtures.createInterlock();

    @AfterEach
    void compareReplicas() {
        interlock.reloadFollower();
    }

    @Test
    void protectsACompletedCloseUntilTheStationEndsIt() {
        Decision close = completeCloseByAutoReclose();
        interlock.reloadFollower();
        interlock.startTerm(0);
        interlock.advanceTime(700_000);
        assertCloseIsProtected();
        assertThat(interlock.getState().getOutstandingPermits()).isEmpty();

        interlock.reportAcknowledgement(close, false, null);
        assertCloseHasEnded();
    }

    @Test
    void completesAnOrderWhoseLastDeviceHadAPendingCommand() {
        Decision close = completeCloseByAutoReclose();
        interlock.changePoint("tie1", PointValue.CLOSED);
        String id = ((SwitchingOrder) interlock.submitRequest(
                        "bob",
                        new Request.OrderRequest.CreateOrder(
                                null, "test", List.of(new OrderStep("tie1", CLOSE, true, null)), false, List.of())))
                .id();
        interlock.submitRequest("bob", new Request.OrderRequest.StartOrder(null, id, false));
        assertThat(interlock.getState().getOrders().findOrder(id).state()).isEqualTo(SwitchingOrder.State.IN_PROGRESS);

        interlock.reportAcknowledgement(close, false, null);

        assertThat(interlock.getState().getOrders().findOrder(id).state()).isEqualTo(SwitchingOrder.State.COMPLETED);
    }

    @Test
    void permitsAnOpeningOfADeviceWithACompletedPendingCommand() {
        completeCloseByAutoReclose();
        interlock.changePoint("tie1", PointValue.CLOSED);
        assertAccepted(interlock.requestAndDispatch("tie1", OPEN));
    }

    @Test
    void completesWithTheEndOfTheCommandIfThatFollowsTheTargetPosition() {
        Decision close = interlock.requestAndDispatch("tie1", CLOSE);
        interlock.reportAcknowledgement(close, true, null);
        interlock.changePoint("tie1", PointValue.CLOSED, PointValue.OPEN);
        assertThat(interlock.getPermitState(close)).isEqualTo(PermitState.DISPATCHED);
        interlock.reportAcknowledgement(close, false, null);
        assertThat(interlock.getPermitState(close)).isEqualTo(PermitState.COMPLETED);
        assertCloseHasEnded();
    }

    @Test
    void endsTheProtectionWithASnapshotOfTheSameEpochThatOmitsTheDevice() {
        completeCloseByAutoReclose();
        interlock.sendReports("g2", interlock.createSnapshotReport("A", "tie1"));
        assertCloseIsProtected();
        interlock.sendReports("g2", interlock.createSnapshotReport("A"));
        assertCloseHasEnded();
    }

    @Test
    void protectsACommandOfAnEndedEpochForItsOperatingWindow() {
        completeCloseByAutoReclose();
        interlock.restartStation("A");
        interlock.advanceTime(600_000);
        assertCloseIsProtected();
        interlock.advanceTime(30_000);
        assertCloseHasEnded();
    }

    @Test
    void protectsAReleasedCommandThatTheStationReportsAsPending() {
        Decision close = interlock.requestAndDispatch("tie1", CLOSE);
        interlock.reportAcknowledgement(close, true, null);
        interlock.advanceTime(20_000);
        releasePermit(close);
        interlock.advanceTime(20_000);
        assertCloseIsProtected();
        interlock.reportStatus("A", close.permitId(), CommandStatus.NOT_EXECUTED);
        assertThat(interlock.getPermitState(close)).isEqualTo(PermitState.RELEASED);
        assertCloseHasEnded();
    }

    @Test
    void protectsAReleasedCommandWithoutAnAnswerForItsOperatingWindow() {
        Decision close = interlock.requestAndDispatch("tie1", CLOSE);
        interlock.advanceTime(5_000);
        releasePermit(close);
        assertCloseIsProtected();
        interlock.advanceTime(10_000);
        assertCloseHasEnded();
    }

    @Test
    void endsAReleasedCommandThatARestartedStationDoesNotList() {
        Decision close = interlock.requestAndDispatch("tie1", CLOSE);
        interlock.restartStation("A");
        interlock.advanceTime(5_000);
        releasePermit(close);
        assertCloseHasEnded();
    }

    @Test
    void protectsAnAcknowledgedCommandThatShowsItsTargetAfterARestartOfTheStation() {
        Decision close = interlock.requestAndDispatch("tie1", CLOSE, true);
        interlock.reportAcknowledgement(close, true, null);
        interlock.restartStation("A");
        interlock.reportStatus("A", close.permitId(), CommandStatus.UNKNOWN);
        interlock.changePoint("tie1", PointValue.CLOSED, PointValue.OPEN);
        interlock.advanceTime(3_000);
        assertThat(interlock.getPermitState(close)).isEqualTo(PermitState.COMPLETED);
        assertCloseIsProtected();
        interlock.advanceTime(630_000);
        assertCloseHasEnded();
    }

    @Test
    void endsTheCommandOfADisconnectorThatFinishesItsTravelAfterARestartOfTheStation() {
        Decision close = interlock.requestAndDispatch("a.Q9", CLOSE);
        interlock.reportAcknowledgement(close, true, null);
        interlock.changePoint("a.Q9", PointValue.INTERMEDIATE);
        interlock.restartStation("A");

        interlock.changePoint("a.Q9", PointValue.CLOSED);

        assertThat(interlock.getPermitState(close)).isEqualTo(PermitState.COMPLETED);
        StateFixtures.assertAccepted(interlock.requestPermit("bob", "a.Q9", Action.OPEN));
    }

    @Test
    void explainsTheWaitForACompletedCommandWhoseTravelWasNotReported() {
        Decision close = interlock.requestAndDispatch("a.Q9", CLOSE);
        interlock.reportAcknowledgement(close, true, null);
        interlock.restartStation("A");
        interlock.changePoint("a.Q9", PointValue.CLOSED);
        interlock.advanceTime(3_000);

        Reason reason =
                interlock.requestPermit("bob", "a.Q9", Action.OPEN).reasons().getFirst();

        assertThat(reason.message()).contains(close.permitId() + " is COMPLETED, but", "window ends in 30 s");
        assertThat(reason.remainingWaitMs()).isBetween(29_001L, 30_000L);
    }

    @Test
    void requestsASnapshotFromAnyGatewayThatReportsTheEndOfACommandWithoutAPermit() {
        Decision close = interlock.requestAndDispatch("tie1", CLOSE);
        interlock.executeInField(close);
        interlock.sendReports("g2", interlock.createSnapshotReport("A", "tie1"));
        interlock.disconnectStation("g2", "A");
        assertThat(interlock.getReading("tie1")).isEqualTo(Reading.COMMAND_PENDING);
        assertThat(interlock.reportAcknowledgement(close, false, null).snapshotRequests())
                .containsExactly("A");
    }

    @Test
    void creditsTheTimeBeforeALeaderChangeToTheTimeoutForInDoubt() {
        Decision close = interlock.requestAndDispatch("a.Q9", CLOSE);
        interlock.reportAcknowledgement(close, true, null);
        interlock.advanceTime(30_000);
        interlock.startTerm(500, 500);
        interlock.advanceTime(3_000);
        assertThat(interlock.getPermitState(close)).isEqualTo(PermitState.DISPATCHED);
        interlock.advanceTime(1_000);
        assertThat(interlock.getPermitState(close)).isEqualTo(PermitState.IN_DOUBT);
    }

    private Decision completeCloseByAutoReclose() {
        Decision close = interlock.requestAndDispatch("tie1", CLOSE, true);
        interlock.reportAcknowledgement(close, true, null);
        interlock.changePoint("tie1", PointValue.CLOSED, PointValue.OPEN);
        interlock.advanceTime(3_000);
        assertThat(interlock.getPermitState(close)).isEqualTo(PermitState.COMPLETED);
        return close;
    }

    private void releasePermit(Decision decision) {
        interlock.submitRequest("alice", new Request.ReleasePermit(null, decision.permitId(), "test", true));
        interlock.submitRequest("bob", new Request.ReleasePermit(null, decision.permitId(), "test", true));
    }

    private void assertCloseIsProtected() {
        assertRefused(interlock.requestPermit("bob", "tie2", CLOSE), ReasonCode.UNSYNCHRONIZED_PARALLEL);
        assertRejected(Rejection.Kind.CONFLICT, "may still move the device", this::addTag);
    }

    private void assertCloseHasEnded() {
        addTag();
        assertAccepted(interlock.requestPermit("bob", "tie2", CLOSE));
    }

    private void addTag() {
        interlock.submitRequest(
                "bob", new Request.AddTag(null, TagKind.DO_NOT_OPERATE, "tie1", null, null, "test", false, null));
    }
}
