package io.interlock.gateway.owner;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.interlock.core.api.telemetry.StreamBatch;
import io.interlock.core.api.telemetry.StreamRecord;
import io.interlock.gateway.driver.DriverContext;
import io.interlock.gateway.driver.LinkTimeouts;
import io.interlock.gateway.driver.PointLayout;
import io.interlock.gateway.stream.ClusterView;
import io.interlock.gateway.stream.GatewayAlarms;
import io.interlock.gateway.uplink.LeaderChannel;
import io.interlock.protocol.gateway.GatewayToReplica;
import io.interlock.protocol.gateway.ReplicaToGateway;
import io.interlock.replication.storage.Storage;
import io.interlock.transport.Cancellable;
import io.interlock.transport.EventLoop;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The parts of this package that all outstations of a gateway share. It passes the leader's messages to their agents. */
public final class OwnerPath implements LeaderChannel.Listener, Cancellable {
    private static final long INTERVAL_NS = MILLISECONDS.toNanos(5);

    /** The leader answers each request for a successor, if there is one. */
    private static final long SUCCESSOR_TIMEOUT_NS = MILLISECONDS.toNanos(500);

    /** An event can reach the standby this much earlier than the owner, whose queue a reply has overtaken. */
    static final long REPLAY_MARGIN_NS = SECONDS.toNanos(2);

    private final String gatewayId;
    private final LeaderChannel leader;
    private final EventLoop loop;
    private final StreamWriter writer;
    private final ContradictionExchange contradictions;
    private final StreamUploader uploader;
    private final RecordSyncer syncer;
    private final Cancellable timer;
    private final Map<String, OwnershipAgent> agentsByStation = new ConcurrentHashMap<>();
    private final Map<String, ReceivedGrant> grantsByStation = new ConcurrentHashMap<>();
    private final Map<String, OpenCommandTable> openCommandsByStation = new ConcurrentSkipListMap<>();
    private @Nullable Long listedIncarnation;
    private @Nullable Long successorDeadlineNs;
    private volatile boolean isLeaderOutdated;
    private volatile boolean isRecoveryCommitted;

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

