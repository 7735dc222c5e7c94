package io.interlock.core.state.supervision;

import io.interlock.core.model.Action;

/**
 * A dispatched or relayed command to an IEC 60870-5-104 station whose switch has not reached its target.
 *
 * @param canVerify whether it was relayed, and nothing else has moved or could explain its movement
 */
public record AwaitedCommand(
        String station,
        String device,
        Action action,
        boolean synchronize,
        boolean relayed,
        boolean canVerify,
        long deadlineMs) {
    AwaitedCommand withoutVerification() {
        return new AwaitedCommand(station, device, action, synchronize, relayed, false, deadlineMs);
    }
}
