package io.interlock.core.state;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** What the leader of one term remembers of the telemetry that it has not logged. */
final class TelemetryProgress {
    private final InterlockState state;
    private final StreamMerger.TermStart termStart;
    private final Map<String, StreamMerger> mergersByStation = new HashMap<>();
    private final Map<String, Set<String>> dueSnapshotsByGateway = new HashMap<>();

    TelemetryProgress(InterlockState state, StreamMerger.TermStart termStart) {
        this.state = state;
        this.termStart = termStart;
    }

    /** {@code station} must be in the model. */
    StreamMerger getMerger(String station) {
        return mergersByStation.computeIfAbsent(station, absent -> new StreamMerger(state, station, termStart));
    }

    /** Returns the mutable set of the stations whose last snapshot from {@code gateway} was dropped. */
    Set<String> getDueSnapshots(String gateway) {
        return dueSnapshotsByGateway.computeIfAbsent(gateway, absent -> new HashSet<>());
    }
}
