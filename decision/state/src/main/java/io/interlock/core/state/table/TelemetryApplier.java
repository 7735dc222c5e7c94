package io.interlock.core.state.table;

import io.interlock.core.api.PermitState;
import io.interlock.core.api.Reading;
import io.interlock.core.api.telemetry.PointValue;
import io.interlock.core.api.telemetry.StationReport;
import io.interlock.core.api.telemetry.StationReport.CommandReport;
import io.interlock.core.api.telemetry.StationReport.PointChange;
import io.interlock.core.api.telemetry.StationReport.PointReading;
import io.interlock.core.api.telemetry.StationReport.Snapshot;
import io.interlock.core.format.FormatLevel;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.Position;
import io.interlock.core.state.log.EntryContent;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Applies logged telemetry, which the leader has already validated and deduplicated, to readings and permits. */
final class TelemetryApplier {
    private final VersionedTopology grid;
    private final GridModel model;
    private final StationTable stations;
    private final PermitTable permits;
    private final Transaction transaction;
    private final MovementAttributor attributor;

    TelemetryApplier(NetworkTables tables, Transaction transaction) {
        grid = tables.grid();
        model = grid.getModel();
        stations = tables.stations();
        permits = tables.permits();
        this.transaction = transaction;
        attributor = new MovementAttributor(tables, transaction);
    }

    void applyTelemetry(EntryContent.Telemetry telemetry) {
        telemetry.linksUp().forEach(station -> applyLink(station, telemetry.gateway(), true));
        for (String stationId : telemetry.activatedStations()) {
            int station = model.getStations().requireIndex(stationId);
            stations.setStream(
                    station, stations.getStream(station).withActiveGateway(telemetry.gateway()), transaction);
        }
        telemetry.standbyCommands().forEach(this::applyStandbyCommand);
        telemetry.reports().forEach(this::applyReport);
        telemetry.linksDown().forEach(station -> applyLink(station, telemetry.gateway(), false));
    }

    private void applyStandbyCommand(CommandReport command) {
        TrackedPermit tracked = permits.findPermit(command.permitId());
        if (tracked != null) {
            permits.applyCommandReport(tracked.getDelivery().command().stationEpoch(), command, stations, transaction);
        }
    }

    private void applyLink(String stationId, String gateway, boolean isUp) {
        int station = model.getStations().requireIndex(stationId);
        stations.setStream(station, stations.getStream(station).withLink(gateway, isUp), transaction);
    }

    void applyReport(StationReport report) {
        int station = model.getStations().requireIndex(report.station());
        StationStream previous = stations.getStream(station);
        Snapshot snapshot = report.snapshot();
        boolean isSameEpoch = previous.hasEpoch(report.epoch());
        if (snapshot != null) {
            int changeCount = transaction.getReportedChanges().size();
            applySnapshot(station, snapshot, !isSameEpoch || report.fromSequence() > previous.sequence());
            if (previous.coverage() == StationStream.Coverage.NONE) {
                transaction.markFirstSnapshot(changeCount);
            }
            attributor.attributeChanges(report);
        }
        if (report.hasData()) {
            applyInSequenceOrder(report);
        }
        if (snapshot != null) {
            permits.endCommands(
                    station,
                    tracked -> wouldListCommand(tracked, report.epoch(), previous)
                            && !snapshot.pendingDevices()
                                    .contains(tracked.getPermit().device()),
                    transaction);
        }
        StationStream stream = new StationStream(
                snapshot == null ? previous.coverage() : StationStream.Coverage.COMPLETE,
                report.epoch(),
                report.toSequence(),
                report.hasData() ? transaction.getLogTimeMs() : previous.lastDataMs(),
                report.watermark() == null && isSameEpoch ? previous.watermark() : report.watermark(),
                previous.gateways(),
                snapshot == null ? previous.pendingDevices() : findPendingDevices(snapshot, report.epoch(), previous),
                previous.activeGateway(),
                computeClockErrorMs(report, previous),
                snapshot == null || snapshot.maxCommandDelayMs() == null
                        ? previous.maxCommandDelayMs()
                        : snapshot.maxCommandDelayMs(),
                previous.problems(),
                snapshot == null ? previous.quarantine() : null);
        stations.setStream(station, stream, transaction);
        if (snapshot != null || report.watermark() != null) {
            // Either one restates every reading, which completes a command whose acknowledgement came after the move.
            IntList devices = permits.getDevicesInField(station);
            for (int index = 0; index < devices.size(); index++) {
                int device = devices.getInt(index);
                permits.applyReading(device, stations.getReported(device), transaction);
            }
            // Only the operating window bounds a command whose end this stream will not report.
            permits.endCommands(
                    station,
                    tracked -> tracked.unprotected() && !tracked.isReportedPending(report.epoch()),
                    transaction);
        }
    }

    /**
     * Returns whether a snapshot of {@code epoch} lists the command of {@code tracked} if that is pending. A restarted
     * station's own snapshot does, as its answer to the repeated command would. Another IEC 104 connection cannot.
     */
    private static boolean wouldListCommand(TrackedPermit tracked, long epoch, StationStream stream) {
        return tracked.isReportedPending(epoch)
                || (stream.isStationLink() && !tracked.hasEpoch(epoch) && tracked.endsWithRestart());
    }

