package io.interlock.core.api.telemetry;

import java.util.List;
import java.util.Set;

/**
 * Telemetry from one gateway, applied in order: {@code reports}, then the link changes.
 *
 * @param linksUp the stations to which the gateway has gained a link
 * @param linksDown the stations to which it has lost its link
 * @param hasAllLinks whether every link of the gateway that {@code linksUp} omits is down
 * @param followedStations the reported IEC 104 stations, for which the leader follows only this gateway
 * @param standbyReports the reports of the IEC 104 stations for which it follows another gateway. They precede {@code reports}
 */
public record TelemetryBatch(
        String gateway,
        List<StationReport> reports,
        List<String> linksUp,
        List<String> linksDown,
        boolean hasAllLinks,
        Set<String> followedStations,
        List<StationReport> standbyReports) {
    /** Creates a batch of a gateway that is no station's standby. */
    public TelemetryBatch(
            String gateway,
            List<StationReport> reports,
            List<String> linksUp,
            List<String> linksDown,
            boolean hasAllLinks,
            Set<String> followedStations) {
        this(gateway, reports, linksUp, linksDown, hasAllLinks, followedStations, List.of());
    }

    /** Creates a batch without IEC 104 stations. */
    public TelemetryBatch(
            String gateway,
            List<StationReport> reports,
            List<String> linksUp,
            List<String> linksDown,
            boolean hasAllLinks) {
        this(gateway, reports, linksUp, linksDown, hasAllLinks, Set.of());
    }
}
