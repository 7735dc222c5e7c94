package io.interlock.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.interlock.replication.consensus.ReplicatedLogs;
import io.interlock.replication.model.Entry;
import io.interlock.replication.model.MemberId;
import io.interlock.replication.model.Membership;
import io.interlock.replication.model.Operation;
import io.interlock.replication.model.Snapshot;
import io.interlock.replication.peer.ConsensusMessage.Append;
import io.interlock.replication.peer.ConsensusMessage.AppendAccepted;
import io.interlock.replication.peer.ConsensusMessage.AppendRejected;
import io.interlock.replication.peer.ConsensusMessage.RequestVote;
import io.interlock.replication.peer.ConsensusMessage.VoteKind;
import io.interlock.replication.storage.GroupCommitLog;
import io.interlock.replication.storage.SimulatedStorage;
import io.interlock.replication.storage.SnapshotStore;
import io.interlock.replication.storage.StoredState;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One test for each assumption that this package makes about MicroRaft's internals. An upgrade must pass them all. */
class MicroRaftContractTest {
    private static final MemberId SELF = new MemberId("r1", MemberId.INITIAL_DISK_ID);
    private static final MemberId SECOND = new MemberId("r2", MemberId.INITIAL_DISK_ID);
    private static final MemberId THIRD = new MemberId("r3", MemberId.INITIAL_DISK_ID);
    private static final Operation DATA = new Operation.Data(new byte[1], true);
    private static final Operation NEW_TERM = new Operation.ConfirmBoot("r1", 7);
    private static final int SNAPSHOT_INTERVAL_ENTRIES = 10;

    private final SimulatedStorage storage = new SimulatedStorage(1);
    private GroupCommitLog durableLog;
    private RaftCore raft;

    /** The log starts with a snapshot at index 1 of term 1. */
    @BeforeEach
    void bootstrapNode() throws IOException {
        ReplicatedLogs.bootstrap(storage, "r1", 1, Map.of("r1", "r1:1", "r2", "r2:1", "r3", "r3:1"), null);
        startNode();
    }

    @Test
    void storesItsVoteBeforeTheCallReturns() throws IOException {
        assertThat(isVoteGranted(SECOND, VoteKind.VOTE)).isTrue();
        restartNode();

        assertThat(raft.getTerm()).isEqualTo(2);
        assertThat(isVoteGranted(THIRD, VoteKind.VOTE)).isFalse();
    }

    @Test
    void grantsAPreVoteAsSoonAsItKnowsNoLeaderAndKeepsItsTerm() {
        appendAsFollower(DATA);
        assertThat(isVoteGranted(THIRD, VoteKind.PRE_VOTE)).isFalse();

        raft.becomeFollower(1);

        assertThat(isVoteGranted(THIRD, VoteKind.PRE_VOTE)).isTrue();
        assertThat(raft.getTerm()).isEqualTo(1);
    }

    @Test
    void votesAgainstALiveLeaderOnlyInATransfer() {
        appendAsFollower(DATA);

        assertThat(isVoteGranted(THIRD, VoteKind.VOTE)).isFalse();
        assertThat(isVoteGranted(THIRD, VoteKind.TRANSFER)).isTrue();
    }

    @Test
    void repeatsAVoteOnlyIfTheCandidatesLogStillSuffices() {
        appendAsFollower(DATA);
        raft.becomeFollower(1);
        assertThat(raft.handleVoteRequest(THIRD, new RequestVote(VoteKind.VOTE, 2, 2, 1))
                        .isGranted())
                .isTrue();

        assertThat(raft.handleVoteRequest(THIRD, new RequestVote(VoteKind.VOTE, 2, 1, 1))
                        .isGranted())
                .isFalse();
        assertThat(raft.handleVoteRequest(THIRD, new RequestVote(VoteKind.VOTE, 2, 3, 1))
                        .isGranted())
                .isTrue();
    }

