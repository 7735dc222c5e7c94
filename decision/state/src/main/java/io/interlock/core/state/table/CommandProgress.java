package io.interlock.core.state.table;

import io.interlock.core.api.telemetry.CommandStatus;
import io.interlock.core.api.telemetry.StationReport.CommandReport;
import org.jspecify.annotations.Nullable;

/**
 * What a dispatched command can still do, which is independent of the state of its permit.
 *
 * @param isPending whether the command can still move its device
 * @param targetTimeMs the log time of the first reading of the target position after the acknowledgement
 */
public record CommandProgress(
        boolean isPending,
        Attribution attribution,
        @Nullable Long targetTimeMs) {
    /** The first format level at which a dispatched command has a progress. */
    public static final int FORMAT_LEVEL = 4;

    static final CommandProgress DISPATCHED = new CommandProgress(true, Attribution.UNPROVEN, null);

    /** Whether the command explains the next movement of its device to the target position. */
    public enum Attribution {
        UNPROVEN,
        /** The station accepted the command while the device was in its original position. */
        PROVEN,
        /** The command has explained a movement, or has ended without one. */
        EXHAUSTED
    }

    /** Returns the progress after {@code report}, which comes from the epoch of the command. */
    CommandProgress applyReport(CommandReport report, boolean wasAcknowledged, boolean isInOriginalPosition) {
        Attribution next = attribution;
        // Without a confirmation from the station, the only report directly precedes the target position.
        boolean precedesMovement = !wasAcknowledged && Boolean.TRUE.equals(report.explainsMovement());
        if (attribution == Attribution.EXHAUSTED
                || (Boolean.FALSE.equals(report.isPending()) && isInOriginalPosition && !precedesMovement)) {
            next = Attribution.EXHAUSTED;
        } else if (report.explainsMovement() != null) {
            next = report.explainsMovement() ? Attribution.PROVEN : Attribution.UNPROVEN;
        } else if (report.status() == CommandStatus.ACKNOWLEDGED && !wasAcknowledged && isInOriginalPosition) {
            next = Attribution.PROVEN;
        }
        return new CommandProgress(Boolean.TRUE.equals(report.isPending()), next, targetTimeMs);
    }

    CommandProgress markEnded() {
        return new CommandProgress(false, attribution, targetTimeMs);
    }

    CommandProgress markExhausted() {
        return new CommandProgress(isPending, Attribution.EXHAUSTED, targetTimeMs);
    }

    CommandProgress withTargetTime(long logTimeMs) {
        return new CommandProgress(isPending, attribution, logTimeMs);
    }
}
