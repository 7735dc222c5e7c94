package io.interlock.workload.operator;

import io.interlock.workload.operator.Procedure.Step;
import org.jspecify.annotations.Nullable;

/** What {@link Operators} work on, and what they do with a permit. */
interface OperatorBehavior {
    /** What the holder does with a permit, {@code delayMs} after it was issued. */
    record PermitUse(Kind kind, long delayMs) {
        enum Kind {
            DISPATCH,
            CANCEL,
            ABANDON
        }
    }

    int getJobLimit();

    /** Returns a new job, or null if none was found. */
    @Nullable
    Job startJob(String operator, boolean isWrongDevice);

    /** Called once for each job, finished or not. */
    void endJob(Job job);

    /** Called for each permit of a job, and followed by one call of {@link #recordPermitEnd}. */
    PermitUse choosePermitUse();

    default void recordPermitEnd() {}

    /** Called when the device of {@code step} is known to be in its target position. */
    default void recordPosition(Step step) {}
}
