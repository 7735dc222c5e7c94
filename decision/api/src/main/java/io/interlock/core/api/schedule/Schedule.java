package io.interlock.core.api.schedule;

import io.interlock.core.api.OrderStep;
import io.interlock.core.api.SwitchingOrder;
import java.util.List;

/** An ordered list of commands. */
public record Schedule(List<ScheduleStep> steps) {
    public static final int MAX_STEP_COUNT = SwitchingOrder.MAX_STEP_COUNT;

    /** The errors of a schedule that one message names. */
    public static final int MAX_ERROR_COUNT = 20;

    public static String joinErrors(List<String> errors) {
        return String.join("; ", errors.subList(0, Math.min(errors.size(), MAX_ERROR_COUNT)))
                + (errors.size() > MAX_ERROR_COUNT ? "; and more" : "");
    }

    public static Schedule of(List<OrderStep> steps) {
        return new Schedule(steps.stream()
                .map(step -> new ScheduleStep(step.device(), step.action(), step.synchronize(), step.note()))
                .toList());
    }
}
