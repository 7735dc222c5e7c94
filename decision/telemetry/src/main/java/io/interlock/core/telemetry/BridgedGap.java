package io.interlock.core.telemetry;

import io.interlock.core.api.telemetry.StationReport;
import io.interlock.core.api.telemetry.StationReport.PointChange;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.Position;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.log.SkippedRange;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * A range of a station link's stream that one gateway's snapshot skipped, and that the other gateway may still deliver. The
 * snapshot showed the net movement of each switch, so the log lacks each departure that ended in a return.
 */
final class BridgedGap {
    private final AppliedStation station;
    private final long epoch;
    private final long endSequence;
    private final Map<String, Position> initialPositions = new TreeMap<>();
    private final Set<String> departedSwitches = new TreeSet<>();
    private long sequence;

    /** Call it before {@code bridge}, which has the snapshot, is applied. */
    BridgedGap(InterlockState state, StationReport bridge) {
        station = new AppliedStation(state, bridge.station());
        epoch = station.getAppliedStream().epoch();
        sequence = station.getAppliedStream().sequence();
        endSequence = bridge.epoch() == epoch ? bridge.fromSequence() : Long.MAX_VALUE;
        GridModel model = state.getModel();
        for (int point : model.getStationPoints(model.getStations().requireIndex(bridge.station()))) {
            initialPositions.computeIfAbsent(model.getPoints().getId(point), station::findKnownPosition);
        }
    }

    BridgedGap(InterlockState state, SkippedRange range) {
        station = new AppliedStation(state, range.station());
        epoch = range.epoch();
        sequence = range.sequence();
        endSequence = range.endSequence();
        initialPositions.putAll(range.initialPositions());
        departedSwitches.addAll(range.departedSwitches());
    }

    SkippedRange createRange() {
        return new SkippedRange(
                station.station(),
                epoch,
                sequence,
                endSequence,
                Collections.unmodifiableMap(new TreeMap<>(initialPositions)),
                List.copyOf(departedSwitches));
    }

    /** Returns true if {@code report} has a part of the range that no earlier report had. */
    boolean isAdvancedBy(StationReport report) {
        return report.epoch() == epoch
                && report.fromSequence() < endSequence
                && sequence < Math.min(report.toSequence(), endSequence);
    }

    /** Returns a report of the movements in {@code report} that the log lacks, which the caller must log; or null. It requires {@link #isAdvancedBy}. */
    @Nullable
    StationReport drainSkippedChanges(StationReport report) {

        Map<String, List<Position>> positionsBySwitch = new LinkedHashMap<>();
        for (PointChange change : report.changes()) {
            Position position = change.value().findPosition();
            Position known = station.findKnownPosition(change.point());
            if (change.sequence() <= sequence || change.sequence() > endSequence || position == null || known == null) {
                continue;
            }
            if (position != initialPositions.get(change.point())) {
                departedSwitches.add(change.point());
            } else if (departedSwitches.remove(change.point())) {
                positionsBySwitch
                        .computeIfAbsent(change.point(), absent -> new ArrayList<>())
                        .addAll(List.of(known == Position.OPEN ? Position.CLOSED : Position.OPEN, known));
            }
        }
        sequence = Math.max(sequence, report.toSequence());
        return station.createReport(positionsBySwitch);
    }
}
