package io.interlock.replica.peer;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.interlock.core.format.FormatLevel;
import io.interlock.replication.ReplicationStatus;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The {@link FormatLevel} that each peer stated in its last message. Thread-safe. */
public final class PeerLevels {
    /** Followers probe the leader ten times in this period. A silent one may have been replaced by older software. */
    private static final long MAX_AGE_NS = SECONDS.toNanos(1);

    private final Map<String, Sample> sampleByReplica = new ConcurrentHashMap<>();

    private record Sample(int level, long receivedNs) {}

    public void recordLevel(String replicaId, int level, long nowNs) {
        sampleByReplica.put(replicaId, new Sample(level, nowNs));
    }

    /** Returns the members, learners included, that run older software or, on the leader, are silent. */
    public List<String> listUpgradeBlockers(ReplicationStatus status, long nowNs) {
        return status.members().stream()
                .map(ReplicationStatus.Member::replicaId)
                .filter(id -> !id.equals(status.replicaId()))
                .filter(id -> {
                    Sample sample = sampleByReplica.get(id);
                    return (sample == null || nowNs - sample.receivedNs() > MAX_AGE_NS)
                            ? status.role() == ReplicationStatus.Role.LEADER
                            : sample.level() < FormatLevel.NEWEST;
                })
                .toList();
    }

    /** Returns whether {@code replicaId} has sent a message at or after {@code sinceNs}. */
    public boolean hasMessageSince(String replicaId, long sinceNs) {
        Sample sample = sampleByReplica.get(replicaId);
        return sample != null && sample.receivedNs() - sinceNs >= 0;
    }

    /** Returns whether {@code status} is that of a leader whose members all support {@link FormatLevel#NEWEST}. */
    public boolean canUpgrade(ReplicationStatus status, long nowNs) {
        return status.role() == ReplicationStatus.Role.LEADER
                && listUpgradeBlockers(status, nowNs).isEmpty();
    }
}
