package io.interlock.core.kernel;

import io.interlock.core.kernel.logic.StepCounter;
import java.util.SplittableRandom;

/** Counts most steps as none and a few as very many, so that searches in a tiny network end at any of their limits. */
public final class RandomStepCounter implements StepCounter {
    private final SplittableRandom random;
    private final int meanPeriod;
    private long stepCount;

    public RandomStepCounter(SplittableRandom random) {
        this.random = random;
        meanPeriod = 1 << random.nextInt(6);
    }

    @Override
    public long getStepCount() {
        return stepCount;
    }

    @Override
    public void addSteps(long count) {
        stepCount += random.nextInt(meanPeriod) == 0 ? 1_000 : 0;
    }
}
