package io.interlock.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.interlock.core.api.telemetry.CommandStatus;
import io.interlock.core.api.telemetry.PointValue;
import io.interlock.core.api.telemetry.PowerReport;
import io.interlock.core.api.telemetry.StationReport;
import io.interlock.core.api.telemetry.StationReport.CommandReport;
import io.interlock.core.api.telemetry.StationReport.Watermark;
import io.interlock.core.api.telemetry.StreamBatch;
import io.interlock.core.api.telemetry.StreamRecord;
import io.interlock.core.format.FormatLevel;
import io.interlock.core.model.Position;
import io.interlock.protocol.codec.BinaryCodec;
import io.interlock.protocol.codec.MessageCodec;
import io.interlock.protocol.gateway.ConnectionState;
import io.interlock.protocol.gateway.GatewayToReplica;
import io.interlock.protocol.gateway.GatewayToReplica.CatalogRequest;
import io.interlock.protocol.gateway.GatewayToReplica.ReportBatch;
import io.interlock.protocol.gateway.ReplicaToGateway;
import io.interlock.protocol.gateway.ReplicaToGateway.BatchCommitted;
import io.interlock.protocol.gateway.ReplicaToGateway.Catalog;
import io.interlock.protocol.gateway.ReplicaToGateway.LeaderHeartbeat;
import io.interlock.protocol.gateway.ReplicaToGateway.PowerLayout;
import io.interlock.protocol.gateway.ReplicaToGateway.SensorThreshold;
import io.interlock.protocol.gateway.ReplicaToGateway.StationPoints;
import io.interlock.transport.Connection;
import io.interlock.transport.ConnectionHandler;
import io.interlock.transport.EventLoop;
import io.interlock.transport.Framing;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;

/** A replica that records what one gateway sends. It leads while {@link #term} is positive, grants each standby connection, and
 * lists the records of streams as reports. */
final class FakeLeader implements ConnectionHandler {
    static final Framing FRAMING = Framing.ofLengthPrefix(ReplicaToGateway.MAX_FRAME_BYTES);

    static final PowerLayout POWER_LAYOUT = new PowerLayout("A", 1, List.of("load:D", "source:G"), List.of(500, 500));

    /** Null for a model without ratings. */
    PowerLayout powerLayout;

    final List<ReportBatch> batches = new CopyOnWriteArrayList<>();
    Catalog catalog = new Catalog("first", List.of(createStationPoints("A", 40), createStationPoints("B", 40)));
    ReplicaToGateway.CatalogChanges catalogChanges;
    long term;
    long incarnation = 1;
    boolean isCommitting = true;

    /** For how long each upload occupies the leader. */
    long uploadCostMs;

    private long uploadEndNs = Long.MIN_VALUE;

    int connectionCount;
    private final Map<String, Boolean> linkStates = new ConcurrentHashMap<>();
    private final Queue<GatewayToReplica> messages = new ConcurrentLinkedQueue<>();
    private final List<StreamRecord> records = new CopyOnWriteArrayList<>();
    private final List<StationReport> reports = new CopyOnWriteArrayList<>();
    private final Set<String> stationsWithReadings = ConcurrentHashMap.newKeySet();

    private final Map<List<Object>, StreamRecord.Contradiction> contradictionsByContact = new LinkedHashMap<>();
    private long grantCount;
    private final EventLoop loop;
    private Connection connection;

    FakeLeader(EventLoop loop, long term) {
        this.loop = loop;
        this.term = term;
        loop.schedulePeriodically(MILLISECONDS.toNanos(100), this::sendHeartbeat);
    }

    static StationPoints createStationPoints(String station, double liveThresholdKv) {
        return new StationPoints(
                station,
                List.of(station + ".Q0", station + ".Q1"),
                List.of(new SensorThreshold(station + ".VT", liveThresholdKv)));
    }

    void sendMessage(ReplicaToGateway message) {
        loop.execute(() -> {
            if (connection != null) {
                connection.send(MessageCodec.encodeMessage(message, FormatLevel.NEWEST));
            }
        });
    }