        /** Returns the time of the station's last committed watermark before the grant, or a slightly later one. */
        long computeReportedUntilNs() {
            return receiveTimeNs - MILLISECONDS.toNanos(grant.unreportedMs());
        }
    }

    /** {@code runId} must be random. */
    public OwnerPath(
            String gatewayId,
            long runId,
            LeaderChannel leader,
            Supplier<ClusterView> cluster,
            GatewayAlarms alarms,
            InstantSource wallClock,
            Disk disk) {
        this.gatewayId = gatewayId;
        this.leader = leader;
        loop = leader.getLoop();
        writer = new StreamWriter(runId);
        contradictions = new ContradictionExchange(writer);
        WriteAheadLog log = new WriteAheadLog(disk.storage());
        List<StreamBatch> recoveredBatches = log.recoverBatches();
        syncer = new RecordSyncer(loop, writer, log, disk.executor(), alarms);
        uploader =
                new StreamUploader(leader, cluster, wallClock, writer, recoveredBatches, syncer::deleteRecoveredFiles);
        timer = loop.schedulePeriodically(INTERVAL_NS, () -> {
            listOpenCommands(cluster.get());
            uploader.uploadIfDue();
            syncer.syncIfDue();
        });
    }

    /** {@code stations} share one connection, whose event loop is {@code stationLoop}. */
    public OwnershipAgent createAgent(
            List<PointLayout> stations, LinkTimeouts timeouts, DriverContext context, EventLoop stationLoop) {
        OwnershipAgent agent = new OwnershipAgent(this, stations, timeouts, context, stationLoop);
        stations.forEach(station -> agentsByStation.put(station.station(), agent));
        stations.forEach(station ->
                openCommandsByStation.put(station.station(), new OpenCommandTable(station, loop.getMonotonicTimeNs())));
        return agent;
    }

    /**
     * Starts to hand each outstation to a standby gateway, if its event queue allows that. Call it on the uplink's event loop before a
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
        long nowNs = loop.getMonotonicTimeNs();
        successorDeadlineNs = requireNonNullElse(successorDeadlineNs, nowNs + SUCCESSOR_TIMEOUT_NS);
        return stations.isEmpty() || nowNs - successorDeadlineNs > 0;
    }

    @Override
    public void onNewLeader() {
        isLeaderOutdated = !leader.canSend(GatewayToReplica.StreamUpload.class);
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
            isRecoveryCommitted = !uploader.hasRecoveredBatches();
            committed
                    .incompleteStations()
                    .forEach(station -> notifyAgent(station, agent -> agent.requestFullReadings(station)));
            committed
                    .replacedStreams()
                    .forEach(mark -> notifyAgent(mark.station(), agent -> agent.closeStream(mark.streamId())));
        } else if (message instanceof ReplicaToGateway.Successor successor) {
            successorDeadlineNs = loop.getMonotonicTimeNs() + SUCCESSOR_TIMEOUT_NS;
            notifyAgent(successor.station(), agent -> agent.prepareHandover(successor));
        } else if (message instanceof ReplicaToGateway.LinkTest test) {
            notifyAgent(
                    test.station(),
                    agent -> agent.testLink(() -> loop.execute(
                            () -> leader.sendToLeader(new GatewayToReplica.LinkTestSuccess(test.station())))));
        } else if (message instanceof ReplicaToGateway.DeliverCommand delivery) {
            deliverCommand(delivery);
        }
    }

    @Override
    public void cancel() {
        timer.cancel();
        syncer.close();
    }

    /** Thread-safe. */
    void uploadRecords() {
        loop.execute(uploader::uploadIfDue);
    }

    public ContradictionExchange getContradictionExchange() {
        return contradictions;
    }

    StreamWriter getWriter() {
        return writer;
    }

    /** Returns true if the latest leader's format level has no grants. Thread-safe. */
    boolean isLeaderOutdated() {
        return isLeaderOutdated;
    }

    /** Thread-safe. */
    boolean hasOwner(String station) {
        return grantsByStation.containsKey(station);
    }

    /** Returns false if a successor may yet continue a handover of an earlier process. Thread-safe. */
    boolean isHandoverExcluded(String station) {
        if (!isRecoveryCommitted) {
            return false;
        }
        ReceivedGrant received = grantsByStation.get(station);
        return received == null || received.grant().handover() == null;
    }

    /** Call it when the station of {@code grant} has left the model. Thread-safe. */
    void removeGrant(ReceivedGrant grant) {
        grantsByStation.computeIfPresent(
                grant.grant().station(), (station, known) -> grant.isSameGrant(known) ? null : known);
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

    private void deliverCommand(ReplicaToGateway.DeliverCommand delivery) {
        String station = delivery.command().station();
        OwnershipAgent recipient = agentsByStation.get(station);
        if (recipient != null && recipient.hasConnectionEpoch(delivery.command().stationEpoch())) {
            requireNonNull(openCommandsByStation.get(station)).addCommand(delivery, loop.getMonotonicTimeNs());
            notifyAgent(station, agent -> agent.deliverCommand(delivery));
        }
    }

    /** As {@link StreamWriter#appendRecord}, for a record of an own stream. Thread-safe. */
    long appendRecord(StreamRecord record) {
        long recordCount = writer.appendRecord(record);
        if (record.content() instanceof StreamRecord.Contradiction) {
            contradictions.trackRecord(record, recordCount);
        }
        if (record.content() instanceof StreamRecord.CommandResult result && !result.isPending()) {
            requireNonNull(openCommandsByStation.get(record.station())).removeCommand(result.permitId());
        }
        return recordCount;
    }

    /** A gateway cannot tell whether an incarnation has begun with a restore. */
    private void listOpenCommands(ClusterView cluster) {
        if (cluster.hasCatalog() && !Objects.equals(listedIncarnation, cluster.incarnation())) {
            listedIncarnation = cluster.incarnation();
            openCommandsByStation.forEach((station, commands) -> writer.appendRecord(new StreamRecord(
                    station, 0, commands.listEarlierCommands(cluster.incarnation(), loop.getMonotonicTimeNs()))));
        }
    }

    private void applyGrant(ReceivedGrant received) {
        String station = received.grant().station();
        ReceivedGrant previous = grantsByStation.get(station);
        if (!agentsByStation.containsKey(station)) {
            return;
        }
        boolean isRepeated = received.isSameGrant(previous);
        if (!isRepeated) {
            contradictions.adoptAnnouncements(station, received.computeReportedUntilNs() - REPLAY_MARGIN_NS);
        }
        ReceivedGrant first = isRepeated ? requireNonNull(previous) : received;
        ReplicaToGateway.Grant grant = first.grant()
                .withContradictions(contradictions.addAdoptedContradictions(
                        station, received.grant().contradictions()));
        grantsByStation.put(station, new ReceivedGrant(grant, first.incarnation(), first.receiveTimeNs()));
        notifyAgent(
                station, isRepeated ? agent -> agent.applyLateContradictions(grant) : OwnershipAgent::checkOwnership);
    }

    private void notifyAgent(String station, Consumer<OwnershipAgent> action) {
        OwnershipAgent agent = agentsByStation.get(station);
        if (agent != null) {
            agent.executeIfConnected(() -> action.accept(agent));
        }
    }
}
