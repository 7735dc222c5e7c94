package io.interlock.core.decider;

import static io.interlock.core.model.Action.CLOSE;
import static io.interlock.core.model.Action.OPEN;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Decision;
import io.interlock.core.api.OrderStep;
import io.interlock.core.api.Request;
import io.interlock.core.api.Request.OrderRequest;
import io.interlock.core.api.SwitchingOrder.State;
import io.interlock.core.api.telemetry.PointValue;
import java.util.List;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;

/** Requests that were made for an earlier state of an order. */
class OrderPreconditionTest extends AbstractOrderTest {
    @Test
    void resumesOnlyIfEveryInterruptionIsExpected() {
        String id = startClosing("Q1", "Q2", "Q3");
        runStep("alice", createStep(id, "Q1", CLOSE));
        runStep("alice", createStep(id, "Q2", CLOSE));
        interlock.changePoint("Q1", PointValue.OPEN);
        interlock.changePoint("Q2", PointValue.OPEN);
        OrderRequest.InterruptionKey first = getInterruptionKey(id, 1);
        OrderRequest.InterruptionKey second = getInterruptionKey(id, 2);
        OrderRequest.InterruptionKey earlier = new OrderRequest.InterruptionKey(1, first.wallTimeMs() - 1);

        assertRejected("alice", new OrderRequest.ResumeOrder(null, id, "patrolled", List.of(first)), "Step 2");
        assertRejected(
                "alice", new OrderRequest.ResumeOrder(null, id, "patrolled", List.of(earlier, second)), "Step 1");
        interlock.submitRequest("alice", new OrderRequest.ResumeOrder(null, id, "patrolled", List.of(first, second)));

        assertThat(getOrder(id).stopReason()).isNull();
    }

    @Test
    void cancelsOnlyInTheExpectedState() {
        String id = startClosing("Q1");

        assertRejected("alice", new OrderRequest.CancelOrder(null, id, null, State.READY), "IN_PROGRESS");
        interlock.submitRequest("alice", new OrderRequest.CancelOrder(null, id, null, State.IN_PROGRESS));

        assertThat(getOrder(id).state()).isEqualTo(State.CANCELLED);
    }

    @Test
    void rejectsASecondOpeningForADispatchedStep() {
        interlock.changePoint("Q1", PointValue.CLOSED);
        String id = createOrder("alice", List.of(new OrderStep("Q1", OPEN, false, null)), false, List.of())
                .id();
        startOrder(id);
        Decision decision = (Decision) interlock.submitRequest("alice", createStep(id, "Q1", OPEN));

        assertRejected("alice", new Request.Command("second", "Q1", OPEN, false, null, true, id), decision.permitId());
        interlock.executeInField(decision);

        assertThat(getOrder(id).state()).isEqualTo(State.COMPLETED);
    }

    @Test
    void createsAnOrderOnlyWithinItsLimitOfDuplicates() {
        List<OrderStep> steps = List.of(new OrderStep("Q1", CLOSE, false, null));
        String id = createOrder("alice", steps, false, List.of()).id();
        IntFunction<Request> createRequest =
                limit -> new OrderRequest.CreateOrder(null, "test", steps, false, List.of(), limit);

        assertRejected("bob", createRequest.apply(0), id);
        assertRejected("bob", createRequest.apply(-1), "maxDuplicateCount is -1");
        interlock.submitRequest("bob", createRequest.apply(1));
        interlock.submitRequest("alice", new OrderRequest.CancelOrder(null, id, null));
        interlock.submitRequest("bob", createRequest.apply(1));
        assertRejected("bob", createRequest.apply(1), "Active orders with it: 2");
    }

    private OrderRequest.InterruptionKey getInterruptionKey(String orderId, int stepNumber) {
        return new OrderRequest.InterruptionKey(
                stepNumber,
                getOrder(orderId).steps().get(stepNumber - 1).interruption().wallTimeMs());
    }
}
