package io.interlock.replication.raft;

import io.interlock.replication.model.Entry;
import io.interlock.replication.model.HardState;
import io.interlock.replication.model.MemberId;
import io.interlock.replication.model.Membership;
import io.interlock.replication.model.Operation;
import io.interlock.replication.model.Snapshot;
import io.interlock.replication.peer.ConsensusMessage.Append;
import io.interlock.replication.peer.ConsensusMessage.RequestVote;
import io.interlock.replication.peer.ConsensusMessage.VoteKind;
import io.microraft.MembershipChangeMode;
import io.microraft.RaftEndpoint;
import io.microraft.model.RaftModelFactory;
import io.microraft.model.groupop.UpdateRaftGroupMembersOp;
import io.microraft.model.impl.DefaultRaftModelFactory;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotEntry;
import io.microraft.model.message.RaftMessage;
import io.microraft.persistence.RestoredRaftState;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/** Converts our records to and from the model objects of MicroRaft. */
final class RaftModels {
    static final String GROUP_ID = "interlock";

    private static final RaftModelFactory FACTORY = new DefaultRaftModelFactory();

    private RaftModels() {}

    /**
     * MicroRaft reads the mode of a membership change only to terminate a node that applies its own removal. A member
     * that was removed and added again must survive replaying that entry, so the mode is never {@code REMOVE_MEMBER}.
     */
    static Object toRaftOperation(Operation operation) {
        if (!(operation instanceof Membership membership)) {
            return operation;
        }
        return FACTORY.createUpdateRaftGroupMembersOpBuilder()
                .setMembers(MemberEndpoint.wrapMembers(membership))
                .setVotingMembers(MemberEndpoint.wrapAll(membership.voters()))
                .setEndpoint(new MemberEndpoint(membership.voters().getFirst()))
                .setMode(MembershipChangeMode.ADD_OR_PROMOTE_TO_FOLLOWER)
                .build();
    }

    static Entry toEntry(LogEntry entry) {
        Operation operation = entry.getOperation() instanceof UpdateRaftGroupMembersOp change
                ? toMembership(change.getMembers(), change.getVotingMembers())
                : (Operation) entry.getOperation();
        return new Entry(entry.getIndex(), entry.getTerm(), operation);
    }

    static Membership toMembership(Collection<RaftEndpoint> members, Collection<RaftEndpoint> voters) {
        return new Membership(
                voters.stream().map(MemberEndpoint::unwrapEndpoint).toList(),
                members.stream()
                        .filter(member -> !voters.contains(member))
                        .map(MemberEndpoint::unwrapEndpoint)
                        .toList(),
                members.stream()
                        .filter(member -> ((MemberEndpoint) member).isDemoted())
                        .map(MemberEndpoint::unwrapEndpoint)
                        .toList());
    }

    /** Returns a snapshot without content, which only tells MicroRaft where its log starts. */
    static SnapshotEntry createSnapshotMarker(long index, int term, Membership membership) {
        return FACTORY.createSnapshotEntryBuilder()
                .setIndex(index)
                .setTerm(term)
                .setSnapshotChunks(List.of())
                .setGroupMembersView(toMembersView(membership, index))
                .build();
    }

    /** Uses the snapshot's members as the initial ones: MicroRaft 0.9 fails to restore a role that differs between them. */
    static RestoredRaftState toRestoredState(HardState hardState, Snapshot snapshot, List<Entry> entries) {
        Membership membership = snapshot.cluster().membership();
        return new RestoredRaftState(
                FACTORY.createRaftEndpointPersistentStateBuilder()
                        .setLocalEndpoint(new MemberEndpoint(hardState.self()))
                        .setVoting(membership.voters().contains(hardState.self()))
                        .build(),
                toMembersView(membership, 0),
                FACTORY.createRaftTermPersistentStateBuilder()
                        .setTerm(hardState.term())
                        .setVotedFor(MemberEndpoint.wrapNullable(hardState.votedFor()))
                        .build(),
                createSnapshotMarker(snapshot.index(), snapshot.term(), membership),
                toLogEntries(entries));
    }

    static RaftMessage toRaftMessage(MemberId sender, Append append) {
        return FACTORY.createAppendEntriesRequestBuilder()
                .setGroupId(GROUP_ID)
                .setSender(new MemberEndpoint(sender))
                .setTerm(append.term())
                .setPreviousLogIndex(append.previousIndex())
                .setPreviousLogTerm(append.previousTerm())
                .setCommitIndex(append.commitIndex())
                .setLogEntries(toLogEntries(append.entries()))
                .build();
    }

    static RaftMessage toRaftMessage(MemberId sender, RequestVote request) {
        if (request.kind() == VoteKind.PRE_VOTE) {
            return FACTORY.createPreVoteRequestBuilder()
                    .setGroupId(GROUP_ID)
                    .setSender(new MemberEndpoint(sender))
                    .setTerm(request.term())
                    .setLastLogIndex(request.lastIndex())
                    .setLastLogTerm(request.lastTerm())
                    .build();
        }
        return FACTORY.createVoteRequestBuilder()
                .setGroupId(GROUP_ID)
                .setSender(new MemberEndpoint(sender))
                .setTerm(request.term())
                .setLastLogIndex(request.lastIndex())
                .setLastLogTerm(request.lastTerm())
                .setSticky(request.kind() != VoteKind.TRANSFER)
                .build();
    }

    static RaftMessage createGrantedVote(MemberId voter, int term) {
        return FACTORY.createVoteResponseBuilder()
                .setGroupId(GROUP_ID)
                .setSender(new MemberEndpoint(voter))
                .setTerm(term)
                .setGranted(true)
                .build();
    }

    private static List<LogEntry> toLogEntries(List<Entry> entries) {
        List<LogEntry> logEntries = new ArrayList<>(entries.size());
        for (Entry entry : entries) {
            logEntries.add(FACTORY.createLogEntryBuilder()
                    .setIndex(entry.index())
                    .setTerm(entry.term())
                    .setOperation(toRaftOperation(entry.operation()))
                    .build());
        }
        return logEntries;
    }

    private static RaftGroupMembersView toMembersView(Membership membership, long index) {
        return FACTORY.createRaftGroupMembersViewBuilder()
                .setLogIndex(index)
                .setMembers(MemberEndpoint.wrapMembers(membership))
                .setVotingMembers(MemberEndpoint.wrapAll(membership.voters()))
                .build();
    }
}
