package io.interlock.replica.field;

import static java.util.Objects.requireNonNullElse;

import io.interlock.core.api.StationLink;
import io.interlock.core.api.telemetry.StationReport;
import io.interlock.core.api.telemetry.TelemetryBatch;
import io.interlock.protocol.gateway.GatewayToReplica.LinkState;
import io.interlock.protocol.gateway.GatewayToReplica.ReportBatch;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Chooses, for one term, which gateway to follow for each station whose gateways report separate streams (IEC 104).
 *
 * <p>The other gateway is a hot standby. It takes over only when the selected one is lost or stale. A
 * takeover changes the station's epoch, and with it the section versions and the gateway that executes commands, so the
 * choice is sticky. Safety does not rest on it: the state adopts another epoch only if that cannot revert a reading.
 */
final class StreamSelector {
    /** How long a new leader waits for the gateway that continues the applied stream. */
    private static final long APPLIED_STREAM_TIMEOUT_MS = 700;

    /** A stream that is this far behind the standby is stalled, and will not report before it is stale. */
    private static final long STALLED_LAG_MS = 1_000;

    /** Covers the interval of {@link #checkSelections} and a snapshot, so that a stalled stream is replaced in time. */
    private static final long TAKEOVER_TIME_MS = 150;

    private final Function<String, @Nullable Long> appliedEpochLookup;
    private final Function<String, List<String>> loggedGatewaysLookup;
    private final BiConsumer<String, String> snapshotRequester;
    private final Map<String, Selection> selectionByStation = new LinkedHashMap<>();

    private static final class Selection {
        final NavigableSet<String> linkedGateways = new TreeSet<>();

        /** The gateways that reported another epoch than the applied one, before any was selected. */
        final Set<String> gatewaysWithNewEpoch = new TreeSet<>();

        @Nullable
        String gateway;

        final Map<String, Long> watermarksMsByGateway = new TreeMap<>();

        /** The log time since which some gateway has reported, but none is selected. */
        @Nullable
        Long waitStartMs;

        long getAgeMs(String gatewayId, long logTimeMs) {
            Long watermarkMs = watermarksMsByGateway.get(gatewayId);
            return watermarkMs == null ? Long.MAX_VALUE : logTimeMs - watermarkMs;
        }

        boolean hasLostLink() {
            return gateway != null && !linkedGateways.contains(gateway);
        }
    }

    /**
     * Creates a selector that has not chosen any gateway.
     *
     * @param appliedEpochLookup returns the epoch of a station that is worth waiting for, or null if any will do
     * @param loggedGatewaysLookup returns the gateways that the log shows as linked to a station
     * @param snapshotRequester takes a gateway id and a station id
     */
    StreamSelector(
            Function<String, @Nullable Long> appliedEpochLookup,
            Function<String, List<String>> loggedGatewaysLookup,
            BiConsumer<String, String> snapshotRequester) {
        this.appliedEpochLookup = appliedEpochLookup;
        this.loggedGatewaysLookup = loggedGatewaysLookup;
        this.snapshotRequester = snapshotRequester;
    }

    /** Returns {@code batch} with the reports of the stations for which {@code gateway} is the standby set apart. */
    TelemetryBatch selectReports(String gateway, ReportBatch batch) {
        if (batch.hasAllLinks()) {
            selectionByStation.values().forEach(selection -> selection.linkedGateways.remove(gateway));
        }
        for (LinkState link : batch.links()) {
            if (link.isUp() && link.hasPrivateStream()) {
                selectionByStation
                        .computeIfAbsent(link.station(), station -> new Selection())
                        .linkedGateways
                        .add(gateway);
            }
        }
        List<StationReport> reports = new ArrayList<>(batch.reports().size());
        List<StationReport> standbyReports = new ArrayList<>();
        for (StationReport report : batch.reports()) {
            Selection selection = selectionByStation.get(report.station());
            if (selection == null || selection.linkedGateways.isEmpty() || acceptReport(selection, gateway, report)) {
                reports.add(report);
            } else {
                standbyReports.add(report);
            }
        }
        for (LinkState link : batch.links()) {
            if (!link.isUp()) {
                removeLink(gateway, link.station());
            }
        }
        if (batch.hasAllLinks()) {
            new LinkedHashMap<>(selectionByStation).forEach(this::failOverIfUnlinked);
        }
        return new TelemetryBatch(
                gateway,
                reports,
                listStations(batch, true),
                listStations(batch, false),
                batch.hasAllLinks(),
                findFollowedStations(reports),
                standbyReports);
    }

