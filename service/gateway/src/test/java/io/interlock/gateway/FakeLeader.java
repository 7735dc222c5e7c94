package io.interlock.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.interlock.core.api.telemetry.CommandStatus;
import io.interlock.core.api.telemetry.PointValue;
import io.interlock.core.api.telemetry.StationReport;
import io.interlock.core.api.telemetry.StationReport.CommandReport;
import io.interlock.core.api.telemetry.StationReport.Watermark;
import io.interlock.core.format.FormatLevel;
import io.interlock.core.model.Position;
import io.interlock.protocol.codec.BinaryCodec;
import io.interlock.protocol.codec.MessageCodec;
import io.interlock.protocol.gateway.GatewayToReplica;
import io.interlock.protocol.gateway.GatewayToReplica.CatalogRequest;
import io.interlock.protocol.gateway.GatewayToReplica.ReportBatch;
import io.interlock.protocol.gateway.ReplicaToGateway;
import io.interlock.protocol.gateway.ReplicaToGateway.BatchCommitted;
import io.interlock.protocol.gateway.ReplicaToGateway.Catalog;
import io.interlock.protocol.gateway.ReplicaToGateway.LeaderHeartbeat;
import io.interlock.protocol.gateway.ReplicaToGateway.SensorThreshold;
import io.interlock.protocol.gateway.ReplicaToGateway.StationPoints;
import io.interlock.transport.Connection;
import io.interlock.transport.ConnectionHandler;
import io.interlock.transport.EventLoop;
import io.interlock.transport.Framing;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;

/** A replica that records what one gateway sends. It leads while {@link #term} is positive. */
final class FakeLeader implements ConnectionHandler {
    static final Framing FRAMING = Framing.ofLengthPrefix(ReplicaToGateway.MAX_FRAME_BYTES);

    final List<ReportBatch> batches = new CopyOnWriteArrayList<>();
    Catalog catalog = new Catalog("first", List.of(createStationPoints("A", 40), createStationPoints("B", 40)));
    ReplicaToGateway.CatalogChanges catalogChanges;
    long term;
    long incarnation = 1;
    boolean isCommitting = true;
    int connectionCount;
    private final Map<String, Boolean> linkStates = new ConcurrentHashMap<>();
    private final Queue<GatewayToReplica> messages = new ConcurrentLinkedQueue<>();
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
        return batches.stream()
                .flatMap(batch -> batch.reports().stream())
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
        batches.stream().flatMap(batch -> batch.reports().stream()).forEach(report -> {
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

    List<Position> getPassedPositions(String station) {
        return getReports(station).stream()
                .flatMap(report -> report.changes().stream())
                .map(StationReport.PointChange::passedPosition)
                .filter(Objects::nonNull)
                .toList();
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
            if (batch.hasAllLinks()) {
                linkStates.clear();
            }
            batch.links().forEach(link -> linkStates.put(link.station(), link.isUp()));
            if (isCommitting) {
                sendMessage(new BatchCommitted(batch.batchId()));
            }
        }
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
        }
    }
}
