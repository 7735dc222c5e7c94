package io.interlock.core.api.schedule;

import io.interlock.core.api.Reason;
import io.interlock.core.api.Risk;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A schedule that reaches a goal, or what prevents one.
 *
 * @param steps empty if the plan is not feasible or the goal is already reached
 * @param overrides the steps that are refused unless two users override them
 * @param obstacle what prevents a plan, or null
 * @param reasons the refusal of the step that {@code obstacle} names
 * @param notes the messages of {@code sideEffects}, {@code undone} and {@code reversal}
 * @param sideEffects what the steps change besides the goal
 * @param undone what the steps leave undone
 * @param reversal the return to the present state after the steps; null without steps
 * @param risks those of the state after the steps
 */
public record Plan(
        long networkVersion,
        boolean feasible,
        List<ScheduleStep> steps,
        List<RequiredOverride> overrides,
        @Nullable String obstacle,
        List<Reason> reasons,
        List<String> notes,
        List<PlanNote> sideEffects,
        List<PlanNote> undone,
        @Nullable Reversal reversal,
        List<Risk> risks) {
    /** The overridable refusal of the step with the number {@code step}, counted from 1. */
    public record RequiredOverride(int step, List<Reason> reasons) {}

    /** The checked steps that return every switch to its present position, except those that {@code undone} names. */
    public record Reversal(List<ScheduleStep> steps, List<RequiredOverride> overrides, List<PlanNote> undone) {}
}
