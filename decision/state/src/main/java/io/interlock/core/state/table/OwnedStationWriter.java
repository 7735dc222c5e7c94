package io.interlock.core.state.table;

import static java.util.Objects.requireNonNull;

import io.interlock.core.api.Quarantine;
import io.interlock.core.api.Reading;
import io.interlock.core.api.telemetry.PointValue;
import io.interlock.core.api.telemetry.StationReport;
import io.interlock.core.api.telemetry.StationReport.CommandReport;
import io.interlock.core.api.telemetry.StationReport.PointReading;
import io.interlock.core.api.telemetry.StationReport.Watermark;
import io.interlock.core.api.telemetry.StreamRecord;
import io.interlock.core.kernel.network.RetainedReadings;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.Position;
import io.interlock.core.state.table.StationStream.Coverage;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/** Applies what the owner of a station reports to the readings and permits. The ids must be in the model. */
public final class OwnedStationWriter {
    private final GridModel model;
    private final RetainedReadings retainedReadings;
    private final StationTable stations;
    private final PermitTable permits;
    private final Transaction transaction;
    private final TelemetryApplier applier;

    public OwnedStationWriter(NetworkTables tables, Transaction transaction) {
        model = tables.grid().getModel();
        retainedReadings = tables.grid().getTopology().getRetainedReadings();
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
                // UNCONFIRMED would be evidence of a change, and discard the value that permits retain.
                stations.setReported(point, Reading.BAD_QUALITY, transaction);
            }
        }
        if (stream.isContiguous()) {
            stations.setStream(station, stream.withCoverage(Coverage.INTERRUPTED), transaction);
        }
    }

    public boolean hasReadings(String stationId) {
        StationStream stream = stations.getStream(model.getStations().requireIndex(stationId));
        return stream.isContiguous() && stream.watermark() != null;
    }

    /** Commands can be delivered once the stream has a mark. After a handover, the readings keep their age. */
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
                        previous.isContiguous() ? previous.watermark() : null,
                        previous.gateways(),
                        previous.pendingDevices(),
                        null,
                        null,
                        // Until the first watermark, only this tells the stream from that of a station link.
                        Math.max(1, maxCommandDelayMs),
                        previous.problems(),
                        null),
                transaction);
    }

    public void endStream(String stationId) {
        int station = model.getStations().requireIndex(stationId);
        stations.setStream(
                station, stations.getStream(station).withActiveGateway(null).withQuarantine(null), transaction);
    }

    public void startQuarantine(String stationId, StreamRecord.QuarantineStarted started) {
        if (hasReadings(stationId) && started.fenceMs() + started.cacheAgeMs() == 0) {
            return;
        }
        String cause = switch (started.cause()) {
            case NEW_CONNECTION -> "a new connection to a gateway";
            case OVERFLOW -> "an overflow of its event queue";
            case RESTART -> "its restart";
            case UNMATCHED_REPLY -> "a reply that fits no request";
        };
        StringJoiner remedy =
                new StringJoiner(" or ", "", " would shorten that, if the station has it").setEmptyValue("");
        if (started.cacheAgeMs() > 0) {
            remedy.add("a lower maxCacheAgeMs");
        }
        if (started.fenceMs() > 0) {
            remedy.add("an eventQueue other than 'shared'");
        }
        long durationMs = started.fenceMs() + started.cacheAgeMs();
        var quarantine = new Quarantine(
                "the station may have lost events at " + cause,
                remedy.length() == 0 ? null : remedy.toString(),
                transaction.getLogTimeMs() + durationMs,
                transaction.getWallTimeMs() + durationMs);
        int station = model.getStations().requireIndex(stationId);
        stations.setStream(station, stations.getStream(station).withQuarantine(quarantine), transaction);
    }

    /** Without {@code hasReadings}, {@code mark} only relates the clocks. */
    public void applyWatermark(String stationId, String gateway, Watermark mark, boolean hasReadings) {
        int station = model.getStations().requireIndex(stationId);
        StationStream stream = stations.getStream(station);
        Watermark watermark = mark;
        if (!hasReadings && hasReadings(stationId)) {
            // These are still the readings from before a handover.
            long logTimeMs = requireNonNull(stream.watermark()).logTimeMs();
            watermark = new Watermark(
                    mark.term(),
                    logTimeMs,
                    mark.stationClockMs() - (mark.logTimeMs() - logTimeMs),
                    mark.clockSampleLogTimeMs());
        }
        // The report of the link travels separately, and may follow.
        if (!gateway.equals(stream.activeGateway())) {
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

    /** Lets the commands that move {@code device} to {@code position} explain its next such movement, unless they have explained one. */
    public void proveAttribution(int device, Position position) {
        for (TrackedPermit tracked : permits.getPermitsInField(device)) {
            if (tracked.getTargetReading() == (position == Position.OPEN ? Reading.OPEN : Reading.CLOSED)
                    && tracked.getProgress().attribution() == CommandProgress.Attribution.UNPROVEN) {
                permits.replaceProgress(
                        tracked.withProgress(tracked.getProgress().markProven()));
            }
        }
    }

    /** Makes {@code device} unknown until the full readings that its owner is then asked for. */
    public void withdrawReading(int device) {
        if (!stations.getReported(device).isUnknown()) {
            int station = model.getPointStation(device);
            stations.setReported(device, Reading.UNCONFIRMED, transaction);
            StationStream stream = stations.getStream(station);
            if (stream.isContiguous()) {
                stations.setStream(station, stream.withCoverage(Coverage.PARTIAL), transaction);
            }
        }
    }

    public IntList listCommandedDevices(String stationId) {
        return permits.getDevicesInField(model.getStations().requireIndex(stationId));
    }

    /** Adds the change of {@code device} to {@code position}, and then the change back to its reported value. */
    public void passPosition(int device, long streamId, Position position) {
        retainedReadings.recordReport(device, Reading.UNCONFIRMED);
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
