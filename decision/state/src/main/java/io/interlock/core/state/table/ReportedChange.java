package io.interlock.core.state.table;

import io.interlock.core.api.Permit;
import io.interlock.core.api.Reading;
import io.interlock.core.api.telemetry.StationReport;
import org.jspecify.annotations.Nullable;

/**
 * A change of the value that a station reports for {@code point}. {@code watermark} is the last one before it.
 *
 * @param permit the permit whose command explains the change; always null below {@link CommandProgress#FORMAT_LEVEL}
 * @param possiblePermit without {@code permit}, one whose command may have caused the change
 */
public record ReportedChange(
        int point,
        Reading previous,
        Reading current,
        StationReport.@Nullable Watermark watermark,
        @Nullable Permit permit,
        @Nullable Permit possiblePermit) {
    ReportedChange(int point, Reading previous, Reading current, StationReport.@Nullable Watermark watermark) {
        this(point, previous, current, watermark, null, null);
    }

    ReportedChange withPermit(Permit newPermit) {
        return new ReportedChange(point, previous, current, watermark, newPermit, null);
    }

    ReportedChange withPossiblePermit(Permit newPermit) {
        return new ReportedChange(point, previous, current, watermark, null, newPermit);
    }
}
