package io.interlock.replication.consensus;

import io.interlock.replication.DivergedLogException;
import io.interlock.replication.ElectionCause;
import io.interlock.replication.LogListener;
import io.interlock.replication.ReplicatedLog;
import io.interlock.replication.ReplicationEnvironment;
import io.interlock.replication.ReplicationException;
import io.interlock.replication.ReplicationSettings;
import io.interlock.replication.ReplicationStatus;
import io.interlock.replication.model.BootNonces;
import io.interlock.replication.model.ChunkedPayload;
import io.interlock.replication.model.ClusterState;
import io.interlock.replication.model.HardState;
import io.interlock.replication.model.Hints;
import io.interlock.replication.model.LogPosition;
import io.interlock.replication.model.MemberId;
import io.interlock.replication.model.Operation;
import io.interlock.replication.model.Snapshot;
import io.interlock.replication.peer.ConsensusMessage;
import io.interlock.replication.peer.ConsensusMessage.Append;
import io.interlock.replication.peer.ConsensusMessage.AppendAccepted;
import io.interlock.replication.peer.ConsensusMessage.AppendRejected;
import io.interlock.replication.peer.ConsensusMessage.EarlyVote;
import io.interlock.replication.peer.ConsensusMessage.LogSummary;
import io.interlock.replication.peer.ConsensusMessage.PeerState;
import io.interlock.replication.peer.ConsensusMessage.ReadIndexRequest;
import io.interlock.replication.peer.ConsensusMessage.ReadIndexResponse;
import io.interlock.replication.peer.ConsensusMessage.RequestVote;
import io.interlock.replication.peer.ConsensusMessage.SnapshotStored;
import io.interlock.replication.peer.ConsensusMessage.StartElection;
import io.interlock.replication.peer.ConsensusMessage.TakeoverState;
import io.interlock.replication.peer.ConsensusMessage.Vote;
import io.interlock.replication.peer.PayloadKind;
import io.interlock.replication.peer.Peer;
import io.interlock.replication.peer.PeerListener;
import io.interlock.replication.peer.PeerNetwork;
import io.interlock.replication.peer.Ticks;
import io.interlock.replication.raft.CommittedEntry;
import io.interlock.replication.raft.RaftCore;
import io.interlock.replication.storage.GroupCommitLog;
import io.interlock.replication.storage.OpenStorage;
import io.interlock.replication.storage.StorageTask;
import io.interlock.replication.storage.StoredState;
import io.interlock.replication.storage.WriteWatchdog;
import io.interlock.transport.Cancellable;
import io.interlock.transport.EventLoop;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A running replica on its consensus loop. It routes each event to the component that handles it. Output is batched:
 * one flush after all the events that are ready writes the log, sends entries and delivers commits.
 */
final class ConsensusNode implements PeerListener {
    private static final Logger LOGGER = LoggerFactory.getLogger(ConsensusNode.class);
    private static final String FAILURE_CONTEXT = "consensus failed";

    /** A follower accepts no entries while more than this waits for its disk and its application. */
    private static final long MAX_BACKLOG_BYTES = 128 << 20;

    /** A leader must first apply its whole log, so a follower that is further behind than this gets no handover. */
    private static final long MAX_SUCCESSOR_BACKLOG_BYTES = 1 << 20;

    private final EventLoop loop;
    private final FailureHandler failures;
    private final long bootNonce;
    private final long tickPeriodNs;
    private final long fastPeriodNs;
    private final GroupCommitLog durableLog;
    private final RaftCore raft;
    private final PeerNetwork network;
    private final Quorums quorums;
    private final Fitness fitness;
    private final Absences absences;
    private final Elections elections;
    private final FollowerCommit followerCommit;
    private final ReadIndexes readIndexes;
    private final BooleanSupplier isWarmingUp;
    private final SnapshotTransfers snapshots;
    private final @Nullable LogRetention retention;
    private final HintWriter hintWriter;
    private final ApplicationDriver application;
    private final StatusReporter statusReporter;

    private final WriteWatchdog backgroundWrites = new WriteWatchdog();
    private final Consumer<Throwable> storageFailureHandler;
    private List<Cancellable> tickers = List.of();
    private @Nullable Leadership leadership;
    private int announcedTerm;
    private int lastLedTerm;
    private @Nullable MemberId announcedLeader;
    private boolean isFlushScheduled;
    private boolean isStorageFull;
    private long tickCount;
    private volatile ReplicationStatus status;

