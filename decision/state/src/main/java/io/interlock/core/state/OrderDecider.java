package io.interlock.core.state;

import io.interlock.core.api.OrderStep;
import io.interlock.core.api.RejectedException;
import io.interlock.core.api.Request;
import io.interlock.core.api.Request.OrderRequest;
import io.interlock.core.api.Role;
import io.interlock.core.api.SwitchingOrder;
import io.interlock.core.api.SwitchingOrder.State;
import io.interlock.core.api.User;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Decides the requests of one user about switching orders. */
public final class OrderDecider {
    private static final int MAX_ACTIVE_ORDER_COUNT = 10_000;
    private static final int MAX_ACTIVE_STEP_COUNT = 50_000;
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
            case OrderRequest.CancelOrder cancellation ->
                requireControl(requireOrder(
                                cancellation.orderId(), State.AWAITING_APPROVAL, State.READY, State.IN_PROGRESS))
                        .markCancelled(user.name())
                        .withoutSteps();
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
        int index = OrderTable.findNextStep(context.state(), order);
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
        return command;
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
        DecisionContext.requireCapacity("active orders", orders.getActiveCount(), MAX_ACTIVE_ORDER_COUNT);
        DecisionContext.requireCapacity(
                "steps in active orders", orders.getActiveStepCount() + stepCount - 1L, MAX_ACTIVE_STEP_COUNT);
        SafetyChecker checker = context.createChecker();
        List<OrderStep> steps = new ArrayList<>();
        for (OrderStep step : request.steps()) {
            try {
                checker.resolveCommand(step.device(), step.action(), step.synchronize());
                if (step.note() != null && !step.note().isBlank()) {
                    DecisionContext.validateText("note", step.note(), MAX_NOTE_LENGTH);
                }
            } catch (RejectedException e) {
                throw RejectedException.createInvalid("Step " + (steps.size() + 1) + ": " + e.getMessage());
            }
            steps.add(step.withCompletion(null));
        }
        List<String> waitsFor = request.waitsFor().stream()
                .distinct()
                .filter(id -> requireOrder(id, State.AWAITING_APPROVAL, State.READY, State.IN_PROGRESS, State.COMPLETED)
                        .state()
                        .isActive())
                .toList();
        return new SwitchingOrder(
                context.createId(IdType.ORDER),
                request.title(),
                request.requireApproval() ? State.AWAITING_APPROVAL : State.READY,
                user.name(),
                null,
                null,
                null,
                context.wallTimeMs(),
                waitsFor,
                0,
                stepCount,
                0,
                List.copyOf(steps));
    }

    private SwitchingOrder approveOrder(OrderRequest.ApproveOrder request) {
        SwitchingOrder order = requireOrder(request.orderId(), State.AWAITING_APPROVAL);
        if (order.author().equals(user.name())) {
            throw RejectedException.createForbidden(
                    "User '" + user.name() + "' wrote order " + order.id() + "; a second user must approve it");
        }
        List<Integer> numbers = findUnauthorizedSteps(context.state().getModel(), order, 0, user);
        if (!numbers.isEmpty()) {
            throw RejectedException.createForbidden(describeMissingAuthority(user, order, numbers.getFirst()));
        }
        return order.withApprover(user.name());
    }

    private SwitchingOrder startOrder(OrderRequest.StartOrder request) {
        SwitchingOrder order = requireOrder(request.orderId(), State.READY);
        if (!order.waitsFor().isEmpty()) {
            throw RejectedException.createConflict(
                    "Order " + order.id() + " waits for " + String.join(", ", order.waitsFor()));
        }
        requireAuthority(user, order, request.partialAuthority());
        return order.withOperator(user.name(), context.state().getVersion());
    }

    private SwitchingOrder handOverOrder(OrderRequest.HandOverOrder request) {
        SwitchingOrder order = requireControl(requireOrder(request.orderId(), State.IN_PROGRESS));
        User operator = context.state().findUser(request.operator());
        if (operator == null) {
            throw RejectedException.createNotFound("user", request.operator());
        }
        requireAuthority(operator, order, request.partialAuthority());
        return order.withOperator(operator.name(), order.startVersion());
    }

    private void requireAuthority(User operator, SwitchingOrder order, boolean acceptsPartialAuthority) {
        int nextIndex = OrderTable.findNextStep(context.state(), order);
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
    private SwitchingOrder requireControl(SwitchingOrder order) {
        String owner = Objects.requireNonNullElse(order.operator(), order.author());
        if (!owner.equals(user.name())
                && !(user.hasRole(Role.SUPERVISOR)
                        && findUnauthorizedSteps(context.state().getModel(), order, 0, user)
                                        .size()
                                < order.stepCount())) {
            throw RejectedException.createForbidden(
                    "Only '" + owner + "' or a supervisor of one of its stations can change order " + order.id());
        }
        return order;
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
