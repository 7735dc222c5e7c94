package io.interlock.core.planning;

import io.interlock.core.api.Movement;
import io.interlock.core.api.OrderStep;
import io.interlock.core.api.Outcome;
import io.interlock.core.api.Permit;
import io.interlock.core.api.Reason;
import io.interlock.core.api.ReasonCode;
import io.interlock.core.api.RejectedException;
import io.interlock.core.api.SwitchingOrder;
import io.interlock.core.api.User;
import io.interlock.core.api.schedule.OrderCheck;
import io.interlock.core.api.schedule.Plan;
import io.interlock.core.api.schedule.PlanNote;
import io.interlock.core.api.schedule.Schedule;
import io.interlock.core.api.schedule.ScheduleReport;
import io.interlock.core.api.schedule.ScheduleStep;
import io.interlock.core.decider.request.OrderDecider;
import io.interlock.core.model.IdIndex;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.order.OrderRules;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;

/** Checks and reverses stored orders, which must have their steps. {@code state} is not changed. */
public final class OrderStudies {
    private OrderStudies() {}

    public static OrderCheck checkOrder(InterlockState state, SwitchingOrder order, User user) {
        int nextIndex = OrderRules.findNextStep(state, order);
        List<Permit> permits = OrderRules.listOutstandingPermits(state, order);
        ScheduleReport report;
        if (order.stopReason() != null) {
            report = reportStop(state, order);
        } else if (nextIndex == order.stepCount()) {
            report = new ScheduleReport(state.getVersion(), true, true, null, List.of(), List.of());
        } else {
            report = ScheduleChecker.checkRemainingSteps(state, order.steps(), nextIndex, permits);
        }
        String approvalDefect = OrderRules.findApprovalDefect(state, order);
        return new OrderCheck(
                OrderRules.markDepartures(state, order),
                report,
                OrderDecider.findUnauthorizedSteps(state.getModel(), order, nextIndex, user),
                permits.isEmpty() ? null : permits.getLast(),
                approvalDefect,
                order.operator() == null || approvalDefect != null ? listSideEffects(state, report) : List.of());
    }

    /** Plans to undo all steps of an order that has yet to start, and otherwise those that may have moved their device. */
    public static Plan reverseOrder(InterlockState state, SwitchingOrder order) {
        if (order.operator() == null && order.state().isActive()) {
            return ScheduleReverser.reverseFutureSchedule(state, Schedule.of(order.steps()));
        }
        List<OrderStep> steps = order.steps().stream()
                .filter(step -> step.completion() == null
                        ? mayStillMove(state, step)
                        : step.completion().moved())
                .toList();
        if (steps.isEmpty()) {
            throw RejectedException.createConflict("Order " + order.id() + " has moved no device");
        }
        return ScheduleReverser.reverseSchedule(state, Schedule.of(steps));
    }

    /** The order was read before {@code state}, so the command of a pending step may have moved its device since. */
    private static boolean mayStillMove(InterlockState state, OrderStep step) {
        String permitId = step.permitId();
        int device = state.getModel().getPoints().findIndex(step.device());
        Movement last = device == IdIndex.ABSENT ? null : state.findLastMovement(device);
        return permitId != null
                && (state.findOutstandingPermit(permitId) != null
                        || (last != null && permitId.equals(last.permitId())));
    }

    /** Refuses the interrupted step, so that a client which reads only the report stops too. */
    private static ScheduleReport reportStop(InterlockState state, SwitchingOrder order) {
        int index = (int) order.steps().stream()
                .takeWhile(step -> !step.hasUnresolvedInterruption())
                .count();
        ScheduleStep step = Schedule.of(order.steps()).steps().get(index);
        Reason reason = Reason.of(ReasonCode.TAGGED, "The order has stopped. " + order.stopReason());
        String station = state.getPointStatus(step.device()).station();
        var result = new ScheduleReport.StepResult(index + 1, step, station, Outcome.REFUSED, List.of(reason), false);
        return new ScheduleReport(state.getVersion(), false, false, index + 1, List.of(result), List.of());
    }

    private static List<PlanNote> listSideEffects(InterlockState state, ScheduleReport report) {
        PlanBuilder plan = new PlanBuilder(state);
        SideEffects sideEffects = new SideEffects(plan);
        for (ScheduleReport.StepResult result : report.steps()) {
            if (result.reasons().isEmpty() || result.needsOverride()) {
                ScheduleStep step = result.step();
                plan.applyStep(
                        plan.getStudy().resolveCommand(step.device(), step.action(), step.synchronize()),
                        result.reasons());
            }
        }
        return sideEffects.listAll(IntSet.of(), device -> true);
    }
}
