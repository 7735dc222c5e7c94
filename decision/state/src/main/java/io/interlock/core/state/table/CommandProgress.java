package io.interlock.core.state.table;

import io.interlock.core.api.telemetry.CommandStatus;
import io.interlock.core.api.telemetry.StationReport.CommandReport;
import io.interlock.core.format.SinceLevel;
import org.jspecify.annotations.Nullable;

/**
 * What a dispatched command can still do, which is independent of the state of its permit.
 *
 * @param isPending whether the command can still move its device, as far as its station has reported
 * @param targetTimeMs the log time of the first reading of the target position after the acknowledgement
 * @param travelStartMs the log time at which the device went from its original position into the travel that it last reported
 * @param mayAutoReclose whether an auto-reclose can make the gateway report the end of this synchronizing close too early
 */
public record CommandProgress(
        boolean isPending,
        Attribution attribution,
        @Nullable Long targetTimeMs,
        @Nullable Long travelStartMs,
        @SinceLevel(value = 4, omittable = true) boolean mayAutoReclose) {
    /** The first format level at which a dispatched command has a progress. */
    public static final int FORMAT_LEVEL = 4;

    static final CommandProgress DISPATCHED = new CommandProgress(true, Attribution.UNPROVEN, null, null, false);

    /** How long an IEC 104 station's travel event may precede its confirmation, with the jitter of a gateway's batches. */
    private static final long MAX_CONFIRMATION_DELAY_MS = 300;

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
        return new CommandProgress(
                Boolean.TRUE.equals(report.isPending()),
                next,
                targetTimeMs,
                travelStartMs,
                mayAutoReclose && report.status() != CommandStatus.NOT_EXECUTED);
    }

    /**
     * As {@link #applyReport}, for an IEC 104 gateway below {@link #FORMAT_LEVEL}, which states no attribution. It also
     * acknowledges a failed handshake, but only that has a detail. The station may confirm the command after its travel event.
     */
    CommandProgress applyUnattributedReport(
            CommandReport report, boolean wasAcknowledged, boolean isInOriginalPosition, long logTimeMs) {
        boolean hasJustStartedTravel = travelStartMs != null && logTimeMs - travelStartMs <= MAX_CONFIRMATION_DELAY_MS;
        return applyReport(
                report, wasAcknowledged, report.detail().isEmpty() && (isInOriginalPosition || hasJustStartedTravel));
    }

    CommandProgress withTravelStart(@Nullable Long logTimeMs) {
        return new CommandProgress(isPending, attribution, targetTimeMs, logTimeMs, mayAutoReclose);
    }

    CommandProgress markEnded() {
        return new CommandProgress(false, attribution, targetTimeMs, travelStartMs, mayAutoReclose);
    }

    CommandProgress markProven() {
        return new CommandProgress(isPending, Attribution.PROVEN, targetTimeMs, travelStartMs, mayAutoReclose);
    }

    CommandProgress markExhausted() {
        return new CommandProgress(isPending, Attribution.EXHAUSTED, targetTimeMs, travelStartMs, mayAutoReclose);
    }

    CommandProgress withTargetTime(long logTimeMs) {
        return new CommandProgress(isPending, attribution, logTimeMs, travelStartMs, mayAutoReclose);
    }

    CommandProgress markPossibleAutoReclose() {
        return new CommandProgress(isPending, attribution, targetTimeMs, travelStartMs, true);
    }
}
