package io.interlock.core.state.table;

import io.interlock.core.api.Reading;
import io.interlock.core.api.telemetry.StationReport;
import org.jspecify.annotations.Nullable;

/** A change of the value that a station reports for {@code point}. {@code watermark} is the last one before it. */
public record ReportedChange(
        int point, Reading previous, Reading current, StationReport.@Nullable Watermark watermark) {}
