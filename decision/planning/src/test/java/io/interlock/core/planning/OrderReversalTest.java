package io.interlock.core.planning;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.interlock.core.api.Decision;
import io.interlock.core.api.OrderStep;
import io.interlock.core.api.Request;
import io.interlock.core.api.Request.OrderRequest;
import io.interlock.core.api.SwitchingOrder;
import io.interlock.core.api.telemetry.CommandStatus;
import io.interlock.core.api.telemetry.PointValue;
import io.interlock.core.decider.TestInterlock;
import io.interlock.core.model.Action;
import io.interlock.core.model.Position;
import io.interlock.core.model.TestNetworkBuilder;
import java.util.List;
import org.junit.jupiter.api.Test;

class OrderReversalTest {
    @Test
    void reversesAllStepsOfAnOrderBeforeItsStart() {
        TestInterlock interlock = new TestInterlock(new TestNetworkBuilder()
                .addBreaker("Q0", "a", "b", Position.CLOSED)
                .addDisconnector("Q9", "b", "c", Position.CLOSED)
                .buildDefinition());
        List<OrderStep> steps =
                List.of(new OrderStep("Q0", Action.OPEN, false, null), new OrderStep("Q9", Action.OPEN, false, null));
        SwitchingOrder order = (SwitchingOrder)
                interlock.submitRequest("alice", new OrderRequest.CreateOrder(null, "test", steps, false, List.of()));

        assertThat(OrderStudies.reverseOrder(interlock.getState(), order).steps())
                .map(step -> step.action() + " " + step.device())
                .containsExactly("CLOSE Q9", "CLOSE Q0");
    }

    @Test
    void doesNotReverseTheOpeningOfABreakerThatHasTrippedBeforeTheStart() {
        TestInterlock interlock = new TestInterlock(new TestNetworkBuilder()
                .addBreaker("Q0", "a", "b", Position.CLOSED)
                .buildDefinition());
        interlock.changePoint("Q0", PointValue.OPEN);
        List<OrderStep> steps = List.of(new OrderStep("Q0", Action.OPEN, false, null));
        SwitchingOrder order = (SwitchingOrder)
                interlock.submitRequest("alice", new OrderRequest.CreateOrder(null, "test", steps, false, List.of()));

        assertThat(OrderStudies.reverseOrder(interlock.getState(), order).steps())
                .isEmpty();
    }

    @Test
    void doesNotReverseAStepWhoseCommandFailed() {
        TestInterlock interlock = new TestInterlock(new TestNetworkBuilder()
                .addBreaker("Q0", "a", "b", Position.CLOSED)
                .buildDefinition());
        List<OrderStep> steps = List.of(new OrderStep("Q0", Action.OPEN, false, null));
        String id = ((SwitchingOrder) interlock.submitRequest(
                        "alice", new OrderRequest.CreateOrder(null, "test", steps, false, List.of())))
                .id();
        interlock.submitRequest("alice", new OrderRequest.StartOrder(null, id, false));
        Decision opening = (Decision)
                interlock.submitRequest("alice", new Request.Command("step", "Q0", Action.OPEN, false, null, true, id));
        interlock.reportStatus(opening.station(), opening.permitId(), CommandStatus.NOT_EXECUTED);

        SwitchingOrder order = interlock.getState().getOrders().findOrder(id);
        assertThatThrownBy(() -> OrderStudies.reverseOrder(interlock.getState(), order))
                .hasMessageContaining("has moved no device");
    }
}
