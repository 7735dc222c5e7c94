package io.interlock.core.schedule;

import io.interlock.core.state.InterlockState;

/** Finds schedules that take equipment out of service or return it. */
@SuppressWarnings({"DoNotCallSuggester", "UnusedVariable"})
public final class Planner {
    private Planner() {}

    public static Plan createPlan(InterlockState state, PlanRequest request) {
        throw new UnsupportedOperationException("not implemented yet");
    }
}