    /** The station read its clock between the time of the watermark and now. */
    private @Nullable Long computeClockErrorMs(StationReport report, StationStream previous) {
        StationReport.Watermark watermark = report.watermark();
        if (watermark == null || transaction.getFormatLevel() == FormatLevel.OLDEST) {
            return previous.clockErrorMs();
        }
        long sampleLogTimeMs = Math.max(
                watermark.logTimeMs(), Objects.requireNonNullElse(watermark.clockSampleLogTimeMs(), Long.MIN_VALUE));
        long errorMs = Math.max(0, transaction.getLogTimeMs() - sampleLogTimeMs);
        StationReport.Watermark earlier = previous.hasEpoch(report.epoch()) ? previous.watermark() : null;
        Long earlierErrorMs = previous.clockErrorMs();
        if (earlier == null || earlierErrorMs == null) {
            return errorMs;
        }
        // A sample can arrive seconds late, behind a backlog or repeated to a new leader. The earlier bound still
        // holds,
        // plus drift and whatever the sample has gained on log time.
        long elapsedMs = watermark.logTimeMs() - earlier.logTimeMs();
        long gainMs = Math.max(0, watermark.stationClockMs() - earlier.stationClockMs() - elapsedMs);
        return Math.min(
                errorMs,
                earlierErrorMs + gainMs + Math.ceilDiv(Math.max(0, elapsedMs), TrackedPermit.CLOCK_RATE_DIVISOR));
    }

    private void applySnapshot(int station, Snapshot snapshot, boolean bridgesGap) {
        IntList points = model.getStationPoints(station);
        Reading[] readings = alignReadings(points, snapshot.readings());
        for (int index = 0; index < readings.length; index++) {
            stations.setReported(points.getInt(index), readings[index], transaction);
            if (bridgesGap) {
                // The gap may contain a change and a change back.
                grid.markPointChanged(points.getInt(index), transaction);
            }
        }
    }

    /** Returns the reading of each of {@code points}. {@code reported} usually has the same order. */
    private Reading[] alignReadings(IntList points, List<PointReading> reported) {
        int[] sortedPoints = points.toIntArray();
        Reading[] readings = new Reading[sortedPoints.length];
        Arrays.fill(readings, Reading.NEVER_REPORTED);
        for (int index = 0; index < reported.size(); index++) {
            String id = reported.get(index).point();
            int position = index < sortedPoints.length && model.getPoints().hasId(sortedPoints[index], id)
                    ? index
                    : Arrays.binarySearch(sortedPoints, model.getPoints().findIndex(id));
            if (position >= 0) {
                readings[position] = convertValue(reported.get(index).value());
            }
        }
        return readings;
    }

    private void applyInSequenceOrder(StationReport report) {
        List<CommandReport> commands = report.commands();
        int commandIndex = 0;
        for (PointChange change : report.changes()) {
            while (commandIndex < commands.size() && commands.get(commandIndex).sequence() <= change.sequence()) {
                permits.applyCommandReport(report.epoch(), commands.get(commandIndex++), stations, transaction);
            }
            int point = model.getPoints().requireIndex(change.point());
            Reading reading = convertValue(change.value());
            if (change.passedPosition() != null && model.isSwitch(point)) {
                applyPassedPosition(point, change.passedPosition(), report);
            }
            stations.setReported(point, reading, transaction);
            attributor.attributeChanges(report);
            permits.applyReading(point, reading, transaction);
        }
        while (commandIndex < commands.size()) {
            permits.applyCommandReport(report.epoch(), commands.get(commandIndex++), stations, transaction);
        }
    }

    void applyPassedPosition(int point, Position position, StationReport report) {
        Reading passed = position == Position.OPEN ? Reading.OPEN : Reading.CLOSED;
        StationReport.Watermark watermark =
                stations.getStream(model.getPointStation(point)).watermark();
        int passedIndex = transaction.getReportedChanges().size();
        transaction.addReportedChange(new ReportedChange(point, stations.getReported(point), passed, watermark));
        attributor.attributeChanges(report);
        // A breaker that closes onto a fault can trip before any poll shows the target position.
        if (transaction.getReportedChanges().get(passedIndex).permit() != null) {
            permits.applyReading(point, passed, transaction);
        }
        transaction.addReportedChange(new ReportedChange(point, passed, stations.getReported(point), watermark));
    }

    private List<String> findPendingDevices(Snapshot snapshot, long epoch, StationStream previous) {
        if (snapshot.pendingDevices().isEmpty()) {
            return List.of();
        }
        return snapshot.pendingDevices().stream()
                .filter(device -> previous.pendingDevices().contains(device)
                        || permits.getPermitsInField(model.getPoints().requireIndex(device)).stream()
                                .noneMatch(tracked -> explainsPendingCommand(tracked, snapshot, epoch)))
                .toList();
    }

    /** A permit of an earlier incarnation does not explain a pending command: a lost entry may have sent another. */
    private boolean explainsPendingCommand(TrackedPermit tracked, Snapshot snapshot, long epoch) {
        return tracked.getDelivery().command().incarnation() == snapshot.incarnation()
                && (transaction.getFormatLevel() < CommandProgress.FORMAT_LEVEL
                        || (tracked.hasEpoch(epoch) && tracked.getPermit().state() != PermitState.RELEASED));
    }

    private static Reading convertValue(PointValue value) {
        return switch (value) {
            case OPEN -> Reading.OPEN;
            case CLOSED -> Reading.CLOSED;
            case INTERMEDIATE -> Reading.INTERMEDIATE;
            case FAULTY -> Reading.FAULTY;
            case BAD_QUALITY -> Reading.BAD_QUALITY;
            case LIVE -> Reading.LIVE;
            case DEAD -> Reading.DEAD;
            case UNCONFIRMED -> Reading.UNCONFIRMED;
        };
    }
}
