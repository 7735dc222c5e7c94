package io.interlock.replication.raft;

import io.interlock.replication.model.Entry;
import io.interlock.replication.model.LogPosition;
import io.interlock.replication.model.MemberId;
import io.interlock.replication.model.Membership;
import io.interlock.replication.model.Operation;
import io.interlock.replication.model.Snapshot;
import io.interlock.replication.peer.ConsensusMessage;
import io.interlock.replication.peer.ConsensusMessage.Append;
import io.interlock.replication.peer.ConsensusMessage.AppendAccepted;
import io.interlock.replication.peer.ConsensusMessage.AppendRejected;
import io.interlock.replication.peer.ConsensusMessage.RequestVote;
import io.interlock.replication.peer.ConsensusMessage.Vote;
import io.interlock.replication.peer.ConsensusMessage.VoteKind;
import io.interlock.replication.storage.GroupCommitLog;
import io.interlock.replication.storage.StoredState;
import io.microraft.Ordered;
import io.microraft.QueryPolicy;
import io.microraft.RaftConfig;
import io.microraft.RaftNode;
import io.microraft.RaftNodeStatus;
import io.microraft.RaftRole;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.LeaderState;
import io.microraft.impl.state.RaftGroupMembersState;
import io.microraft.impl.statemachine.NoOp;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.PreVoteResponse;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.message.VoteResponse;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * MicroRaft as a synchronous state machine. It keeps terms and roles, and decides votes, log matching, the commit index,
 * configuration changes and read indexes. The caller provides timing, message flow and durability.
 */
public final class RaftCore {
    /** The most uncommitted entries that a leader may have. */
    public static final int MAX_UNCOMMITTED_ENTRIES = 100_000;

    private final GroupCommitLog durableLog;
    private final int snapshotIntervalEntries;
    private final MemoryLog log;
    private final PassiveRuntime runtime = new PassiveRuntime();
    /** The entries with a {@link Operation.SetAddress} that were stored at the start, until they are committed or replaced. */
    private final List<Entry> storedAddressChanges = new ArrayList<>();

    private RaftNodeImpl node;
    private @Nullable RaftGroupMembersState convertedMembers;
    private Membership membership = Membership.UNKNOWN;
    private boolean hasBeenVoter;
    private final Map<String, Long> lastBootNonces = new HashMap<>();
    private LogPosition lastBootNoncesPosition = LogPosition.ORIGIN;

    /** Restores {@code stored}. A leader appends {@code newTermOperation} as the first entry of its term. */
    public RaftCore(
            StoredState stored, GroupCommitLog durableLog, int snapshotIntervalEntries, Operation newTermOperation) {
        this.durableLog = durableLog;
        this.snapshotIntervalEntries = snapshotIntervalEntries;
        this.log = new MemoryLog(snapshotIntervalEntries, newTermOperation);
        this.node = startNode(stored.getSnapshot(), stored.getEntries());
        stored.getEntries().stream()
                .filter(entry -> entry.operation() instanceof Operation.SetAddress)
                .forEach(storedAddressChanges::add);
    }

    public MemoryLog getLog() {
        return log;
    }

    public MemberId getSelf() {
        return durableLog.getHardState().self();
    }

    public int getTerm() {
        return node.state().term();
    }

    public @Nullable MemberId getLeader() {
        return MemberEndpoint.unwrapNullable(node.state().leader());
    }

    public boolean isLeader() {
        return node.state().role() == RaftRole.LEADER;
    }

    public boolean isCandidate() {
        return node.state().role() == RaftRole.CANDIDATE;
    }

    public boolean isVoter() {
        return node.state().isVotingMember(new MemberEndpoint(getSelf()));
    }

    public long getCommitIndex() {
        return node.state().commitIndex();
    }

    /** Returns the newest configuration in the log, which may be uncommitted. */
    public Membership getMembership() {
        RaftGroupMembersState members = node.getEffectiveMembers();
        if (!members.equals(convertedMembers)) {
            convertedMembers = members;
            membership = RaftModels.toMembership(members.getMembers(), members.getVotingMembers());
        }
        return membership;
    }

    /** Returns the index of the entry or snapshot that holds {@link #getMembership}. */
    public long getMembershipIndex() {
        return node.getEffectiveMembers().getLogIndex();
    }

