package io.interlock.systemtests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Decision;
import io.interlock.core.api.Movement;
import io.interlock.core.api.OrderStep;
import io.interlock.core.api.Request;
import io.interlock.core.api.Request.OrderRequest;
import io.interlock.core.api.Resource;
import io.interlock.core.api.SwitchRelease;
import io.interlock.core.api.SwitchingOrder;
import io.interlock.core.model.Action;
import io.interlock.core.state.InterlockState;
import io.interlock.protocol.simulator.ControlMessages.Indication;
import io.interlock.simulator.recording.FieldEvent;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Runs orders on a breaker that keeps tripping, with releases, withdrawals, resumptions and cancellations at random
 * times. No step may reclose a trip without a release, and no order may lose a step or its progress.
 */
final class SimulatedOrders implements PromiseChecker {
    private static final String USER = "bob";
    private static final String BREAKER = "A.SPARE";
    private static final List<OrderStep> STEPS = Stream.of(
                    Action.CLOSE, Action.OPEN, Action.CLOSE, Action.OPEN, Action.CLOSE)
            .map(action -> new OrderStep(BREAKER, action, false, null))
            .toList();

    private final SimulatedCluster cluster;
    private final SimulatedOperators operators;
    private final Runnable onReclosing;
    private final Map<String, Integer> completedCountsByOrder = new HashMap<>();
    private long releaseVersion = -1;

    SimulatedOrders(SimulatedCluster cluster, SimulatedOperators operators, Runnable onReclosing) {
        this.cluster = cluster;
        this.operators = operators;
        this.onReclosing = onReclosing;
    }

    void start() {
        cluster.addChecker(this);
        operators.repeatAction(300, this::advanceOrder);
        operators.repeatAction(1_500, () -> cluster.moveDevice(BREAKER, Indication.OPEN));
        operators.repeatAction(
                1_500,
                () -> submitRequest(new Request.ReleaseSwitches(
                        operators.createRequestId(),
                        List.of(BREAKER),
                        operators.pickElement(List.of(false, false, true)),
                        null,
                        "patrol")));
        operators.repeatAction(
                10_000,
                () -> listActiveOrders()
                        .forEach(order -> submitRequest(
                                new OrderRequest.CancelOrder(operators.createRequestId(), order.id(), null))));
    }

    private List<SwitchingOrder> listActiveOrders() {
        return cluster.log.getState().getOrders().getOrders().stream()
                .filter(order -> order.state().isActive())
                .toList();
    }

    private void advanceOrder() {
        String requestId = operators.createRequestId();
        if (listActiveOrders().isEmpty()) {
            submitRequest(new OrderRequest.CreateOrder(requestId, "simulation", STEPS, false, List.of()));
            return;
        }
        SwitchingOrder order = listActiveOrders().getFirst();
        if (order.operator() == null) {
            submitRequest(new OrderRequest.StartOrder(requestId, order.id(), false));
        } else if (order.stopReason() != null) {
            submitRequest(new OrderRequest.ResumeOrder(requestId, order.id(), "pressing on"));
        } else {
            Action action = STEPS.get(order.completedStepCount()).action();
            submitRequest(new Request.Command(requestId, BREAKER, action, false, null, true, order.id()));
        }
    }

    private void submitRequest(Request request) {
        operators.submitRequest(USER, request, reply -> {});
    }

    @Override
    public void checkReply(InterlockState state, Resource reply, long decidedNs) {
        if (reply instanceof SwitchRelease release && release.devices().contains(BREAKER)) {
            releaseVersion = release.withdrawn() ? -1 : state.getVersion();
        } else if (reply instanceof Decision decision
                && decision.action() == Action.CLOSE
                && decision.permit() != null
                && decision.permit().orderStep() != null) {
            checkReclosing(state, decision);
        }
        for (SwitchingOrder order : listActiveOrders()) {
            int earlierCount = completedCountsByOrder.getOrDefault(order.id(), 0);
            completedCountsByOrder.put(order.id(), order.completedStepCount());
            checkRecord(order, earlierCount);
        }
        for (String id : List.copyOf(completedCountsByOrder.keySet())) {
            if (state.getOrders().findActiveOrder(id) == null) {
                checkRecord(findLastEvent(id), completedCountsByOrder.remove(id));
            }
        }
    }

    private void checkReclosing(InterlockState state, Decision decision) {
        Movement opening = state.findLastMovement(state.getModel().getPoints().requireIndex(BREAKER));
        if (opening != null && opening.action() == Action.OPEN && opening.cause() == Movement.Cause.UNCOMMANDED) {
            assertThat(releaseVersion)
                    .as("the version of a release between %s and %s", opening, decision)
                    .isGreaterThanOrEqualTo(opening.networkVersion());
            onReclosing.run();
        }
    }

    private SwitchingOrder findLastEvent(String orderId) {
        return cluster.log.listChanges(SwitchingOrder.class).stream()
                .filter(order -> order.id().equals(orderId))
                .toList()
                .getLast();
    }

    private static void checkRecord(SwitchingOrder order, int earlierCompletedCount) {
        assertThat(order.steps()).as("%s", order).hasSameSizeAs(STEPS);
        assertThat(order.steps().subList(0, earlierCompletedCount))
                .as("%s", order)
                .allMatch(step -> step.completion() != null);
    }

    @Override
    public void checkFieldEvent(FieldEvent event, long timeNs) {}
}