    @Test
    void commitsOnAFollowerThatKnowsNoLeader() {
        raft.handleAppend(SECOND, new Append(1, 1, 1, 1, 0, List.of(new Entry(2, 1, DATA))));
        raft.becomeFollower(1);

        raft.commitEntries(2);

        assertThat(raft.drainCommittedEntries())
                .singleElement()
                .matches(committed -> committed.entry().index() == 2);
        assertThat(raft.getLeader()).isNull();
    }

    @Test
    void leadsOnlyWithAMajorityAndThenAppendsTheNewTermOperation() {
        raft.startVote(VoteKind.VOTE);
        raft.countVotes(List.of());
        assertThat(raft.isLeader()).isFalse();

        raft.countVotes(List.of(SECOND));

        assertThat(raft.isLeader()).isTrue();
        assertThat(raft.getLog().getEntry(2)).isEqualTo(new Entry(2, 2, NEW_TERM));
    }

    @Test
    void countsItsOwnLogOnlyOnceTheCallerReportsItDurable() {
        becomeLeader();

        acknowledgeLog(SECOND);
        assertThat(raft.getCommitIndex()).isEqualTo(1);

        acknowledgeLog(SELF);
        assertThat(raft.getCommitIndex()).isEqualTo(2);
    }

    /** {@code LogShipper} withholds match indexes because of this. */
    @Test
    void commitsOnHalfOfAnEvenNumberOfVoters() {
        installSnapshot(new Membership(List.of(SELF, SECOND, THIRD, new MemberId("r4", 1)), List.of()));
        becomeLeader();

        acknowledgeLog(SELF, SECOND);

        assertThat(raft.hasCommittedInTerm()).isTrue();
    }

    @Test
    void answersAReadOnlyAfterAQuorumConfirmedItsRound() {
        becomeLeader();
        acknowledgeLog(SELF, SECOND);
        CompletableFuture<Long> readIndex = raft.requestReadIndex();

        raft.confirmReadRound(SECOND, raft.getReadRound() - 1);
        assertThat(readIndex).isNotDone();

        raft.confirmReadRound(SECOND, raft.getReadRound());
        assertThat(readIndex).isCompletedWithValue(2L);
        assertThat(raft.drainCommittedEntries()).hasSize(1);
    }

    @Test
    void usesAMembershipOnceAppendedAndReportsItsCommit() {
        becomeLeader();
        acknowledgeLog(SELF, SECOND);
        Membership next = raft.getMembership().withoutMember(THIRD);

        raft.appendOperation(next);
        assertThat(raft.getMembership()).isEqualTo(next);
        assertThat(raft.canChangeMembership()).isFalse();

        acknowledgeLog(SELF, SECOND);
        assertThat(raft.canChangeMembership()).isTrue();
        assertThat(raft.drainCommittedEntries().getLast().cluster().membership())
                .isEqualTo(next);
    }

    @Test
    void survivesTheReplayOfItsOwnRemoval() {
        Membership initial = raft.getMembership();

        appendAsFollower(initial.withoutMember(SELF));
        assertThat(raft.isVoter()).isFalse();

        appendAsFollower(initial);
        assertThat(raft.isVoter()).isTrue();
        assertThat(raft.drainCommittedEntries()).hasSize(2);
    }

    @Test
    void takesItsRoleFromASnapshot() {
        installSnapshot(new Membership(List.of(SECOND, THIRD), List.of(SELF)));

        assertThat(raft.isVoter()).isFalse();
        assertThat(raft.getCommitIndex()).isEqualTo(5);
    }

    /** The snapshot lists this replica as a learner, but entry 7 may have committed on its sync. */
    @Test
    void refusesACandidateThatLacksAnEntryFromBeforeItsDemotionAfterARestart() throws IOException {
        Membership learning = new Membership(List.of(SECOND, THIRD), List.of(SELF));
        Membership voting = learning.withVoter(SELF);
        new SnapshotStore(storage)
                .saveSnapshot(
                        new Snapshot(5, 1, raft.getLog().getCluster().applyOperation(learning), new byte[0], null));
        installSnapshot(learning);
        List.of(voting, DATA, voting.withDemoted(SELF)).forEach(this::appendAsFollower);
        restartNode();

        assertThat(raft.isVoter()).isFalse();
        assertThat(LongStream.of(6, 7)
                        .mapToObj(lastIndex -> raft.handleVoteRequest(
                                        THIRD, new RequestVote(VoteKind.VOTE, 2, lastIndex, 1))
                                .isGranted()))
                .containsExactly(false, true);
    }