    <T> List<T> listMessages(Class<T> type) {
        return messages.stream().filter(type::isInstance).map(type::cast).toList();
    }

    List<StationReport> getReports(String station) {
        return reports.stream()
                .filter(report -> report.station().equals(station))
                .toList();
    }

    List<StationReport> getSnapshotReports(String station) {
        return getReports(station).stream()
                .filter(report -> report.snapshot() != null)
                .toList();
    }

    /** Returns the values of {@code point} in all snapshots and changes, in order. */
    List<PointValue> getValues(String point) {
        List<PointValue> values = new ArrayList<>();
        reports.forEach(report -> {
            if (report.snapshot() != null) {
                report.snapshot().readings().stream()
                        .filter(reading -> reading.point().equals(point))
                        .forEach(reading -> values.add(reading.value()));
            }
            report.changes().stream()
                    .filter(change -> change.point().equals(point))
                    .forEach(change -> values.add(change.value()));
        });
        return values;
    }

    <T> List<T> listRecords(Class<T> type) {
        return records.stream()
                .map(StreamRecord::content)
                .filter(type::isInstance)
                .map(type::cast)
                .toList();
    }

    List<Position> listEventPositions() {
        return listRecords(StreamRecord.SwitchEvent.class).stream()
                .map(StreamRecord.SwitchEvent::position)
                .toList();
    }

    boolean hasReadings(String station) {
        return stationsWithReadings.contains(station);
    }

    List<CommandStatus> getCommandStatuses(String station) {
        return getReports(station).stream()
                .flatMap(report -> report.commands().stream())
                .map(CommandReport::status)
                .toList();
    }

    List<Watermark> getWatermarks(String station) {
        return getReports(station).stream()
                .map(StationReport::watermark)
                .filter(Objects::nonNull)
                .toList();
    }

    long getAgeMs(String station) {
        return getLogTimeMs() - getWatermarks(station).getLast().logTimeMs();
    }

    /** Returns those of station A. */
    List<PowerReport> listPowerReports() {
        return listMessages(GatewayToReplica.PowerBatch.class).stream()
                .flatMap(batch -> batch.reports().stream())
                .filter(report -> report.station().equals("A"))
                .toList();
    }

    PowerReport getLastPowerReport() {
        return listPowerReports().getLast();
    }

    long getPowerAgeMs() {
        return getLogTimeMs() - getLastPowerReport().logTimeMs();
    }

    boolean isLinkUp(String station) {
        return linkStates.getOrDefault(station, false);
    }

    @Override
    public void onOpen(Connection openedConnection) {
        connection = openedConnection;
        connectionCount++;
        sendHeartbeat();
    }

    @Override
    public void onFrame(byte[] payload) {
        GatewayToReplica message = BinaryCodec.decode(payload, GatewayToReplica.class);
        messages.add(message);
        if (message instanceof GatewayToReplica.KeepAlive) {
            sendMessage(new ReplicaToGateway.KeepAliveReply());
        } else if (message instanceof CatalogRequest request) {
            sendMessage(
                    catalogChanges != null && catalogChanges.baseCatalogId().equals(request.knownCatalogId())
                            ? catalogChanges
                            : catalog);
        } else if (message instanceof ReportBatch batch && batch.catalogId().equals(catalog.catalogId())) {
            batches.add(batch);
            reports.addAll(batch.reports());
            if (batch.hasAllLinks()) {
                linkStates.clear();
            }
            batch.links().forEach(link -> linkStates.put(link.station(), link.isUp()));
            if (isCommitting) {
                sendMessage(new BatchCommitted(batch.batchId()));
            }
        } else if (message instanceof GatewayToReplica.PowerBatch batch) {
            boolean isOutdated = batch.reports().stream()
                    .anyMatch(report -> report.valuesKw().length > 0 && report.layoutHash() != powerLayout.hash());
            sendMessage(new ReplicaToGateway.PowerCommitted(
                    batch.batchId(), isOutdated ? List.of(powerLayout) : List.of()));
        } else if (message instanceof GatewayToReplica.ConnectionReport report) {
            report.connections().stream()
                    .filter(state -> state.phase() == ConnectionState.Phase.STANDBY)
                    .forEach(state -> grantStations(state.stations()));
        } else if (message instanceof GatewayToReplica.StreamUpload upload
                && isCommitting
                && (uploadCostMs > 0 || upload.batch().firstIndex() <= records.size())) {
            commitUpload(upload);
        }
    }

