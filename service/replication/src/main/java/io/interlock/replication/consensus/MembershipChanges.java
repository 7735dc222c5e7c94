package io.interlock.replication.consensus;

import io.interlock.replication.ReplicationException;
import io.interlock.replication.model.MemberId;
import io.interlock.replication.model.Membership;
import io.interlock.replication.model.Operation;
import io.interlock.replication.peer.Peer;
import io.interlock.replication.peer.PeerNetwork;
import io.interlock.replication.raft.RaftCore;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The leader's side of membership. Administrators only register and unregister replicas. This class changes the Raft
 * configuration, one member at a time, until it matches the registered replicas and their current disks, so a later
 * leader resumes an interrupted change. It also demotes absent voters; see journal/voter-demotion.md.
 */
final class MembershipChanges {
    private static final Logger LOGGER = LoggerFactory.getLogger(MembershipChanges.class);
    private static final int MAX_REPLICAS = 9;
    private static final int MIN_VOTERS_AFTER_DEMOTION = 3;
    private static final int MAX_PROMOTION_LAG_ENTRIES = 1_000;

    private final RaftCore raft;
    private final PeerNetwork network;
    private final LogShipper shipper;
    private final Absences absences;
    private final Map<MemberId, Long> appendedBootNonces = new HashMap<>();
    private CompletableFuture<Void> pendingRequest = CompletableFuture.completedFuture(null);
    private long pendingRequestIndex;
    private Set<String> registeredIds = Set.of();
    /** The commit index at which this leader first saw {@code registeredIds}. */
    private long registrationIndex;

    MembershipChanges(RaftCore raft, PeerNetwork network, LogShipper shipper, Absences absences) {
        this.absences = absences;
        this.raft = raft;
        this.network = network;
        this.shipper = shipper;
    }

    /** Appends {@code change}, and completes {@code result} when it is committed. */
    void requestChange(Operation.SetAddress change, CompletableFuture<Void> result) {
        if (!pendingRequest.isDone() || !raft.hasCommittedInTerm()) {
            throw new ReplicationException(
                    ReplicationException.Kind.UNAVAILABLE, "an election or another membership change is in progress");
        }
        Set<String> replicaIds = raft.getLog().getCluster().addresses().keySet();
        if (change.address().isEmpty()) {
            if (raft.getLog().getCluster().wasRemoved(change.replicaId())) {
                result.complete(null); // A retry of a removal whose reply was lost.
                return;
            }
            checkRemoval(change.replicaId());
        } else if (replicaIds.size() >= MAX_REPLICAS && !replicaIds.contains(change.replicaId())) {
            throw createInvalidRequest("a cluster is limited to " + MAX_REPLICAS + " replicas");
        }
        raft.appendOperation(change);
        pendingRequest = result;
        pendingRequestIndex = raft.getLog().getLastIndex();
    }

    void onTick() {
        if (raft.getCommitIndex() >= pendingRequestIndex) {
            pendingRequest.complete(null);
        }
        confirmBoots();
        if (raft.canChangeMembership()) {
            appendNextMembership();
        }
    }

    private void appendNextMembership() {
        Membership next = planNextMembership(raft.getMembership());
        if (!next.equals(raft.getMembership())) {
            LOGGER.info(
                    "Changing the membership to voters {} and learners {}{}",
                    next.voters(),
                    next.learners(),
                    next.demoted().isEmpty() ? "" : ", of which " + next.demoted() + " are demoted");
            raft.appendOperation(next);
        }
    }

    void onLeadershipEnd() {
        pendingRequest.completeExceptionally(new ReplicationException(
                ReplicationException.Kind.UNAVAILABLE,
                "the leader changed before the membership change was committed"));
    }

    private void confirmBoots() {
        appendedBootNonces.keySet().retainAll(raft.getMembership().listMembers());
        for (Peer peer : network.listPeers()) {
            MemberId member = peer.getMemberId();
            if (raft.getMembership().contains(member)
                    && !raft.getLog().getCluster().isBootConfirmed(member.replicaId(), peer.getBootNonce())
                    && !Objects.equals(appendedBootNonces.put(member, peer.getBootNonce()), peer.getBootNonce())) {
                raft.appendOperation(new Operation.ConfirmBoot(member.replicaId(), peer.getBootNonce()));
            }
        }
    }

