package io.interlock.replication;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one replica knows about itself and the cluster.
 *
 * @param incarnation the value given at bootstrap, restore or forced recovery; 0 until an empty replica has joined
 * @param isReady whether the replica is a voter, is not suspect, knows a leader and has caught up
 * @param detail why the replica is not ready, or else which membership change is not complete, or empty
 * @param appliedIndex the index up to which the application has processed the log
 */
public record ReplicationStatus(
        String replicaId,
        long incarnation,
        Role role,
        long term,
        @Nullable String leaderId,
        boolean isReady,
        String detail,
        long lastTerm,
        long lastIndex,
        long commitIndex,
        long appliedIndex,
        long snapshotIndex,
        List<Member> members) {

    /** Returns whether this replica is a voter that is not suspect, and knows no leader at present. */
    public boolean isElecting() {
        return leaderId == null && (role == Role.FOLLOWER || role == Role.CANDIDATE);
    }

    /** Returns the other members that have a state. */
    public List<String> listFullPeerIds() {
        return members.stream()
                .filter(member -> !member.isLogOnly() && !member.replicaId().equals(replicaId))
                .map(Member::replicaId)
                .toList();
    }

    /** The part that a replica plays in consensus. */
    public enum Role {
        LEADER,
        FOLLOWER,
        CANDIDATE,
        /** Copies the log but is not a voter yet. */
        LEARNER,
        /** Has restarted, and does not vote until the cluster has confirmed that its log is complete. */
        SUSPECT,
        STOPPED
    }

    /**
     * A member of the cluster.
     *
     * @param lagEntries the committed entries that the member has not acknowledged; known on the leader, 0 elsewhere
     * @param isLogOnly false if the member has not been connected since this replica started
     * @param isReady whether the member is connected, votes, has caught up and accepts entries
     */
    public record Member(
            String replicaId, String address, boolean isVoter, long lagEntries, boolean isLogOnly, boolean isReady) {}
}
