package io.interlock.replication.consensus;

import io.interlock.replication.ElectionCause;
import io.interlock.replication.ReplicatedLog;
import io.interlock.replication.ReplicationException;
import io.interlock.replication.model.MemberId;
import io.interlock.replication.model.Operation;
import io.interlock.replication.peer.ConsensusMessage.FitnessReport;
import io.interlock.replication.peer.ConsensusMessage.PeerState;
import io.interlock.replication.peer.ConsensusMessage.StartElection;
import io.interlock.replication.peer.Peer;
import io.interlock.replication.peer.PeerNetwork;
import io.interlock.replication.peer.Ticks;
import io.interlock.replication.raft.CommittedEntry;
import io.interlock.replication.raft.MemoryLog;
import io.interlock.replication.raft.RaftCore;
import io.interlock.replication.storage.GroupCommitLog;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** One term as leader: accepts appends, and steps down or hands over when it should no longer lead. */
final class Leadership {
    private static final Logger LOGGER = LoggerFactory.getLogger(Leadership.class);

    private static final long MAX_BACKLOG_BYTES = 2L * ReplicatedLog.MAX_PAYLOAD_BYTES;

    /** The excess of ticks on which the leader's disk was behind the commit index, at which it hands over. */
    private static final int SLOW_DISK_TICKS = 200;

    /** An urgent transfer does not wait until the last entries are committed, which would cost a slow leader a round trip. */
    private record Transfer(
            Peer target, ElectionCause cause, boolean isUrgent, long deadlineTick, CompletableFuture<Void> result) {}

    private final RaftCore raft;
    private final Quorums quorums;
    private final Fitness fitness;
    private final Predicate<Peer> isWarmerVoter;
    private final SlowLinkDetector slowLink = new SlowLinkDetector();
    private final int term;
    private final LogShipper shipper;
    private final MembershipChanges membershipChanges;
    /** Operations that arrived during a transfer. They are appended if it fails. */
    private final List<Operation> heldOperations = new ArrayList<>();

    private @Nullable Transfer transfer;
    private boolean isElectionRequested;
    private boolean hearsQuorum = true;
    private boolean hasAppended;
    private long backlogBytes;
    private long tickCount;
    private int ticksWithoutQuorum;
    private int slowDiskTicks;
    private long previousTickCommitIndex;

    Leadership(
            RaftCore raft,
            GroupCommitLog durableLog,
            PeerNetwork network,
            Quorums quorums,
            Fitness fitness,
            Absences absences,
            Predicate<Peer> isWarmerVoter) {
        this.isWarmerVoter = isWarmerVoter;
        this.fitness = fitness;
        this.raft = raft;
        this.quorums = quorums;
        this.term = raft.getTerm();
        this.shipper = new LogShipper(raft, durableLog, network, quorums);
        this.membershipChanges = new MembershipChanges(raft, network, shipper, absences);
    }

    LogShipper getShipper() {
        return shipper;
    }

    boolean hearsQuorum() {
        return hearsQuorum;
    }

    /** Returns whether {@link #hearsQuorum} has changed. */
    boolean updateQuorumContact() {
        boolean heardQuorum = hearsQuorum;
        hearsQuorum = quorums.isQuorum(Peer::hasRecentInput);
        return hearsQuorum != heardQuorum;
    }

    /** No other replica can lead or commit without the only voter, unless the disk of that voter was rolled back. */
    boolean isDivergedFrom(PeerState state) {
        MemoryLog log = raft.getLog();
        if (raft.getMembership().voters().size() > 1) {
            return false;
        }
        return (state.isLeader() && state.term() >= term)
                || state.commitIndex() > log.getLastIndex()
                || (state.commitIndex() >= log.getBaseIndex()
                        && state.log().commitTerm() != log.getTermAt(state.commitIndex()));
    }

    void appendFragments(List<Operation.Data> fragments) {
        if (!hasAppended) {
            // Until now, the application may have waited for its replay of the log, as that of a successor would.
            hasAppended = true;
            fitness.getStarvation().reset();
        }
        for (Operation.Data fragment : fragments) {
            backlogBytes += fragment.bytes().length;
            slowLink.recordAppend(fragment.bytes().length);
        }
        long backlogEntries = raft.getLog().getLastIndex() - raft.getCommitIndex() + heldOperations.size();
        if (backlogBytes > MAX_BACKLOG_BYTES || backlogEntries >= RaftCore.MAX_UNCOMMITTED_ENTRIES) {
            stepDown(backlogEntries + " entries with " + backlogBytes + " bytes are uncommitted");
            return;
        }
        heldOperations.addAll(fragments);
        appendHeldOperations();
    }

