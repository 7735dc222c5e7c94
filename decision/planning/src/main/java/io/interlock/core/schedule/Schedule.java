package io.interlock.core.schedule;

import java.util.List;

/** An ordered list of commands. */
public record Schedule(List<ScheduleStep> steps) {
    public static final int MAX_STEP_COUNT = 2_000;
}
