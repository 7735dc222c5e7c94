package io.interlock.core.prover.search;

import io.interlock.core.kernel.logic.StepCounter;
import java.util.function.Supplier;

/** Counts all work of the checks on one state, in steps that each take about as long as visiting a node. */
public final class WorkMeter implements StepCounter {
    private long stepCount;
    private long maxStepCount = Long.MAX_VALUE;

    /** Aborts a check without a result. Every cache must be valid wherever steps are added. */
    public static final class LimitExceededException extends RuntimeException {
        private static final long serialVersionUID = 1;

        private LimitExceededException() {
            super("the work limit of the request is exceeded", null, false, false);
        }
    }

    @Override
    public long getStepCount() {
        return stepCount;
    }

    @Override
    public void addSteps(long count) {
        stepCount += count;
        if (stepCount > maxStepCount) {
            throw new LimitExceededException();
        }
    }

    /** Returns the result of {@code task}, or throws {@link LimitExceededException} once it exceeds {@code stepLimit}. */
    public <T> T runWithin(long stepLimit, Supplier<T> task) {
        long outerCount = maxStepCount;
        maxStepCount = stepCount + Math.min(stepLimit, outerCount - stepCount);
        try {
            return task.get();
        } finally {
            maxStepCount = outerCount;
        }
    }
}
