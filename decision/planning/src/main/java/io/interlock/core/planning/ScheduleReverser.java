package io.interlock.core.planning;

import io.interlock.core.api.Reason;
import io.interlock.core.api.ReasonCode;
import io.interlock.core.api.schedule.Plan;
import io.interlock.core.api.schedule.Schedule;
import io.interlock.core.kernel.network.Command;
import io.interlock.core.state.InterlockState;
import it.unimi.dsi.fastutil.ints.IntSet;

/** Finds the schedule that undoes another one. */
public final class ScheduleReverser {
    private ScheduleReverser() {}

    /**
     * Returns the steps that return each switch of {@code schedule} from its position in {@code state} to the one before
     * the schedule, of which any prefix may have run. {@code state} is not changed.
     */
    public static Plan reverseSchedule(InterlockState state, Schedule schedule) {
        return reverseSchedule(state, new PlanBuilder(state), schedule);
    }

    /** As {@link #reverseSchedule}, from the positions that {@code schedule} will leave. */
    static Plan reverseFutureSchedule(InterlockState state, Schedule schedule) {
        PlanBuilder plan = new PlanBuilder(state);
        for (Command command : ScheduleChecker.resolveSteps(plan.getStudy(), schedule.steps())) {
            // A switch that the study has moved needs no release, so one that is already open must not count as moved.
            if (!plan.getGraph().isInPosition(command.device(), command.action())) {
                plan.getStudy().applyCommand(command);
            }
        }
        return reverseSchedule(state, plan, schedule);
    }

    private static Plan reverseSchedule(InterlockState state, PlanBuilder plan, Schedule schedule) {
        PlanAssembler assembler = new PlanAssembler(state, plan);
        ReversalPlanner reversal =
                new ReversalPlanner(plan, ScheduleChecker.resolveSteps(plan.getStudy(), schedule.steps()));
        reversal.reverseCommands();
        // A tag stands for work in progress, so no other earth or isolation of the schedule is removed either.
        return reversal.getObstacles().stream()
                .filter(obstacle -> !plan.getUndone().isEmpty())
                .filter(obstacle -> plan.getStepCount() == 0
                        || obstacle.reasons().stream().anyMatch(ScheduleReverser::isCausedByTag))
                .findFirst()
                .map(obstacle -> assembler.assembleFailure(obstacle, plan.getUndone()))
                .orElseGet(() -> assembler.assemblePlan(IntSet.of(), device -> true));
    }

    /** A portable earth refuses a close through an earthing rule. */
    private static boolean isCausedByTag(Reason reason) {
        return reason.code() == ReasonCode.TAGGED
                || reason.path().stream().anyMatch(element -> element.type() == Reason.ElementType.PORTABLE_EARTH);
    }
}
