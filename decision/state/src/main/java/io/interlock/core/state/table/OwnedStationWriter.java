package io.interlock.core.state.table;

import io.interlock.core.api.Reading;
import io.interlock.core.api.telemetry.PointValue;
import io.interlock.core.api.telemetry.StationReport;
import io.interlock.core.api.telemetry.StationReport.CommandReport;
import io.interlock.core.api.telemetry.StationReport.PointReading;
import io.interlock.core.api.telemetry.StationReport.Watermark;
import io.interlock.core.api.telemetry.StreamRecord;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.Position;
import io.interlock.core.state.table.StationStream.Coverage;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Applies what the owner of a station reports to the readings and permits. The ids must be in the model. */
public final class OwnedStationWriter {
    private final GridModel model;
    private final StationTable stations;
    private final PermitTable permits;
    private final Transaction transaction;
    private final TelemetryApplier applier;

    public OwnedStationWriter(NetworkTables tables, Transaction transaction) {
        model = tables.grid().getModel();
        stations = tables.stations();
        permits = tables.permits();
        this.transaction = transaction;
        applier = new TelemetryApplier(tables, transaction);
    }

    /** Makes the station unknown until {@link #applyFullReadings}, which voids the permits that rest on it. */
    public void applyGap(String stationId) {
        int station = model.getStations().requireIndex(stationId);
        StationStream stream = stations.getStream(station);
        for (int point : model.getStationPoints(station)) {
            if (!stations.getReported(point).isUnknown()) {
                stations.setReported(point, Reading.UNCONFIRMED, transaction);
            }
        }
        if (stream.isContiguous()) {
            stations.setStream(station, stream.withCoverage(Coverage.INTERRUPTED), transaction);
        }
    }

    public boolean hasReadings(String stationId) {
        return stations.getStream(model.getStations().requireIndex(stationId)).isContiguous();
    }

    /** Commands can be delivered once the stream has a watermark. */
    public void startStream(String stationId, long streamId, long maxCommandDelayMs) {
        int station = model.getStations().requireIndex(stationId);
        StationStream previous = stations.getStream(station);
        stations.setStream(
                station,
                new StationStream(
                        previous.coverage(),
                        streamId,
                        0,
                        previous.lastDataMs(),
                        null,
                        previous.gateways(),
                        previous.pendingDevices(),
                        null,
                        null,
                        maxCommandDelayMs,
                        previous.problems()),
                transaction);
    }

    public void endStream(String stationId) {
        int station = model.getStations().requireIndex(stationId);
        stations.setStream(station, stations.getStream(station).withActiveGateway(null), transaction);
    }

    public void applyWatermark(String stationId, String gateway, Watermark watermark) {
        int station = model.getStations().requireIndex(stationId);
        StationStream stream = stations.getStream(station);
        if (!gateway.equals(stream.activeGateway()) && stream.gateways().contains(gateway)) {
            stations.setStream(station, stream.withActiveGateway(gateway), transaction);
        }
        applier.applyReport(createReport(stationId, null, List.of()).withWatermark(watermark));
    }

    public void applyFullReadings(
            String stationId, long incarnation, List<PointReading> readings, List<String> pendingDevices) {
        List<PointReading> validReadings = readings.stream()
                .map(reading -> new PointReading(reading.point(), validateValue(reading.point(), reading.value())))
                .toList();
        applier.applyReport(createReport(
                stationId, new StationReport.Snapshot(validReadings, incarnation, pendingDevices, null), List.of()));
    }

    /** Until the next full readings, a voltage may be classified by an outdated threshold. */
    public void applyChangedReading(String stationId, String point, PointValue value) {
        boolean isTrusted = model.isSwitch(model.getPoints().requireIndex(point))
                || stations.getStream(model.getStations().requireIndex(stationId))
                                .coverage()
                        == Coverage.COMPLETE;
        applier.applyReport(createReport(
                stationId,
                null,
                List.of(new StationReport.PointChange(
                        0, point, isTrusted ? validateValue(point, value) : PointValue.UNCONFIRMED))));
    }

    public void applyCommandResult(String stationId, long streamId, StreamRecord.CommandResult result) {
        TrackedPermit tracked = permits.findPermit(result.permitId());
        if (tracked != null
                && tracked.isInField()
                && tracked.getPermit().station().equals(stationId)) {
            permits.applyCommandReport(
                    streamId,
                    new CommandReport(
                            0,
                            result.permitId(),
                            result.status(),
                            result.detail(),
                            result.isPending(),
                            result.explainsMovement()),
                    stations,
                    transaction);
        }
    }

    /** Adds the change of {@code device} to {@code position}, and then the change back to its reported value. */
    public void passPosition(int device, long streamId, Position position) {
        String stationId = model.getSwitch(device).station();
        applier.applyPassedPosition(
                device, position, new StationReport(stationId, streamId, 0, 0, null, List.of(), List.of(), null));
    }

    private StationReport createReport(
            String stationId, StationReport.@Nullable Snapshot snapshot, List<StationReport.PointChange> changes) {
        long streamId =
                stations.getStream(model.getStations().requireIndex(stationId)).epoch();
        return new StationReport(stationId, streamId, 0, 0, snapshot, changes, List.of(), null);
    }

    private PointValue validateValue(String point, PointValue value) {
        return value.isValidFor(model.isSwitch(model.getPoints().requireIndex(point))) ? value : PointValue.BAD_QUALITY;
    }
}
