package io.interlock.replication.consensus;

import io.interlock.replication.peer.ConsensusMessage.AppendAccepted;
import io.interlock.replication.peer.Peer;
import io.interlock.replication.raft.RaftCore;
import io.interlock.replication.storage.GroupCommitLog;
import java.util.HashMap;
import java.util.Map;

/**
 * Lets a follower commit without its leader. Every voter, the leader included, tells the followers how far it has synced
 * the leader's log. A follower applies the leader's rule to that: an entry is committed once a majority has acknowledged
 * it in the entry's own term, on open sessions. Recovery quorums and changing configurations are left to the leader.
 */
final class FollowerCommit {
    private static final AppendAccepted NO_ACKNOWLEDGEMENT = new AppendAccepted(0, 0, 0);

    private final RaftCore raft;
    private final GroupCommitLog durableLog;
    private final Quorums quorums;
    private final Map<Peer, AppendAccepted> acknowledgementByPeer = new HashMap<>();

    /** How far this log equals that of a leader, whether it is synced or not. */
    private AppendAccepted match = NO_ACKNOWLEDGEMENT;

    private AppendAccepted ownAcknowledgement = NO_ACKNOWLEDGEMENT;
    private boolean hasNewMatch;

    FollowerCommit(RaftCore raft, GroupCommitLog durableLog, Quorums quorums) {
        this.raft = raft;
        this.durableLog = durableLog;
        this.quorums = quorums;
    }

    /** Records that this log equals, up to {@code lastIndex}, that of the leader of {@code term}, whose reads allow for it. */
    void recordMatch(int term, long lastIndex) {
        if (term > match.term() || lastIndex > match.lastIndex()) {
            match = new AppendAccepted(term, lastIndex, 0);
            hasNewMatch = true;
        }
    }

    /** Sends one acknowledgement for all matches since the last call, once they are durable. */
    void flush() {
        if (hasNewMatch) {
            hasNewMatch = false;
            AppendAccepted acknowledgement = match;
            durableLog.runWhenDurable(() -> broadcastAcknowledgement(acknowledgement));
        }
    }

    void onAccepted(Peer peer, AppendAccepted accepted) {
        acknowledgementByPeer.put(peer, accepted);
        advanceCommitIndex();
    }

    void onPeerClose(Peer peer) {
        acknowledgementByPeer.remove(peer);
    }

    private void broadcastAcknowledgement(AppendAccepted acknowledgement) {
        ownAcknowledgement = acknowledgement;
        for (Peer voter : quorums.listConnectedVoters()) {
            if (voter.getState().supportsFastTakeover() && !voter.getMemberId().equals(raft.getLeader())) {
                voter.sendMessage(acknowledgement);
            }
        }
        advanceCommitIndex();
    }

    /**
     * The term of the acknowledgements may have ended: the last ones of a failed leader arrive during the election.
     * MicroRaft lets no candidate commit, so the winner calls this again.
     */
    void advanceCommitIndex() {
        boolean isOwnTerm = raft.isLeader() && match.term() == raft.getTerm();
        if (isOwnTerm || raft.isCandidate() || !raft.isVoter() || raft.getMembershipIndex() > raft.getCommitIndex()) {
            return;
        }
        long index = Math.min(
                Math.min(match.lastIndex(), raft.getLog().getLastIndex()),
                quorums.findTrustedMajorityIndex(
                        getMatchIndex(ownAcknowledgement),
                        peer -> getMatchIndex(acknowledgementByPeer.getOrDefault(peer, NO_ACKNOWLEDGEMENT))));
        if (index > raft.getCommitIndex() && raft.getLog().getTermAt(index) == match.term()) {
            raft.commitEntries(index);
        }
    }

    private long getMatchIndex(AppendAccepted acknowledgement) {
        return acknowledgement.term() == match.term() ? acknowledgement.lastIndex() : 0;
    }
}
