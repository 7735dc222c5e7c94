package io.interlock.replica.warmup;

import io.interlock.replication.LogListener;
import io.interlock.replication.ReplicatedLog;
import io.interlock.replication.ReplicationException;
import io.interlock.replication.ReplicationStatus;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** One end of an in-memory log that commits every append at once on both ends. */
final class LoopbackLog implements ReplicatedLog {
    static final long TERM = 1;
    static final long INCARNATION = 1;
    static final String LEADER_ID = "leader";

    private final String replicaId;
    private final Executor loop;
    private final Map<String, LogListener> listenerByReplica;

    LoopbackLog(String replicaId, Executor loop, Map<String, LogListener> listenerByReplica) {
        this.replicaId = replicaId;
        this.loop = loop;
        this.listenerByReplica = listenerByReplica;
    }

    @Override
    public void start(LogListener listener) {
        listenerByReplica.put(replicaId, listener);
    }

    @Override
    public void append(long term, byte[] payload) {
        listenerByReplica.values().forEach(listener -> loop.execute(() -> listener.onCommit(0, term, payload)));
    }

    @Override
    public CompletableFuture<Void> awaitReadBarrier() {
        return CompletableFuture.completedFuture(null);
    }

    @Override
    public void sendMessage(String receiverId, byte[] payload) {
        loop.execute(
                () -> Objects.requireNonNull(listenerByReplica.get(receiverId)).onMessage(replicaId, payload));
    }

    @Override
    public ReplicationStatus getStatus() {
        ReplicationStatus.Role role =
                replicaId.equals(LEADER_ID) ? ReplicationStatus.Role.LEADER : ReplicationStatus.Role.FOLLOWER;
        return new ReplicationStatus(replicaId, INCARNATION, role, TERM, LEADER_ID, true, "", 0, 0, 0, 0, List.of());
    }

    @Override
    public CompletableFuture<Void> addMember(String memberId, String address) {
        return refuseChange();
    }

    @Override
    public CompletableFuture<Void> removeMember(String memberId) {
        return refuseChange();
    }

    @Override
    public CompletableFuture<Void> transferLeadershipTo(@Nullable String successorId) {
        return refuseChange();
    }

    @Override
    public CompletableFuture<Void> stop() {
        return CompletableFuture.completedFuture(null);
    }

    private static CompletableFuture<Void> refuseChange() {
        return CompletableFuture.failedFuture(
                new ReplicationException(ReplicationException.Kind.INVALID_REQUEST, "A loopback log has fixed roles"));
    }
}
