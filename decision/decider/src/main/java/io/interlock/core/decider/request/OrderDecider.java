package io.interlock.core.decider.request;

import io.interlock.core.api.OrderStep;
import io.interlock.core.api.Permit;
import io.interlock.core.api.PermitState;
import io.interlock.core.api.RejectedException;
import io.interlock.core.api.Request;
import io.interlock.core.api.Request.OrderRequest;
import io.interlock.core.api.Role;
import io.interlock.core.api.SwitchingOrder;
import io.interlock.core.api.SwitchingOrder.State;
import io.interlock.core.api.User;
import io.interlock.core.decider.check.DecisionContext;
import io.interlock.core.decider.check.SafetyChecker;
import io.interlock.core.kernel.network.Command;
import io.interlock.core.model.Action;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.state.IdType;
import io.interlock.core.state.order.OrderRules;
import io.interlock.core.state.order.OrderTable;
import io.interlock.core.state.order.OrderUsage;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Decides the requests of one user about switching orders. */
public final class OrderDecider {
    /** Bounds the work of one movement. */
    private static final int MAX_STARTED_ORDERS_PER_DEVICE = 100;

    private static final int MAX_PREREQUISITE_COUNT = 1_000;
    private static final int MAX_NOTE_LENGTH = 500;

    private final DecisionContext context;
    private final OrderTable orders;
    private final User user;

    OrderDecider(DecisionContext context, User user) {
        this.context = context;
        this.orders = context.state().getOrders();
        this.user = user;
    }

    /** Returns the numbers, counted from 1, of the steps from {@code firstIndex} on for which {@code user} lacks authority. */
    public static List<Integer> findUnauthorizedSteps(
            GridModel model, SwitchingOrder order, int firstIndex, User user) {
        List<Integer> numbers = new ArrayList<>();
        for (int index = firstIndex; index < order.stepCount(); index++) {
            int device = model.getPoints().findIndex(order.steps().get(index).device());
            if (device == IdIndex.ABSENT
                    || !user.hasAuthority(model.getStations().getId(model.getPointStation(device)))) {
                numbers.add(index + 1);
            }
        }
        return numbers;
    }

    SwitchingOrder decideRequest(OrderRequest request) {
        if (!user.hasRole(Role.OPERATOR) && !user.hasRole(Role.SUPERVISOR)) {
            throw RejectedException.createForbidden("User '" + user.name() + "' is not an operator");
        }
        return switch (request) {
            case OrderRequest.CreateOrder creation -> createOrder(creation);
            case OrderRequest.ApproveOrder approval -> approveOrder(approval).withoutSteps();
            case OrderRequest.StartOrder start -> startOrder(start).withoutSteps();
            case OrderRequest.HandOverOrder handover -> handOverOrder(handover).withoutSteps();
            case OrderRequest.ResumeOrder resumption -> resumeOrder(resumption).withoutSteps();
            case OrderRequest.CancelOrder cancellation ->
                cancelOrder(cancellation).withoutSteps();
        };
    }

    /** Rejects a command that names an order, unless it is that order's next step and the user runs the order. */
    Request.Command requireNextStep(Request.Command command) {
        if (command.orderId() == null) {
            return command;
        }
        SwitchingOrder order = requireOrder(command.orderId(), State.IN_PROGRESS);
        if (!user.name().equals(order.operator())) {
            throw RejectedException.createForbidden("Order " + order.id() + " is run by '" + order.operator() + "'");
        }
        if (order.stopReason() != null) {
            throw RejectedException.createConflict(
                    "Order %s has stopped. %s Remove the cause, or resume or cancel the order"
                            .formatted(order.id(), order.stopReason()));
        }
        requireValidApproval(order);
        int index = OrderRules.findNextStep(context.state(), order);
        if (index == order.stepCount()) {
            throw RejectedException.createConflict("Order " + order.id() + " has no remaining step");
        }
        OrderStep step = order.steps().get(index);
        if (!step.device().equals(command.device())
                || step.action() != command.action()
                || step.synchronize() != command.synchronize()) {
            throw RejectedException.createConflict("The next step of order %s is %d: %s '%s'%s"
                    .formatted(
                            order.id(),
                            index + 1,
                            step.action(),
                            step.device(),
                            step.synchronize() ? ", synchronized" : ""));
        }
        requireReleasedCircuits(order, index);
        if (step.action() == Action.OPEN) {
            requireUndispatchedStep(order, step);
        }
        return command;
    }

