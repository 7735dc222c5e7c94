package io.interlock.core.decider;

import static io.interlock.core.model.Action.CLOSE;
import static io.interlock.core.model.Action.OPEN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.interlock.core.api.AdminAction;
import io.interlock.core.api.Decision;
import io.interlock.core.api.OrderStep;
import io.interlock.core.api.Outcome;
import io.interlock.core.api.Permit;
import io.interlock.core.api.Reason;
import io.interlock.core.api.ReasonCode;
import io.interlock.core.api.Request;
import io.interlock.core.api.Request.OrderRequest;
import io.interlock.core.api.RuleMode;
import io.interlock.core.api.SwitchingOrder;
import io.interlock.core.api.SwitchingOrder.State;
import io.interlock.core.api.telemetry.CommandStatus;
import io.interlock.core.api.telemetry.PointValue;
import io.interlock.core.api.telemetry.StationReport;
import io.interlock.core.state.order.OrderRules;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How permits, movements and releases advance and stop an order. No test lets time pass for a step to count. */
class OrderProgressTest extends AbstractOrderTest {
    @Test
    void namesTheOrderAndStepInThePermit() {
        interlock.changePoint("Q1", PointValue.CLOSED);
        String id = startClosing("Q1", "Q2", "Q3");
        Decision decision = (Decision) interlock.submitRequest("alice", createStep(id, "Q2", CLOSE));
        assertThat(decision.permit().orderStep()).isEqualTo(new Permit.Step(id, 2));
        assertThat(getOrder(id).steps().get(1).permitId()).isEqualTo(decision.permitId());
    }

    @Test
    void completesAStepWhosePermitCompletesWithoutAMovementAtAStaleStation() {
        var steps = List.of(new OrderStep("Q1", OPEN, false, null), new OrderStep("Q2", CLOSE, false, null));
        interlock.advanceTime(3_000, "A");
        String id = createOrder("alice", steps, false, List.of()).id();
        startOrder(id);
        Decision decision = (Decision) interlock.submitRequest("alice", createStep(id, "Q1", OPEN));

        var acknowledgement = new StationReport.CommandReport(1, decision.permitId(), CommandStatus.ACKNOWLEDGED, "");
        var changes = List.of(
                new StationReport.PointChange(2, "Q1", PointValue.INTERMEDIATE),
                new StationReport.PointChange(3, "Q1", PointValue.OPEN));
        interlock.sendReports("g1", new StationReport("A", 1, 0, 3, null, changes, List.of(acknowledgement), null));

        assertThat(getOrder(id).completedStepCount()).isEqualTo(1);
        assertThat(getOrder(id).steps().getFirst().completion().moved()).isFalse();
    }

    @Test
    void recordsACloseAndATripInOneReportAndNeverRepeatsTheStep() {
        String id = startClosing("Q1", "Q2");
        Decision decision = (Decision) interlock.submitRequest("alice", createStep(id, "Q1", CLOSE));
        interlock.reportStatus("A", decision.permitId(), CommandStatus.ACKNOWLEDGED);
        interlock.changePoint("Q1", PointValue.CLOSED, PointValue.OPEN);

        assertThat(getOrder(id).steps().getFirst().completion().user()).isEqualTo("alice");
        assertThat(getOrder(id).stopReason()).contains("Step 1", "Q1", "tripped");
        assertRejected("alice", createStep(id, "Q1", CLOSE), "has stopped");
        releaseSwitch("Q1", false);
        assertRejected("alice", createStep(id, "Q2", CLOSE), "has stopped");
        assertRejected("bob", new OrderRequest.ResumeOrder(null, id, "permanent fault"), "Only 'alice'");
        interlock.submitRequest("alice", new OrderRequest.ResumeOrder(null, id, "permanent fault"));
        assertRejected("alice", createStep(id, "Q1", CLOSE), "next step");
        runStep("alice", createStep(id, "Q2", CLOSE));
        assertThat(getOrder(id).state()).isEqualTo(State.COMPLETED);
    }

