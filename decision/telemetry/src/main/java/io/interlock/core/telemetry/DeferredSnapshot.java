package io.interlock.core.telemetry;

import io.interlock.core.api.StationLink;
import io.interlock.core.api.telemetry.StationReport;
import io.interlock.core.state.table.StationStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A station link's snapshot that follows a gap and is not applied yet, with the reports that its gateway has sent since. */
final class DeferredSnapshot {
    private static final int MAX_CHANGE_COUNT = 4096;

    /** Up to this age of the readings, the gap is left for the other gateway to cover, which keeps section versions. */
    private static final long GAP_WAIT_MS = 750;

    /** After that, the other gateway's watermark must advance within this time, which is two probe intervals. */
    private static final long PROGRESS_TIMEOUT_MS = 500;

    private @Nullable StationReport report;
    private long appliedWatermarkMs = Long.MIN_VALUE;
    private long lastProgressMs;

    /**
     * Returns {@code next} joined to the deferred reports. Discards those instead if they exceed the limit, or if {@code
     * next} has a snapshot, or a command status, which outdates the snapshot's pending devices.
     */
    StationReport appendReport(StationReport next) {
        StationReport previous = report;
        if (previous == null
                || next.snapshot() != null
                || !next.commands().isEmpty()
                || next.epoch() != previous.epoch()
                || next.fromSequence() > previous.toSequence()
                || next.toSequence() < previous.toSequence()
                || previous.changes().size() > MAX_CHANGE_COUNT) {
            report = next.snapshot() == null ? null : next;
            return next;
        }
        report = new StationReport(
                next.station(),
                next.epoch(),
                previous.fromSequence(),
                next.toSequence(),
                previous.snapshot(),
                Stream.concat(
                                previous.changes().stream(),
                                next.changes().stream().filter(change -> change.sequence() > previous.toSequence()))
                        .toList(),
                previous.commands(),
                next.watermark());
        return report;
    }

    /** Returns true if the gateway that continues {@code applied} is likely to close the gap. */
    boolean shouldWait(StationStream applied, long logTimeMs) {
        StationReport.Watermark watermark = applied.watermark();
        if (watermark == null) {
            return false;
        }
        if (watermark.logTimeMs() != appliedWatermarkMs) {
            appliedWatermarkMs = watermark.logTimeMs();
            lastProgressMs = logTimeMs;
        }
        return applied.getAgeMs(logTimeMs)
                <= (logTimeMs - lastProgressMs < PROGRESS_TIMEOUT_MS ? StationLink.MAX_AGE_MS : GAP_WAIT_MS);
    }
}
