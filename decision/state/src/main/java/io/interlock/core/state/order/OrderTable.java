package io.interlock.core.state.order;

import static java.util.Objects.requireNonNull;

import io.interlock.core.api.SwitchingOrder;
import io.interlock.core.api.SwitchingOrder.State;
import io.interlock.core.state.table.Transaction;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.pcollections.HashTreePMap;
import org.pcollections.OrderedPMap;
import org.pcollections.PMap;
import org.pcollections.PSortedMap;
import org.pcollections.PSortedSet;
import org.pcollections.TreePMap;
import org.pcollections.TreePSet;

/**
 * The active switching orders, and the most recently ended ones without their steps. The archive has all ended orders
 * with their steps. Every collection is persistent, so a copy costs O(1) and a change O(log n).
 */
public final class OrderTable {
    /** The first format level at which events, and not a poll, complete steps. */
    public static final int EVENT_LEVEL = 3;

    /** The first format level at which every trip that concerns an order stops it, and a withdrawal has a version. */
    public static final int CIRCUIT_TRIP_LEVEL = 4;

    /** The first format level at which a late sensor or any repeated trip stops an order, no opening ends a withdrawal,
     * and an order that returns a switch leaves no approved move. */
    public static final int LATE_EVIDENCE_LEVEL = 5;

    private static final int MAX_ENDED_ORDER_COUNT = 1_000;

    private OrderedPMap<String, SwitchingOrder> activeOrders = OrderedPMap.empty();
    private OrderedPMap<String, SwitchingOrder> endedOrders = OrderedPMap.empty();
    private PSortedSet<String> startedIds = TreePSet.empty();

    /** The started orders with a step for which {@link OrderProgress#isAttemptedClose} holds. */
    private PSortedSet<String> idsWithAttemptedClose = TreePSet.empty();

    /** By device and order id, the step indices of the started orders. */
    private PMap<String, PSortedMap<String, IntList>> stepIndices = HashTreePMap.empty();

    /** By prerequisite, the orders that have waited for it. Null below {@link #EVENT_LEVEL}, where nothing bounds it. */
    private @Nullable PMap<String, PSortedSet<String>> dependentIds;

    private PMap<String, OrderUsage> usageByAuthor = HashTreePMap.empty();
    private OrderUsage totalUsage = OrderUsage.NONE;
    private PMap<String, SwitchMark> marks = HashTreePMap.empty();
    private PSortedSet<String> withdrawnDevices = TreePSet.empty();

    /** Restores the results of {@link #getOrders} and {@link #getMarks}. */
    public OrderTable(List<SwitchingOrder> orders, List<SwitchMark> marks, int formatLevel) {
        dependentIds = formatLevel >= EVENT_LEVEL ? HashTreePMap.empty() : null;
        orders.forEach(this::storeOrder);
        marks.forEach(this::storeMark);
    }

    public OrderTable copy() {
        OrderTable copy = new OrderTable(List.of(), List.of(), 0);
        copy.assignFrom(this);
        return copy;
    }

    void assignFrom(OrderTable other) {
        activeOrders = other.activeOrders;
        endedOrders = other.endedOrders;
        startedIds = other.startedIds;
        idsWithAttemptedClose = other.idsWithAttemptedClose;
        stepIndices = other.stepIndices;
        dependentIds = other.dependentIds;
        usageByAuthor = other.usageByAuthor;
        totalUsage = other.totalUsage;
        marks = other.marks;
        withdrawnDevices = other.withdrawnDevices;
    }

    /** Returns the active orders by age, then the ended ones. */
    public List<SwitchingOrder> getOrders() {
        return Stream.concat(activeOrders.values().stream(), endedOrders.values().stream())
                .toList();
    }

    public List<SwitchMark> getMarks() {
        return marks.values().stream()
                .sorted(Comparator.comparing(SwitchMark::device))
                .toList();
    }

    public @Nullable SwitchingOrder findActiveOrder(String id) {
        return activeOrders.get(id);
    }

    public @Nullable SwitchingOrder findOrder(String id) {
        SwitchingOrder active = activeOrders.get(id);
        return active != null ? active : endedOrders.get(id);
    }

    public OrderUsage getUsage(String author) {
        return usageByAuthor.getOrDefault(author, OrderUsage.NONE);
    }

    public OrderUsage getTotalUsage() {
        return totalUsage;
    }

    public boolean hasWithdrawals() {
        return !withdrawnDevices.isEmpty();
    }

    /** Returns the ids of the switches whose mark has a withdrawal. */
    PSortedSet<String> getWithdrawnDevices() {
        return withdrawnDevices;
    }

    public SwitchMark getMark(String device) {
        SwitchMark mark = marks.get(device);
        return mark != null ? mark : new SwitchMark(device);
    }

    boolean hasMarksOrSteps() {
        return !marks.isEmpty() || !stepIndices.isEmpty();
    }

    /** Returns, by the id of each started order, the ascending indices of its steps on {@code device}. */
    public Map<String, IntList> getStepIndices(String device) {
        return getSortedStepIndices(device);
    }

