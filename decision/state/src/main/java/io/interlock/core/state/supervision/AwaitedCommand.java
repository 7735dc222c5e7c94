package io.interlock.core.state.supervision;

import io.interlock.core.api.telemetry.RelayedCommand;
import io.interlock.core.format.SinceLevel;
import io.interlock.core.model.Action;
import org.jspecify.annotations.Nullable;

/**
 * A dispatched or relayed command to an IEC 60870-5-104 station whose switch has not reached its target.
 *
 * @param canVerify whether it was relayed, and nothing else has moved or could explain its movement
 * @param awaitsConfirmation whether it was relayed, and the station has not accepted it yet
 */
public record AwaitedCommand(
        String station,
        String device,
        Action action,
        boolean synchronize,
        boolean relayed,
        boolean canVerify,
        long deadlineMs,
        @SinceLevel(value = 4, omittable = true) boolean awaitsConfirmation) {
    AwaitedCommand withoutVerification() {
        return new AwaitedCommand(station, device, action, synchronize, relayed, false, deadlineMs, awaitsConfirmation);
    }

    /** Returns null if the command never started. An aborted one explains no movement, but may yet move a wrong switch. */
    @Nullable
    AwaitedCommand applyResponse(RelayedCommand.Response response) {
        return switch (response) {
            case ACCEPTED ->
                new AwaitedCommand(station, device, action, synchronize, relayed, canVerify, deadlineMs, false);
            case REJECTED -> awaitsConfirmation ? null : withoutVerification();
            case ABORTED -> new AwaitedCommand(station, device, action, synchronize, false, false, deadlineMs, false);
        };
    }
}