    private record CircuitFinding(@Nullable String obstacle) {}

    private void requireReleasedCircuits(SwitchingOrder order, int index) {
        OrderStep step = order.steps().get(index);
        Command resolved = context.createChecker().resolveCommand(step.device(), step.action(), step.synchronize());
        if (!resolved.isClose()) {
            return;
        }
        String obstacle = context.searchResults()
                .getResult(
                        CircuitFinding.class,
                        resolved,
                        () -> new CircuitFinding(OrderRules.findCloseObstacle(context.state(), resolved.device())))
                .obstacle();
        if (obstacle != null) {
            throw RejectedException.createConflict(
                    "Step %d of order %s is refused. %s".formatted(index + 1, order.id(), obstacle));
        }
    }

    /** A second opening would preempt the first, and make its permit fail. One that is in doubt may be repeated. */
    private void requireUndispatchedStep(SwitchingOrder order, OrderStep step) {
        for (Permit permit : OrderRules.listOutstandingPermits(context.state(), order)) {
            if (permit.state() == PermitState.DISPATCHED
                    && permit.device().equals(step.device())
                    && permit.action() == step.action()) {
                throw RejectedException.createConflict("The next step of order %s is already dispatched with permit %s"
                        .formatted(order.id(), permit.id()));
            }
        }
    }

    /** Rejects the dispatch of the ISSUED {@code permit} while its order lacks a valid approval, or its step a release. */
    void requireApprovedStep(Permit permit) {
        Permit.Step step = permit.orderStep();
        SwitchingOrder order = step == null ? null : orders.findActiveOrder(step.orderId());
        if (step != null && order != null) {
            requireValidApproval(order);
            requireReleasedCircuits(order, step.number() - 1);
        }
    }

    private SwitchingOrder createOrder(OrderRequest.CreateOrder request) {
        DecisionContext.validateText("title", request.title(), DecisionContext.MAX_NAME_LENGTH);
        int stepCount = request.steps().size();
        if (stepCount == 0
                || stepCount > SwitchingOrder.MAX_STEP_COUNT
                || request.waitsFor().size() > MAX_PREREQUISITE_COUNT) {
            throw RejectedException.createInvalid(
                    "The order has %d steps and waits for %d orders; expected 1 to %d, and at most %d"
                            .formatted(
                                    stepCount,
                                    request.waitsFor().size(),
                                    SwitchingOrder.MAX_STEP_COUNT,
                                    MAX_PREREQUISITE_COUNT));
        }
        if (request.maxDuplicateCount() != null) {
            requireDuplicateLimit(request.title(), request.maxDuplicateCount());
        }
        SafetyChecker checker = context.createChecker();
        List<OrderStep> steps = new ArrayList<>();
        for (OrderStep step : request.steps()) {
            try {
                checker.resolveCommand(step.device(), step.action(), step.synchronize());
                DecisionContext.validateLength(
                        "note", step.note() == null ? 0 : step.note().length(), MAX_NOTE_LENGTH);
            } catch (RejectedException e) {
                throw RejectedException.createInvalid("Step " + (steps.size() + 1) + ": " + e.getMessage());
            }
            steps.add(new OrderStep(step.device(), step.action(), step.synchronize(), step.note()).withoutBlankNote());
        }
        List<String> waitsFor = request.waitsFor().stream()
                .distinct()
                .filter(id -> requireOrder(id, State.AWAITING_APPROVAL, State.READY, State.IN_PROGRESS, State.COMPLETED)
                        .state()
                        .isActive())
                .toList();
        String reversedId = OrderRules.findReversedOrder(context.state(), steps);
        SwitchingOrder order = new SwitchingOrder(
                context.createId(IdType.ORDER),
                request.title(),
                request.requireApproval() || reversedId != null ? State.AWAITING_APPROVAL : State.READY,
                user.name(),
                null,
                null,
                null,
                context.wallTimeMs(),
                waitsFor,
                0,
                stepCount,
                0,
                List.copyOf(steps),
                null,
                reversedId,
                null);
        OrderUsage usage = OrderUsage.measureOrder(order);
        orders.getUsage(user.name()).requireCapacity(usage, OrderUsage.USER_LIMIT, "user '" + user.name() + "'");
        orders.getTotalUsage().requireCapacity(usage, OrderUsage.TOTAL_LIMIT, "all users");
        return order;
    }

