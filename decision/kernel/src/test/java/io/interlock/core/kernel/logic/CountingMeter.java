package io.interlock.core.kernel.logic;

/** Counts steps without a limit. */
final class CountingMeter implements StepCounter {
    private long stepCount;

    @Override
    public long getStepCount() {
        return stepCount;
    }

    @Override
    public void addSteps(long count) {
        stepCount += count;
    }
}
