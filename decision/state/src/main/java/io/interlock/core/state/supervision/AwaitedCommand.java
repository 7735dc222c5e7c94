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
 * @param extensionMs how long after {@code deadlineMs} it is still awaited
 * @param isReportedLate whether its gateway had to repeat the report, so that earlier movements may follow it in the log
 * @param isSelectTerminated whether only a positive termination, without an accepted execute, suggests that the station has operated
 */
public record AwaitedCommand(
        String station,
        String device,
        Action action,
        boolean synchronize,
        boolean relayed,
        boolean canVerify,
        long deadlineMs,
        @SinceLevel(value = 4, omittable = true) boolean awaitsConfirmation,
        @SinceLevel(value = 4, omittable = true) long extensionMs,
        @SinceLevel(value = 4, omittable = true) boolean isReportedLate,
        @SinceLevel(value = 4, omittable = true) boolean isSelectTerminated) {
    AwaitedCommand withoutVerification() {
        return withState(relayed, false, awaitsConfirmation, isSelectTerminated);
    }

    boolean hasSameRequest(RelayedCommand report) {
        return device.equals(report.device()) && action == report.action() && synchronize == report.synchronize();
    }

    /** Returns null if the command never started. An aborted one explains no movement, but may yet move a wrong switch. */
    @Nullable
    AwaitedCommand applyResponse(RelayedCommand.Response response) {
        return switch (response) {
            case ACCEPTED -> withState(relayed, canVerify, false, false);
            case REJECTED -> awaitsConfirmation ? null : withoutVerification();
            case ABORTED -> withState(false, false, false, false);
            case SELECT_TERMINATED -> withState(relayed, false, awaitsConfirmation, awaitsConfirmation);
        };
    }

    private AwaitedCommand withState(
            boolean newRelayed, boolean newCanVerify, boolean newAwaitsConfirmation, boolean newIsSelectTerminated) {
        return new AwaitedCommand(
                station,
                device,
                action,
                synchronize,
                newRelayed,
                newCanVerify,
                deadlineMs,
                newAwaitsConfirmation,
                extensionMs,
                isReportedLate,
                newIsSelectTerminated);
    }
}
