package io.interlock.core.telemetry;

import io.interlock.core.api.Movement;
import io.interlock.core.api.telemetry.PointValue;
import io.interlock.core.api.telemetry.StationReport;
import io.interlock.core.api.telemetry.StationReport.PointChange;
import io.interlock.core.api.telemetry.StationReport.PointReading;
import io.interlock.core.api.telemetry.StationReport.Watermark;
import io.interlock.core.model.IdIndex;
import io.interlock.core.model.Position;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.log.MovementCursor;
import io.interlock.core.state.table.StationStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Merges, for one term, the streams that the gateways report for one IEC 104 station, so that each change is logged once.
 * Only the followed stream gives readings. What it lacks is logged as passed positions and as changes of sections.
 */
public final class StreamMerger {
    private final InterlockState state;
    private final AppliedStation station;
    private final TermStart termStart;
    private final StationStream previousTermStream;
    private final Map<String, PrivateStream> streamsByGateway = new TreeMap<>();
    private final Map<String, MovementSequence> movementsBySwitch = new HashMap<>();
    private final Map<String, MovementSequence> unloggedMovementsBySwitch = new LinkedHashMap<>();
    private final Map<String, Long> loggedChangeTimesMs = new HashMap<>();

    /** By switch and gateway, the cursors that the log has. */
    private final Map<String, Map<String, MovementCursor>> loggedCursors = new HashMap<>();

    /** The switches whose cursors may have changed since {@link #drainCursors}. */
    private final Set<String> changedSwitches = new LinkedHashSet<>();

    /** By gateway, the switches with logged movements that it has not reported. Its watermark ends the wait for them. */
    private final Map<String, Set<String>> laggingSwitchesByGateway = new HashMap<>();

    /** By point, the arrival of an event that only the standby has reported. */
    private final Map<String, Long> unloggedChangeTimesMs = new LinkedHashMap<>();

    /** {@code unprovenMs} is the part of the step to {@code logTimeMs} that may have taken no real time. */
    public record TermStart(long logTimeMs, long unprovenMs, Set<String> linkedGateways) {}

    StreamMerger(InterlockState state, String stationId, TermStart termStart) {
        this.state = state;
        this.station = new AppliedStation(state, stationId);
        this.termStart = termStart;
        previousTermStream = station.getAppliedStream();
        state.getSupervision().getStreamCursors().getCursors(stationId).forEach(this::recordLoggedCursor);
        for (String device : loggedCursors.keySet()) {
            Position known = station.findKnownPosition(device);
            if (known != null
                    && laggingSwitchesByGateway.values().stream().anyMatch(switches -> switches.contains(device))) {
                createMovements(device, known);
            }
        }
    }

    void addStandbyReport(String gateway, StationReport report, long logTimeMs) {
        PrivateStream stream = getStream(gateway);
        for (PointChange change : report.changes()) {
            if ((change.value() == PointValue.UNCONFIRMED || change.value() == PointValue.INTERMEDIATE)
                    && report.snapshot() == null
                    && loggedChangeTimesMs.getOrDefault(change.point(), termStart.logTimeMs()) < stream.getWatermarkMs()
                    && station.findPoint(change.point()) != IdIndex.ABSENT) {
                unloggedChangeTimesMs.putIfAbsent(change.point(), logTimeMs);
            }
        }
        addReport(gateway, report, logTimeMs);
    }

