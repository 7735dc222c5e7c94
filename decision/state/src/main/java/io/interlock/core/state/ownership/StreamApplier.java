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
import org.jspecify.annotations.Nullable;

/**
 * Applies one grant or one batch of records. Only the latest stream of the current epoch changes readings. Other records are
 * <em>late</em>: they add movements, command results and contradictions.
 */
public final class StreamApplier {

    /** Shorter than the time after which a restarted gateway may start a connection without a leader, and so take events. */
    private static final long MAX_HANDOVER_AGE_MS = 8_000;

    private final OwnershipTable table;
    private final Supervision supervision;
    private final NetworkTables tables;
    private final GridModel model;
    private final Transaction transaction;
    private final OwnedStationWriter writer;
    private final MovementRecorder movements;
    private final ContradictionRecorder contradictions;
    private final long incarnation;

    public StreamApplier(
            OwnershipTable table,
            NetworkTables tables,
            Supervision supervision,
            long incarnation,
            Transaction transaction) {
        this.table = table;
        this.tables = tables;
        this.supervision = supervision;
        this.incarnation = incarnation;
        this.transaction = transaction;
        model = tables.grid().getModel();
        writer = new OwnedStationWriter(tables, transaction);
        movements = new MovementRecorder(table, tables, supervision, writer, transaction);
        contradictions = new ContradictionRecorder(table, tables, supervision);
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
                    null,
                    previous == null ? List.of() : previous.recentStreamIds()));
            if (previous == null) {
                contradictions.convertUnconfirmedEvents(station);
            } else {
                contradictions.recordUnconfirmedSwitches(station);
            }
            endStreamWithGap(station);
        }
    }

    /** A station that no gateway dials any more loses its owner, so that it can use the station link. */
    public void releaseUndeclaredStations(List<String> stations) {
        for (String station : stations) {
            if (table.findOwner(station) != null
                    && supervision.getEvidence(station).setups().isEmpty()) {
                table.removeOwner(station);
                endStreamWithGap(station);
            }
        }
    }

    public void applyBatch(String gateway, StreamBatch batch) {
        movements.startBatch(batch);
        long runId = batch.runId();
        long recordCount = table.getRecordCount(runId);
        if (batch.firstIndex() > recordCount) {
            endStreamsOfRun(runId);
        }
        table.storeCursor(new OwnershipTable.RunCursor(
                runId, Math.max(recordCount, batch.computeEndIndex()), transaction.getVersion()));
        for (StreamRecord record : batch.records()) {
            StationOwner owner = table.findOwner(record.station());
            if (record.content() instanceof StreamRecord.OpenCommands commands) {
                applyOpenCommands(gateway, record.station(), commands);
            } else if (!applyRelayRecord(gateway, record) && owner != null) {
                applyRecord(owner, gateway, runId, record);
                movements.recordReadings();
            }
        }

        table.getRelayTable().reportMissedEvents(model, transaction);
        for (StreamBatch.Mark mark : batch.marks()) {
            StationOwner owner = table.findOwner(mark.station());
            if (owner != null && owner.hasStream(gateway, runId, mark.streamId())) {
                writer.applyWatermark(mark.station(), gateway, mark.watermark(), mark.hasReadings());
                table.storeBacklog(mark.station(), mark.eventsLogTimeMs());
            }
        }
    }

    private void applyOpenCommands(String gateway, String station, StreamRecord.OpenCommands commands) {
        RestoreWindow window = table.findRestoreWindow();
        if (window != null
                && commands.incarnation() == incarnation
                && model.getStations().findIndex(station) != IdIndex.ABSENT) {
            table.storeRestoreWindow(window.addCommands(station, gateway, commands, transaction.getLogTimeMs()));
        }
    }

    /** Returns {@code pendingDevices}, and those that a command from before the last restore could still move. */
    private List<String> addLostCommands(String station, List<String> pendingDevices) {
        RestoreWindow window = table.findRestoreWindow();
        if (window == null) {
            return pendingDevices;
        }
        List<String> devices = window.listPendingDevices(
                station, supervision.getEvidence(station).setups().keySet(), tables);
        table.storeRestoreWindow(window.withPendingDevices(station, devices));
        return RestoreWindow.mergeIds(pendingDevices, devices);
    }

    /** Returns false unless {@code record} is one of a proxy. */
    private boolean applyRelayRecord(String gateway, StreamRecord record) {
        RelayTable relays = table.getRelayTable();
        String station = record.station();
        long nowMs = transaction.getLogTimeMs();
        switch (record.content()) {
            case StreamRecord.RelayStarted start ->
                relays.applyStart(station, record.streamId(), start, isCurrentGrant(gateway, start.grant()), nowMs);
            case StreamRecord.Relay relay ->
                relays.applyEvent(station, record.streamId(), relay.event(), model, transaction);
            case StreamRecord.RelayCursor cursor -> relays.applyCursor(station, record.streamId(), cursor, nowMs);
            case StreamRecord.BroadcastFailure ignored -> relays.applyBroadcastFailure(station, record.streamId());
            default -> {
                return false;
            }
        }
        return true;
    }

    private boolean isCurrentGrant(String gateway, StreamRecord.@Nullable GrantId grant) {
        if (grant == null) {
            return false;
        }
        StationOwner owner = table.findOwner(grant.station());
        return owner != null
                && owner.gateway().equals(gateway)
                && owner.epoch() == grant.ownerEpoch()
                && grant.incarnation() == incarnation;
    }

    private void applyRecord(StationOwner owner, String gateway, long runId, StreamRecord record) {
        boolean isCurrent = owner.hasStream(gateway, runId, record.streamId());
        if (!isCurrent) {
            contradictions.recordLateContent(owner, record);
        }
        if (record.content() instanceof StreamRecord.Started started) {
            if (isCurrentGrant(
                    gateway, new StreamRecord.GrantId(owner.station(), started.incarnation(), started.ownerEpoch()))) {
                startStream(owner, new StationOwner.CurrentStream(runId, record.streamId()), started);
            }
        } else if (record.content() instanceof StreamRecord.SwitchEvent event) {
            int device = OwnershipTable.findPoint(model, owner.station(), event.device());
            if (device != IdIndex.ABSENT && model.isSwitch(device)) {
                if (isCurrent) {
                    movements.applyCurrentEvent(device, record.streamId(), event);
                } else {
                    movements.applyLateEvent(device, owner, record.streamId(), event);
                }
            }
        } else if (record.content() instanceof StreamRecord.CommandResult result) {
            writer.applyCommandResult(owner.station(), record.streamId(), result);
        } else if (isCurrent) {
            applyCurrentRecord(owner, record.content());
        }
    }

    /** A stream that has skipped its quarantine without a valid handover does not start. */
    private void startStream(StationOwner owner, StationOwner.CurrentStream stream, StreamRecord.Started started) {
        StreamRecord.Handover handover = owner.handover();
        boolean isContinuous = started.isContinuous()
                && handover != null
                && handover.connectionEpoch() == stream.streamId()
                && transaction.getLogTimeMs() - handover.logTimeMs() <= MAX_HANDOVER_AGE_MS;
        boolean isValid = isContinuous == started.isContinuous();
        table.storeOwner(owner.withStream(isValid ? stream : null));
        if (!isContinuous) {
            endStreamWithGap(owner.station());
        }
        if (isValid) {
            movements.attributeRunningCloses(owner.station());
            writer.startStream(owner.station(), stream.streamId(), started.maxCommandDelayMs());
        }
    }

    private void applyCurrentRecord(StationOwner owner, StreamRecord.Content content) {
        String station = owner.station();
        switch (content) {
            case StreamRecord.Gap ignored -> applyGap(station);
            case StreamRecord.QuarantineStarted started -> writer.startQuarantine(station, started);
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
                        addLostCommands(station, full.pendingDevices()).stream()
                                .filter(device -> hasPoint(station, device))
                                .toList());
            case StreamRecord.ChangedReading reading -> {
                if (hasPoint(station, reading.point())) {
                    writer.applyChangedReading(station, reading.point(), reading.value());
                }
            }
            case StreamRecord.Contradiction contradiction -> contradictions.storeContradiction(station, contradiction);
            default -> {}
        }
    }

    /** The readings remain as old as their watermark, until the successor reports its own and the changes in between. */
    private void applyHandover(StationOwner owner, StreamRecord.Handover handover) {
        String station = owner.station();
        int pointCount = model.getStationPoints(model.getStations().requireIndex(station))
                .size();
        if (writer.hasReadings(station)
                && handover.retainedEvents().size() <= ContradictionRecorder.MAX_CONTACTS * pointCount) {
            table.storeOwner(new StationOwner(
                    station,
                    handover.successor(),
                    transaction.getVersion(),
                    null,
                    owner.contradictions(),
                    handover,
                    owner.recentStreamIds()));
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