    /**
     * Returns the addresses of the registered replicas. The stored commit index is only a hint, so after a restart the committed
     * addresses can be as old as the snapshot. The changes in the stored log therefore apply before they are committed again.
     */
    public Map<String, String> getRegisteredAddresses() {
        storedAddressChanges.removeIf(entry -> entry.index() <= getCommitIndex()
                || entry.index() > log.getLastIndex()
                || log.getTermAt(entry.index()) != entry.term());
        if (storedAddressChanges.isEmpty()) {
            return log.getCluster().addresses();
        }
        Map<String, String> addresses = new TreeMap<>(log.getCluster().addresses());
        for (Entry entry : storedAddressChanges) {
            if (entry.operation() instanceof Operation.SetAddress change
                    && !change.address().isEmpty()) {
                addresses.replace(change.replicaId(), change.address());
            }
        }
        return addresses;
    }

    /** Returns the last boot nonce of {@code replicaId} in this log, which may be uncommitted, or 0. */
    public long getLastBootNonce(String replicaId) {
        if (!lastBootNoncesPosition.equals(log.getLastPosition())) {
            lastBootNoncesPosition = log.getLastPosition();
            lastBootNonces.clear();
            lastBootNonces.putAll(log.getCluster().bootNonces());
            for (long index = getCommitIndex() + 1; index <= log.getLastIndex(); index++) {
                if (log.getEntry(index).operation() instanceof Operation.ConfirmBoot boot) {
                    lastBootNonces.put(boot.replicaId(), boot.bootNonce());
                }
            }
        }
        return lastBootNonces.getOrDefault(replicaId, 0L);
    }

    public boolean hasCommittedInTerm() {
        return log.getTermAt(getCommitIndex()) == getTerm();
    }

    public boolean canChangeMembership() {
        return hasCommittedInTerm() && node.getStatus() == RaftNodeStatus.ACTIVE;
    }

    public List<CommittedEntry> drainCommittedEntries() {
        return log.drainCommittedEntries(getCommitIndex());
    }

    /** Becomes a follower of {@code term} that knows no leader. */
    public void becomeFollower(int term) {
        node.state().toFollower(term);
    }

    public boolean containsSnapshot(Snapshot snapshot) {
        long index = snapshot.index();
        return index <= getCommitIndex() || (index <= log.getLastIndex() && log.getTermAt(index) == snapshot.term());
    }

    /** Replaces the log with the committed {@code snapshot}, or returns false if the log already contains its index. */
    public boolean installSnapshot(Snapshot snapshot) {
        if (isLeader() || containsSnapshot(snapshot)) {
            return false;
        }
        if (snapshot.term() > getTerm()) {
            becomeFollower(snapshot.term());
        }
        MemberId leader = getLeader();
        durableLog.truncateEntries(0);
        node = startNode(snapshot, List.of());
        node.state().leader(MemberEndpoint.wrapNullable(leader));
        node.leaderHeartbeatReceived();
        return true;
    }

    /** Returns the response to {@code append}, which must not be sent before the log is durable. */
    public ConsensusMessage handleAppend(MemberId sender, Append append) {
        // MicroRaft ignores all entries of a request that starts below its commit index.
        RaftMessage response = runtime.exchangeMessage(
                node, RaftModels.toRaftMessage(sender, append.withoutEntriesUpTo(getCommitIndex())));
        hasBeenVoter = hasBeenVoter || isVoter();
        if (response instanceof AppendEntriesSuccessResponse success) {
            return new AppendAccepted(success.getTerm(), success.getLastLogIndex(), append.readRound());
        }
        long hintIndex = log.findPossibleMatch(Math.max(0, append.previousIndex() - 1), append.previousTerm());
        return new AppendRejected(
                response.getTerm(), hintIndex, log.getTermAt(Math.max(hintIndex, log.getBaseIndex())));
    }

    /** Returns the response to {@code request}, which must not be sent before the log is durable. */
    public Vote handleVoteRequest(MemberId sender, RequestVote request) {
        if (getLeader() == null) {
            runtime.expireLeaderTimeout();
        }
        // MicroRaft repeats a vote without comparing the logs, which an early vote did for an older request.
        boolean isLogSufficient = !getMinCandidatePosition().isAfter(request.getLastPosition());
        RaftMessage response = runtime.exchangeMessage(node, RaftModels.toRaftMessage(sender, adaptToLearner(request)));
        return response instanceof PreVoteResponse preVote
                ? new Vote(true, preVote.getTerm(), preVote.isGranted())
                : new Vote(false, response.getTerm(), isLogSufficient && ((VoteResponse) response).isGranted());
    }

    /** Starts a phase of an election, and returns the request for the other voters. */
    public RequestVote startVote(VoteKind kind) {
        int nextTerm = getTerm() + 1;
        if (kind == VoteKind.PRE_VOTE) {
            becomeFollower(getTerm());
        } else {
            node.state().toCandidate();
        }
        return new RequestVote(kind, nextTerm, log.getLastIndex(), log.getLastTerm());
    }

