package io.interlock.replication.consensus;

import io.interlock.replication.peer.ConsensusMessage.EarlyVote;
import io.interlock.replication.peer.ConsensusMessage.RequestVote;
import io.interlock.replication.peer.ConsensusMessage.VoteKind;
import io.interlock.replication.peer.Peer;
import io.interlock.replication.raft.RaftCore;
import io.interlock.replication.storage.GroupCommitLog;
import org.jspecify.annotations.Nullable;

/**
 * Follows a granted pre-vote with the real vote. Two of three voters are a majority that has lost the leader, so nothing
 * remains to be asked. More voters could split their votes.
 */
final class EarlyVoter {
    private final RaftCore raft;
    private final GroupCommitLog durableLog;
    private final Quorums quorums;
    private @Nullable EarlyVote unsentVote;

    EarlyVoter(RaftCore raft, GroupCommitLog durableLog, Quorums quorums) {
        this.raft = raft;
        this.durableLog = durableLog;
        this.quorums = quorums;
    }

    /** Call it after granting {@code preVote} in the first election since the loss of the leader. */
    void voteIfAllowed(Peer candidate, RequestVote preVote) {
        boolean isAllowed = raft.getMembership().voters().size() == 3
                && raft.getMembershipIndex() <= raft.getCommitIndex()
                && raft.isVoter()
                && preVote.term() == raft.getTerm() + 1
                && candidate.getState().supportsFastTakeover()
                && quorums.isTrustedMajority(candidate::equals);
        RequestVote request = new RequestVote(VoteKind.VOTE, preVote.term(), preVote.lastIndex(), preVote.lastTerm());
        if (isAllowed
                && raft.handleVoteRequest(candidate.getMemberId(), request).isGranted()) {
            EarlyVote vote = new EarlyVote(request.term(), raft.getMinCandidatePosition());
            unsentVote = vote;
            durableLog.runWhenDurable(() -> {
                unsentVote = null;
                candidate.sendMessage(vote);
            });
        }
    }

    /** Returns the term for heartbeats. One that overtook the vote would make its candidate a follower in that term. */
    int getAnnouncedTerm() {
        int term = raft.getTerm();
        return unsentVote != null && unsentVote.term() == term && raft.getLeader() == null ? term - 1 : term;
    }
}