    /** Records the movements of {@code report}, and returns it with just the passed positions that the log lacks. */
    StationReport addReport(String gateway, StationReport report, long logTimeMs) {
        PrivateStream stream = getStream(gateway);
        if (stream.startReport(report, station.getAppliedStream(), logTimeMs) && report.snapshot() != null) {
            for (PointReading reading : report.snapshot().readings()) {
                addPosition(stream, reading.point(), reading.value().findPosition(), false, logTimeMs);
            }
        }
        List<PointChange> changes = new ArrayList<>(report.changes().size());
        for (PointChange change : report.changes()) {
            boolean isBacklog = change.backlogPosition() != null;
            Position passed = isBacklog ? change.backlogPosition() : change.passedPosition();
            boolean isUnlogged = false;
            if (change.sequence() > stream.getSequence() && !isLoggedChange(stream, change)) {
                isUnlogged = addPosition(stream, change.point(), passed, isBacklog, logTimeMs);
                MovementSequence movements = movementsBySwitch.get(change.point());
                if (isUnlogged && movements != null) {
                    movements.markPassed(stream);
                } else if (!isUnlogged
                        && change.backlogPosition() == Position.CLOSED
                        && station.isReleased(change.point())) {
                    stream.markCloseDiscarded();
                }
                addPosition(stream, change.point(), change.value().findPosition(), false, logTimeMs);
                if (passed != null || change.value().findPosition() != null) {
                    recordSequence(stream, change);
                }
            }
            changes.add(new PointChange(change.sequence(), change.point(), change.value(), isUnlogged ? passed : null));
        }
        changedSwitches.addAll(laggingSwitchesByGateway.getOrDefault(gateway, Set.of()));
        Watermark watermark = report.watermark();
        stream.finishReport(
                report.toSequence(),
                watermark != null && watermark.term() == state.getTerm() && watermark.logTimeMs() <= logTimeMs
                        ? watermark.logTimeMs()
                        : Long.MIN_VALUE);
        return changes.isEmpty() ? report : report.withChanges(changes);
    }

    /** Records that {@code report} is being logged. {@code bridgesGap} is true unless it continues the logged stream. */
    void markLogged(String gateway, StationReport report, boolean bridgesGap, long logTimeMs) {
        PrivateStream stream = getStream(gateway);
        station.getAppliedStream()
                .gateways()
                .forEach(linked -> getStream(linked).markLinked(logTimeMs));
        if (bridgesGap) {
            unloggedMovementsBySwitch.values().forEach(MovementSequence::acceptDoubtfulMovements);
        }
        if (report.snapshot() != null) {
            for (PointReading reading : report.snapshot().readings()) {
                markPositionLogged(stream, reading.point(), reading.value().findPosition(), logTimeMs);
            }
        }
        for (PointChange change : report.changes()) {
            markPositionLogged(stream, change.point(), change.passedPosition(), logTimeMs);
            markPositionLogged(stream, change.point(), change.value().findPosition(), logTimeMs);
            loggedChangeTimesMs.put(change.point(), logTimeMs);
            unloggedChangeTimesMs.remove(change.point());
        }
    }

    /** Returns true, once, if a release may have outlived a close that {@code gateway} reported. */
    boolean takeDiscardedClose(String gateway) {
        return getStream(gateway).takeDiscardedClose();
    }

    List<String> listUnloggedDevices() {
        return unloggedMovementsBySwitch.entrySet().stream()
                .filter(entry -> entry.getValue().hasCertainUnloggedMovement())
                .map(Map.Entry::getKey)
                .toList();
    }

    /**
     * Returns a report of the changes that the logged stream of {@code gateway} has skipped, or null if there are none. It
     * leaves the stream's sequence number and readings as they are, and the caller must log it.
     */
    @Nullable
    StationReport drainSkippedChanges(String gateway) {
        if (unloggedMovementsBySwitch.isEmpty() && unloggedChangeTimesMs.isEmpty()) {
            return null;
        }
        PrivateStream stream = getStream(gateway);
        Map<String, List<Position>> positionsByPoint = new LinkedHashMap<>();
        unloggedChangeTimesMs.keySet().removeIf(point -> station.findPoint(point) == IdIndex.ABSENT);
        unloggedChangeTimesMs.forEach((point, arrivalMs) -> {
            if (arrivalMs < stream.getWatermarkMs()) {
                positionsByPoint.put(point, List.of());
            }
        });
        unloggedMovementsBySwitch.keySet().removeIf(device -> station.findKnownPosition(device) == null);
        unloggedMovementsBySwitch.forEach((device, movements) -> {
            List<Position> positions = movements.drainPassedPositions(
                    stream, station.getReported(device).isUnknown());
            changedSwitches.add(device);
            if (!positions.isEmpty()) {
                positionsByPoint.put(device, positions);
            }
        });
        unloggedMovementsBySwitch.values().removeIf(movements -> !movements.hasUnloggedMovement());
        unloggedChangeTimesMs.keySet().removeAll(positionsByPoint.keySet());
        return station.createReport(positionsByPoint);
    }