    private static List<String> listStations(ReportBatch batch, boolean isUp) {
        return batch.links().stream()
                .filter(link -> link.isUp() == isUp)
                .map(LinkState::station)
                .toList();
    }

    /** Returns the stations of {@code selectedReports} that have separate streams. */
    private Set<String> findFollowedStations(List<StationReport> selectedReports) {
        return selectedReports.stream()
                .map(StationReport::station)
                .filter(selectionByStation::containsKey)
                .collect(Collectors.toSet());
    }

    /** Stops waiting for {@code gateway} to continue the applied stream of {@code station}, and selects a standby. */
    void abandonAppliedStream(String gateway, String station) {
        Selection selection = selectionByStation.computeIfAbsent(station, absent -> new Selection());
        selection.gateway = requireNonNullElse(selection.gateway, gateway);
        removeLink(gateway, station);
    }

    void removeGateway(String gateway) {
        List.copyOf(selectionByStation.keySet()).forEach(station -> removeLink(gateway, station));
    }

    /** Replaces each stream that is stale, or whose gateway is silent, by a fresh standby. Call it every 100 ms. */
    void checkSelections(long logTimeMs, Set<String> silentGateways) {
        selectionByStation.forEach((station, selection) -> {
            for (String standby : selection.linkedGateways) {
                if (!standby.equals(selection.gateway)
                        && !silentGateways.contains(standby)
                        && shouldTakeOver(selection, standby, logTimeMs, silentGateways)) {
                    selection.gateway = standby;
                    snapshotRequester.accept(standby, station);
                    return;
                }
            }
        });
    }

    private static boolean shouldTakeOver(
            Selection selection, String standby, long logTimeMs, Set<String> silentGateways) {
        long standbyAgeMs = selection.getAgeMs(standby, logTimeMs);
        if (standbyAgeMs == Long.MAX_VALUE) {
            return false;
        }
        if (selection.gateway == null) {
            selection.waitStartMs = requireNonNullElse(selection.waitStartMs, logTimeMs);
            return logTimeMs - selection.waitStartMs >= APPLIED_STREAM_TIMEOUT_MS;
        }
        long ageMs = selection.getAgeMs(selection.gateway, logTimeMs);
        if (standbyAgeMs > StationLink.MAX_AGE_MS) {
            // Neither is fresh, but an opening needs a connection that still works.
            return ageMs / 2 - STALLED_LAG_MS > standbyAgeMs;
        }
        long maxAgeMs = StationLink.MAX_AGE_MS - (ageMs - standbyAgeMs > STALLED_LAG_MS ? TAKEOVER_TIME_MS : 0);
        return ageMs > maxAgeMs || (silentGateways.contains(selection.gateway) && standbyAgeMs < ageMs);
    }

    private boolean acceptReport(Selection selection, String gateway, StationReport report) {
        if (selection.hasLostLink()) {
            selection.gateway = gateway;
        } else if (selection.gateway == null) {
            Long appliedEpoch = appliedEpochLookup.apply(report.station());
            if (appliedEpoch == null || appliedEpoch == report.epoch()) {
                selection.gateway = gateway;
            } else {
                // The applied stream has ended if no gateway remains that could continue it. One report is no proof,
                // because the log lacks the links of a gateway that the previous leader could not reach.
                selection.gatewaysWithNewEpoch.add(gateway);
                if (selection.gatewaysWithNewEpoch.size() > 1
                        && selection.gatewaysWithNewEpoch.containsAll(loggedGatewaysLookup.apply(report.station()))) {
                    selection.gateway = gateway;
                }
            }
        }
        StationReport.Watermark watermark = report.watermark();
        if (watermark != null) {
            selection.watermarksMsByGateway.put(gateway, watermark.logTimeMs());
        }
        return gateway.equals(selection.gateway);
    }

    private void removeLink(String gateway, String station) {
        Selection selection = selectionByStation.get(station);
        if (selection != null) {
            selection.linkedGateways.remove(gateway);
            failOverIfUnlinked(station, selection);
        }
    }

    private void failOverIfUnlinked(String station, Selection selection) {
        if (selection.hasLostLink() && !selection.linkedGateways.isEmpty()) {
            selection.gateway = selection.linkedGateways.first();
            snapshotRequester.accept(selection.gateway, station);
        }
    }
}
