package io.interlock.core.decider;

import static io.interlock.core.model.Action.CLOSE;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.interlock.core.api.Decision;
import io.interlock.core.api.OrderStep;
import io.interlock.core.api.Request;
import io.interlock.core.api.Request.OrderRequest;
import io.interlock.core.api.RuleModes;
import io.interlock.core.api.SwitchingOrder;
import io.interlock.core.format.FormatLevel;
import io.interlock.core.model.Action;
import io.interlock.core.model.Position;
import io.interlock.core.model.TestNetworkBuilder;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;

/** Orders on three open, unconnected breakers, Q1 and Q2 in station A and Q3 in B, and the open earthing switch Q8 in A. */
abstract class AbstractOrderTest {
    TestInterlock interlock = createInterlock(FormatLevel.NEWEST);

    static TestInterlock createInterlock(int formatLevel) {
        TestInterlock created = new TestInterlock(
                new TestNetworkBuilder()
                        .selectStation("A")
                        .addBreaker("Q1", "a1", "a2", Position.OPEN)
                        .addBreaker("Q2", "a3", "a4", Position.OPEN)
                        .addEarthingSwitch("Q8", "a5", Position.OPEN)
                        .selectStation("B")
                        .addBreaker("Q3", "b1", "b2", Position.OPEN)
                        .buildDefinition(),
                RuleModes.DEFAULTS,
                formatLevel);
        created.connectStations();
        return created;
    }

    String createOrder(boolean requiresApproval, List<String> waitsFor, String... closedDevices) {
        var steps = Stream.of(closedDevices)
                .map(device -> new OrderStep(device, CLOSE, false, null))
                .toList();
        return createOrder("alice", steps, requiresApproval, waitsFor).id();
    }

    SwitchingOrder createOrder(String user, List<OrderStep> steps, boolean requiresApproval, List<String> waitsFor) {
        return (SwitchingOrder) interlock.submitRequest(
                user, new OrderRequest.CreateOrder(null, "test", steps, requiresApproval, waitsFor));
    }

    /** Returns the id of a new order of alice that she has started. */
    String startClosing(String... devices) {
        String id = createOrder(false, List.of(), devices);
        startOrder(id);
        return id;
    }

    void startOrder(String id) {
        interlock.submitRequest("alice", new OrderRequest.StartOrder(null, id, false));
    }

    SwitchingOrder getOrder(String id) {
        return interlock.getState().getOrders().findOrder(id);
    }

    static Request.Command createStep(String orderId, String device, Action action) {
        return new Request.Command(device + action, device, action, false, null, true, orderId);
    }

    void runStep(String user, Request.Command command) {
        interlock.executeInField((Decision) interlock.submitRequest(user, command));
    }

    void assertRejected(String user, Request request, String expectedMessage) {
        assertThatThrownBy(() -> interlock.submitRequest(user, request)).hasMessageContaining(expectedMessage);
    }

    @AfterEach
    void compareReplicas() {
        interlock.reloadFollower();
    }
}