    ConsensusNode(
            ReplicationSettings settings,
            ReplicationEnvironment environment,
            StoredState stored,
            OpenStorage storage,
            LogListener listener,
            FailureHandler failures,
            BooleanSupplier isLeaderTimeoutExtended,
            LongSupplier demotionDelayNs) {
        this.loop = environment.consensusLoop();
        this.failures = failures;
        tickPeriodNs = Ticks.computePeriodNs(settings.leaderTimeoutMs());
        fastPeriodNs = Ticks.computeFastPeriodNs(settings.leaderTimeoutMs());
        this.isWarmingUp = isLeaderTimeoutExtended;
        this.bootNonce = BootNonces.createNonce(settings.getOwnAddress(), environment.random());
        Executor backgroundExecutor = backgroundWrites.wrapExecutor(
                environment.backgroundExecutor(), "an access to a snapshot or spare segment");
        storageFailureHandler =
                failure -> failures.reportFailure("the storage " + environment.storage() + " failed", failure);
        durableLog = new GroupCommitLog(
                storage.logWriter(),
                stored.getHardState(),
                this::submitEvent,
                environment.logExecutor(),
                backgroundExecutor,
                storageFailureHandler);
        raft = new RaftCore(
                stored,
                durableLog,
                settings.snapshotIntervalEntries(),
                new Operation.ConfirmBoot(settings.replicaId(), bootNonce));
        network = new PeerNetwork(
                settings, environment, durableLog::getHardState, raft.getLog()::getLastPosition, bootNonce, this);
        quorums = new Quorums(raft, network);
        fitness = new Fitness(
                raft, quorums, new StarvationDetector(loop::getMonotonicTimeNs, environment.applicationCpuTimeNs()));
        absences = new Absences(raft, network, () -> Math.ceilDiv(demotionDelayNs.getAsLong(), tickPeriodNs));
        elections = new Elections(
                raft, durableLog, quorums, environment.random(), isLeaderTimeoutExtended, settings.leaderTimeoutMs());
        followerCommit = new FollowerCommit(raft, durableLog, quorums);
        readIndexes = new ReadIndexes(
                raft,
                network,
                () -> Objects.requireNonNull(leadership).getShipper().getHighestSentIndex());
        Consumer<StorageTask> background = task -> StorageTask.submit(backgroundExecutor, storageFailureHandler, task);
        retention = settings.isLogOnly()
                ? new LogRetention(
                        storage.retainedEntries(),
                        stored.getSnapshot().getPosition(),
                        network,
                        quorums,
                        this::submitEvent,
                        background)
                : null;
        hintWriter = new HintWriter(raft, durableLog, storage.hintFile(), background);
        snapshots = new SnapshotTransfers(
                storage.snapshotStore(),
                storage.logWriter(),
                stored.getSnapshot().index(),
                this::submitEvent,
                background,
                retention);
        application = new ApplicationDriver(
                environment.applicationLoop(), loop::getMonotonicTimeNs, listener, failures, snapshots::saveSnapshot);
        statusReporter = new StatusReporter(
                raft,
                durableLog,
                network,
                quorums,
                application,
                snapshots,
                () -> isStorageFull,
                () -> isBootConfirmed(application.getAppliedCluster()));
        status = statusReporter.createStatus(null);
    }

    void start(StoredState stored, Hints hints) {
        application.deliverSnapshot(stored.getSnapshot());
        LogPosition committed = hints.committedPosition();
        if (committed.index() > raft.getCommitIndex() && stored.getRange().contains(committed)) {
            raft.commitEntries(committed.index());
            deliverCommittedEntries();
        }
        network.getLocations().restoreLocations(hints.locations());
        network.start();
        tickers = List.of(
                loop.schedulePeriodically(tickPeriodNs, () -> handleEvent(this::onTick)),
                loop.schedulePeriodically(fastPeriodNs, () -> failures.runGuarded(FAILURE_CONTEXT, this::onFastTick)));
    }

    void stop() {
        tickers.forEach(Cancellable::cancel);
        network.stop();
    }

    /** Returns the status at the last tick or leader change. Thread-safe. */
    ReplicationStatus getStatus() {
        return status;
    }

    long getReceivedChunkCount() {
        return network.getReceivedChunkCount();
    }