    void onCommit(List<CommittedEntry> entries) {
        for (CommittedEntry committed : entries) {
            if (committed.entry().term() == term && committed.entry().operation() instanceof Operation.Data data) {
                backlogBytes -= data.bytes().length;
            }
        }
    }

    void changeMember(Operation.SetAddress change, CompletableFuture<Void> result) {
        checkNoTransfer();
        membershipChanges.requestChange(change, result);
    }

    void startTransfer(@Nullable String successorId, CompletableFuture<Void> result) {
        checkNoTransfer();
        if (successorId != null) {
            membershipChanges.checkMember(successorId);
        }
        Peer target = findSuccessor(successorId);
        if (target == null) {
            throw new ReplicationException(
                    ReplicationException.Kind.UNAVAILABLE,
                    successorId == null
                            ? "no other voter is ready to lead"
                            : "replica " + successorId + " is not a ready voter, is log-only, or its disk lags");
        }
        startTransferTo(target, ElectionCause.REQUESTED_HANDOVER, /* isUrgent= */ false, result);
    }

    private void startTransferTo(Peer target, ElectionCause cause, boolean isUrgent, CompletableFuture<Void> result) {
        LOGGER.atLevel(
                        cause == ElectionCause.REQUESTED_HANDOVER || cause == ElectionCause.LOG_ONLY
                                ? Level.INFO
                                : Level.WARN)
                .log("{} transfers leadership to {}: {}", raft.getSelf(), target.getMemberId(), cause.getDescription());
        transfer = new Transfer(target, cause, isUrgent, tickCount + Ticks.TRANSFER_TIMEOUT, result);
        isElectionRequested = false;
    }

    void onTick(SnapshotTransfers snapshots, ApplicationDriver application, boolean isWarmingUp) {
        tickCount++;
        shipper.onTick(snapshots);
        if (transfer == null) {
            membershipChanges.onTick();
            handOverIfUnfit(application);
            if (transfer == null && hasAppended && !isWarmingUp) {
                handOverIfSlow();
            }
        } else if (tickCount >= transfer.deadlineTick()) {
            transfer.result()
                    .completeExceptionally(new ReplicationException(
                            ReplicationException.Kind.UNAVAILABLE,
                            "the transfer to " + transfer.target().getMemberId() + " timed out"));
            transfer = null;
            appendHeldOperations();
        }
        boolean hasQuorum = quorums.isQuorum(peer -> peer.isResponsive()
                && peer.getState().hasLeader()
                && peer.getState().term() == term);
        ticksWithoutQuorum = hasQuorum && quorums.canReachConfiguredMajority() ? 0 : ticksWithoutQuorum + 1;
        if (ticksWithoutQuorum >= Ticks.QUORUM_TIMEOUT) {
            stepDown("no quorum follows it");
        }
    }

    void flush() {
        if (!hearsQuorum) {
            return; // Entries could not commit, and would keep the followers from electing a leader that receives.
        }
        shipper.flush();
        if (transfer == null && quorums.isLogOnly(raft.getSelf())) {
            handOverLog();
        } else if (transfer == null && tickCount < Ticks.COLD_HANDOVER_PERIOD) {
            handOverIfCold();
        }
        if (transfer != null && !isElectionRequested && canRequestElection(transfer)) {
            isElectionRequested = true;
            transfer.target().sendMessage(new StartElection(term));
        }
    }

    /** The request follows the entries on their connection, so the target has the whole log in either case. */
    private boolean canRequestElection(Transfer pending) {
        long lastIndex = raft.getLog().getLastIndex();
        MemberId target = pending.target().getMemberId();
        return pending.isUrgent()
                ? shipper.getSentIndex(target) == lastIndex
                : raft.getCommitIndex() == lastIndex && shipper.getAcceptedIndex(target) == lastIndex;
    }

    /** Returns the cause of the election that this leader has asked a successor to start, or null. */
    @Nullable
    ElectionCause findHandOverCause() {
        return transfer != null && isElectionRequested ? transfer.cause() : null;
    }

    void onEnd() {
        raft.getLog().retainEntriesAfter(Long.MAX_VALUE);
        membershipChanges.onLeadershipEnd();
        if (transfer != null) {
            transfer.result().complete(null);
        }
    }

    /** The disk is compared with those of the followers, so leadership stays in place when all disks are slow. */
    private void handOverIfUnfit(ApplicationDriver application) {
        boolean isDiskBehind = shipper.getAcceptedIndex(raft.getSelf()) < previousTickCommitIndex;
        previousTickCommitIndex = raft.getCommitIndex();
        slowDiskTicks = Math.clamp(slowDiskTicks + (isDiskBehind ? 1 : -1), 0, SLOW_DISK_TICKS);
        ElectionCause cause = findUnfitness(application);
        Peer successor = cause == null ? null : findSuccessor(null);
        if (cause != null && successor != null) {
            slowDiskTicks = 0;
            startTransferTo(successor, cause, /* isUrgent= */ false, new CompletableFuture<>());
        }
    }

