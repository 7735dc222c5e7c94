package io.interlock.core.schedule;

import io.interlock.core.state.InterlockState;

/** Checks a schedule cumulatively. */
@SuppressWarnings({"DoNotCallSuggester", "UnusedVariable"})
public final class ScheduleChecker {
    private ScheduleChecker() {}

    public static ScheduleReport checkSchedule(InterlockState state, Schedule schedule) {
        throw new UnsupportedOperationException("not implemented yet");
    }
}
