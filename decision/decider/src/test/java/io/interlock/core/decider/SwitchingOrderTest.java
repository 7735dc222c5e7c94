package io.interlock.core.decider;

import static io.interlock.core.model.Action.CLOSE;
import static io.interlock.core.model.Action.OPEN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.interlock.core.api.AdminAction;
import io.interlock.core.api.Decision;
import io.interlock.core.api.OrderStep;
import io.interlock.core.api.Request;
import io.interlock.core.api.Request.OrderRequest;
import io.interlock.core.api.Role;
import io.interlock.core.api.SwitchingOrder;
import io.interlock.core.api.SwitchingOrder.State;
import io.interlock.core.api.User;
import io.interlock.core.api.telemetry.PointValue;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The life cycle of an order: approval, start, handover and prerequisites. */
class SwitchingOrderTest extends AbstractOrderTest {
    @Test
    void runsStepsInSequenceAcrossAHandoverAndAFailover() {
        String id = createOrder(true, List.of(), "Q1", "Q2", "Q3");
        assertRejected("alice", new OrderRequest.StartOrder(null, id, false), "AWAITING_APPROVAL");
        assertRejected("alice", new OrderRequest.ApproveOrder(null, id), "second user");
        interlock.submitRequest("bob", new OrderRequest.ApproveOrder(null, id));
        assertRejected("alice", createStep(id, "Q1", CLOSE), "READY");
        startOrder(id);
        assertRejected("alice", createStep(id, "Q2", CLOSE), "is 1: CLOSE 'Q1'");
        assertRejected("bob", createStep(id, "Q1", CLOSE), "run by 'alice'");
        assertRejected("bob", new OrderRequest.HandOverOrder(null, id, "bob", false), "Only 'alice'");
        runStep("alice", createStep(id, "Q1", CLOSE));

        interlock.submitRequest("alice", new OrderRequest.HandOverOrder(null, id, "bob", false));
        interlock.reloadFollower();
        interlock.startTerm(0);
        interlock.connectStations();
        assertRejected("alice", createStep(id, "Q2", CLOSE), "run by 'bob'");
        runStep("bob", createStep(id, "Q2", CLOSE));
        assertThat(getOrder(id).steps().subList(0, 2))
                .extracting(step -> step.completion().user())
                .containsExactly("alice", "bob");
        runStep("bob", createStep(id, "Q3", CLOSE));
        assertThat(getOrder(id).state()).isEqualTo(State.COMPLETED);
    }

    @Test
    void countsStepsDoneElsewhereOnlyAfterTheStartAndOnKnownReadings() {
        String id = createOrder(false, List.of(), "Q1", "Q2", "Q3");
        interlock.changePoint("Q1", PointValue.CLOSED);
        interlock.changePoint("Q3", PointValue.CLOSED);
        interlock.advanceTime(3_000, "B");
        assertThat(getOrder(id).completedStepCount()).isZero();

        startOrder(id);
        interlock.changePoint("Q2", PointValue.CLOSED);
        interlock.advanceTime(500, "B");
        assertThat(getOrder(id).completedStepCount()).isEqualTo(2);
        assertThat(getOrder(id).steps().subList(0, 2))
                .extracting(
                        step -> step.completion().moved(),
                        step -> step.completion().user())
                .containsExactly(tuple(false, null), tuple(true, null));
    }

    @Test
    void countsAStepThatTheNextOneUndoesAtOnce() {
        var steps = List.of(new OrderStep("Q1", CLOSE, false, null), new OrderStep("Q1", OPEN, false, null));
        String id = ((SwitchingOrder) interlock.submitRequest(
                        "alice", new OrderRequest.CreateOrder(null, "test", steps, false, List.of())))
                .id();
        startOrder(id);
        interlock.executeInField((Decision) interlock.submitRequest("alice", createStep(id, "Q1", CLOSE)));
        runStep("alice", createStep(id, "Q1", OPEN));
        assertThat(getOrder(id).state()).isEqualTo(State.COMPLETED);
    }

    @Test
    void warnsBeforeTheFirstStepAboutMissingAuthority() {
        interlock.applyChange(
                new AdminAction.UpdateUser(new User("alice", List.of(Role.OPERATOR), false, List.of("A"), false)));
        String id = createOrder(false, List.of(), "Q1", "Q3");
        assertRejected(
                "alice", new OrderRequest.StartOrder(null, id, false), "no authority for step 2, breaker Q3 at B");
        interlock.submitRequest("alice", new OrderRequest.StartOrder(null, id, true));
        assertRejected(
                "alice",
                new OrderRequest.StartOrder(null, createOrder(false, List.of(), "Q3"), true),
                "no authority for step 1");
        assertRejected("alice", new OrderRequest.HandOverOrder(null, id, "admin1", true), "no authority for step 1");
    }

