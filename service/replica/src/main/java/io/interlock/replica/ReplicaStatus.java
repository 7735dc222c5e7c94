package io.interlock.replica;

import io.interlock.replication.ReplicationStatus;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one replica knows about itself, the cluster and the field.
 *
 * @param lastLogIndex the index of the last log entry, which has {@code lastLogTerm} and may not be applied
 * @param ready whether the replica has a quorum, votes, and holds the complete archive
 * @param hasQuorum whether its state is provably recent
 * @param detail why it is not ready, the start-up task that is still running, a warning, or empty
 * @param stateAgeMs an upper bound on the age of its last applied entry, or null if none is known
 * @param verificationMismatchCount the logged decisions that this process checked again with another result
 * @param formatLevel the format level that the cluster writes
 * @param upgradeBlockers the members that keep it below {@code supportedFormatLevel}; complete only on the leader
 */
public record ReplicaStatus(
        String id,
        ReplicationStatus.Role role,
        @Nullable String leaderId,
        long term,
        long incarnation,
        long lastLogTerm,
        long lastLogIndex,
        boolean ready,
        boolean hasQuorum,
        String detail,
        @Nullable Long stateAgeMs,
        long networkVersion,
        long logTimeMs,
        int stationCount,
        int freshStationCount,
        int outstandingPermitCount,
        long verificationMismatchCount,
        List<ReplicationStatus.Member> members,
        int formatLevel,
        int supportedFormatLevel,
        List<String> upgradeBlockers) {}