    @Test
    void holdsBackWaitingOrdersIfTheLastStepTripsAtOnce() {
        String id = startClosing("Q1");
        String waiting = createOrder(false, List.of(id), "Q2");
        interlock.changePoint("Q1", PointValue.CLOSED, PointValue.OPEN);
        assertThat(getOrder(waiting).waitsFor()).containsExactly(id);

        interlock.changePoint("Q1", PointValue.CLOSED);
        assertThat(getOrder(id).stopReason()).as("after an auto-reclose").isNotNull();
        interlock.submitRequest("alice", new OrderRequest.ResumeOrder(null, id, "transient fault"));
        assertThat(getOrder(id).state()).isEqualTo(State.COMPLETED);
        assertThat(getOrder(waiting).waitsFor()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void refusesToCloseAnUnreleasedTripOnlyWithinAnOrder(int formatLevel) {
        interlock = createInterlock(formatLevel);
        Stream.of("Q1", "Q2").forEach(device -> interlock.changePoint(device, PointValue.CLOSED, PointValue.OPEN));
        String id = startClosing("Q1", "Q2");
        assertRejected("alice", createStep(id, "Q1", CLOSE), "has tripped");
        releaseSwitch("Q1", false);
        runStep("alice", createStep(id, "Q1", CLOSE));
        assertRejected("alice", createStep(id, "Q2", CLOSE), "has tripped");
        interlock.executeInField(interlock.requestAndDispatch("Q2", CLOSE));
        interlock.advanceTime(500);
        assertThat(getOrder(id).state()).isEqualTo(State.COMPLETED);
    }

    @Test
    void stopsWhileTheReleaseOfALaterStepIsWithdrawn() {
        interlock.changePoint("Q2", PointValue.CLOSED, PointValue.OPEN);
        releaseSwitch("Q2", false);
        String id = startClosing("Q1", "Q2");
        Decision permit = requestStepPermit(id, "Q1");
        releaseSwitch("Q2", true);

        assertThat(getOrder(id).stopReason()).contains("Step 2", "withdrawn by bob", "conductor down");
        assertDispatchIsCancelled(permit, "conductor down");
        releaseSwitch("Q2", false);
        runStep("alice", createStep(id, "Q1", CLOSE));
        runStep("alice", createStep(id, "Q2", CLOSE));
    }

    @Test
    void refusesASwitchedOffBreakerWhoseReleaseWasWithdrawnBeforeTheStart() {
        interlock.executeInField(interlock.requestAndDispatch("Q1", CLOSE));
        interlock.executeInField(interlock.requestAndDispatch("Q1", OPEN));
        releaseSwitch("Q1", true);
        interlock.reloadFollower();
        String id = startClosing("Q1");
        assertRejected("alice", createStep(id, "Q1", CLOSE), "conductor down");

        // A close outside an order, which this rule or its override must permit, ends the withdrawal.
        interlock.applyChange(
                new AdminAction.SetRuleMode(ReasonCode.WITHDRAWN_CIRCUIT, RuleMode.DO_NOT_CHECK, null, null));
        interlock.executeInField(interlock.requestAndDispatch("Q1", CLOSE));
        interlock.executeInField(interlock.requestAndDispatch("Q1", OPEN));
        runStep("alice", createStep(startClosing("Q1"), "Q1", CLOSE));
    }

    @Test
    void marksOnlyAnUncommandedMovementAfterTheEndOfAnOrder() {
        String id = startClosing("Q1", "Q2");
        runStep("alice", createStep(id, "Q1", CLOSE));
        runStep("alice", createStep(id, "Q2", CLOSE));
        SwitchingOrder completed =
                StateFixtures.listEvents(interlock, SwitchingOrder.class).getLast();

        interlock.executeInField(interlock.requestAndDispatch("Q1", OPEN));
        interlock.changePoint("Q2", PointValue.OPEN);

        assertThat(OrderRules.markDepartures(interlock.getState(), completed).steps())
                .map(OrderStep::hasUnresolvedInterruption)
                .containsExactly(false, true);
    }

    @Test
    void keepsAWithdrawalThroughAnAutoReclose() {
        interlock.changePoint("Q1", PointValue.CLOSED, PointValue.OPEN);
        releaseSwitch("Q1", true);
        interlock.changePoint("Q1", PointValue.CLOSED, PointValue.OPEN);

        assertRejected("alice", createStep(startClosing("Q1"), "Q1", CLOSE), "conductor down");
    }

    @Test
    void stopsWhenABreakerThatItHasYetToCloseTrips() {
        interlock.changePoint("Q2", PointValue.CLOSED);
        String id = startClosing("Q1", "Q2");
        interlock.changePoint("Q2", PointValue.OPEN);
        assertRejected("alice", createStep(id, "Q1", CLOSE), "Step 2: The breaker Q2 at A tripped");
    }

    @Test
    void cancelsItsIssuedPermitWithACancellationOrAHandover() {
        String cancelled = startClosing("Q1");
        String handedOver = startClosing("Q2");
        Decision first = requestStepPermit(cancelled, "Q1");
        Decision second = requestStepPermit(handedOver, "Q2");
        Decision unrelated = interlock.requestPermit("alice", "Q3", CLOSE);
        interlock.submitRequest("chief", new OrderRequest.CancelOrder(null, cancelled, null));
        interlock.submitRequest("chief", new OrderRequest.HandOverOrder(null, handedOver, "bob", false));

        assertDispatchIsCancelled(first, "was cancelled by chief");
        assertDispatchIsCancelled(second, "has passed to bob");
        assertThat(interlock.dispatchPermit(unrelated).outcome()).isEqualTo(Outcome.DISPATCHED);
    }

    @Test
    void recordsAStepDoneOutOfTurnWhileItsDeviceStaysThere() {
        String id = startClosing("Q1", "Q8", "Q3");
        interlock.executeInField(interlock.requestAndDispatch("Q3", CLOSE));
        interlock.changePoint("Q8", PointValue.CLOSED);
        assertThat(getOrder(id).steps().subList(1, 3))
                .extracting(
                        step -> step.completion().outOfTurn(),
                        step -> step.completion().user())
                .containsExactly(tuple(true, null), tuple(true, "alice"));

        interlock.changePoint("Q8", PointValue.OPEN);
        runStep("alice", createStep(id, "Q1", CLOSE));
        runStep("alice", createStep(id, "Q8", CLOSE));
        assertThat(getOrder(id).state()).isEqualTo(State.COMPLETED);
    }

    @Test
    void stopsUntilAReopenedEarthIsClosedAgain() {
        List<OrderStep> steps = List.of(
                new OrderStep("Q8", CLOSE, false, null),
                new OrderStep("Q1", CLOSE, false, null),
                new OrderStep("Q8", OPEN, false, null));
        String id = createOrder("alice", steps, false, List.of()).id();
        startOrder(id);
        runStep("alice", createStep(id, "Q8", CLOSE));
        interlock.executeInField(interlock.dispatchPermit(interlock.requestPermit("bob", "Q8", OPEN)));
        assertRejected("alice", createStep(id, "Q1", CLOSE), "Q8 at A was opened again by bob");

        interlock.executeInField(interlock.requestAndDispatch("Q8", CLOSE));
        assertThat(getOrder(id).steps().getFirst().interruption().resolvedBy()).isEqualTo("alice");
        runStep("alice", createStep(id, "Q1", CLOSE));
        runStep("alice", createStep(id, "Q8", OPEN));
    }

    @Test
    void completesAStepInPositionWhenItsStationReturnsOrItsPermitEnds() {
        Stream.of("Q1", "Q3").forEach(device -> interlock.changePoint(device, PointValue.CLOSED));
        interlock.advanceTime(3_000, "B");
        Decision opening = interlock.requestPermit("bob", "Q1", OPEN);
        String id = startClosing("Q1", "Q3");
        assertThat(getOrder(id).completedStepCount()).isZero();
        interlock.submitRequest("bob", new Request.CancelPermit(null, opening.permitId()));
        assertThat(getOrder(id).completedStepCount()).isOne();
        interlock.advanceTime(1);
        assertThat(getOrder(id).state()).isEqualTo(State.COMPLETED);
    }

    @Test
    void continuesAnOrderAcrossTheUpgrade() {
        interlock = createInterlock(2);
        String id = startClosing("Q1", "Q2");
        String waiting = createOrder(false, List.of(id), "Q3");
        runStep("alice", createStep(id, "Q1", CLOSE));
        assertThat(getOrder(id).completedStepCount()).as("before the poll").isZero();
        interlock.reloadFollower();

        interlock.getDecider().decideUpgrade(3);
        assertThat(getOrder(id).completedStepCount()).isOne();
        runStep("alice", createStep(id, "Q2", CLOSE));
        assertThat(getOrder(waiting).waitsFor()).isEmpty();
    }

    private Decision requestStepPermit(String orderId, String device) {
        return (Decision) interlock.submitRequest(
                "alice", new Request.Command(device, device, CLOSE, false, null, false, orderId));
    }

    private void assertDispatchIsCancelled(Decision permit, String expectedCause) {
        Reason reason = interlock.dispatchPermit(permit).reasons().getFirst();
        assertThat(reason.code()).isEqualTo(ReasonCode.PERMIT_CANCELLED);
        assertThat(reason.message()).contains(expectedCause);
    }

    private void releaseSwitch(String device, boolean withdraw) {
        interlock.submitRequest(
                "bob",
                new Request.ReleaseSwitches(
                        null, List.of(device), withdraw, null, withdraw ? "conductor down" : "patrolled"));
    }
}