    private void requireDuplicateLimit(String title, int maxDuplicateCount) {
        if (maxDuplicateCount < 0) {
            throw RejectedException.createInvalid(
                    "maxDuplicateCount is " + maxDuplicateCount + "; expected at least 0");
        }
        List<SwitchingOrder> duplicates = orders.getOrders().stream()
                .filter(order -> order.state().isActive() && order.title().equals(title))
                .toList();
        if (duplicates.size() > maxDuplicateCount) {
            SwitchingOrder last = duplicates.getLast();
            throw RejectedException.createConflict(
                    "Order %s of %s already has the title '%s'. Active orders with it: %d; expected at most %d"
                            .formatted(last.id(), last.author(), title, duplicates.size(), maxDuplicateCount));
        }
    }

    private SwitchingOrder approveOrder(OrderRequest.ApproveOrder request) {
        SwitchingOrder order = requireActiveOrder(request.orderId());
        if (!OrderRules.awaitsApproval(context.state(), order)) {
            throw RejectedException.createConflict(
                    "Order %s is %s; expected %s".formatted(order.id(), order.state(), State.AWAITING_APPROVAL));
        }
        requireApprover(order);
        return order.withApprover(user.name());
    }

    private void requireApprover(SwitchingOrder order) {
        if (order.author().equals(user.name())) {
            throw RejectedException.createForbidden(
                    "User '" + user.name() + "' wrote order " + order.id() + "; a second user must approve it");
        }
        List<Integer> numbers =
                findUnauthorizedSteps(context.state().getModel(), order, order.completedStepCount(), user);
        if (!numbers.isEmpty()) {
            throw RejectedException.createForbidden(describeMissingAuthority(user, order, numbers.getFirst()));
        }
    }

    private void requireValidApproval(SwitchingOrder order) {
        String defect = OrderRules.findApprovalDefect(context.state(), order);
        if (defect != null) {
            throw RejectedException.createConflict("Order " + order.id() + " cannot run. " + defect);
        }
    }

    private SwitchingOrder resumeOrder(OrderRequest.ResumeOrder request) {
        DecisionContext.validateText("justification", request.justification(), DecisionContext.MAX_TEXT_LENGTH);
        SwitchingOrder order = requireControl(requireOrder(request.orderId(), State.IN_PROGRESS));
        if (order.stopReason() == null) {
            throw RejectedException.createConflict("Order " + order.id() + " has not stopped");
        }
        if (!request.expectedInterruptions().isEmpty()) {
            requireExpectedInterruptions(order, Set.copyOf(request.expectedInterruptions()));
        }
        return order.withStopReason(null).withSteps(order.steps(), order.completedStepCount());
    }

    private static void requireExpectedInterruptions(
            SwitchingOrder order, Set<OrderRequest.InterruptionKey> expectedKeys) {
        for (int number = 1; number <= order.stepCount(); number++) {
            OrderStep.Interruption interruption = order.steps().get(number - 1).interruption();
            if (interruption != null
                    && interruption.resolvedBy() == null
                    && !expectedKeys.contains(new OrderRequest.InterruptionKey(number, interruption.wallTimeMs()))) {
                throw RejectedException.createConflict(
                        "Order %s stays stopped for a cause that the request does not confirm. Step %d: %s"
                                .formatted(order.id(), number, interruption.message()));
            }
        }
    }

    private SwitchingOrder cancelOrder(OrderRequest.CancelOrder request) {
        SwitchingOrder order = requireActiveOrder(request.orderId());
        if (request.expectedState() != null) {
            requireOrder(order.id(), request.expectedState());
        }
        if (request.reason() != null) {
            DecisionContext.validateText("reason", request.reason(), MAX_NOTE_LENGTH);
        }
        if (request.reason() != null && OrderRules.awaitsApproval(context.state(), order) && !hasControl(order)) {
            requireApprover(order);
        } else {
            requireControl(order);
        }
        return order.markCancelled(user.name(), request.reason());
    }