    /** Runs {@code event}, reacts to a change of leader that it caused, and schedules a flush. */
    void handleEvent(Runnable event) {
        failures.runGuarded(FAILURE_CONTEXT, () -> {
            event.run();
            updateLeadership();
            if (!isFlushScheduled) {
                isFlushScheduled = true;
                loop.execute(() -> failures.runGuarded(FAILURE_CONTEXT, this::flush));
            }
        });
    }

    void appendFragments(long term, List<Operation.Data> fragments) {
        if (leadership != null && term == raft.getTerm()) {
            leadership.appendFragments(fragments);
        }
    }

    void setStorageFull(boolean isFull) {
        isStorageFull = isFull;
    }

    void sendPayload(String replicaId, byte[] payload) {
        Peer peer = network.findReplica(replicaId);
        if (peer != null) {
            peer.sendPayload(PayloadKind.APPLICATION_MESSAGE, payload);
        }
    }

    void awaitReadBarrier(CompletableFuture<Void> barrier) {
        if (!raft.isLeader() && !status.isReady()) {
            throw new ReplicationException(
                    ReplicationException.Kind.UNAVAILABLE, "the replica is not ready: " + status.detail());
        }
        readIndexes.requestIndex(
                index -> application.completeWhenApplied(index, barrier), barrier::completeExceptionally);
    }

    void changeMember(Operation.SetAddress change, CompletableFuture<Void> result) {
        if (leadership == null) {
            throw new ReplicationException(
                    ReplicationException.Kind.NOT_LEADER, raft.getSelf().replicaId() + " is not the leader");
        }
        leadership.changeMember(change, result);
    }

    void transferLeadership(@Nullable String successorId, CompletableFuture<Void> result) {
        if (leadership == null) {
            result.complete(null);
        } else {
            leadership.startTransfer(successorId, result);
        }
    }

    @Override
    public void onPeerOpen(Peer peer) {
        handleEvent(() -> peer.sendMessage(createPeerState(peer)));
    }

    /** The kernel closes the connections of a killed process at once, which saves the whole leader timeout. */
    @Override
    public void onPeerClose(Peer peer) {
        followerCommit.onPeerClose(peer);
        if (peer.getMemberId().equals(raft.getLeader())) {
            handleEvent(() -> elections.onLeaderLost(ElectionCause.CONNECTION_CLOSED));
        }
    }

    @Override
    public void onMessage(Peer peer, ConsensusMessage message) {
        handleEvent(() -> dispatchMessage(peer, message));
    }

    @Override
    public void onPayload(Peer peer, PayloadKind kind, ChunkedPayload payload) {
        if (kind == PayloadKind.SNAPSHOT) {
            snapshots.receiveSnapshot(payload);
            storeWaitingSnapshot();
        } else if (application.getBacklogBytes() < MAX_BACKLOG_BYTES + ReplicatedLog.MAX_PAYLOAD_BYTES) {
            application.deliverMessage(peer.getMemberId().replicaId(), payload);
        }
    }

    @Override
    public boolean isIncarnationActive() {
        return raft.getLeader() != null || raft.getMembership().voters().equals(List.of(raft.getSelf()));
    }

    @Override
    public void onIncarnationReplaced(String replicaId, long incarnation) {
        HardState state = durableLog.getHardState();
        if (state.term() == 0) {
            handleEvent(() -> durableLog.setHardState(state.withIncarnation(incarnation)));
        } else {
            failures.reportFailure(
                    "the cluster was restored or forcibly recovered",
                    new IllegalStateException("replica " + replicaId + " has incarnation " + incarnation
                            + ", but this log has " + state.incarnation()
                            + "; move the data directory of this replica away and start it again"));
        }
    }

    private void submitEvent(Runnable event) {
        loop.execute(() -> handleEvent(event));
    }

    private void dispatchMessage(Peer peer, ConsensusMessage message) {
        switch (message) {
            case PeerState state -> onPeerState(peer, state);
            case Append append -> onAppend(peer, append);
            case AppendAccepted accepted -> {
                withShipper(shipper -> shipper.onAccepted(peer, accepted));
                followerCommit.onAccepted(peer, accepted);
            }
            case AppendRejected rejected -> withShipper(shipper -> shipper.onRejected(peer, rejected));
            case RequestVote request -> elections.onVoteRequest(peer, request);
            case Vote vote -> elections.onVote(peer, vote);
            case EarlyVote vote -> elections.onEarlyVote(peer, vote);
            case StartElection request -> elections.onStartElection(peer, request);
            case ReadIndexRequest request -> readIndexes.answerRequest(request.requestId(), peer::sendMessage);
            case ReadIndexResponse response -> readIndexes.onResponse(response);
            case SnapshotStored stored -> {
                if (retention != null) {
                    retention.onSnapshotStored(peer, stored.index());
                }
            }
        }
    }

