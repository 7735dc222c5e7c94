package io.interlock.replication.consensus;

import io.interlock.replication.model.BootNonces;
import io.interlock.replication.model.LogPosition;
import io.interlock.replication.model.MemberId;
import io.interlock.replication.model.Membership;
import io.interlock.replication.peer.ConsensusMessage.PeerState;
import io.interlock.replication.peer.Peer;
import io.interlock.replication.peer.PeerNetwork;
import io.interlock.replication.raft.RaftCore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/**
 * Decides whose votes and acknowledgements count. A restarted replica is suspect, because its disk may have been rolled
 * back, until its log has a committed entry with its boot nonce. A quorum is therefore either
 *
 * <ul>
 *   <li>a normal Raft quorum of voters that are not suspect, or
 *   <li>a recovery quorum: so many voters, suspect or not, that it shares two with every earlier quorum. One bad disk
 *       then cannot hide a commit or a vote.
 * </ul>
 *
 * <p>Two voters share only one with a majority of three, so their recovery quorum also includes the learners, of which one
 * may have been promoted. The argument is in {@code journal/membership-changes.md}.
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

    boolean isLogOnly(MemberId member) {
        return network.isLogOnly(member.replicaId());
    }

    void confirmSelf() {
        isSelfSuspect = false;
    }

    /** Returns the number of voters that a recovery quorum needs now. It needs one less if the one bad disk is known. */
    int getRecoverySize() {
        List<MemberId> voters = raft.getMembership().voters();
        int size = computeRecoverySize(voters.size());
        for (MemberId voter : voters) {
            if (hasBadDisk(voter)) {
                return Math.max(size - 1, computeMajoritySize(voters.size()));
            }
        }
        return size;
    }

    /** Returns the learners that a recovery quorum must include. */
    List<MemberId> listWitnesses() {
        Membership membership = raft.getMembership();
        return membership.voters().size() == 2
                ? membership.learners().stream()
                        .filter(learner -> !hasBadDisk(learner))
                        .toList()
                : List.of();
    }

    /** Returns whether this replica and the connected members that satisfy {@code isIncluded} are a quorum. */
    boolean isQuorum(Predicate<Peer> isIncluded) {
        return isTrustedMajority(isIncluded)
                || (1 + countOtherVoters(isIncluded) >= getRecoverySize()
                        && listWitnesses().stream()
                                .map(network::findMember)
                                .allMatch(peer -> peer != null && isIncluded.test(peer)));
    }

    /** As {@link #isQuorum}, but without any suspect replica. */
    boolean isTrustedMajority(Predicate<Peer> isIncluded) {
        int trustedCount = (isSelfSuspect ? 0 : 1)
                + countOtherVoters(peer -> !peer.getState().isSuspect() && isIncluded.test(peer));
        return trustedCount >= computeMajoritySize(raft.getMembership().voters().size());
    }

    /** Returns whether a commit could get enough syncs from this replica and the responsive members, suspect or not. */
    boolean canReachConfiguredMajority() {
        List<MemberId> members = raft.getMembership().listConfiguredMembers();
        return raft.getMembership().demoted().isEmpty()
                || 1
                                + listConnectedPeers(members).stream()
                                        .filter(Peer::isResponsive)
                                        .count()
                        >= computeMajoritySize(members.size());
    }

    /**
     * Returns the highest index that a majority of the configured members has synced. A demotion thus never lowers the number
     * of disks that hold a commit. A suspect member counts: its acknowledgement covers the whole log up to that index.
     */
    long findConfiguredMajorityIndex(ToLongFunction<MemberId> indexGetter) {
        List<MemberId> members = raft.getMembership().listConfiguredMembers();
        return findSharedIndex(members, computeMajoritySize(members.size()), indexGetter);
    }

    /** Returns the highest index that a majority without a suspect replica has reached, and one of the configured members, or 0. This replica must be a voter. */
    long findTrustedMajorityIndex(long ownIndex, ToLongFunction<Peer> indexGetter) {
        List<MemberId> voters = raft.getMembership().voters();
        ToLongFunction<MemberId> trustedIndexGetter = member -> {
            if (member.equals(raft.getSelf())) {
                return isSelfSuspect ? 0 : ownIndex;
            }
            Peer peer = network.findMember(member);
            return peer == null || peer.getState().isSuspect() ? 0 : indexGetter.applyAsLong(peer);
        };
        return Math.min(
                findSharedIndex(voters, computeMajoritySize(voters.size()), trustedIndexGetter),
                findConfiguredMajorityIndex(trustedIndexGetter));
    }

    /** Returns the highest index that {@code voterCount} of {@code voters} have reached. */
    static long findSharedIndex(List<MemberId> voters, int voterCount, ToLongFunction<MemberId> indexGetter) {
        long[] indexes = new long[voters.size()];
        Arrays.setAll(indexes, i -> indexGetter.applyAsLong(voters.get(i)));
        Arrays.sort(indexes);
        return indexes[indexes.length - voterCount];
    }

    List<Peer> listConnectedVoters() {
        return listConnectedPeers(raft.getMembership().voters());
    }

    /** Returns the peers whose votes a candidate may need. */
    List<Peer> listConnectedVotersAndWitnesses() {
        List<Peer> peers = listConnectedVoters();
        peers.addAll(listConnectedPeers(listWitnesses()));
        return peers;
    }

    /** Returns whether the replica of {@code member} is connected with a different disk. */
    boolean hasNewDisk(MemberId member) {
        Peer peer = network.findReplica(member.replicaId());
        return peer != null && !peer.getMemberId().equals(member);
    }

    /**
     * Returns whether a replica that is no voter here, and so refuses no vote, has entries beyond {@code lastPosition}.
     * After a rollback, the configuration here can lack the actual voters.
     */
    boolean isNonVoterAheadOf(LogPosition lastPosition) {
        return network.listPeers().stream()
                .anyMatch(peer -> !raft.getMembership().voters().contains(peer.getMemberId())
                        && peer.isResponsive()
                        && peer.getState().isAheadOf(lastPosition));
    }

    /**
     * Returns whether {@code member} is connected with a disk that has never voted, or with an earlier one. A different
     * disk that has voted and is ahead of this log is a good one, which a rolled-back or removed replica does not know.
     */
    private boolean hasBadDisk(MemberId member) {
        Peer peer = network.findReplica(member.replicaId());
        if (peer == null || !hasNewDisk(member) || !peer.hasState()) {
            return false;
        }
        PeerState state = peer.getState();
        // A replaced host proves nothing about the disk of its successor.
        String removedAddress = raft.getLog().getCluster().removedAddresses().get(member.replicaId());
        // A member counts on another host only once a quorum has stored the nonce of its start there.
        boolean isOnLastHost = network.findSharedLocation(peer)
                .filter(location -> location.bootNonce() == raft.getLastBootNonce(member.replicaId()))
                .isPresent();
        if (!(network.isAtRegisteredAddress(peer) || network.isAtAddress(peer, removedAddress) || isOnLastHost)
                || hasMemberMoved(peer)) {
            return false;
        }
        // An earlier disk that is a learner again can have uncommitted entries that no voter has synced.
        return !state.hasBeenVoter() || !state.isAheadOf(raft.getLog().getLastPosition());
    }

    /** Returns whether the member with the id of {@code peer} last started at another address, registered or not. */
    boolean hasMemberMoved(Peer peer) {
        return !peer.replacesHost()
                && !raft.getMembership().contains(peer.getMemberId())
                && BootNonces.haveDifferentAddresses(
                        peer.getBootNonce(),
                        raft.getLastBootNonce(peer.getMemberId().replicaId()));
    }

    private List<Peer> listConnectedPeers(List<MemberId> members) {
        List<Peer> peers = new ArrayList<>();
        for (MemberId member : members) {
            Peer peer = network.findMember(member);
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
