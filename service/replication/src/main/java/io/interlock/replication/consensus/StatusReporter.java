package io.interlock.replication.consensus;

import io.interlock.replication.ReplicationStatus;
import io.interlock.replication.model.ClusterState;
import io.interlock.replication.model.MemberId;
import io.interlock.replication.model.Membership;
import io.interlock.replication.peer.Peer;
import io.interlock.replication.peer.PeerNetwork;
import io.interlock.replication.raft.RaftCore;
import io.interlock.replication.storage.GroupCommitLog;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Derives the {@link ReplicationStatus} of a running replica. */
record StatusReporter(
        RaftCore raft,
        GroupCommitLog durableLog,
        PeerNetwork network,
        Quorums quorums,
        ApplicationDriver application,
        SnapshotTransfers snapshots,
        BooleanSupplier isStorageFull,
        BooleanSupplier hasAppliedBoot) {
    private static final int MAX_READY_LAG_ENTRIES = 10_000;

    ReplicationStatus createStatus(@Nullable Leadership leadership) {
        MemberId leader = raft.getLeader();
        String unreadiness = explainUnreadiness();
        return new ReplicationStatus(
                raft.getSelf().replicaId(),
                durableLog.getHardState().incarnation(),
                getRole(),
                raft.getTerm(),
                leader == null ? null : leader.replicaId(),
                unreadiness.isEmpty(),
                Stream.of(
                                unreadiness.isEmpty() ? describeMembershipChange() : unreadiness,
                                network.describeIncarnationMismatches())
                        .filter(detail -> !detail.isEmpty())
                        .collect(Collectors.joining("; ")),
                raft.getLog().getLastTerm(),
                raft.getLog().getLastIndex(),
                raft.getCommitIndex(),
                application.getAppliedIndex(),
                snapshots.getStoredIndex(),
                listMembers(leadership, unreadiness.isEmpty()));
    }

    private ReplicationStatus.Role getRole() {
        if (raft.isLeader()) {
            return ReplicationStatus.Role.LEADER;
        }
        if (!raft.isVoter()) {
            return ReplicationStatus.Role.LEARNER;
        }
        if (quorums.isSelfSuspect()) {
            return ReplicationStatus.Role.SUSPECT;
        }
        return raft.isCandidate() ? ReplicationStatus.Role.CANDIDATE : ReplicationStatus.Role.FOLLOWER;
    }

    private String explainUnreadiness() {
        MemberId leader = raft.getLeader();
        if (raft.getLog().getLastIndex() == 0) {
            return "the disk is empty; waiting for a leader to add this replica";
        }
        if (!raft.getLog().getCluster().addresses().containsKey(raft.getSelf().replicaId())) {
            return "this replica is not a member of the cluster";
        }
        if (isStorageFull.getAsBoolean()) {
            return "the disk is full, so this replica accepts no entries";
        }
        if (application.isInstalling()) {
            return "installing a snapshot";
        }
        if (leader == null) {
            return explainMissingLeader();
        }
        if (quorums.isSelfSuspect()
                || !raft.getLog().getCluster().membership().voters().contains(raft.getSelf())) {
            return "catching up before it votes";
        }
        Peer leaderPeer = network.findMember(leader);
        long commitIndex = leaderPeer == null
                ? raft.getCommitIndex()
                : leaderPeer.getState().commitIndex();
        long lagEntries = commitIndex - application.getAppliedIndex();
        return lagEntries > MAX_READY_LAG_ENTRIES || !hasAppliedBoot.getAsBoolean()
                ? lagEntries + " committed entries are not applied yet"
                : "";
    }

    /** Returns an empty text once the committed voters and absent demoted members are the registered replicas with their current disks. */
    private String describeMembershipChange() {
        ClusterState cluster = raft.getLog().getCluster();
        Membership membership = cluster.membership();
        Set<String> changingIds = new TreeSet<>(cluster.addresses().keySet());
        for (MemberId voter : membership.listConfiguredMembers()) {
            if (!changingIds.remove(voter.replicaId()) || quorums.hasNewDisk(voter)) {
                changingIds.add(voter.replicaId());
            }
        }
        raft.getMembership().learners().stream()
                .filter(learner ->
                        !raft.getMembership().demoted().contains(learner) || network.findMember(learner) != null)
                .forEach(learner -> changingIds.add(learner.replicaId()));
        return changingIds.isEmpty()
                ? ""
                : "the membership change of " + changingIds + " is not complete"
                        + describeUnregisteredHosts("run `interlock cluster add`");
    }

    /** Returns a suffix with {@code remedy} if a registered id is connected from another host, or else an empty text. */
    private String describeUnregisteredHosts(String remedy) {
        List<String> replicaIds = network.listPeers().stream()
                .filter(peer ->
                        network.isUnregisteredHost(peer) || (raft.getLeader() == null && quorums.hasMemberMoved(peer)))
                .map(peer -> peer.getMemberId().replicaId())
                .filter(raft.getLog().getCluster().addresses()::containsKey)
                .toList();
        return replicaIds.isEmpty()
                ? ""
                : "; " + replicaIds
                        + " connected from an unregistered address, or one that its member has left: stop a replaced host, and for a new one "
                        + remedy;
    }

    private String explainMissingLeader() {
        if (quorums.isQuorum(Peer::isResponsive)) {
            int memberCount = raft.getMembership().listConfiguredMembers().size();
            return quorums.canReachConfiguredMajority()
                    ? "no leader is known"
                    : "no quorum: of " + memberCount + " replicas, " + Quorums.computeMajoritySize(memberCount)
                            + " must be reachable";
        }
        int voterCount = raft.getMembership().voters().size();
        List<String> witnessIds =
                quorums.listWitnesses().stream().map(MemberId::replicaId).toList();
        return "no quorum: of " + voterCount + " voters, " + Quorums.computeMajoritySize(voterCount)
                + " must be reachable and not suspect, or " + Quorums.computeRecoverySize(voterCount)
                + " must be reachable" + (witnessIds.isEmpty() ? "" : " together with the learners " + witnessIds)
                + describeUnregisteredHosts("run `interlock recover --replace-host` there, and restart it");
    }

    private List<ReplicationStatus.Member> listMembers(@Nullable Leadership leadership, boolean isSelfReady) {
        List<ReplicationStatus.Member> members = new ArrayList<>();
        raft.getRegisteredAddresses().forEach((replicaId, address) -> {
            MemberId member = findMemberId(replicaId);
            long lagEntries = leadership == null
                    ? 0
                    : Math.max(
                            0, raft.getCommitIndex() - leadership.getShipper().getAcceptedIndex(member));
            Peer peer = network.findMember(member);
            boolean isReady = member.equals(raft.getSelf())
                    ? isSelfReady
                    : peer != null && peer.isResponsive() && peer.getState().isReady();
            members.add(new ReplicationStatus.Member(
                    replicaId,
                    address,
                    raft.getMembership().voters().contains(member),
                    lagEntries,
                    network.isLogOnly(replicaId),
                    isReady));
        });
        return List.copyOf(members);
    }

    /** Returns the member as which {@code replicaId} runs, or last ran. */
    private MemberId findMemberId(String replicaId) {
        if (replicaId.equals(raft.getSelf().replicaId())) {
            return raft.getSelf();
        }
        Peer peer = network.findReplica(replicaId);
        return peer != null
                ? peer.getMemberId()
                : raft.getMembership()
                        .findConfiguredMember(replicaId)
                        .orElseGet(() -> new MemberId(replicaId, MemberId.INITIAL_DISK_ID));
    }
}
