package io.interlock.core.telemetry;

import io.interlock.core.api.StationLink;
import io.interlock.core.api.telemetry.StationReport;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.log.SkippedRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What the leader of one term remembers of the telemetry that it has not logged. */
public final class TelemetryProgress {
    private final InterlockState state;
    private final StreamMerger.TermStart termStart;
    private final Map<String, StreamMerger> mergersByStation = new HashMap<>();
    private final Map<String, TakeoverEvidence> takeoverEvidenceByStation = new HashMap<>();
    private final Map<String, Set<String>> dueSnapshotsByGateway = new HashMap<>();
    private final Map<String, Map<String, DeferredSnapshot>> deferredSnapshotsByGateway = new HashMap<>();
    private final Map<String, BridgedGap> gapsByStation = new HashMap<>();
    private final Map<String, Set<StreamMerger>> unloggedMergersByGateway = new HashMap<>();
    private final Map<String, Set<String>> polledStationsByGateway = new HashMap<>();

    /** At the start of the term. Only a snapshot clears such a device. */
    private final List<String> stationsWithPendingDevices;

    /** The model and the settings under which the deferred snapshots were classified. */
    private List<?> catalogKey = List.of();

    public TelemetryProgress(InterlockState state, StreamMerger.TermStart termStart) {
        this.state = state;
        this.termStart = termStart;
        List<StationLink> links = state.isBootstrapped() ? state.getStationLinks() : List.of();
        stationsWithPendingDevices = links.stream()
                .filter(link -> !link.pendingDevices().isEmpty())
                .map(StationLink::station)
                .toList();
        for (StationLink link : links) {
            if (link.activeGateway() != null) {
                link.gateways().forEach(gateway -> getPolledStations(gateway).add(link.station()));
            }
        }
    }

    /**
     * Returns the mutable set of the IEC 104 stations that {@code gateway} has reported on its current link. The log does not
     * show whether a standby polls, so the set includes the links from before this term.
     */
    Set<String> getPolledStations(String gateway) {
        return polledStationsByGateway.computeIfAbsent(gateway, absent -> new HashSet<>());
    }

    /** {@code station} must be in the model. */
    StreamMerger getMerger(String station) {
        return mergersByStation.computeIfAbsent(station, absent -> new StreamMerger(state, station, termStart));
    }

    /** Records that only the station's merger has read {@code report}. */
    void addUnloggedReport(String gateway, StationReport report) {
        if (!report.changes().isEmpty()) {
            getUnloggedMergers(gateway).add(getMerger(report.station()));
        }
    }

    /** Returns the switches with a movement that the log lacks, at the stations of which {@code gateway} has unlogged reports. */
    List<String> listUnloggedDevices(String gateway) {
        List<String> devices = new ArrayList<>();
        getUnloggedMergers(gateway).removeIf(merger -> !devices.addAll(merger.listUnloggedDevices()));
        return List.copyOf(devices);
    }

    private Set<StreamMerger> getUnloggedMergers(String gateway) {
        return unloggedMergersByGateway.computeIfAbsent(gateway, absent -> new LinkedHashSet<>());
    }

    /** {@code station} must be in the model. */
    TakeoverEvidence getTakeoverEvidence(String station) {
        return takeoverEvidenceByStation.computeIfAbsent(station, absent -> new TakeoverEvidence(state, station));
    }

    /** Returns the mutable map of the snapshots of {@code gateway} that wait behind a gap, by station. */
    Map<String, DeferredSnapshot> getDeferredSnapshots(String gateway) {
        List<?> currentKey = Arrays.asList(state.getModel(), state.findSettings());
        if (!currentKey.equals(catalogKey)) {
            catalogKey = currentKey;
            deferredSnapshotsByGateway.clear();
        }
        return deferredSnapshotsByGateway.computeIfAbsent(gateway, absent -> new HashMap<>());
    }

    /** Call it before {@code bridge} is applied. It replaces the station's previous gap. */
    SkippedRange addBridgedGap(StationReport bridge) {
        BridgedGap gap = new BridgedGap(state, bridge);
        gapsByStation.put(bridge.station(), gap);
        return gap.createRange();
    }

    @Nullable
    BridgedGap findBridgedGap(String station) {
        return gapsByStation.computeIfAbsent(station, absent -> {
            SkippedRange range = state.getSupervision().getStreamCursors().findRange(station);
            return range == null ? null : new BridgedGap(state, range);
        });
    }

    /** Returns the mutable set of the stations whose last snapshot from {@code gateway} was dropped, or may have been by an earlier leader. */
    Set<String> getDueSnapshots(String gateway) {
        return dueSnapshotsByGateway.computeIfAbsent(gateway, absent -> new HashSet<>(stationsWithPendingDevices));
    }
}
