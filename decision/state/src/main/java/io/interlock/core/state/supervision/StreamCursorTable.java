package io.interlock.core.state.supervision;

import static java.util.Objects.requireNonNullElse;

import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.state.log.EntryContent;
import io.interlock.core.state.log.MovementCursor;
import io.interlock.core.state.log.SkippedRange;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.pcollections.PSortedMap;
import org.pcollections.TreePMap;

/** What the next leader needs to record the movements that gateways report late. It affects no reading. */
public final class StreamCursorTable {
    /** From this format level on, the leader logs the cursors and ranges. */
    public static final int FORMAT_LEVEL = 4;

    private PSortedMap<String, List<MovementCursor>> cursorsByStation;
    private PSortedMap<String, SkippedRange> rangesByStation;

    StreamCursorTable(List<MovementCursor> cursors, List<SkippedRange> ranges) {
        cursorsByStation = TreePMap.from(cursors.stream().collect(Collectors.groupingBy(MovementCursor::station)));
        rangesByStation = TreePMap.empty();

        ranges.forEach(range -> rangesByStation = rangesByStation.plus(range.station(), range));
    }

    StreamCursorTable(StreamCursorTable original) {
        cursorsByStation = original.cursorsByStation;
        rangesByStation = original.rangesByStation;
    }

    List<MovementCursor> listCursors() {
        return cursorsByStation.values().stream().flatMap(List::stream).toList();
    }

    List<SkippedRange> listRanges() {
        return List.copyOf(rangesByStation.values());
    }

    public List<MovementCursor> getCursors(String station) {
        return requireNonNullElse(cursorsByStation.get(station), List.of());
    }

    public @Nullable SkippedRange findRange(String station) {
        return rangesByStation.get(station);
    }

    public void applyTelemetry(EntryContent.Telemetry telemetry) {
        for (MovementCursor cursor : telemetry.movementCursors()) {
            List<MovementCursor> cursors = new ArrayList<>(getCursors(cursor.station()));
            cursors.removeIf(other ->
                    other.device().equals(cursor.device()) && other.gateway().equals(cursor.gateway()));
            cursors.add(cursor);
            cursorsByStation = cursorsByStation.plus(cursor.station(), cursors);
        }
        for (SkippedRange range : telemetry.skippedRanges()) {
            rangesByStation = range.sequence() < range.endSequence()
                    ? rangesByStation.plus(range.station(), range)
                    : rangesByStation.minus(range.station());
        }
    }

    /** Removes what refers to a station or device that {@code model} lacks. */
    void retainElements(GridModel model) {
        for (List<MovementCursor> cursors : cursorsByStation.values()) {
            String station = cursors.getFirst().station();
            List<MovementCursor> retained = cursors.stream()
                    .filter(cursor -> {
                        int point = model.getPoints().findIndex(cursor.device());
                        return point != IdIndex.ABSENT
                                && model.getStations().hasId(model.getPointStation(point), station);
                    })
                    .toList();
            cursorsByStation =
                    retained.isEmpty() ? cursorsByStation.minus(station) : cursorsByStation.plus(station, retained);
        }
        for (SkippedRange range : listRanges()) {
            if (model.getStations().findIndex(range.station()) == IdIndex.ABSENT) {
                rangesByStation = rangesByStation.minus(range.station());
            }
        }
    }
}