    /** A log-only voter has won because its log was the longest, and leads only until a voter with a state has all of it. */
    private void handOverLog() {
        Predicate<Peer> isPreferred = peer ->
                !peer.getState().isSuspect() && peer.getState().getFitness().isFit();
        List<Peer> voters = quorums.listConnectedVoters().stream()
                .filter(peer -> !peer.isLogOnly() && peer.hasRecentInput())
                .toList();
        boolean awaitsPreferred = tickCount < Ticks.PREFERRED_SUCCESSOR_TIMEOUT;
        voters.stream()
                .filter(peer -> shipper.getAcceptedIndex(peer.getMemberId())
                        == raft.getLog().getLastIndex())
                .filter(peer -> !awaitsPreferred || isPreferred.test(peer))
                .max(Comparator.comparing(isPreferred::test))
                .ifPresent(successor -> startTransferTo(
                        successor, ElectionCause.LOG_ONLY, /* isUrgent= */ true, new CompletableFuture<>()));
    }

    /** A replica that has just started can win with the longest log, while its state lags and its code is not compiled. */
    private void handOverIfCold() {
        quorums.listConnectedVoters().stream()
                .filter(peer -> isWarmerVoter.test(peer) && shipper.getAcceptedIndex(peer.getMemberId()) > 0)
                .findFirst()
                .ifPresent(successor -> startTransferTo(
                        successor, ElectionCause.RECENT_START, /* isUrgent= */ true, new CompletableFuture<>()));
    }

    /** Compares this replica with the follower that would lead best. */
    private void handOverIfSlow() {
        Peer successor = listSuccessors()
                .filter(peer ->
                        peer.hasRecentInput() && peer.getState().getFitness().isFit())
                .min(Comparator.comparingInt(
                        peer -> peer.getState().getFitness().roundTripTicks()))
                .orElse(null);
        FitnessReport own = fitness.createReport();
        FitnessReport other =
                successor == null ? FitnessReport.UNKNOWN : successor.getState().getFitness();
        slowLink.onTick(own.roundTripTicks(), other.roundTripTicks());
        if (successor != null && (own.isStarved() || slowLink.isSlow()) && fitness.allowsHandOver()) {
            fitness.recordHandOver();
            startTransferTo(
                    successor,
                    own.isStarved() ? ElectionCause.STARVATION : ElectionCause.SLOW_LINKS,
                    /* isUrgent= */ true,
                    new CompletableFuture<>());
        }
    }

    private @Nullable ElectionCause findUnfitness(ApplicationDriver application) {
        if (application.isInstalling()) {
            return ElectionCause.SNAPSHOT;
        }
        // Before its first append, the application may block to replay the log, as that of a successor would.
        if (hasAppended && application.isStalled()) {
            return ElectionCause.STUCK_STATE_THREAD;
        }
        if (slowDiskTicks == SLOW_DISK_TICKS) {
            return ElectionCause.SLOW_DISK;
        }
        boolean isRegistered = raft.getLog()
                .getCluster()
                .addresses()
                .containsKey(raft.getSelf().replicaId());
        return !isRegistered && raft.canChangeMembership() ? ElectionCause.REMOVAL : null;
    }

    private @Nullable Peer findSuccessor(@Nullable String requiredId) {
        return listSuccessors()
                .filter(peer -> requiredId == null
                        || requiredId.equals(peer.getMemberId().replicaId()))
                .max(Comparator.comparingLong(peer -> shipper.getAcceptedIndex(peer.getMemberId())))
                .orElse(null);
    }

    private Stream<Peer> listSuccessors() {
        return quorums.listConnectedVoters().stream()
                .filter(peer -> !peer.isLogOnly()
                        && shipper.isWorking(peer.getMemberId())
                        && peer.getState().isReady());
    }

    private void appendHeldOperations() {
        if (transfer == null) {
            heldOperations.forEach(raft::appendOperation);
            heldOperations.clear();
        }
    }

    private void checkNoTransfer() {
        if (transfer != null) {
            throw new ReplicationException(
                    ReplicationException.Kind.UNAVAILABLE, "a leadership transfer is in progress");
        }
    }

    private void stepDown(String reason) {
        LOGGER.warn("{} steps down as leader of term {}: {}", raft.getSelf(), term, reason);
        raft.becomeFollower(term);
    }
}
