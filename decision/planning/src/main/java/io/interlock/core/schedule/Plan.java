package io.interlock.core.schedule;

import io.interlock.core.rules.Reason;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A schedule that reaches a goal, or what prevents one.
 *
 * @param steps empty if the plan is not feasible or the goal is already reached
 * @param overrides the steps that are refused unless two users override them
 * @param obstacle what prevents a plan, or null
 * @param reasons the refusal of the step that {@code obstacle} names
 * @param notes limits of a feasible plan, such as a missing earthing switch
 */
public record Plan(
        long networkVersion,
        boolean feasible,
        List<ScheduleStep> steps,
        List<RequiredOverride> overrides,
        @Nullable String obstacle,
        List<Reason> reasons,
        List<String> notes) {
    /** The overridable refusal of the step with the number {@code step}, counted from 1. */
    public record RequiredOverride(int step, List<Reason> reasons) {}
}
