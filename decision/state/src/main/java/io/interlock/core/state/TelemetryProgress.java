package io.interlock.core.state;

import io.interlock.core.api.telemetry.StationReport;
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
final class TelemetryProgress {
    private final InterlockState state;
    private final StreamMerger.TermStart termStart;
    private final Map<String, StreamMerger> mergersByStation = new HashMap<>();
    private final Map<String, Set<String>> dueSnapshotsByGateway = new HashMap<>();
    private final Map<String, Map<String, DeferredSnapshot>> deferredSnapshotsByGateway = new HashMap<>();
    private final Map<String, BridgedGap> gapsByStation = new HashMap<>();
    private final Map<String, Set<StreamMerger>> unloggedMergersByGateway = new HashMap<>();

    /** The model and the settings under which the deferred snapshots were classified. */
    private List<?> catalogKey = List.of();

    TelemetryProgress(InterlockState state, StreamMerger.TermStart termStart) {
        this.state = state;
        this.termStart = termStart;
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

    /** Returns the mutable map of the snapshots of {@code gateway} that wait behind a gap, by station. */
    Map<String, DeferredSnapshot> getDeferredSnapshots(String gateway) {
        List<?> currentKey = Arrays.asList(state.getModel(), state.settings);
        if (!currentKey.equals(catalogKey)) {
            catalogKey = currentKey;
            deferredSnapshotsByGateway.clear();
        }
        return deferredSnapshotsByGateway.computeIfAbsent(gateway, absent -> new HashMap<>());
    }

    /** Call it before {@code bridge} is applied. It replaces the station's previous gap. */
    void addBridgedGap(StationReport bridge) {
        gapsByStation.put(bridge.station(), new BridgedGap(state, bridge));
    }

    @Nullable
    BridgedGap findBridgedGap(String station) {
        return gapsByStation.get(station);
    }

    /** Returns the mutable set of the stations whose last snapshot from {@code gateway} was dropped. */
    Set<String> getDueSnapshots(String gateway) {
        return dueSnapshotsByGateway.computeIfAbsent(gateway, absent -> new HashSet<>());
    }
}
