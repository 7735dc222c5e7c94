package io.interlock.core.state;

import io.interlock.core.api.Movement;
import io.interlock.core.api.telemetry.PointValue;
import io.interlock.core.api.telemetry.StationReport;
import io.interlock.core.api.telemetry.StationReport.PointChange;
import io.interlock.core.api.telemetry.StationReport.PointReading;
import io.interlock.core.api.telemetry.StationReport.Watermark;
import io.interlock.core.model.IdIndex;
import io.interlock.core.model.Position;
import io.interlock.core.state.table.StationStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Merges, for one term, the streams that the gateways report for one IEC 104 station, so that each change is logged once.
 * Only the followed stream gives readings. What it lacks is logged as passed positions and as changes of sections.
 */
final class StreamMerger {
    private final InterlockState state;
    private final AppliedStation station;
    private final TermStart termStart;
    private final StationStream previousTermStream;
    private final Map<String, PrivateStream> streamsByGateway = new HashMap<>();
    private final Map<String, MovementSequence> movementsBySwitch = new HashMap<>();
    private final Map<String, MovementSequence> unloggedMovementsBySwitch = new LinkedHashMap<>();
    private final Map<String, Long> loggedChangeTimesMs = new HashMap<>();

    /** By point, the arrival of an event that only the standby has reported. */
    private final Map<String, Long> unloggedChangeTimesMs = new LinkedHashMap<>();

    /** {@code unprovenMs} is the part of the step to {@code logTimeMs} that may have taken no real time. */
    record TermStart(long logTimeMs, long unprovenMs, Set<String> linkedGateways) {}

    StreamMerger(InterlockState state, String stationId, TermStart termStart) {
        this.state = state;
        this.station = new AppliedStation(state, stationId);
        this.termStart = termStart;
        previousTermStream = station.getAppliedStream();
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
            if (change.sequence() > stream.getSequence()) {
                isUnlogged = addPosition(stream, change.point(), passed, isBacklog, logTimeMs);
                MovementSequence movements = movementsBySwitch.get(change.point());
                if (isUnlogged && movements != null) {
                    movements.markPassed(stream);
                } else if (!isUnlogged
                        && change.backlogPosition() == Position.CLOSED
                        && station.isReleased(change.point())) {
                    stream.markCloseDiscarded(logTimeMs);
                }
                addPosition(stream, change.point(), change.value().findPosition(), false, logTimeMs);
            }
            changes.add(new PointChange(change.sequence(), change.point(), change.value(), isUnlogged ? passed : null));
        }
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

    /** Returns true, once, if a release may have outlived a close that {@code gateway} reported and no logged watermark disproves. */
    boolean takeDiscardedClose(String gateway) {
        long discardedMs = getStream(gateway).takeDiscardedCloseMs();
        Watermark applied = station.getAppliedStream().watermark();
        return discardedMs != Long.MIN_VALUE && (applied == null || applied.logTimeMs() <= discardedMs);
    }

    List<String> listUnloggedDevices() {
        return unloggedMovementsBySwitch.entrySet().stream()
                .filter(entry -> entry.getValue().hasCertainUnloggedMovement())
                .map(Map.Entry::getKey)
                .toList();
    }

    /** Returns true if {@code gateway} has reported every change since the last logged watermark. */
    boolean coversGap(String gateway) {
        Watermark applied = station.getAppliedStream().watermark();
        return applied != null && getStream(gateway).getContiguousSinceMs() <= applied.logTimeMs();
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
            if (!positions.isEmpty()) {
                positionsByPoint.put(device, positions);
            }
        });
        unloggedMovementsBySwitch.values().removeIf(movements -> !movements.hasUnloggedMovement());
        unloggedChangeTimesMs.keySet().removeAll(positionsByPoint.keySet());
        return station.createReport(positionsByPoint);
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
        }
    }

    private MovementSequence createMovements(String device, Position known) {
        Movement last = state.findLastMovement(station.findPoint(device));
        MovementSequence movements =
                new MovementSequence(known, last == null ? Long.MIN_VALUE : last.logTimeMs() + termStart.unprovenMs());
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
