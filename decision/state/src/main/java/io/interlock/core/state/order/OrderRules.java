package io.interlock.core.state.order;

import io.interlock.core.api.Movement;
import io.interlock.core.api.OpenSwitch;
import io.interlock.core.api.OrderStep;
import io.interlock.core.api.Permit;
import io.interlock.core.api.Reading;
import io.interlock.core.api.SwitchingOrder;
import io.interlock.core.api.User;
import io.interlock.core.model.Action;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.model.SwitchKind;
import io.interlock.core.state.supervision.OpenSwitches;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The queries about one order that decisions, the application of entries and readers share. None changes the state. */
public final class OrderRules {
    private OrderRules() {}

    /** Returns the index of the first pending step whose device is not at rest in its target position, or the step count. */
    public static int findNextStep(OrderContext state, SwitchingOrder order) {
        int index = order.completedStepCount();
        while (index < order.stepCount() && isDone(state, order.steps().get(index))) {
            index++;
        }
        return index;
    }

    /** Returns the step that a permit for the order {@code orderId} is for, or null without an order. */
    public static Permit.@Nullable Step findPermitStep(OrderContext state, @Nullable String orderId) {
        return orderId == null
                ? null
                : new Permit.Step(orderId, findNextStep(state, state.getOrders().getActiveOrder(orderId)) + 1);
    }

    /** Returns the outstanding permits that name {@code order}. */
    public static List<Permit> listOutstandingPermits(OrderContext state, SwitchingOrder order) {
        return order.steps().stream()
                .limit(order.completedStepCount() + 1L)
                .mapToInt(step -> findSwitch(state, step.device()))
                .filter(device -> device != IdIndex.ABSENT)
                .distinct()
                .boxed()
                .flatMap(device -> state.getTopology().getOutstanding(device).stream())
                .map(outstanding -> Objects.requireNonNull(state.findOutstandingPermit(outstanding.permitId())))
                .filter(permit -> permit.orderStep() != null
                        && permit.orderStep().orderId().equals(order.id()))
                .toList();
    }

    static boolean isDone(OrderContext state, OrderStep step) {
        if (step.completion() != null) {
            return true;
        }
        int device = findSwitch(state, step.device());
        return device != IdIndex.ABSENT
                && state.getTopology().getReading(device)
                        == (step.action() == Action.CLOSE ? Reading.CLOSED : Reading.OPEN)
                && state.getTopology().getOutstanding(device).isEmpty();
    }

    /** Returns the completion of the pending {@code step}, whose device is in its target position at {@code wallTimeMs}. */
    static OrderStep.Completion createCompletion(
            OrderContext state, SwitchingOrder order, OrderStep step, long wallTimeMs) {
        Movement movement = state.findLastMovement(findSwitch(state, step.device()));
        return movement != null && movement.networkVersion() > order.startVersion()
                ? new OrderStep.Completion(movement.wallTimeMs(), true, movement.user(), false)
                : new OrderStep.Completion(wallTimeMs, false, null, false);
    }

    /** Returns a sentence on why no order may close {@code device} now, or null if one may. */
    public static @Nullable String findCloseObstacle(OrderContext state, int device) {
        return findCloseObstacle(state, new CircuitSearch(state.getTopology()), device, other -> false);
    }

    /** As the other overload, on the topology of {@code circuits}. A switch that {@code hasMoved} there needs no release. */
    public static @Nullable String findCloseObstacle(
            OrderContext state, CircuitSearch circuits, int device, IntPredicate hasMoved) {
        IntPredicate isRestricted = other -> !hasMoved.test(other) && hasRestriction(state, other);
        if (isRestricted.test(device)) {
            return findRestriction(state, device) + " A plan or order closes it only after a release.";
        }
        OptionalInt end = circuits.findRestrictedEnds(
                        device, RestrictedSwitches.amongWithdrawalsAndTrips(state, device, isRestricted), 1)
                .intStream()
                .findFirst();
        return end.isEmpty()
                ? null
                : "%s Closing %s may energize its circuit, which a plan or order does only after a release."
                        .formatted(
                                findRestriction(state, end.getAsInt()),
                                state.getModel().describePoint(device));
    }

    /** Returns a sentence on the unreleased trip or the withdrawal of {@code device}, or null if it has neither. */
    public static @Nullable String findRestriction(OrderContext state, int device) {
        OpenSwitch.Withdrawal withdrawal = state.findWithdrawal(device);
        if (withdrawal != null) {
            return describeWithdrawal(state.getModel().describePoint(device), withdrawal);
        }
        OpenSwitch opening = state.findOpenSwitch(device);
        return opening == null || !opening.isUnreleasedTrip()
                ? null
                : "The %s %s, and nobody has released it."
                        .formatted(state.getModel().describePoint(device), describeTrip(opening));
    }

    /** Returns whether {@link #findRestriction} has a text, without writing it. */
    public static boolean hasRestriction(OrderContext state, int device) {
        OpenSwitch opening = state.findOpenSwitch(device);
        return state.findWithdrawal(device) != null || (opening != null && opening.isUnreleasedTrip());
    }

    /** Returns a predicate for a sentence about the breaker of {@code trip}. */
    public static String describeTrip(OpenSwitch trip) {
        return trip.commandInDoubt() == null
                ? "has tripped"
                : "opened " + trip.commandInDoubt().describeCircumstance();
    }

    public static String describeWithdrawal(String deviceName, OpenSwitch.Withdrawal withdrawal) {
        return "The release of %s was withdrawn by %s (%s)."
                .formatted(deviceName, withdrawal.user(), withdrawal.justification());
    }