    private void withShipper(Consumer<LogShipper> action) {
        if (leadership != null) {
            action.accept(leadership.getShipper());
        }
    }

    /** Heartbeats spread the highest term. MicroRaft ignores the term of a refused pre-vote, which can deadlock. */
    private void onPeerState(Peer peer, PeerState state) {
        if (leadership != null && leadership.isDivergedFrom(state)) {
            throw new DivergedLogException(peer.getMemberId().replicaId());
        }
        if (state.term() > raft.getTerm() && raft.getMembership().contains(peer.getMemberId())) {
            elections.onLaterTerm(state.term());
        } else if (peer.getMemberId().equals(raft.getLeader()) && !state.isLeader()) {
            elections.onLeaderLost(ElectionCause.STEP_DOWN);
        } else if (peer.getMemberId().equals(raft.getLeader())) {
            elections.setLeaderImpaired(!state.hasLeader());
        } else {
            updateQuorumContact();
        }
    }

    private void onAppend(Peer leader, Append append) {
        if (elections.isFenced(leader, append.term())) {
            return;
        }
        boolean isOverloaded =
                isStorageFull || application.getBacklogBytes() + durableLog.getQueuedBytes() > MAX_BACKLOG_BYTES;
        ConsensusMessage response =
                raft.handleAppend(leader.getMemberId(), isOverloaded ? append.withoutEntries() : append);
        if (append.term() == raft.getTerm()) {
            elections.onLeaderContact();
        }
        if (!isOverloaded) {
            durableLog.runWhenDurable(() -> leader.sendMessage(response));
            if (response instanceof AppendAccepted accepted && leader.getState().supportsFastTakeover()) {
                followerCommit.recordMatch(accepted.term(), accepted.lastIndex());
            }
        }
    }

    private void storeWaitingSnapshot() {
        if (!application.isInstalling()) {
            snapshots.storeWaitingSnapshot(raft::containsSnapshot, this::installSnapshot);
        }
    }

    private void installSnapshot(Snapshot snapshot) {
        if (raft.installSnapshot(snapshot)) {
            LOGGER.info("{} installs the snapshot at index {}", raft.getSelf(), snapshot.index());
            if (retention != null) {
                retention.onSnapshotInstalled(snapshot.getPosition());
            }
            application.deliverSnapshot(snapshot);
        }
    }

    private void onTick() {
        // The application need not have replayed the log, but a snapshot is complete only once it is installed.
        if (isBootConfirmed(raft.getLog().getCluster())
                && application.getAppliedIndex() >= raft.getLog().getBaseIndex()) {
            quorums.confirmSelf();
        }
        network.setAddresses(
                raft.getRegisteredAddresses(), raft.getLog().getCluster().removedAddresses());
        network.setMembership(raft.getMembership());
        network.onTick();
        durableLog.checkWriteTimeout(Ticks.SYNC_TIMEOUT);
        backgroundWrites.checkTimeout(Ticks.SYNC_TIMEOUT).ifPresent(storageFailureHandler);
        absences.onTick();
        hintWriter.onTick(network.getLocations().listLocations());
        elections.onTick();
        readIndexes.onTick();
        storeWaitingSnapshot();
        fitness.onTick(application.probeLoop());
        if (leadership != null) {
            leadership.onTick(snapshots, application, isWarmingUp.getAsBoolean());
        }
        status = statusReporter.createStatus(leadership);
        updateQuorumContact();
        if (++tickCount % Ticks.HEARTBEAT_INTERVAL == 0) {
            broadcastPeerState();
        }
        if (retention == null && tickCount % Ticks.RECONNECT_INTERVAL == 0) {
            // A received snapshot is complete only once the application has installed it.
            var stored = new SnapshotStored(Math.min(snapshots.getStoredIndex(), application.getAppliedIndex()));
            network.listPeers().stream().filter(Peer::isLogOnly).forEach(peer -> peer.sendMessage(stored));
        }
    }

    private boolean isBootConfirmed(ClusterState cluster) {
        return cluster.isBootConfirmed(raft.getSelf().replicaId(), bootNonce);
    }

