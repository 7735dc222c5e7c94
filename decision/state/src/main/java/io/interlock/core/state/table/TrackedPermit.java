package io.interlock.core.state.table;

import static java.util.Objects.requireNonNull;

import io.interlock.core.api.Permit;
import io.interlock.core.api.PermitState;
import io.interlock.core.api.Reading;
import io.interlock.core.api.StationLink;
import io.interlock.core.api.telemetry.FieldCommand;
import io.interlock.core.api.telemetry.OperatingTimes;
import io.interlock.core.api.telemetry.StationReport;
import io.interlock.core.format.SinceLevel;
import io.interlock.core.kernel.network.Command;
import io.interlock.core.kernel.network.OutstandingCommand;
import io.interlock.core.kernel.network.OutstandingCommand.Phase;
import io.interlock.core.model.Action;
import io.interlock.core.state.log.PermitRecord;
import io.interlock.core.state.log.PermitRecord.Delivery;
import org.jspecify.annotations.Nullable;

/**
 * An outstanding permit, or an ended one whose command can still move its device, with its progress in the field.
 *
 * @param timerStartMs the log time of the dispatch or of the current term's start, whichever is later: log time may
 *     jump between terms, so only an interval within one term proves that real time has passed
 * @param unprotected whether the operating window has ended
 * @param checkVersion the network version of the last check; 0 at format level 1, where no reading is retained
 * @param creditedMs the time that provably passed between the dispatch and {@code timerStartMs}
 * @param progress null before the dispatch, and below {@link CommandProgress#FORMAT_LEVEL}
 */