    private void commitUpload(GatewayToReplica.StreamUpload upload) {
        Runnable commit = () -> {
            applyStreams(upload.batch());
            sendMessage(new ReplicaToGateway.StreamCommitted(upload.uploadId(), List.of(), List.of()));
        };
        if (uploadCostMs == 0) {
            commit.run();
        } else {
            long nowNs = loop.getMonotonicTimeNs();
            uploadEndNs = Math.max(uploadEndNs, nowNs) + MILLISECONDS.toNanos(uploadCostMs);
            loop.schedule(uploadEndNs - nowNs, commit);
        }
    }

    void grantStations(List<String> stations) {
        grantCount++;
        sendMessage(new ReplicaToGateway.Grants(
                incarnation,
                stations.stream()
                        .map(station -> new ReplicaToGateway.Grant(
                                station, "g1", grantCount, 0, List.copyOf(contradictionsByContact.values()), null))
                        .toList()));
        sendMessage(new ReplicaToGateway.Activation(List.of(stations.getFirst()), true));
    }

    private void applyStreams(StreamBatch batch) {
        batch.records().stream().skip(records.size() - batch.firstIndex()).forEach(this::applyRecord);
        for (StreamBatch.Mark mark : batch.marks()) {
            if (mark.hasReadings()) {
                reports.add(new StationReport(
                        mark.station(), mark.streamId(), 0, 0, null, List.of(), List.of(), mark.watermark()));
            }
        }
    }

    private void applyRecord(StreamRecord record) {
        long sequence = records.size();
        records.add(record);
        if (record.content() instanceof StreamRecord.OpenCommands) {
            return;
        }
        StationReport.Snapshot snapshot = null;
        List<StationReport.PointChange> changes = List.of();
        List<CommandReport> commands = List.of();
        switch (record.content()) {
            case StreamRecord.FullReadings full -> {
                stationsWithReadings.add(record.station());
                snapshot = new StationReport.Snapshot(full.readings(), incarnation, full.pendingDevices(), null);
            }
            case StreamRecord.ChangedReading reading ->
                changes = List.of(new StationReport.PointChange(sequence, reading.point(), reading.value()));
            case StreamRecord.CommandResult result ->
                commands = List.of(new CommandReport(
                        sequence,
                        result.permitId(),
                        result.status(),
                        result.detail(),
                        result.isPending(),
                        result.explainsMovement()));
            case StreamRecord.Contradiction contradiction ->
                contradictionsByContact.compute(
                        List.of(contradiction.point(), contradiction.contactIndex()),
                        (key, previous) -> contradiction.value() == null ? null : contradiction);
            case StreamRecord.Gap ignored -> stationsWithReadings.remove(record.station());
            case StreamRecord.Ended ignored -> stationsWithReadings.remove(record.station());
            default -> {}
        }
        reports.add(new StationReport(
                record.station(), record.streamId(), sequence, sequence, snapshot, changes, commands, null));
    }

    @Override
    public void onClose(String reason) {
        connection = null;
    }

    private long getLogTimeMs() {
        return NANOSECONDS.toMillis(loop.getMonotonicTimeNs() + (1L << 51));
    }

    private void sendHeartbeat() {
        if (term > 0) {
            sendMessage(new LeaderHeartbeat(term, incarnation, getLogTimeMs(), catalog.catalogId()));
            if (powerLayout != null) {
                sendMessage(new ReplicaToGateway.PowerDemand());
            }
        }
    }
}
