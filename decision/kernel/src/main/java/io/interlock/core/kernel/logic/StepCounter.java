package io.interlock.core.kernel.logic;

/** Counts the work of checks. It is untrusted: a wrong count can only end a search without a result, or prolong it. */
public interface StepCounter {
    long getStepCount();

    /** May throw to abort a check, so every cache must be valid wherever steps are added. */
    void addSteps(long count);
}
