package io.interlock.core.decider;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.AdminAction;
import io.interlock.core.api.Decision;
import io.interlock.core.api.OrderStep;
import io.interlock.core.api.Request;
import io.interlock.core.api.Request.OrderRequest;
import io.interlock.core.api.Role;
import io.interlock.core.api.SwitchingOrder;
import io.interlock.core.api.User;
import io.interlock.core.api.telemetry.PointValue;
import io.interlock.core.model.Action;
import io.interlock.core.state.order.OrderRules;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OrderApprovalTest extends AbstractOrderTest {
    @Test
    void findsNoReversalOfAnOrderThatReturnedItsSwitch() {
        List<OrderStep> steps =
                List.of(new OrderStep("Q1", Action.CLOSE, false, null), new OrderStep("Q1", Action.OPEN, false, null));
        String id = createOrder("alice", steps, true, List.of()).id();
        interlock.submitRequest("bob", new Request.OrderRequest.ApproveOrder(null, id));
        startOrder(id);
        steps.forEach(step -> runStep("alice", createStep(id, step.device(), step.action())));

        SwitchingOrder next = createOrder("alice", steps.subList(0, 1), false, List.of());

        assertThat(next.state()).isEqualTo(SwitchingOrder.State.READY);
        assertThat(next.reverses()).isNull();
    }

    @Test
    void requiresApprovalOfAReversalThatWasStoredInAdvance() {
        String reversal = createOrder("alice", List.of(new OrderStep("Q1", Action.OPEN, false, null)), false, List.of())
                .id();
        runStep("alice", createStep(startApprovedOrder("Q1"), "Q1", Action.CLOSE));

        assertRejected("alice", new OrderRequest.StartOrder(null, reversal, false), "undoes the approved order");
        interlock.submitRequest("bob", new OrderRequest.ApproveOrder(null, reversal));
        startOrder(reversal);
        runStep("alice", createStep(reversal, "Q1", Action.OPEN));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void requiresApprovalOfAStoredReversalOfAnOrderThatRanInPart(boolean hasEarlierOrder) {
        if (hasEarlierOrder) {
            runStep("alice", createStep(startApprovedOrder("Q2"), "Q2", Action.CLOSE));
            interlock.executeInField(interlock.requestAndDispatch("Q2", Action.OPEN));
        }
        var steps = Stream.of("Q2", "Q1")
                .map(device -> new OrderStep(device, Action.OPEN, false, null))
                .toList();
        String reversal = createOrder("alice", steps, false, List.of()).id();
        String id = startApprovedOrder("Q1", "Q2");
        runStep("alice", createStep(id, "Q1", Action.CLOSE));
        interlock.submitRequest("alice", new OrderRequest.CancelOrder(null, id, null));

        assertRejected("alice", new OrderRequest.StartOrder(null, reversal, false), "undoes the approved order");
    }

    @Test
    void requiresApprovalOfAnOrderThatUndoesTwoApprovedOrders() {
        var steps = Stream.of("Q2", "Q1")
                .map(device -> new OrderStep(device, Action.OPEN, false, null))
                .toList();
        String storedReversal = createOrder("alice", steps, false, List.of()).id();
        runStep("alice", createStep(startApprovedOrder("Q1"), "Q1", Action.CLOSE));
        String secondId = startApprovedOrder("Q2");
        runStep("alice", createStep(secondId, "Q2", Action.CLOSE));

        assertThat(createOrder("alice", steps, false, List.of()))
                .extracting(SwitchingOrder::state, SwitchingOrder::reverses)
                .containsExactly(SwitchingOrder.State.AWAITING_APPROVAL, secondId);
        assertRejected("alice", new OrderRequest.StartOrder(null, storedReversal, false), "undoes the approved order");
    }

    @Test
    void requiresApprovalToUndoAStepThatEndsAfterTheCancellation() {
        String id = startApprovedOrder("Q1", "Q2");
        Decision step = (Decision) interlock.submitRequest("alice", createStep(id, "Q1", Action.CLOSE));
        interlock.submitRequest("alice", new OrderRequest.CancelOrder(null, id, null));
        interlock.executeInField(step);

        assertThat(OrderRules.findReversedOrder(
                        interlock.getState(), List.of(new OrderStep("Q1", Action.OPEN, false, null))))
                .isEqualTo(id);
    }

    @Test
    void marksADepartureAfterTheWallClockHasSteppedBack() {
        String id = startClosing("Q1", "Q2");
        runStep("alice", createStep(id, "Q1", Action.CLOSE));
        SwitchingOrder order = getOrder(id);
        interlock.changePoint("Q1", PointValue.OPEN);
        OrderStep resolved = order.steps()
                .getFirst()
                .withInterruption(new OrderStep.Interruption(interlock.getNowMs() + 3_600_000, "Tripped.", "alice"));

        SwitchingOrder marked = OrderRules.markDepartures(
                interlock.getState(),
                order.withSteps(List.of(resolved, order.steps().getLast()), 1));

        assertThat(marked.steps().getFirst().hasUnresolvedInterruption()).isTrue();
    }

    @Test
    void requiresANewApprovalIfTheApproverLosesAuthorityForALaterStep() {
        String id = startApprovedOrder("Q1", "Q3");
        interlock.applyChange(
                new AdminAction.UpdateUser(new User("bob", List.of(Role.OPERATOR), false, List.of("A"), false)));

        assertRejected("alice", createStep(id, "Q1", Action.CLOSE), "no longer has authority");
    }

    private String startApprovedOrder(String... devices) {
        String id = createOrder(true, List.of(), devices);
        interlock.submitRequest("bob", new OrderRequest.ApproveOrder(null, id));
        startOrder(id);
        return id;
    }
}