    @Test
    void releasesOrCancelsWaitingOrders() {
        String first = createOrder(false, List.of(), "Q1");
        String second = createOrder(false, List.of(first), "Q2");
        String third = createOrder(false, List.of(second), "Q3");
        String fourth = createOrder(false, List.of(first, third), "Q3");
        assertRejected("alice", new OrderRequest.StartOrder(null, second, false), "waits for " + first);
        startOrder(first);
        runStep("alice", createStep(first, "Q1", CLOSE));
        startOrder(second);

        interlock.submitRequest("alice", new OrderRequest.CancelOrder(null, second, null));
        assertThat(Stream.of(first, second, third, fourth)
                        .map(id -> getOrder(id).state()))
                .containsExactly(State.COMPLETED, State.CANCELLED, State.CANCELLED, State.CANCELLED);
    }

    @Test
    void needsANewApprovalOnceTheApproverIsDisabled() {
        String id = createOrder(true, List.of(), "Q1", "Q2");
        interlock.submitRequest("bob", new OrderRequest.ApproveOrder(null, id));
        assertRejected("carol", new OrderRequest.ApproveOrder(null, id), "is READY");
        disableUser("bob");
        assertRejected("alice", new OrderRequest.StartOrder(null, id, false), "approver 'bob' is disabled");
        interlock.submitRequest("carol", new OrderRequest.ApproveOrder(null, id));
        startOrder(id);
        runStep("alice", createStep(id, "Q1", CLOSE));

        disableUser("carol");
        assertRejected("alice", createStep(id, "Q2", CLOSE), "approver 'carol' is disabled");
        interlock.submitRequest("chief", new OrderRequest.ApproveOrder(null, id));
        runStep("alice", createStep(id, "Q2", CLOSE));
        assertThat(getOrder(id).state()).isEqualTo(State.COMPLETED);
    }

    @Test
    void dispatchesAnIssuedStepOnlyWhileTheApprovalCounts() {
        String id = createOrder(true, List.of(), "Q1");
        interlock.submitRequest("bob", new OrderRequest.ApproveOrder(null, id));
        startOrder(id);
        Decision issued = (Decision)
                interlock.submitRequest("alice", new Request.Command("step", "Q1", CLOSE, false, null, false, id));
        Request dispatch = new Request.Dispatch("dispatch", issued.permit().id());

        disableUser("bob");
        assertRejected("alice", dispatch, "approver 'bob' is disabled");
        interlock.submitRequest("carol", new OrderRequest.ApproveOrder(null, id));
        interlock.executeInField((Decision) interlock.submitRequest("alice", dispatch));
        assertThat(getOrder(id).state()).isEqualTo(State.COMPLETED);
    }

    @Test
    void letsOnlyAPossibleApproverRejectAnOrder() {
        String id = createOrder(true, List.of(), "Q1", "Q3");
        assertRejected("bob", new OrderRequest.CancelOrder(null, id, null), "Only 'alice'");
        assertRejected("local", new OrderRequest.CancelOrder(null, id, "wrong bay"), "no authority for step 2");
        assertRejected("bob", new OrderRequest.CancelOrder(null, startClosing("Q2"), "wrong bay"), "Only 'alice'");
        interlock.submitRequest("bob", new OrderRequest.CancelOrder(null, id, "wrong bay"));
        assertThat(getOrder(id))
                .extracting(SwitchingOrder::state, SwitchingOrder::cancelledBy, SwitchingOrder::stopReason)
                .containsExactly(State.CANCELLED, "bob", "wrong bay");
    }

    @Test
    void requiresApprovalOfStepsThatUndoAnApprovedOrder() {
        String id = createOrder(true, List.of(), "Q1", "Q2");
        interlock.submitRequest("bob", new OrderRequest.ApproveOrder(null, id));
        startOrder(id);
        runStep("alice", createStep(id, "Q1", CLOSE));
        runStep("alice", createStep(id, "Q2", CLOSE));
        interlock.reloadFollower();
        interlock.startTerm(0);

        OrderStep openQ1 = new OrderStep("Q1", OPEN, false, null);
        assertThat(createOrder("alice", List.of(new OrderStep("Q2", OPEN, false, null), openQ1), false, List.of()))
                .extracting(SwitchingOrder::state, SwitchingOrder::reverses)
                .containsExactly(State.AWAITING_APPROVAL, id);
        assertThat(createOrder("alice", List.of(openQ1, new OrderStep("Q3", CLOSE, false, null)), false, List.of())
                        .state())
                .isEqualTo(State.READY);
    }

    private void disableUser(String name) {
        interlock.applyChange(
                new AdminAction.UpdateUser(new User(name, List.of(Role.OPERATOR), true, List.of(), true)));
    }

    @Test
    void rejectsInvalidOrders() {
        assertThatThrownBy(() -> createOrder(false, List.of(), "Q1", "Q7")).hasMessageContainingAll("Step 2", "Q7");
        assertThatThrownBy(() -> createOrder(false, List.of())).hasMessageContaining("0 steps");
        assertThatThrownBy(() -> createOrder(false, List.of("absent"), "Q1")).hasMessageContaining("absent");
    }
}
