package io.interlock.core.telemetry;

import io.interlock.core.api.telemetry.StationReport;
import io.interlock.core.api.telemetry.StationReport.Watermark;
import io.interlock.core.state.table.StationStream;

/**
 * Finds the reports that need no log entry, because the station's other gateway has just
 * proved it fresh. Skipping one only makes readings look older, because a gateway repeats the range of a report without data in its next one. journal/gateway-batching.md has the gain and the cost.
 */
final class WatermarkThrottle {
    /** More than half a probe interval, so that the watermarks of only one gateway remain. */
    private static final long MIN_ADVANCE_MS = 125;

    /** A station whose readings are older than this gets every watermark. */
    private static final long MAX_AGE_MS = 500;

    private WatermarkThrottle() {}

    /** Returns true if {@code report}, which continues {@code stream}, has no data and only a slightly newer watermark. */
    static boolean canSkipReport(StationReport report, StationStream stream, long logTimeMs) {
        Watermark offered = report.watermark();
        Watermark applied = stream.watermark();
        if (report.hasData() || offered == null || applied == null) {
            return false;
        }
        return offered.term() == applied.term()
                && offered.logTimeMs() - applied.logTimeMs() < MIN_ADVANCE_MS
                && stream.getAgeMs(logTimeMs) <= MAX_AGE_MS;
    }
}
