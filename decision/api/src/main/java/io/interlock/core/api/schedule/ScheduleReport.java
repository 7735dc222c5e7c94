package io.interlock.core.api.schedule;

import io.interlock.core.api.Outcome;
import io.interlock.core.api.Reason;
import io.interlock.core.api.Risk;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The result of checking a schedule cumulatively.
 *
 * @param safe whether every step passes without an override
 * @param executable whether every step passes or can be overridden
 * @param firstUnsafeStep the number, counted from 1, of the first refused step; null if the schedule is safe
 * @param steps the results up to and including the first refusal that cannot be overridden
 * @param risks those of the state after the last step; empty unless the schedule is executable
 */
public record ScheduleReport(
        long networkVersion,
        boolean safe,
        boolean executable,
        @Nullable Integer firstUnsafeStep,
        List<StepResult> steps,
        List<Risk> risks) {
    /** The verdict on one step after all earlier ones. */
    public record StepResult(
            int number,
            ScheduleStep step,
            String station,
            Outcome outcome,
            List<Reason> reasons,
            boolean needsOverride) {}
}
