package io.interlock.benchmarks.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.interlock.core.api.RuleModes;
import io.interlock.core.api.telemetry.StationReport;
import io.interlock.core.api.telemetry.TelemetryBatch;
import io.interlock.core.decider.Decider;
import io.interlock.core.decider.check.ArchiveLookup;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.ModelCache;
import io.interlock.core.state.StateWriter;
import io.interlock.core.state.log.EntryContent;
import io.interlock.protocol.codec.BinaryCodec;
import io.interlock.protocol.codec.ModelCodec;
import io.interlock.protocol.gateway.GatewayToReplica;
import io.interlock.protocol.gateway.GatewayToReplica.CatalogRequest;
import io.interlock.protocol.gateway.GatewayToReplica.LinkState;
import io.interlock.protocol.gateway.GatewayToReplica.ReportBatch;
import io.interlock.protocol.gateway.ReplicaToGateway;
import io.interlock.protocol.gateway.ReplicaToGateway.BatchCommitted;
import io.interlock.protocol.gateway.ReplicaToGateway.Catalog;
import io.interlock.protocol.gateway.ReplicaToGateway.LeaderHeartbeat;
import io.interlock.transport.Connection;
import io.interlock.transport.ConnectionHandler;
import io.interlock.transport.EventLoop;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.Recorder;
import org.jspecify.annotations.Nullable;

/** Applies batches to the real state on which a leader decides, but replicates and stores nothing. */
final class MeasuringLeader implements ConnectionHandler {
    private static final long TERM = 1;
    private static final long INCARNATION = 1;

    final Recorder latenciesNs = new Recorder(3);
    final LongAdder entryCount = new LongAdder();
    final LongAdder entryBytes = new LongAdder();
    final CountDownLatch unlinkedStations;

    private final EventLoop loop;
    private final long startNs;
    private final Catalog catalog;
    private final Map<String, LoadStation> stations;
    private final Decider decider;
    private @Nullable Connection connection;

    MeasuringLeader(EventLoop loop, ModelDefinition model, Catalog catalog, Map<String, LoadStation> stations) {
        this.loop = loop;
        this.catalog = catalog;
        this.stations = stations;
        startNs = loop.getMonotonicTimeNs();
        unlinkedStations = new CountDownLatch(catalog.stations().size());
        decider = new Decider(
                new StateWriter(new InterlockState(new ModelCache(ModelCodec::decodeModel))),
                TERM,
                ArchiveLookup.EMPTY,
                applied -> {
                    entryCount.increment();
                    entryBytes.add(BinaryCodec.encode(applied.entry()).length);
                });
        decider.startTerm(0, 0, new EntryContent.NewTerm(false, 0));
        decider.decideBootstrap(
                new EntryContent.Bootstrap(INCARNATION, ModelCodec.encodeModel(model), RuleModes.DEFAULTS, List.of()));
        loop.schedulePeriodically(
                MILLISECONDS.toNanos(100),
                () -> sendMessage(new LeaderHeartbeat(TERM, INCARNATION, getLogTimeMs(), catalog.catalogId())));
    }

    @Override
    public void onOpen(Connection openedConnection) {
        connection = openedConnection;
    }

    @Override
    public void onFrame(byte[] payload) {
        GatewayToReplica message = BinaryCodec.decode(payload, GatewayToReplica.class);
        if (message instanceof CatalogRequest) {
            sendMessage(catalog);
        } else if (message instanceof ReportBatch batch) {
            applyBatch(batch);
            sendMessage(new BatchCommitted(batch.batchId()));
        }
    }

    @Override
    public void onClose(String reason) {
        throw new IllegalStateException("the gateway's connection closed: " + reason);
    }

    private void applyBatch(ReportBatch batch) {
        List<String> linksUp = batch.links().stream().map(LinkState::station).toList();
        decider.advanceTime(getLogTimeMs(), 0);
        decider.decideTelemetry(new TelemetryBatch("g1", batch.reports(), linksUp, List.of(), batch.hasAllLinks()));
        linksUp.forEach(station -> unlinkedStations.countDown());
        long nowNs = loop.getMonotonicTimeNs();
        for (StationReport report : batch.reports()) {
            LoadStation station = Objects.requireNonNull(stations.get(report.station()));
            report.changes()
                    .forEach(change -> latenciesNs.recordValue(nowNs - station.getScheduledTimeNs(change.sequence())));
        }
    }

    private long getLogTimeMs() {
        return NANOSECONDS.toMillis(loop.getMonotonicTimeNs() - startNs);
    }

    private void sendMessage(ReplicaToGateway message) {
        if (connection != null) {
            connection.send(BinaryCodec.encode(message));
        }
    }
}
