package io.interlock.gateway.owner;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.interlock.core.api.telemetry.StreamBatch;
import io.interlock.gateway.driver.DriverContext;
import io.interlock.gateway.driver.PointLayout;
import io.interlock.gateway.stream.ClusterView;
import io.interlock.gateway.uplink.LeaderChannel;
import io.interlock.protocol.gateway.GatewayToReplica;
import io.interlock.protocol.gateway.ReplicaToGateway;
import io.interlock.replication.storage.Storage;
import io.interlock.transport.Cancellable;
import io.interlock.transport.EventLoop;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The parts of this package that all outstations of a gateway share. It passes the leader's messages to their agents. */
public final class OwnerPath implements LeaderChannel.Listener, Cancellable {
    private static final long INTERVAL_NS = MILLISECONDS.toNanos(5);

    private final String gatewayId;
    private final LeaderChannel leader;
    private final EventLoop loop;
    private final StreamWriter writer;
    private final StreamUploader uploader;
    private final Cancellable timer;
    private final Map<String, OwnershipAgent> agentsByStation = new ConcurrentHashMap<>();
    private final Map<String, ReceivedGrant> grantsByStation = new ConcurrentHashMap<>();

    /**
     * Where the write-ahead log is kept.
     *
     * @param executor runs one task at a time, which may block
     */
    public record Disk(Storage storage, Executor executor) {}

    record ReceivedGrant(ReplicaToGateway.Grant grant, long incarnation, long receiveTimeNs) {
        boolean isSameGrant(@Nullable ReceivedGrant other) {
            return other != null && other.incarnation == incarnation && other.grant.epoch() == grant.epoch();
        }
    }

    /** {@code runId} must be random. */
    public OwnerPath(String gatewayId, long runId, LeaderChannel leader, Supplier<ClusterView> cluster, Disk disk) {
        this.gatewayId = gatewayId;
        this.leader = leader;
        loop = leader.getLoop();
        writer = new StreamWriter(runId);
        WriteAheadLog log = new WriteAheadLog(disk.storage());
        List<StreamBatch> recoveredBatches;
        try {
            recoveredBatches = log.recoverBatches();
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot read the write-ahead log in " + disk.storage(), exception);
        }
        RecordSyncer syncer = new RecordSyncer(loop, writer, log, disk.executor());
        uploader = new StreamUploader(leader, cluster, writer, recoveredBatches, syncer::deleteRecoveredFiles);
        timer = loop.schedulePeriodically(INTERVAL_NS, () -> {
            uploader.uploadIfDue();
            syncer.syncIfDue();
        });
    }

    /** {@code stations} share one connection, whose event loop is {@code stationLoop}. */
    public OwnershipAgent createAgent(
            List<PointLayout> stations,
            OwnershipAgent.LinkTimeouts timeouts,
            DriverContext context,
            EventLoop stationLoop) {
        OwnershipAgent agent = new OwnershipAgent(this, stations, timeouts, context, stationLoop);
        stations.forEach(station -> agentsByStation.put(station.station(), agent));
        return agent;
    }

    /**
     * Starts to hand each outstation with an exclusive event queue to a standby gateway. Call it on the uplink's event loop before a
     * planned stop, and again until it returns true or the stop is due. The other outstations then have an ordinary takeover.
     */
    public boolean advanceHandover() {
        List<String> stations = agentsByStation.keySet().stream()
                .filter(station -> findOwnGrant(station) != null
                        && requireNonNull(agentsByStation.get(station)).canHandOver())
                .sorted()
                .toList();
        if (!stations.isEmpty()) {
            leader.sendToLeader(new GatewayToReplica.HandoverRequest(stations));
        }
        return stations.isEmpty();
    }

    @Override
    public void onNewLeader() {
        uploader.handleNewLeader();
    }

    @Override
    public void onMessage(ReplicaToGateway message) {
        if (message instanceof ReplicaToGateway.Grants grants) {
            grants.grants()
                    .forEach(grant ->
                            applyGrant(new ReceivedGrant(grant, grants.incarnation(), loop.getMonotonicTimeNs())));
        } else if (message instanceof ReplicaToGateway.StreamCommitted committed) {
            uploader.handleCommit(committed.uploadId());
            committed
                    .incompleteStations()
                    .forEach(station -> notifyAgent(station, agent -> agent.requestFullReadings(station)));
            committed
                    .replacedStreams()
                    .forEach(mark -> notifyAgent(mark.station(), agent -> agent.closeStream(mark.streamId())));
        } else if (message instanceof ReplicaToGateway.Successor successor) {
            notifyAgent(successor.station(), agent -> agent.prepareHandover(successor));
        } else if (message instanceof ReplicaToGateway.DeliverCommand delivery) {
            notifyAgent(delivery.command().station(), agent -> agent.deliverCommand(delivery));
        }
    }

    @Override
    public void cancel() {
        timer.cancel();
    }

    StreamWriter getWriter() {
        return writer;
    }

    boolean hasLease(long nowNs) {
        return uploader.hasLease(nowNs);
    }

    /** Returns null unless this gateway owns {@code station}, as far as it knows. Thread-safe. */
    @Nullable
    ReceivedGrant findOwnGrant(String station) {
        ReceivedGrant received = grantsByStation.get(station);
        return received != null && received.grant().gateway().equals(gatewayId) ? received : null;
    }

    private void applyGrant(ReceivedGrant received) {
        String station = received.grant().station();
        if (agentsByStation.containsKey(station) && !received.isSameGrant(grantsByStation.get(station))) {
            grantsByStation.put(station, received);
            notifyAgent(station, OwnershipAgent::checkOwnership);
        }
    }

    private void notifyAgent(String station, Consumer<OwnershipAgent> action) {
        OwnershipAgent agent = agentsByStation.get(station);
        if (agent != null) {
            agent.executeIfConnected(() -> action.accept(agent));
        }
    }
}