    @Test
    void acceptsEntriesOfARequestThatStartsBelowItsCommitIndex() {
        appendAsFollower(DATA);

        assertThat(raft.handleAppend(
                        SECOND, new Append(1, 1, 1, 2, 0, List.of(new Entry(2, 1, DATA), new Entry(3, 1, DATA)))))
                .isEqualTo(new AppendAccepted(1, 3, 0));
        assertThat(raft.getLog().getLastIndex()).isEqualTo(3);
    }

    @Test
    void rejectsAGapAndStoresTheTruncationOfConflictingEntries() throws IOException {
        raft.handleAppend(SECOND, new Append(1, 1, 1, 1, 0, List.of(new Entry(2, 1, DATA), new Entry(3, 1, DATA))));
        assertThat(raft.handleAppend(THIRD, new Append(2, 4, 2, 1, 0, List.of())))
                .isInstanceOf(AppendRejected.class);

        raft.handleAppend(THIRD, new Append(2, 1, 1, 1, 0, List.of(new Entry(2, 2, NEW_TERM))));
        restartNode();

        assertThat(raft.getLog().getLastIndex()).isEqualTo(2);
        assertThat(raft.getLog().getLastTerm()).isEqualTo(2);
    }

    @Test
    void appliesEveryEntryOnceAndLeavesCompactionToUs() {
        for (int count = 0; count < 34; count++) {
            appendAsFollower(DATA);
        }

        assertThat(raft.drainCommittedEntries())
                .extracting(committed -> committed.entry().index())
                .isEqualTo(LongStream.rangeClosed(2, 35).boxed().toList());
        assertThat(raft.getLog().getBaseIndex()).isEqualTo(25);
        assertThat(raft.getLog().getEntry(26).operation()).isEqualTo(DATA);
    }

    @Test
    void refusesAnAppendOfAFollowerBeforeTheCallReturns() {
        assertThatThrownBy(() -> raft.appendOperation(DATA)).hasMessageContaining("refused an entry");
    }

    private void startNode() throws IOException {
        StoredState stored = StoredState.readFrom(storage);
        durableLog = new GroupCommitLog(
                stored.openWriter(storage),
                stored.getHardState(),
                Runnable::run,
                Runnable::run,
                Runnable::run,
                Assertions::fail);
        raft = new RaftCore(stored, durableLog, SNAPSHOT_INTERVAL_ENTRIES, NEW_TERM);
    }

    private void restartNode() throws IOException {
        durableLog.startWrite();
        startNode();
    }

    private boolean isVoteGranted(MemberId candidate, VoteKind kind) {
        return raft.handleVoteRequest(
                        candidate, new RequestVote(kind, 2, raft.getLog().getLastIndex(), 1))
                .isGranted();
    }

    private void becomeLeader() {
        raft.startVote(VoteKind.VOTE);
        raft.countVotes(List.of(SECOND, THIRD));
    }

    private void acknowledgeLog(MemberId... members) {
        for (MemberId member : members) {
            raft.setMatchIndex(member, raft.getLog().getLastIndex());
        }
        raft.advanceCommitIndex();
    }

    private void appendAsFollower(Operation operation) {
        long index = raft.getLog().getLastIndex() + 1;
        raft.handleAppend(SECOND, new Append(1, index - 1, 1, index, 0, List.of(new Entry(index, 1, operation))));
    }

    private void installSnapshot(Membership membership) {
        assertThat(raft.installSnapshot(
                        new Snapshot(5, 1, raft.getLog().getCluster().applyOperation(membership), new byte[0], null)))
                .isTrue();
    }
}
