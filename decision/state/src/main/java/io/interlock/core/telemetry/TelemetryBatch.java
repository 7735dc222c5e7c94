package io.interlock.core.telemetry;

import java.util.List;

/**
 * Telemetry from one gateway, applied in order: {@code reports}, then the link changes.
 *
 * @param linksUp the stations to which the gateway has gained a link
 * @param linksDown the stations to which it has lost its link
 * @param hasAllLinks whether every link of the gateway that {@code linksUp} omits is down
 */
public record TelemetryBatch(
        String gateway,
        List<StationReport> reports,
        List<String> linksUp,
        List<String> linksDown,
        boolean hasAllLinks) {}
