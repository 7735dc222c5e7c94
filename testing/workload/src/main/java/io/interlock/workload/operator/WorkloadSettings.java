package io.interlock.workload.operator;

import static io.interlock.core.Ranges.checkRange;

/**
 * The parameters of a {@link Workload}.
 *
 * @param commandRate commands per second over all operators; dispatches come in addition
 * @param dispatchDelayMs the time that an operator takes between a permit and its dispatch
 * @param heldPermitCount further permits that are kept outstanding and never dispatched
 * @param rampUpSeconds the time in which the request rates rise linearly from zero
 */
public record WorkloadSettings(
        int operatorCount,
        int commandRate,
        int mistakePercent,
        int dispatchDelayMs,
        int heldPermitCount,
        int rampUpSeconds,
        long seed) {
    /** The peak of a storm restoration. */
    public static final WorkloadSettings STORM = new WorkloadSettings(40, 60, 10, 250, 0, 0, 1);

    public WorkloadSettings {
        checkRange("the number of operators", operatorCount, 1, 10_000);
        checkRange("the command rate", commandRate, 1, 200_000);
        checkRange("the percentage of mistakes", mistakePercent, 0, 100);
        checkRange("the dispatch delay", dispatchDelayMs, 0, 60_000);
        checkRange("the number of held permits", heldPermitCount, 0, 100_000);
        checkRange("the ramp-up time", rampUpSeconds, 0, 86_400);
    }
}
