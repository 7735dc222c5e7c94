package io.interlock.gateway.command;

import io.interlock.core.api.telemetry.FieldCommand;
import io.interlock.core.api.telemetry.OperatingTimes;
import io.interlock.core.model.Action;
import io.interlock.core.model.SwitchKind;
import io.interlock.gateway.stream.RawValue;
import org.jspecify.annotations.Nullable;

/** Decides from a station's termination (ACTTERM) and its polls whether one command has ended before its operating time. */
public final class CommandEndDetector {
    private final int targetPosition;
    private final int originalPosition;
    private final boolean trustsTermination;
    private @Nullable Long terminationTimeMs;

    CommandEndDetector(FieldCommand command, boolean showsTargetDuringTravel, long operatingTimeMs) {
        targetPosition = RawValue.toPosition(command.action() == Action.CLOSE);
        originalPosition = RawValue.toPosition(command.action() != Action.CLOSE);
        // The station has only the same contact, so it too may terminate at the start of a motor drive's travel.
        trustsTermination = isBreakerCommand(command, operatingTimeMs) || !showsTargetDuringTravel;
    }

    static boolean isBreakerCommand(FieldCommand command, long operatingTimeMs) {
        return operatingTimeMs == OperatingTimes.computeOperatingTimeMs(SwitchKind.BREAKER, command.synchronize());
    }

    /** Returns whether {@code command} can be pending although its switch shows the target position. */
    public static boolean canOutlastTarget(FieldCommand command, boolean showsTargetDuringTravel) {
        return command.synchronize() || showsTargetDuringTravel;
    }

    void recordTermination(long nowMs) {
        if (trustsTermination) {
            terminationTimeMs = nowMs;
        }
    }

    /** Returns whether the station has terminated the command, and no poll has shown that it did so before the movement. */
    boolean isTerminated() {
        return terminationTimeMs != null;
    }

    /** Applies the {@code position} of a poll that was sent at {@code sendTimeMs}, and returns whether the command has ended. */
    boolean applyPoll(int position, long sendTimeMs, boolean hasReportedTarget) {
        if (terminationTimeMs == null) {
            return false;
        }
        if (position != originalPosition || sendTimeMs <= terminationTimeMs) {
            return position == targetPosition;
        }
        if (!hasReportedTarget) {
            // Some stations terminate with the output pulse, while the drive or synchronizer has yet to act.
            terminationTimeMs = null;
        }
        return hasReportedTarget;
    }
}
