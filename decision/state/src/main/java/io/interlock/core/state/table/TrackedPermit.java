package io.interlock.core.state.table;

import static java.util.Objects.requireNonNull;

import io.interlock.core.api.Permit;
import io.interlock.core.api.StationLink;
import io.interlock.core.state.log.PermitRecord;
import io.interlock.core.state.log.PermitRecord.Delivery;
import io.interlock.core.telemetry.FieldCommand;
import io.interlock.core.telemetry.StationReport;

/**
 * An outstanding permit with its progress in the field.
 *
 * @param timerStartMs the log time of the dispatch or of the current term's start, whichever is later: log time may
 *     jump between terms, so only an interval within one term proves that real time has passed
 * @param unprotected whether the command can no longer be under way
 */
public record TrackedPermit(PermitRecord record, long timerStartMs, boolean acknowledged, boolean unprotected) {
    /** Allows for log time that runs up to 2% faster than a station's clock. */
    private static final long CLOCK_RATE_DIVISOR = 50;
    /** The longest wait for a command whose epoch has ended, which no later epoch accepts. */
    private static final long ENDED_EPOCH_WAIT_MS = 60_000;

    public Permit getPermit() {
        return record.permit();
    }

    /** Returns the delivery of a permit that was dispatched. */
    public Delivery getDelivery() {
        return requireNonNull(record.delivery());
    }

    /** Returns whether the station, whose current stream is {@code stream}, can no longer accept the command. */
    public boolean isDeadlinePassed(StationStream stream, long logTimeMs) {
        FieldCommand command = getDelivery().command();
        StationReport.Watermark watermark = stream.watermark();
        if (stream.hasEpoch(command.stationEpoch())) {
            return watermark != null && watermark.stationClockMs() > command.deadlineStationClockMs();
        }
        return logTimeMs >= addInterval(Math.min(getDelivery().deadlineBoundMs(), ENDED_EPOCH_WAIT_MS));
    }

    /** Returns the log time at which a DISPATCHED command without a result is IN_DOUBT. */
    long getDoubtTimeMs() {
        return timerStartMs
                + Delivery.WINDOW_MS
                + StationLink.MAX_AGE_MS
                + (acknowledged ? getDelivery().operatingTimeMs() : 0);
    }

    /** Returns the log time at which the deadline and the operating time have both provably passed. */
    long getOperationEndMs() {
        return addInterval(getDelivery().deadlineBoundMs() + getDelivery().operatingTimeMs());
    }

    TrackedPermit withRecord(PermitRecord newRecord) {
        return new TrackedPermit(newRecord, timerStartMs, acknowledged, unprotected);
    }

    private long addInterval(long realTimeMs) {
        return timerStartMs + realTimeMs + realTimeMs / CLOCK_RATE_DIVISOR;
    }
}
