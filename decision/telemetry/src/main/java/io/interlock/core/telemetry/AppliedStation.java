package io.interlock.core.telemetry;

import io.interlock.core.api.OpenSwitch;
import io.interlock.core.api.Reading;
import io.interlock.core.api.telemetry.PointValue;
import io.interlock.core.api.telemetry.StationReport;
import io.interlock.core.api.telemetry.StationReport.PointChange;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.model.Position;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.supervision.Supervision;
import io.interlock.core.state.table.StationStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The logged readings of one station, which must be in the current model of {@code state}. */
record AppliedStation(InterlockState state, String station) {
    /**
     * Returns a report that keeps the sequence number and the readings, or null if it would be empty. Each point is unknown
     * while it passes its positions, which changes its sections and makes each position a movement.
     */
    @Nullable
    StationReport createReport(Map<String, List<Position>> positionsByPoint) {
        StationStream applied = getAppliedStream();
        long sequence = applied.sequence();
        List<PointChange> changes = new ArrayList<>();
        positionsByPoint.forEach((point, positions) -> {
            Reading reported = getReported(point);
            if (reported != Reading.NEVER_REPORTED) {
                PointValue value = PointValue.valueOf(reported.name());
                PointValue unknown = reported.isUnknown() ? value : PointValue.UNCONFIRMED;
                changes.add(new PointChange(sequence, point, unknown));
                positions.forEach(position -> changes.add(new PointChange(sequence, point, unknown, position)));
                changes.add(new PointChange(sequence, point, value));
            }
        });
        return changes.isEmpty()
                ? null
                : new StationReport(
                        station, applied.epoch(), sequence, sequence, null, List.copyOf(changes), List.of(), null);
    }

    StationStream getAppliedStream() {
        return state.getTables()
                .stations()
                .getStream(state.getModel().getStations().requireIndex(station));
    }

    Reading getReported(String pointId) {
        return state.getTables().stations().getReported(findPoint(pointId));
    }

    @Nullable
    Position findKnownPosition(String device) {
        int point = findPoint(device);
        Reading known = point == IdIndex.ABSENT || state.getFormatLevel() < Supervision.FORMAT_LEVEL
                ? null
                : state.getSupervision().findKnownValue(point, state.getTables());
        return known == null ? null : PointValue.valueOf(known.name()).findPosition();
    }

    boolean isReleased(String device) {
        int point = findPoint(device);
        OpenSwitch open =
                point != IdIndex.ABSENT && state.getModel().isSwitch(point) ? state.findOpenSwitch(point) : null;
        return open != null && open.releasedBy() != null;
    }

    /** Returns {@link IdIndex#ABSENT} unless the current model gives the point to this station. */
    int findPoint(String pointId) {
        GridModel model = state.getModel();
        int point = model.getPoints().findIndex(pointId);
        return point != IdIndex.ABSENT && model.getStations().hasId(model.getPointStation(point), station)
                ? point
                : IdIndex.ABSENT;
    }
}
