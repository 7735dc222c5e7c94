package io.interlock.core.api.schedule;

import io.interlock.core.api.OrderStep;
import io.interlock.core.api.SwitchingOrder;
import java.util.List;

/** An ordered list of commands. */
public record Schedule(List<ScheduleStep> steps) {
    public static final int MAX_STEP_COUNT = SwitchingOrder.MAX_STEP_COUNT;

    public static Schedule of(List<OrderStep> steps) {
        return new Schedule(steps.stream()
                .map(step -> new ScheduleStep(step.device(), step.action(), step.synchronize(), step.note()))
                .toList());
    }
}
