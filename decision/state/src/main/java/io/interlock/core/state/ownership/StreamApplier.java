package io.interlock.core.state.ownership;

import io.interlock.core.api.telemetry.StreamBatch;
import io.interlock.core.api.telemetry.StreamRecord;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.state.log.EntryContent;
import io.interlock.core.state.supervision.OpenSwitches;
import io.interlock.core.state.supervision.Supervision;
import io.interlock.core.state.table.NetworkTables;
import io.interlock.core.state.table.OwnedStationWriter;
import io.interlock.core.state.table.Transaction;
import java.util.List;

/**
 * Applies one grant or one batch of records. Only the latest stream of the current epoch changes readings. Other records are
 * <em>late</em>: they add movements and command results.
 */
public final class StreamApplier {
    private static final int MAX_CONTACTS = 2;

    private final OwnershipTable table;
    private final Supervision supervision;
    private final GridModel model;
    private final Transaction transaction;
    private final OwnedStationWriter writer;
    private final MovementRecorder movements;
    private final long incarnation;

    public StreamApplier(
            OwnershipTable table,
            NetworkTables tables,
            Supervision supervision,
            long incarnation,
            Transaction transaction) {
        this.table = table;
        this.supervision = supervision;
        this.incarnation = incarnation;
        this.transaction = transaction;
        model = tables.grid().getModel();
        writer = new OwnedStationWriter(tables, transaction);
        movements = new MovementRecorder(table, tables, supervision, writer, transaction);
    }

    public void applyGrant(EntryContent.GrantOwner grant) {
        for (String station : grant.stations()) {
            StationOwner previous = table.findOwner(station);
            table.storeOwner(new StationOwner(
                    station,
                    grant.gateway(),
                    transaction.getVersion(),
                    null,
                    previous == null ? List.of() : previous.contradictions(),
                    null));
            endStreamWithGap(station);
        }
    }

    public void applyBatch(String gateway, StreamBatch batch) {
        long runId = batch.runId();
        long recordCount = table.getRecordCount(runId);
        if (batch.firstIndex() > recordCount) {
            endStreamsOfRun(runId);
        }
        table.storeCursor(new OwnershipTable.RunCursor(
                runId, Math.max(recordCount, batch.computeEndIndex()), transaction.getVersion()));
        for (StreamRecord record : batch.records()) {
            StationOwner owner = table.findOwner(record.station());
            if (owner != null) {
                applyRecord(owner, gateway, runId, record);
                movements.recordReadings();
            }
        }
        for (StreamBatch.Mark mark : batch.marks()) {
            StationOwner owner = table.findOwner(mark.station());
            if (owner != null && owner.hasStream(gateway, runId, mark.streamId())) {
                writer.applyWatermark(mark.station(), gateway, mark.watermark());
            }
        }
    }

    private void applyRecord(StationOwner owner, String gateway, long runId, StreamRecord record) {
        boolean isCurrent = owner.hasStream(gateway, runId, record.streamId());
        if (record.content() instanceof StreamRecord.Started started) {
            if (owner.gateway().equals(gateway)
                    && started.ownerEpoch() == owner.epoch()
                    && started.incarnation() == incarnation) {
                table.storeOwner(owner.withStream(new StationOwner.CurrentStream(runId, record.streamId())));
                boolean isContinuous = started.isContinuous()
                        && owner.handover() != null
                        && owner.handover().connectionEpoch() == record.streamId();
                if (!isContinuous) {
                    applyGap(owner.station());
                }
                writer.startStream(owner.station(), record.streamId(), started.maxCommandDelayMs());
            }
        } else if (record.content() instanceof StreamRecord.SwitchEvent event) {
            int device = OwnershipTable.findPoint(model, owner.station(), event.device());
            if (device != IdIndex.ABSENT && model.isSwitch(device)) {
                movements.applyEvent(device, record.streamId(), event, !isCurrent);
            }
        } else if (record.content() instanceof StreamRecord.CommandResult result) {
            writer.applyCommandResult(owner.station(), record.streamId(), result);
        } else if (isCurrent) {
            applyCurrentRecord(owner, record.content());
        }
    }

    private void applyCurrentRecord(StationOwner owner, StreamRecord.Content content) {
        String station = owner.station();
        switch (content) {
            case StreamRecord.Gap ignored -> applyGap(station);
            case StreamRecord.Ended ignored -> {
                table.storeOwner(owner.withStream(null));
                writer.endStream(station);
            }
            case StreamRecord.Handover handover -> applyHandover(owner, handover);
            case StreamRecord.FullReadings full ->
                writer.applyFullReadings(
                        station,
                        incarnation,
                        full.readings().stream()
                                .filter(reading -> hasPoint(station, reading.point()))
                                .toList(),
                        full.pendingDevices().stream()
                                .filter(device -> hasPoint(station, device))
                                .toList());
            case StreamRecord.ChangedReading reading -> {
                if (hasPoint(station, reading.point())) {
                    writer.applyChangedReading(station, reading.point(), reading.value());
                }
            }
            case StreamRecord.Contradiction contradiction -> {
                if (hasPoint(station, contradiction.point())
                        && contradiction.contactIndex() >= 0
                        && contradiction.contactIndex() < MAX_CONTACTS) {
                    table.storeOwner(owner.applyContradiction(contradiction));
                }
            }
            default -> {}
        }
    }

    /** The station is unknown until the successor's first poll, but keeps its releases. */
    private void applyHandover(StationOwner owner, StreamRecord.Handover handover) {
        String station = owner.station();
        int pointCount = model.getStationPoints(model.getStations().requireIndex(station))
                .size();
        if (writer.hasReadings(station) && handover.retainedEvents().size() <= MAX_CONTACTS * pointCount) {
            table.storeOwner(new StationOwner(
                    station, handover.successor(), transaction.getVersion(), null, owner.contradictions(), handover));
            writer.applyGap(station);
        } else {
            table.storeOwner(owner.withStream(null));
        }
        writer.endStream(station);
    }

    /** Only a restore or a damaged write-ahead log loses records, so this scan is rare. */
    private void endStreamsOfRun(long runId) {
        for (StationOwner owner : table.listOwners()) {
            if (owner.stream() != null && owner.stream().runId() == runId) {
                table.storeOwner(owner.withStream(null));
                endStreamWithGap(owner.station());
            }
        }
    }

    private void endStreamWithGap(String station) {
        applyGap(station);
        writer.endStream(station);
    }

    private void applyGap(String station) {
        writer.applyGap(station);
        movements.recordReadings();
        OpenSwitches.endReleases(supervision, model, station);
    }

    private boolean hasPoint(String station, String point) {
        return OwnershipTable.findPoint(model, station, point) != IdIndex.ABSENT;
    }
}
