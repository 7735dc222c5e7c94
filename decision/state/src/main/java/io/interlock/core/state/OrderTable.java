package io.interlock.core.state;

import static java.util.Objects.requireNonNull;

import io.interlock.core.api.Movement;
import io.interlock.core.api.OrderStep;
import io.interlock.core.api.SwitchingOrder;
import io.interlock.core.api.SwitchingOrder.State;
import io.interlock.core.kernel.network.Reading;
import io.interlock.core.model.Action;
import io.interlock.core.model.IdIndex;
import io.interlock.core.state.table.Transaction;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The active switching orders, and the most recently ended ones without their steps. The archive has all ended orders. */
public final class OrderTable {
    private static final int MAX_ENDED_ORDER_COUNT = 1_000;

    /** Progress is polled in log time, so that applying a reading costs nothing for orders. */
    private static final long PROGRESS_INTERVAL_MS = 100;

    private final Map<String, SwitchingOrder> activeOrders = new LinkedHashMap<>();
    private final SequencedMap<String, SwitchingOrder> endedOrders = new LinkedHashMap<>();
    private final Set<String> startedIds = new TreeSet<>();

    /** Restores the result of {@link #getOrders}. */
    OrderTable(List<SwitchingOrder> orders) {
        orders.forEach(this::storeOrder);
    }

    /** Returns the active orders by age, then the ended ones. */
    public List<SwitchingOrder> getOrders() {
        return Stream.concat(activeOrders.values().stream(), endedOrders.values().stream())
                .toList();
    }

    public @Nullable SwitchingOrder findActiveOrder(String id) {
        return activeOrders.get(id);
    }

    public @Nullable SwitchingOrder findOrder(String id) {
        return activeOrders.getOrDefault(id, endedOrders.get(id));
    }

    int getActiveCount() {
        return activeOrders.size();
    }

    int getActiveStepCount() {
        return activeOrders.values().stream()
                .mapToInt(SwitchingOrder::stepCount)
                .sum();
    }

    /** Stores the outcome of a request. Only that of a creation has steps. */
    void applyOrder(SwitchingOrder order, Transaction transaction) {
        SwitchingOrder previous = activeOrders.getOrDefault(order.id(), order);
        updateOrder(order.withSteps(previous.steps(), previous.completedStepCount()), transaction);
    }

    /** Completes the next steps whose devices are in their target position, whoever moved them. */
    void trackProgress(InterlockState state, long previousLogTimeMs, Transaction transaction) {
        if (previousLogTimeMs / PROGRESS_INTERVAL_MS == transaction.getLogTimeMs() / PROGRESS_INTERVAL_MS) {
            return;
        }
        for (String id : List.copyOf(startedIds)) {
            trackOrder(state, id, transaction);
        }
    }

    /** Must also precede a command of the order, which may undo a step that the last poll has not seen. */
    void trackOrder(InterlockState state, String id, Transaction transaction) {
        SwitchingOrder order = requireNonNull(activeOrders.get(id));
        int nextIndex = findNextStep(state, order);
        if (nextIndex > order.completedStepCount()) {
            List<OrderStep> steps = new ArrayList<>(order.steps());
            steps.subList(order.completedStepCount(), nextIndex)
                    .replaceAll(step -> completeStep(state, order, step, transaction));
            updateOrder(order.withSteps(List.copyOf(steps), nextIndex), transaction);
        }
    }

    /** Returns the index of the first remaining step whose device is not at rest in its target position, or the step count. */
    public static int findNextStep(InterlockState state, SwitchingOrder order) {
        int index = order.completedStepCount();
        while (index < order.stepCount() && isDone(state, order.steps().get(index))) {
            index++;
        }
        return index;
    }

    private static boolean isDone(InterlockState state, OrderStep step) {
        int device = state.getModel().getPoints().findIndex(step.device());
        return device != IdIndex.ABSENT
                && state.getTopology().getReading(device)
                        == (step.action() == Action.CLOSE ? Reading.CLOSED : Reading.OPEN)
                && state.getTopology().getOutstanding(device).isEmpty();
    }

    private static OrderStep completeStep(
            InterlockState state, SwitchingOrder order, OrderStep step, Transaction transaction) {
        Movement movement = state.findLastMovement(state.getModel().getPoints().requireIndex(step.device()));
        return step.withCompletion(
                movement != null && movement.networkVersion() > order.startVersion()
                        ? new OrderStep.Completion(movement.wallTimeMs(), true, movement.user())
                        : new OrderStep.Completion(transaction.getWallTimeMs(), false, null));
    }

    /** Stores {@code order}. Its end releases or cancels the orders that wait for it. */
    private void updateOrder(SwitchingOrder order, Transaction transaction) {
        publishOrder(order, transaction);
        if (order.state().isActive()) {
            return;
        }
        // An order follows its prerequisites, so one pass also reaches those that wait indirectly.
        Set<String> endedIds = new HashSet<>(Set.of(order.id()));
        for (SwitchingOrder other : List.copyOf(activeOrders.values())) {
            if (Collections.disjoint(endedIds, other.waitsFor())) {
                continue;
            }
            if (order.state() == State.COMPLETED) {
                publishOrder(other.withoutPrerequisite(order.id()), transaction);
            } else {
                publishOrder(other.markCancelled(order.cancelledBy()), transaction);
                endedIds.add(other.id());
            }
        }
    }

    private void publishOrder(SwitchingOrder order, Transaction transaction) {
        boolean isIntermediate = order.state().isActive() && activeOrders.containsKey(order.id());
        transaction.emitEvent(isIntermediate ? order.withoutSteps() : order);
        storeOrder(order);
    }

    private void storeOrder(SwitchingOrder order) {
        if (order.state() == State.IN_PROGRESS) {
            startedIds.add(order.id());
        }
        if (order.state().isActive()) {
            activeOrders.put(order.id(), order);
            return;
        }
        startedIds.remove(order.id());
        activeOrders.remove(order.id());
        endedOrders.put(order.id(), order.withoutSteps());
        if (endedOrders.size() > MAX_ENDED_ORDER_COUNT) {
            endedOrders.pollFirstEntry();
        }
    }
}
