package io.interlock.replication;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One replica's view of a replicated log of opaque entries. Call its methods on the application loop; futures
 * complete there too, and fail with {@link ReplicationException}. No method blocks.
 */
public interface ReplicatedLog {
    /** The maximum size of an entry or an application message. */
    int MAX_PAYLOAD_BYTES = 256 << 20;

    /** Recovers the stored state and joins the cluster. A failure is reported to {@link LogListener#onFatalError}. */
    void start(LogListener listener);

    /**
     * Appends {@code payload} if this replica still leads {@code term}, and discards it otherwise. The entries of one
     * term that commit are always a gap-free prefix of those appended. Each entry either reaches
     * {@link LogListener#onCommit} or is followed by {@link LogListener#onLeaderChange}, after which its outcome is
     * unknown. A large entry delays the entries behind it for the duration of its transfer. The caller must bound its
     * uncommitted entries: a leader whose backlog exceeds twice {@link #MAX_PAYLOAD_BYTES} steps down. Thread-safe.
     */
    void append(long term, byte[] payload);

    /**
     * Returns a future that completes once {@link LogListener#onCommit} has run here for every entry that was committed
     * anywhere before this call. Works on leaders and followers.
     */
    CompletableFuture<Void> awaitReadBarrier();

    /**
     * Sends {@code payload} to {@link LogListener#onMessage} of another replica, at most once. It is lost if the
     * replica is unreachable. Messages up to 64 KiB keep their order; larger ones use a separate connection.
     * Thread-safe.
     */
    void sendMessage(String replicaId, byte[] payload);

    /** Returns a count that grows with each 64 KiB that arrive of a larger message. Thread-safe. */
    long getReceivedChunkCount();

    /** Returns a recent status. Thread-safe. */
    ReplicationStatus getStatus();

    /**
     * Adds a replica that runs at {@code address} with an empty disk, or moves an existing {@code replicaId} to
     * {@code address}. Leader only. Completes when the change is committed; the replica becomes a voter by itself once
     * it has caught up. A member that returns with an empty disk at its old address needs no call.
     */
    CompletableFuture<Void> addMember(String replicaId, String address);

    /** Removes {@code replicaId}, which must not be the leader. Leader only. */
    CompletableFuture<Void> removeMember(String replicaId);

    /** Transfers leadership to the most up-to-date ready voter. Completes at once on a replica that does not lead. */
    default CompletableFuture<Void> transferLeadership() {
        return transferLeadershipTo(null);
    }

    /** As {@link #transferLeadership}, but only to {@code replicaId} unless that is null. */
    CompletableFuture<Void> transferLeadershipTo(@Nullable String replicaId);

    /** Stops the replica and releases its storage. Thread-safe; the future completes on any thread. */
    CompletableFuture<Void> stop();

    /**
     * While {@code isExtended}, this replica waits longer for a silent leader. When a whole cluster starts, the leader's
     * collector pauses can exceed the normal timeout. Thread-safe.
     */
    void setLeaderTimeoutExtended(boolean isExtended);

    /**
     * Lets this replica, as the leader, demote voters that have been absent for the positive {@code delay}. Release 4.0.0
     * cannot read such an entry, so every member must run a later one. Thread-safe.
     */
    void enableDemotion(Duration delay);

    /** While {@code isFull}, this replica accepts no entries from a leader, but still votes and sends its own. Thread-safe. */
    void setStorageFull(boolean isFull);
}