    /** Keeps a replaced voter until its replacement has caught up, so that the cluster is smaller only briefly. */
    private Membership planNextMembership(Membership membership) {
        Set<String> replicaIds = raft.getLog().getCluster().addresses().keySet();
        if (!replicaIds.equals(registeredIds)) {
            registeredIds = replicaIds;
            registrationIndex = raft.getCommitIndex();
        }
        for (MemberId member : membership.listConfiguredMembers()) {
            if (!member.equals(raft.getSelf())
                    && !replicaIds.contains(member.replicaId())
                    && hasMajorities(membership.withoutMember(member), this::hasSyncedRegistration)) {
                return planRemoval(membership, member);
            }
        }
        for (MemberId learner : membership.learners()) {
            Peer peer = network.findMember(learner);
            if (peer == null || !replicaIds.contains(learner.replicaId())) {
                if (!membership.demoted().contains(learner)) {
                    return membership.withoutMember(learner);
                }
            } else if (isTrusted(peer)
                    && raft.getCommitIndex() - shipper.getAcceptedIndex(learner) <= MAX_PROMOTION_LAG_ENTRIES) {
                return membership
                        .findConfiguredMember(learner.replicaId())
                        .filter(replaced -> !replaced.equals(learner))
                        .map(membership::withoutMember)
                        .orElseGet(() -> membership.withVoter(learner));
            }
        }
        for (Peer peer : network.listPeers()) {
            if (replicaIds.contains(peer.getMemberId().replicaId())
                    && !membership.contains(peer.getMemberId())
                    && peer.hasState()
                    && !isReplacedHost(peer)) {
                return membership.withLearner(peer.getMemberId());
            }
        }
        boolean hasPendingRemoval =
                membership.voters().stream().anyMatch(voter -> !replicaIds.contains(voter.replicaId()));
        return hasPendingRemoval ? membership : planDemotion(membership);
    }

    /** Two voters survive no lost disk, so a demoted member votes again first, even if it is still absent. */
    private Membership planRemoval(Membership membership, MemberId member) {
        Membership next = membership.withoutMember(member);
        if (next.voters().size() >= MIN_VOTERS_AFTER_DEMOTION
                || next.demoted().isEmpty()
                || !membership.voters().contains(member)) {
            return next;
        }
        return membership.demoted().stream()
                .map(demoted -> registeredIds.contains(demoted.replicaId())
                        ? membership.withVoter(demoted)
                        : membership.withoutMember(demoted))
                .filter(step -> hasMajorities(step, this::hasSyncedRegistration))
                .findFirst()
                .orElse(next);
    }

    /**
     * The restart of any of a bare majority would leave no quorum that could clear it. With more voters present, a demotion
     * gains nothing, and the absent one could not help in an election after its return.
     */
    private Membership planDemotion(Membership membership) {
        List<MemberId> absentVoters = absences.listAbsentVoters();
        int voterCount = membership.voters().size();
        if (absentVoters.isEmpty()
                || voterCount <= MIN_VOTERS_AFTER_DEMOTION
                || voterCount - absentVoters.size() > Quorums.computeMajoritySize(voterCount)) {
            return membership;
        }
        Membership next = membership.withDemoted(absentVoters.getFirst());
        return hasMajorities(next, shipper::isWorking) ? next : membership;
    }

    /**
     * A disk at another address than the registered one may be that of a replaced host. The exception is a new disk on the
     * host of a member that has moved without registering its address.
     */
    private boolean isReplacedHost(Peer peer) {
        return !network.isAtRegisteredAddress(peer)
                && (peer.getState().hasBeenVoter()
                        || (network.findSharedLocation(peer).isEmpty() && !isFirstHost(peer)));
    }

    /** An id that never was a member has no replaced host, so this replica's seed address for it may differ. */
    private boolean isFirstHost(Peer peer) {
        String replicaId = peer.getMemberId().replicaId();
        return raft.getLastBootNonce(replicaId) == 0
                && raft.getMembership().findConfiguredMember(replicaId).isEmpty()
                && network.isAtSeedAddress(peer);
    }

    /** A disk can fail just before a removal is accepted. The removed replica then votes until the others can commit. */
    private boolean hasSyncedRegistration(MemberId member) {
        return shipper.getAcceptedIndex(member) >= registrationIndex;
    }

    /** Returns whether the members that satisfy {@code isIncluded} can commit under {@code membership}. */
    private static boolean hasMajorities(Membership membership, Predicate<MemberId> isIncluded) {
        return Stream.of(membership.voters(), membership.listConfiguredMembers())
                .allMatch(members ->
                        members.stream().filter(isIncluded).count() >= Quorums.computeMajoritySize(members.size()));
    }

    void checkMember(String replicaId) {
        Set<String> replicaIds = raft.getLog().getCluster().addresses().keySet();
        if (!replicaIds.contains(replicaId)) {
            throw createInvalidRequest("replica " + replicaId + " is not one of the members " + replicaIds);
        }
    }

    private void checkRemoval(String replicaId) {
        checkMember(replicaId);
        if (replicaId.equals(raft.getSelf().replicaId())) {
            throw createInvalidRequest("replica " + replicaId + " is the leader; transfer leadership first");
        }
        List<MemberId> remainingVoters = raft.getMembership().listConfiguredMembers().stream()
                .filter(voter -> !voter.replicaId().equals(replicaId))
                .toList();
        long workingCount = remainingVoters.stream().filter(shipper::isWorking).count();
        if (workingCount < Quorums.computeMajoritySize(remainingVoters.size())) {
            throw createInvalidRequest("without replica " + replicaId + ", only " + workingCount + " of "
                    + remainingVoters.size() + " voters would be working, which is no majority");
        }
    }

    private static boolean isTrusted(Peer peer) {
        return peer.isResponsive() && !peer.getState().isSuspect();
    }

    private static ReplicationException createInvalidRequest(String message) {
        return new ReplicationException(ReplicationException.Kind.INVALID_REQUEST, message);
    }
}
