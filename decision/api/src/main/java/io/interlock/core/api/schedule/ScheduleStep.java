package io.interlock.core.api.schedule;

import io.interlock.core.model.Action;
import org.jspecify.annotations.Nullable;

/** One command of a schedule, with an optional remark for the operator. */
public record ScheduleStep(
        String device,
        Action action,
        boolean synchronize,
        @Nullable String note) {}
