package io.interlock.gateway.iec104;

import io.interlock.core.api.telemetry.FieldCommand;
import io.interlock.core.api.telemetry.OperatingTimes;
import io.interlock.core.model.Action;
import io.interlock.core.model.SwitchKind;
import io.interlock.iec104.pointlist.PointList.PointAddress;
import io.interlock.iec104.pointlist.PointType;
import org.jspecify.annotations.Nullable;

/** Decides from a station's termination (ACTTERM) and its polls whether one command has ended before its operating time. */
final class CommandEndDetector {
    private final int targetPosition;
    private final int originalPosition;
    private final boolean trustsTermination;
    private @Nullable Long terminationTimeMs;

    CommandEndDetector(FieldCommand command, @Nullable PointAddress point, long operatingTimeMs) {
        targetPosition = ValueDecoder.toPosition(command.action() == Action.CLOSE);
        originalPosition = ValueDecoder.toPosition(command.action() != Action.CLOSE);
        // The station has only the same contact, so it too may terminate at the start of a motor drive's travel.
        trustsTermination = isBreakerCommand(command, operatingTimeMs) || !showsTargetDuringTravel(command, point);
    }

    static boolean isBreakerCommand(FieldCommand command, long operatingTimeMs) {
        return operatingTimeMs == OperatingTimes.computeOperatingTimeMs(SwitchKind.BREAKER, command.synchronize());
    }

    /** Returns whether {@code command} can be pending although {@code point} shows its target position. */
    static boolean canOutlastTarget(FieldCommand command, @Nullable PointAddress point) {
        return command.synchronize() || showsTargetDuringTravel(command, point);
    }

    private static boolean showsTargetDuringTravel(FieldCommand command, @Nullable PointAddress point) {
        return point != null
                && point.type() == (command.action() == Action.OPEN ? PointType.SINGLE : PointType.SINGLE_INVERTED);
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
