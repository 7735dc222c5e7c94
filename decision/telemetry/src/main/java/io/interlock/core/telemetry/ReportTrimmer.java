package io.interlock.core.telemetry;

import static java.util.Objects.requireNonNull;

import io.interlock.core.api.Permit;
import io.interlock.core.api.PermitState;
import io.interlock.core.api.Reading;
import io.interlock.core.api.telemetry.PointValue;
import io.interlock.core.api.telemetry.StationReport;
import io.interlock.core.api.telemetry.StationReport.CommandReport;
import io.interlock.core.api.telemetry.StationReport.PointChange;
import io.interlock.core.api.telemetry.StationReport.PointReading;
import io.interlock.core.api.telemetry.StationReport.Snapshot;
import io.interlock.core.api.telemetry.StationReport.Watermark;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.state.InterlockState;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Removes from a report what is already applied, and the points and permits that do not belong to its station. */
final class ReportTrimmer {
    private static final int MAX_PROBLEM_COUNT = 10;

    private final InterlockState state;
    private final GridModel model;
    private final Set<String> problems = new LinkedHashSet<>();

    ReportTrimmer(InterlockState state) {
        this.state = state;
        model = state.getModel();
    }

    List<String> getProblems() {
        return List.copyOf(problems);
    }

    void addProblem(StationReport report, String cause) {
        if (problems.size() < MAX_PROBLEM_COUNT) {
            problems.add("station '" + report.station() + "': " + cause);
        }
    }

    boolean isWellFormed(StationReport report) {
        boolean isOrdered = report.fromSequence() <= report.toSequence();
        long minimumSequence = report.fromSequence() + 1;
        for (PointChange change : report.changes()) {
            isOrdered &= change.sequence() >= minimumSequence && change.sequence() <= report.toSequence();
            minimumSequence = change.sequence();
        }
        if (!isOrdered) {
            addProblem(
                    report,
                    "its changes are not in sequence order within (" + report.fromSequence() + ", "
                            + report.toSequence() + "]");
        }
        return isOrdered;
    }

    /** Returns true if {@code snapshot} lists just the points of {@code station} that have a reported value. */
    boolean hasAppliedPoints(int station, Snapshot snapshot) {
        Set<String> listedIds =
                snapshot.readings().stream().map(PointReading::point).collect(Collectors.toSet());
        return model.getStationPoints(station)
                .intStream()
                .allMatch(point -> listedIds.contains(model.getPoints().getId(point))
                        == (state.getTables().stations().getReported(point) != Reading.NEVER_REPORTED));
    }

    /** Returns the part of {@code report} after {@code fromSequence}, with its snapshot advanced to that number. */
    StationReport trimReport(
            int station, StationReport report, long fromSequence, boolean usesSnapshot, @Nullable Watermark watermark) {
        if (!report.hasData()
                && fromSequence == report.fromSequence()
                && Objects.equals(watermark, report.watermark())) {
            return report;
        }
        List<PointChange> changes = new ArrayList<>(report.changes().size());
        for (PointChange change : report.changes()) {
            PointValue value = change.sequence() > fromSequence
                    ? validateValue(station, report, change.point(), change.value())
                    : null;
            if (value != null) {
                changes.add(
                        value == change.value() ? change : new PointChange(change.sequence(), change.point(), value));
            }
        }
        List<CommandReport> commands = new ArrayList<>();
        for (CommandReport command : report.commands()) {
            // A snapshot repeats earlier statuses, which a gap may have lost.
            Permit permit = usesSnapshot || command.sequence() > fromSequence
                    ? state.findOutstandingPermit(command.permitId())
                    : null;
            if (permit != null
                    && permit.state() != PermitState.ISSUED
                    && permit.station().equals(report.station())) {
                commands.add(command);
            }
        }
        Snapshot snapshot = usesSnapshot ? advanceSnapshot(station, report, fromSequence) : null;
        return new StationReport(
                report.station(),
                report.epoch(),
                fromSequence,
                Math.max(fromSequence, report.toSequence()),
                snapshot,
                List.copyOf(changes),
                List.copyOf(commands),
                watermark);
    }

    private Snapshot advanceSnapshot(int station, StationReport report, long sequence) {
        Snapshot snapshot = requireNonNull(report.snapshot());
        List<PointReading> readings =
                sequence == report.fromSequence() && isValidInModelOrder(station, snapshot.readings())
                        ? snapshot.readings()
                        : advanceReadings(station, report, sequence);
        List<String> pendingDevices = snapshot.pendingDevices().stream()
                .filter(device -> findOwnPoint(station, report, device) != IdIndex.ABSENT)
                .distinct()
                .sorted()
                .toList();
        return new Snapshot(readings, snapshot.incarnation(), pendingDevices, snapshot.maxCommandDelayMs());
    }

    /** Spares the usual snapshot a lookup of each id. */
    private boolean isValidInModelOrder(int station, List<PointReading> readings) {
        IntList points = model.getStationPoints(station);
        boolean isValid = readings.size() == points.size();
        for (int index = 0; isValid && index < points.size(); index++) {
            isValid = model.getPoints()
                            .hasId(points.getInt(index), readings.get(index).point())
                    && canHaveValue(points.getInt(index), readings.get(index).value());
        }
        return isValid;
    }

    private List<PointReading> advanceReadings(int station, StationReport report, long sequence) {
        Map<String, PointValue> values = new LinkedHashMap<>();
        requireNonNull(report.snapshot()).readings().forEach(reading -> values.put(reading.point(), reading.value()));
        report.changes().stream()
                .filter(change -> change.sequence() <= sequence)
                .forEach(change -> values.put(change.point(), change.value()));
        List<PointReading> readings = new ArrayList<>();
        values.forEach((point, reportedValue) -> {
            PointValue value = validateValue(station, report, point, reportedValue);
            if (value != null) {
                readings.add(new PointReading(point, value));
            }
        });
        return readings;
    }

    /** Returns the value to log, or null if the station may not report {@code pointId}. */
    private @Nullable PointValue validateValue(int station, StationReport report, String pointId, PointValue value) {
        int point = findOwnPoint(station, report, pointId);
        if (point == IdIndex.ABSENT) {
            return null;
        }
        boolean isValid = canHaveValue(point, value);
        if (!isValid) {
            addProblem(report, "point '" + pointId + "' cannot have the value " + value);
        }
        return isValid ? value : PointValue.BAD_QUALITY;
    }

    private boolean canHaveValue(int point, PointValue value) {
        return value.isValidFor(model.isSwitch(point));
    }

    private int findOwnPoint(int station, StationReport report, String pointId) {
        int point = model.getPoints().findIndex(pointId);
        if (point != IdIndex.ABSENT && model.getPointStation(point) == station) {
            return point;
        }
        addProblem(report, "point '" + pointId + "' is not one of its points");
        return IdIndex.ABSENT;
    }
}