    public static boolean awaitsApproval(OrderContext state, SwitchingOrder order) {
        return order.state() == SwitchingOrder.State.AWAITING_APPROVAL || findApprovalDefect(state, order) != null;
    }

    /**
     * Returns a sentence on why the approval of the active {@code order} no longer counts, or null. The approver needs
     * authority for all remaining steps. An order that was stored before the approved one that it undoes lacks an approval.
     */
    public static @Nullable String findApprovalDefect(OrderContext state, SwitchingOrder order) {
        User approver = order.approver() == null ? null : state.findUser(order.approver());
        if (approver == null) {
            String reversedId =
                    order.state() == SwitchingOrder.State.READY ? findReversedOrder(state, order.steps()) : null;
            return reversedId == null
                    ? null
                    : "It undoes the approved order " + reversedId + ", so another operator must approve it.";
        }
        Stream<OrderStep> steps = order.operator() == null
                ? order.steps().stream()
                : order.steps().stream().skip(findNextStep(state, order));
        GridModel model = state.getModel();
        if (steps.mapToInt(step -> findSwitch(state, step.device()))
                .allMatch(device -> device == IdIndex.ABSENT
                        || approver.hasAuthority(model.getSwitch(device).station()))) {
            return null;
        }
        return "Its approver '%s' %s, so another operator must approve it."
                .formatted(
                        approver.name(),
                        approver.disabled() ? "is disabled" : "no longer has authority for every step");
    }

    /**
     * Returns null unless {@code steps} in the end only undo movements of approved orders. Otherwise returns the id of the order
     * that they undo first.
     */
    public static @Nullable String findReversedOrder(OrderContext state, List<OrderStep> steps) {
        Map<String, Action> firstActions = new LinkedHashMap<>();
        Map<String, Action> lastActions = new HashMap<>();
        for (OrderStep step : steps) {
            firstActions.putIfAbsent(step.device(), step.action());
            lastActions.put(step.device(), step.action());
        }
        List<String> orderIds = new ArrayList<>();
        for (Map.Entry<String, Action> first : firstActions.entrySet()) {
            if (first.getValue() == lastActions.get(first.getKey())
                    && !isDone(state, new OrderStep(first.getKey(), first.getValue(), false, null))) {
                SwitchMark.ApprovedMove move =
                        state.getOrders().getMark(first.getKey()).approvedMove();
                if (move != null && move.action() != first.getValue()) {
                    orderIds.add(move.orderId());
                } else if (needsMovement(state, first.getKey(), first.getValue())) {
                    return null;
                }
            }
        }
        return orderIds.isEmpty() ? null : orderIds.getFirst();
    }

    /** Returns false if {@code device} may be in the position of {@code action}, as after an order that ran only in part. */
    private static boolean needsMovement(OrderContext state, String device, Action action) {
        int point = findSwitch(state, device);
        return point == IdIndex.ABSENT
                || state.getTopology().getReading(point) == (action == Action.CLOSE ? Reading.OPEN : Reading.CLOSED);
    }

    /**
     * Returns {@code order} with an interruption on each completed step whose device has since left its position. Only an
     * order in progress records that by itself. A command after the end of the order, as in a return to service, is none.
     */
    public static SwitchingOrder markDepartures(OrderContext state, SwitchingOrder order) {
        List<OrderStep> steps = new ArrayList<>(order.steps());
        Set<String> seenDevices = new HashSet<>();
        for (int index = steps.size() - 1; index >= 0; index--) {
            OrderStep step = steps.get(index);
            int device = findSwitch(state, step.device());
            if (step.completion() == null || !seenDevices.add(step.device()) || device == IdIndex.ABSENT) {
                continue;
            }
            Movement movement = state.findLastMovement(device);
            if (movement != null
                    && (order.state().isActive() || movement.user() == null)
                    && movement.action() != step.action()
                    && movement.networkVersion() > order.startVersion()
                    && (step.interruption() == null || step.interruption().wallTimeMs() != movement.wallTimeMs())) {
                steps.set(index, step.withInterruption(describeDeparture(state, movement)));
            }
        }
        return order.withSteps(List.copyOf(steps), order.completedStepCount());
    }

    static OrderStep.Interruption describeDeparture(OrderContext state, Movement movement) {
        String name = state.getModel().describePoint(findSwitch(state, movement.device()));
        String message = isTrip(state, movement)
                ? "The " + name
                        + (movement.commandInDoubt() == null
                                ? " tripped."
                                : " opened " + movement.commandInDoubt().describeCircumstance()
                                        + ", and may have tripped.")
                : "The %s was %s again %s."
                        .formatted(
                                name,
                                movement.action() == Action.OPEN ? "opened" : "closed",
                                movement.user() == null ? "without a permit" : "by " + movement.user());
        return new OrderStep.Interruption(movement.wallTimeMs(), message, null);
    }

    static boolean isTrip(OrderContext state, Movement movement) {
        SwitchKind kind = state.getModel().getSwitchKind(findSwitch(state, movement.device()));
        return OpenSwitches.isTrip(kind, movement);
    }

    /** A model update may have removed the switch {@code id}, or given its id to a sensor. */
    static int findSwitch(OrderContext state, String id) {
        int point = state.getModel().getPoints().findIndex(id);
        return point != IdIndex.ABSENT && state.getModel().isSwitch(point) ? point : IdIndex.ABSENT;
    }
}