    /** Adds the changed cursors to {@code cursors}. The caller must log them with the report that changed them. */
    void drainCursors(List<MovementCursor> cursors) {
        for (String device : changedSwitches) {
            MovementSequence movements = movementsBySwitch.get(device);
            if (movements == null || station.findPoint(device) == IdIndex.ABSENT) {
                continue;
            }
            for (PrivateStream stream : streamsByGateway.values()) {
                MovementCursor cursor = movements.createCursor(stream, station.station(), device);
                if (cursor != null && recordLoggedCursor(cursor)) {
                    cursors.add(cursor);
                }
            }
        }
        changedSwitches.clear();
    }

    /** Returns false if the log already has {@code cursor}. */
    private boolean recordLoggedCursor(MovementCursor cursor) {
        Set<String> laggingSwitches =
                laggingSwitchesByGateway.computeIfAbsent(cursor.gateway(), absent -> new TreeSet<>());
        if (cursor.unreportedCount() > 0) {
            laggingSwitches.add(cursor.device());
        } else {
            laggingSwitches.remove(cursor.device());
        }
        return !cursor.equals(loggedCursors
                .computeIfAbsent(cursor.device(), absent -> new HashMap<>())
                .put(cursor.gateway(), cursor));
    }

    private boolean isLoggedChange(PrivateStream stream, PointChange change) {
        if (!movementsBySwitch.containsKey(change.point()) && loggedCursors.containsKey(change.point())) {
            Position known = station.findKnownPosition(change.point());
            if (known != null) {
                createMovements(change.point(), known);
            }
        }
        MovementSequence movements = movementsBySwitch.get(change.point());
        return movements != null && movements.isLoggedChange(stream, change.sequence());
    }

    private void recordSequence(PrivateStream stream, PointChange change) {
        MovementSequence movements = movementsBySwitch.get(change.point());
        if (movements != null) {
            movements.recordSequence(stream, change.sequence());
            changedSwitches.add(change.point());
        }
    }

    /** Returns true if {@code position} may be a movement that the log lacks. */
    private boolean addPosition(
            PrivateStream stream, String device, @Nullable Position position, boolean isBacklog, long logTimeMs) {
        if (position == null) {
            return false;
        }
        MovementSequence movements = movementsBySwitch.get(device);
        if (movements == null) {
            Position known = station.findKnownPosition(device);
            if (known == null || known == position) {
                return known == null && !isBacklog;
            }
            movements = createMovements(device, known);
        }
        unloggedMovementsBySwitch.put(device, movements);
        return isBacklog
                ? movements.addBacklogPosition(stream, position, logTimeMs)
                : movements.addPosition(stream, position, logTimeMs);
    }

    private void markPositionLogged(PrivateStream stream, String device, @Nullable Position position, long logTimeMs) {
        MovementSequence movements = movementsBySwitch.get(device);
        if (position != null && movements != null) {
            movements.markLogged(stream, position, logTimeMs);
            changedSwitches.add(device);
        }
    }

    private MovementSequence createMovements(String device, Position known) {
        Movement last = state.findLastMovement(station.findPoint(device));
        MovementSequence movements =
                new MovementSequence(known, last == null ? Long.MIN_VALUE : last.logTimeMs() + termStart.unprovenMs());
        loggedCursors
                .getOrDefault(device, Map.of())
                .forEach((gateway, cursor) -> movements.inheritCursor(getStream(gateway), cursor));
        movementsBySwitch.put(device, movements);
        return movements;
    }

    private PrivateStream getStream(String gateway) {
        return streamsByGateway.computeIfAbsent(
                gateway,
                absent -> new PrivateStream(
                        gateway,
                        previousTermStream,
                        termStart.logTimeMs(),
                        termStart.linkedGateways().contains(gateway)));
    }
}