    SwitchingOrder getActiveOrder(String id) {
        return requireNonNull(activeOrders.get(id));
    }

    Collection<SwitchingOrder> getActiveOrders() {
        return activeOrders.values();
    }

    Set<String> getStartedIds() {
        return startedIds;
    }

    boolean hasAttemptedClose() {
        return !idsWithAttemptedClose.isEmpty();
    }

    boolean isAtEventLevel() {
        return dependentIds != null;
    }

    /** Returns the active orders that wait for the active order {@code id}. */
    PSortedSet<String> getDependentIds(String id) {
        return requireNonNull(dependentIds).getOrDefault(id, TreePSet.empty());
    }

    void storeMark(SwitchMark mark) {
        withdrawnDevices = mark.withdrawal() == null
                ? withdrawnDevices.minus(mark.device())
                : withdrawnDevices.plus(mark.device());
        marks = mark.withdrawal() == null && mark.approvedMove() == null
                ? marks.minus(mark.device())
                : marks.plus(mark.device(), mark);
    }

    /** Stores {@code order} and emits it, with its steps if it is new or has ended. */
    void publishOrder(SwitchingOrder order, Transaction transaction) {
        boolean isIntermediate = order.state().isActive() && activeOrders.containsKey(order.id());
        transaction.emitEvent(isIntermediate ? order.withoutSteps() : order);
        storeOrder(order);
    }

    /** An active order's texts and devices never change, and its prerequisites only shrink. */
    void storeOrder(SwitchingOrder order) {
        SwitchingOrder previous = activeOrders.get(order.id());
        idsWithAttemptedClose =
                order.state() == State.IN_PROGRESS && order.steps().stream().anyMatch(OrderProgress::isAttemptedClose)
                        ? idsWithAttemptedClose.plus(order.id())
                        : idsWithAttemptedClose.minus(order.id());
        if (!order.state().isActive()) {
            if (previous != null) {
                removeActiveOrder(previous);
            }
            SwitchingOrder summary = order.withoutSteps();
            endedOrders =
                    endedOrders.plus(order.id(), isAtEventLevel() ? summary.withPrerequisites(List.of()) : summary);
            if (endedOrders.size() > MAX_ENDED_ORDER_COUNT) {
                endedOrders = endedOrders.minus(endedOrders.keySet().iterator().next());
            }
            return;
        }
        activeOrders = activeOrders.plus(order.id(), order);
        if (previous == null) {
            addUsage(order.author(), OrderUsage.measureOrder(order), 1);
            indexPrerequisites(order, true);
        } else {
            int removedCount = previous.waitsFor().size() - order.waitsFor().size();
            addUsage(order.author(), new OrderUsage(0, 0, removedCount, 0), -1);
        }
        if (order.state() == State.IN_PROGRESS && !startedIds.contains(order.id())) {
            indexSteps(order);
        }
    }

    private void removeActiveOrder(SwitchingOrder order) {
        activeOrders = activeOrders.minus(order.id());
        addUsage(order.author(), OrderUsage.measureOrder(order), -1);
        indexPrerequisites(order, false);
        if (dependentIds != null) {
            dependentIds = dependentIds.minus(order.id());
        }
        if (order.state() == State.IN_PROGRESS) {
            startedIds = startedIds.minus(order.id());
            order.steps().forEach(step -> {
                PSortedMap<String, IntList> remaining =
                        getSortedStepIndices(step.device()).minus(order.id());
                stepIndices = remaining.isEmpty()
                        ? stepIndices.minus(step.device())
                        : stepIndices.plus(step.device(), remaining);
            });
        }
    }

    private void indexSteps(SwitchingOrder order) {
        startedIds = startedIds.plus(order.id());
        Map<String, IntList> indicesByDevice = new HashMap<>();
        for (int index = 0; index < order.stepCount(); index++) {
            indicesByDevice
                    .computeIfAbsent(order.steps().get(index).device(), absent -> new IntArrayList(1))
                    .add(index);
        }
        indicesByDevice.forEach((device, indices) -> stepIndices =
                stepIndices.plus(device, getSortedStepIndices(device).plus(order.id(), indices)));
    }

    private void indexPrerequisites(SwitchingOrder order, boolean isAdded) {
        if (dependentIds == null) {
            return;
        }
        for (String prerequisite : order.waitsFor()) {
            PSortedSet<String> ids = getDependentIds(prerequisite);
            ids = isAdded ? ids.plus(order.id()) : ids.minus(order.id());
            dependentIds = ids.isEmpty() ? dependentIds.minus(prerequisite) : dependentIds.plus(prerequisite, ids);
        }
    }

    private PSortedMap<String, IntList> getSortedStepIndices(String device) {
        return stepIndices.getOrDefault(device, TreePMap.empty());
    }

    private void addUsage(String author, OrderUsage usage, int factor) {
        usageByAuthor = usageByAuthor.plus(author, getUsage(author).addUsage(usage, factor));
        totalUsage = totalUsage.addUsage(usage, factor);
    }
}
