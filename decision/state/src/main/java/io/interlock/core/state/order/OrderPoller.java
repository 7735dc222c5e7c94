package io.interlock.core.state.order;

import io.interlock.core.api.OrderStep;
import io.interlock.core.api.SwitchingOrder;
import io.interlock.core.api.SwitchingOrder.State;
import io.interlock.core.state.table.Transaction;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Applies one entry to the orders at format level 2, which polls positions. Its state and events must equal those of
 * release 2.0.0, which applies the same log during a rolling upgrade.
 */
public final class OrderPoller {
    private static final long POLL_INTERVAL_MS = 100;

    private final OrderContext state;
    private final OrderTable table;
    private final Transaction transaction;
    /** By age. They are listed once, however many orders the entry ends. */
    private @Nullable List<String> waitingIds;

    public OrderPoller(OrderContext state, Transaction transaction) {
        this.state = state;
        this.transaction = transaction;
        table = state.getOrders();
    }

    /** Only the reply to a creation has steps. */
    public void applyReply(SwitchingOrder reply) {
        SwitchingOrder previous = Objects.requireNonNullElse(table.findActiveOrder(reply.id()), reply);
        updateOrder(reply.withSteps(previous.steps(), previous.completedStepCount()));
    }

    public void pollOrders(long previousLogTimeMs) {
        if (previousLogTimeMs / POLL_INTERVAL_MS != transaction.getLogTimeMs() / POLL_INTERVAL_MS) {
            table.getStartedIds().forEach(this::completeStepsInPosition);
        }
    }

    public void completeStepsInPosition(String orderId) {
        SwitchingOrder order = table.getActiveOrder(orderId);
        int nextIndex = OrderRules.findNextStep(state, order);
        if (nextIndex > order.completedStepCount()) {
            List<OrderStep> steps = new ArrayList<>(order.steps());
            steps.subList(order.completedStepCount(), nextIndex)
                    .replaceAll(step -> step.withCompletion(
                            OrderRules.createCompletion(state, order, step, transaction.getWallTimeMs())));
            updateOrder(order.withSteps(List.copyOf(steps), nextIndex));
        }
    }

    private void updateOrder(SwitchingOrder order) {
        table.publishOrder(order, transaction);
        if (order.state().isActive()) {
            return;
        }
        if (waitingIds == null) {
            waitingIds = table.getActiveOrders().stream()
                    .filter(other -> !other.waitsFor().isEmpty())
                    .map(SwitchingOrder::id)
                    .toList();
        }
        // An order follows its prerequisites, so one pass also reaches those that wait indirectly.
        Set<String> endedIds = new HashSet<>(Set.of(order.id()));
        for (String id : waitingIds) {
            SwitchingOrder other = table.findActiveOrder(id);
            if (other == null || Collections.disjoint(endedIds, other.waitsFor())) {
                continue;
            }
            if (order.state() == State.COMPLETED) {
                List<String> remainingIds = other.waitsFor().stream()
                        .filter(prerequisite -> !prerequisite.equals(order.id()))
                        .toList();
                table.publishOrder(other.withPrerequisites(remainingIds), transaction);
            } else {
                table.publishOrder(other.markCancelled(order.cancelledBy(), null), transaction);
                endedIds.add(id);
            }
        }
    }
}