    /** Most fast ticks change nothing, and so need no flush. */
    private void onFastTick() {
        boolean hasSilentPeer = network.onFastTick(isWarmingUp.getAsBoolean());
        if (hasSilentPeer || (leadership != null && !leadership.hearsQuorum())) {
            handleEvent(() -> {
                MemberId leader = raft.getLeader();
                Peer leaderPeer = leader == null ? null : network.findMember(leader);
                if (leaderPeer != null && leaderPeer.isSilent()) {
                    elections.onLeaderLost(ElectionCause.SILENCE);
                }
                updateQuorumContact();
            });
        }
    }

    private void updateQuorumContact() {
        if (leadership != null && leadership.updateQuorumContact()) {
            broadcastPeerState();
        }
    }

    private void broadcastPeerState() {
        network.listPeers().forEach(peer -> peer.sendMessage(createPeerState(peer)));
    }

    private PeerState createPeerState(Peer receiver) {
        return new PeerState(
                elections.getAnnouncedTerm(),
                raft.isLeader(),
                leadership == null ? raft.getLeader() != null : leadership.hearsQuorum(),
                quorums.isSelfSuspect(),
                status.isReady()
                        && !application.isStalled()
                        && application.getBacklogBytes() <= MAX_SUCCESSOR_BACKLOG_BYTES,
                raft.getCommitIndex(),
                new LogSummary(
                        raft.getLog().getTermAt(raft.getCommitIndex()),
                        raft.getLog().getLastPosition(),
                        raft.getMinCandidatePosition(),
                        raft.hasBeenVoter()),
                new TakeoverState(
                        isWarmingUp.getAsBoolean(),
                        elections.getRecentJoinTicks(),
                        fitness.createReport(),
                        receiver.createTimestamps()));
    }

    private void updateLeadership() {
        if (raft.getTerm() == announcedTerm && Objects.equals(raft.getLeader(), announcedLeader)) {
            return;
        }
        announcedTerm = raft.getTerm();
        announcedLeader = raft.getLeader();
        Leadership endedLeadership = leadership;
        leadership = raft.isLeader()
                ? new Leadership(
                        raft, durableLog, network, quorums, fitness, absences, elections.createWarmerVoterFilter())
                : null;

        status = statusReporter.createStatus(leadership);
        application.deliverLeaderChange(announcedTerm, status.leaderId(), raft.isLeader());
        if (raft.isLeader()) {
            startEarly();
        }
        readIndexes.onLeaderChange();
        if (endedLeadership != null) {
            reportElection(endedLeadership.findHandOverCause());
            endedLeadership.onEnd();
        }
        if (raft.isLeader()) {
            reportElection(elections.getCause());
        }
        if (announcedLeader != null && announcedTerm != lastLedTerm) {
            lastLedTerm = announcedTerm;
            elections.resetCause();
        }
        if (announcedLeader != null) {
            LOGGER.info("{} knows {} as leader of term {}", raft.getSelf(), announcedLeader, announcedTerm);
        }
    }

    private void reportElection(@Nullable ElectionCause cause) {
        if (cause != null) {
            LOGGER.info("Term {} has begun, because {}", announcedTerm, cause.getDescription());
            application.deliverElection(cause);
        }
    }

    /** If only the internal first entry of this term is uncommitted, the application need not wait for its commit. */
    private void startEarly() {
        followerCommit.advanceCommitIndex();
        if (!quorums.isSelfSuspect() && raft.getCommitIndex() == raft.getLog().getLastIndex() - 1) {
            deliverCommittedEntries();
            application.deliverCompleteLog(announcedTerm);
        }
    }

    private void flush() {
        isFlushScheduled = false;
        if (leadership != null) {
            readIndexes.answerDeferredRequests();
            leadership.flush();
            readIndexes.answerConfirmedRequests();
            followerCommit.recordMatch(raft.getTerm(), raft.getLog().getLastIndex());
        }
        followerCommit.flush();
        durableLog.startWrite();
        deliverCommittedEntries();
    }

    private void deliverCommittedEntries() {
        List<CommittedEntry> entries = raft.drainCommittedEntries();
        if (!entries.isEmpty()) {
            if (retention != null) {
                retention.onCommit(entries);
            }
            application.deliverEntries(entries);
            if (leadership != null) {
                leadership.onCommit(entries);
            }
        }
    }
}