public record TrackedPermit(
        PermitRecord record,
        long timerStartMs,
        boolean acknowledged,
        boolean unprotected,
        @SinceLevel(2) long checkVersion,
        @SinceLevel(2) long creditedMs,
        @SinceLevel(value = 4, omittable = true) @Nullable CommandProgress progress) {
    /** Allows for log time that runs up to 2% faster than a station's clock. */
    static final long CLOCK_RATE_DIVISOR = 50;
    /** The longest wait for a command whose epoch has ended, which no later epoch accepts. */
    private static final long ENDED_EPOCH_WAIT_MS = 60_000;

    public Permit getPermit() {
        return record.permit();
    }

    /** Returns the delivery of a permit that was dispatched. */
    public Delivery getDelivery() {
        return requireNonNull(record.delivery());
    }

    /** A command that was dispatched below {@link CommandProgress#FORMAT_LEVEL} is pending only once a report says so. */
    CommandProgress getProgress() {
        return progress == null ? CommandProgress.DISPATCHED.markEnded() : progress;
    }

    /** Returns whether the command counts as dispatched, which it can also after COMPLETED or RELEASED. */
    public boolean isInField() {
        PermitState state = getPermit().state();
        return state.isInField()
                || ((state == PermitState.COMPLETED || state == PermitState.RELEASED)
                        && (getProgress().isPending() || (getProgress().mayAutoReclose() && !unprotected)));
    }

    boolean hasEpoch(long epoch) {
        return getDelivery().command().stationEpoch() == epoch;
    }

    /** Returns whether the stream with {@code epoch} has reported the command as pending, and will report its end. */
    boolean isReportedPending(long epoch) {
        return acknowledged && hasEpoch(epoch) && getProgress().isPending();
    }

    /**
     * Returns whether the command ends when a restarted station does not know it. Its drive may still run, which only a
     * release rules out. Without an acknowledgement, no reading can end the permit before that.
     */
    boolean endsWithRestart() {
        return getProgress().targetTimeMs() == null
                && (!acknowledged || getPermit().state() == PermitState.RELEASED);
    }

    Reading getTargetReading() {
        return getPermit().action() == Action.CLOSE ? Reading.CLOSED : Reading.OPEN;
    }

    /** Returns whether the station, whose current stream is {@code stream}, can no longer accept the command. */
    public boolean isDeadlinePassed(StationStream stream, long logTimeMs) {
        FieldCommand command = getDelivery().command();
        StationReport.Watermark watermark = stream.watermark();
        if (stream.hasEpoch(command.stationEpoch())) {
            return watermark != null && watermark.stationClockMs() > command.deadlineStationClockMs();
        }
        return logTimeMs >= addInterval(Math.min(getDelivery().deadlineBoundMs(), ENDED_EPOCH_WAIT_MS)) - creditedMs;
    }

    /** Returns the log time at which a DISPATCHED command without a result is IN_DOUBT. */
    long getDoubtTimeMs() {
        // A new leader always waits for one delivery and one report, because the gateways must reach it first.
        long remainingMs = Math.max(0, getDelivery().operatingTimeMs() - (progress == null ? 0 : creditedMs));
        return timerStartMs
                + OperatingTimes.DELIVERY_WINDOW_MS
                + StationLink.MAX_AGE_MS
                + (acknowledged ? remainingMs : 0);
    }

    /**
     * Returns the log time at which a command that has shown its target position is COMPLETED although it is pending.
     * Its end usually follows in the next report, and a client that waits for COMPLETED then finds the device free.
     */
    long getCompletionTimeMs() {
        Long targetTimeMs = getProgress().targetTimeMs();
        return targetTimeMs == null || !getPermit().state().isInField()
                ? TimedTable.NEVER
                : targetTimeMs + StationLink.MAX_AGE_MS;
    }

    /** Returns the log time at which the deadline and the operating time have both provably passed. */
    public long getWindowEndMs() {
        return addInterval(getDelivery().deadlineBoundMs() + getDelivery().operatingTimeMs()) - creditedMs;
    }

    TrackedPermit withRecord(PermitRecord newRecord) {
        return new TrackedPermit(
                newRecord, timerStartMs, acknowledged, unprotected, checkVersion, creditedMs, progress);
    }

    TrackedPermit withProgress(CommandProgress newProgress) {
        return new TrackedPermit(
                record, timerStartMs, acknowledged, unprotected, checkVersion, creditedMs, newProgress);
    }

    TrackedPermit markAcknowledged() {
        return new TrackedPermit(record, timerStartMs, true, unprotected, checkVersion, creditedMs, progress);
    }

    TrackedPermit markOverdue() {
        return new TrackedPermit(record, timerStartMs, acknowledged, true, checkVersion, creditedMs, progress);
    }

    TrackedPermit withCheckVersion(long version) {
        return new TrackedPermit(record, timerStartMs, acknowledged, unprotected, version, creditedMs, progress);
    }

    /** Credits the time up to {@code logTimeMs}, except {@code unprovenMs}, to the operating window. */
    TrackedPermit restartTimer(long logTimeMs, long unprovenMs) {
        long totalMs = isAtOldestLevel() ? 0 : creditedMs + logTimeMs - unprovenMs - timerStartMs;
        return new TrackedPermit(record, logTimeMs, acknowledged, unprotected, checkVersion, totalMs, progress);
    }

    /** At format level 1, a permit must be treated as on a replica of release 1.0.0. */
    public boolean isAtOldestLevel() {
        return checkVersion == 0;
    }

    /** Without the {@code unprovenMs} of all restarts so far, the end of a window is the same in every term. */
    OutstandingCommand toOutstanding(Command command, long unprovenMs) {
        Permit permit = getPermit();
        boolean isInField = isInField();
        Phase dispatchedPhase = unprotected ? Phase.OVERDUE : Phase.DISPATCHED;
        return new OutstandingCommand(
                permit.id(),
                permit.holder(),
                command,
                isInField ? dispatchedPhase : Phase.ISSUED,
                isAtOldestLevel() ? OutstandingCommand.NO_RETENTION : checkVersion,
                isInField ? getWindowEndMs() - unprovenMs : 0);
    }

    private long addInterval(long realTimeMs) {
        return timerStartMs + realTimeMs + realTimeMs / CLOCK_RATE_DIVISOR;
    }
}