    /** Counts the votes of the other {@code voters} for this candidate, which becomes leader if they are a majority. */
    public void countVotes(Collection<MemberId> voters) {
        voters.forEach(voter -> node.handle(RaftModels.createGrantedVote(voter, getTerm())));
        if (isCandidate() && node.state().candidateState().isMajorityGranted()) {
            node.toLeader();
        }
    }

    /** Appends {@code operation} as leader. */
    public void appendOperation(Operation operation) {
        CompletableFuture<Ordered<Object>> result = node.replicate(RaftModels.toRaftOperation(operation));
        if (result.isCompletedExceptionally()) {
            throw new IllegalStateException("MicroRaft refused an entry in term " + getTerm(), result.exceptionNow());
        }
    }

    /** Sets the index up to which the durable log of {@code member}, which may be this leader, counts for commits. */
    public void setMatchIndex(MemberId member, long index) {
        LeaderState leaderState = node.state().leaderState();
        if (member.equals(getSelf())) {
            leaderState.flushedLogIndex(Math.max(index, leaderState.flushedLogIndex()));
        } else {
            leaderState.getFollowerState(new MemberEndpoint(member)).matchIndex(index);
        }
    }

    public void advanceCommitIndex() {
        node.tryAdvanceCommitIndex();
    }

    /** Commits the entries up to {@code index}, which another leader appended. This replica must not be a candidate. */
    public void commitEntries(long index) {
        node.state().commitIndex(index);
        node.applyLogEntries();
    }

    /** Returns the commit index, once a quorum has confirmed this leadership through {@link #confirmReadRound}. */
    public CompletableFuture<Long> requestReadIndex() {
        return node.query(NoOp.INSTANCE, QueryPolicy.LINEARIZABLE, Optional.empty(), Optional.empty())
                .thenApply(Ordered::getCommitIndex);
    }

    public long getReadRound() {
        return node.state().leaderState().querySequenceNumber(true);
    }

    public void confirmReadRound(MemberId member, long readRound) {
        node.tryAckQuery(readRound, new MemberEndpoint(member));
    }

    /**
     * A learner compares the candidate's log only with its own committed entries. It cannot lead, so a refusal for the
     * sake of its other entries, whose acknowledgements have never counted, could prevent every election. A demoted
     * one also compares all entries before its newest configuration: they may have committed on its acknowledgement.
     */
    public LogPosition getMinCandidatePosition() {
        if (isVoter()) {
            return log.getLastPosition();
        }
        long index = getCommitIndex();
        if (getMembership().demoted().contains(getSelf())) {
            index = Math.max(index, getMembershipIndex() - 1);
        } else if (log.getCluster().membership().voters().contains(getSelf())) {
            index = log.getLastIndex();
        }
        return new LogPosition(log.getTermAt(index), index);
    }

    /** Returns whether a configuration that was stored at the start, or was in effect since, lists this replica as a voter. */
    public boolean hasBeenVoter() {
        return hasBeenVoter;
    }

    /** Makes MicroRaft, which compares the whole log, decide by {@link #getMinCandidatePosition}. */
    private RequestVote adaptToLearner(RequestVote request) {
        return isVoter() || getMinCandidatePosition().isAfter(request.getLastPosition())
                ? request
                : new RequestVote(request.kind(), request.term(), log.getLastIndex(), log.getLastTerm());
    }

    private RaftNodeImpl startNode(Snapshot snapshot, List<Entry> entries) {
        hasBeenVoter |= Stream.concat(
                        Stream.of(snapshot.cluster().membership()),
                        entries.stream().map(Entry::operation))
                .anyMatch(operation -> operation instanceof Membership stored
                        && stored.voters().contains(getSelf()));
        // The pending count only sizes the ring buffer, which also holds the restored and the retained entries.
        RaftConfig config = RaftConfig.newBuilder()
                .setCommitCountToTakeSnapshot(snapshotIntervalEntries)
                .setMaxPendingLogEntryCount(2 * MAX_UNCOMMITTED_ENTRIES
                        + MemoryLog.MAX_RETAINED_ENTRIES
                        + snapshotIntervalEntries
                        + entries.size())
                .setAppendEntriesRequestBatchSize(1)
                .build();
        RaftNodeImpl newNode = (RaftNodeImpl) RaftNode.newBuilder()
                .setGroupId(RaftModels.GROUP_ID)
                .setRestoredState(RaftModels.toRestoredState(durableLog.getHardState(), snapshot, entries))
                .setConfig(config)
                .setExecutor(runtime)
                .setTransport(runtime)
                .setClock(runtime.withZone(ZoneOffset.UTC))
                .setStore(new DeferredRaftStore(durableLog))
                .setStateMachine(log)
                .build();
        log.resetTo(snapshot, newNode.state().log());
        newNode.start().join();
        return newNode;
    }
}
