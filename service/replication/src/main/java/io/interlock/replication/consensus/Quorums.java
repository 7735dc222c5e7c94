package io.interlock.replication.consensus;

import io.interlock.replication.model.MemberId;
import io.interlock.replication.peer.Peer;
import io.interlock.replication.peer.PeerNetwork;
import io.interlock.replication.raft.RaftCore;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * Decides whose votes and acknowledgements count. A restarted replica is suspect, because its disk may have been rolled
 * back, until it has applied an entry with its boot nonce. A quorum is therefore either
 *
 * <ul>
 *   <li>a normal Raft quorum of voters that are not suspect, or
 *   <li>a recovery quorum: so many voters, suspect or not, that it shares two with every earlier quorum. One bad disk
 *       then cannot hide a commit or a vote.
 * </ul>
 */
final class Quorums {
    private final RaftCore raft;
    private final PeerNetwork network;
    private boolean isSelfSuspect = true;

    Quorums(RaftCore raft, PeerNetwork network) {
        this.raft = raft;
        this.network = network;
    }

    /** Returns 3 of 3 and 4 of 5: enough to share two voters with a majority, even of a cluster one voter larger. */
    static int computeRecoverySize(int voterCount) {
        return Math.min(voterCount, computeMajoritySize(voterCount) + 1);
    }

    static int computeMajoritySize(int voterCount) {
        return voterCount / 2 + 1;
    }

    boolean isSelfSuspect() {
        return isSelfSuspect;
    }

    void confirmSelf() {
        isSelfSuspect = false;
    }

    /** Returns the number of voters that a recovery quorum needs now. One that is back with a new disk is the bad disk. */
    int getRecoverySize() {
        List<MemberId> voters = raft.getMembership().voters();
        int size = computeRecoverySize(voters.size());
        for (MemberId voter : voters) {
            Peer peer = network.findReplica(voter.replicaId());
            if (peer != null && !peer.getMemberId().equals(voter)) {
                return Math.max(size - 1, computeMajoritySize(voters.size()));
            }
        }
        return size;
    }

    /** Returns whether this replica and the connected voters that satisfy {@code isIncluded} are a quorum. */
    boolean isQuorum(Predicate<Peer> isIncluded) {
        return isTrustedMajority(isIncluded) || 1 + countOtherVoters(isIncluded) >= getRecoverySize();
    }

    /** As {@link #isQuorum}, but without any suspect replica. */
    boolean isTrustedMajority(Predicate<Peer> isIncluded) {
        int trustedCount = (isSelfSuspect ? 0 : 1)
                + countOtherVoters(peer -> !peer.getState().isSuspect() && isIncluded.test(peer));
        return trustedCount >= computeMajoritySize(raft.getMembership().voters().size());
    }

    List<Peer> listConnectedVoters() {
        List<Peer> peers = new ArrayList<>();
        for (MemberId voter : raft.getMembership().voters()) {
            Peer peer = network.findMember(voter);
            if (peer != null) {
                peers.add(peer);
            }
        }
        return peers;
    }

    private int countOtherVoters(Predicate<Peer> isIncluded) {
        return (int) listConnectedVoters().stream().filter(isIncluded).count();
    }
}