    private SwitchingOrder startOrder(OrderRequest.StartOrder request) {
        SwitchingOrder order = requireOrder(request.orderId(), State.READY);
        if (!order.waitsFor().isEmpty()) {
            throw RejectedException.createConflict(
                    "Order " + order.id() + " waits for " + String.join(", ", order.waitsFor()));
        }
        requireValidApproval(order);
        requireAuthority(user, order, request.partialAuthority());
        for (OrderStep step : order.steps()) {
            if (orders.getStepIndices(step.device()).size() >= MAX_STARTED_ORDERS_PER_DEVICE) {
                throw RejectedException.createConflict("The limit of %d orders in progress on device '%s' is reached"
                        .formatted(MAX_STARTED_ORDERS_PER_DEVICE, step.device()));
            }
        }
        return order.withOperator(user.name(), context.state().getVersion());
    }

    private SwitchingOrder handOverOrder(OrderRequest.HandOverOrder request) {
        SwitchingOrder order = requireControl(requireOrder(request.orderId(), State.IN_PROGRESS));
        User operator = context.state().findUser(request.operator());
        if (operator == null) {
            throw RejectedException.createNotFound("user", request.operator());
        }
        requireAuthority(operator, order, request.partialAuthority());
        return order.markHandedOver(user.name(), operator.name());
    }

    private void requireAuthority(User operator, SwitchingOrder order, boolean acceptsPartialAuthority) {
        int nextIndex = OrderRules.findNextStep(context.state(), order);
        List<Integer> numbers = findUnauthorizedSteps(context.state().getModel(), order, nextIndex, operator);
        if (numbers.contains(nextIndex + 1)) {
            throw RejectedException.createForbidden(describeMissingAuthority(operator, order, nextIndex + 1));
        }
        if (!numbers.isEmpty() && !acceptsPartialAuthority) {
            throw RejectedException.createConflict(describeMissingAuthority(operator, order, numbers.getFirst())
                    + ". Accept partial authority to run the earlier steps, and hand the order over then");
        }
    }

    private String describeMissingAuthority(User operator, SwitchingOrder order, int stepNumber) {
        GridModel model = context.state().getModel();
        String deviceId = order.steps().get(stepNumber - 1).device();
        int device = model.getPoints().findIndex(deviceId);
        return device == IdIndex.ABSENT
                ? "The model no longer has device '%s' of step %d".formatted(deviceId, stepNumber)
                : "User '%s' has no authority for step %d, %s"
                        .formatted(operator.name(), stepNumber, model.describePoint(device));
    }

    /** An order belongs to its author until it starts, and then to its operator. */
    private static String getOwner(SwitchingOrder order) {
        return Objects.requireNonNullElse(order.operator(), order.author());
    }

    private boolean hasControl(SwitchingOrder order) {
        return getOwner(order).equals(user.name())
                || (user.hasRole(Role.SUPERVISOR)
                        && findUnauthorizedSteps(context.state().getModel(), order, 0, user)
                                        .size()
                                < order.stepCount());
    }

    private SwitchingOrder requireControl(SwitchingOrder order) {
        if (!hasControl(order)) {
            throw RejectedException.createForbidden("Only '" + getOwner(order)
                    + "' or a supervisor of one of its stations can change order " + order.id());
        }
        return order;
    }

    private SwitchingOrder requireActiveOrder(String id) {
        return requireOrder(id, State.AWAITING_APPROVAL, State.READY, State.IN_PROGRESS);
    }

    private SwitchingOrder requireOrder(String id, State... expectedStates) {
        SwitchingOrder order = orders.findOrder(id);
        if (order == null) {
            throw RejectedException.createNotFound("active order", id);
        }
        if (!List.of(expectedStates).contains(order.state())) {
            throw RejectedException.createConflict("Order %s is %s; expected %s"
                    .formatted(id, order.state(), expectedStates.length == 1 ? expectedStates[0] : "an active order"));
        }
        return order;
    }
}
