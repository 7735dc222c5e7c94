package io.interlock.replication;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The application behind a {@link ReplicatedLog}. All calls run in order on the application loop. An exception or a
 * failed future stops the replica through {@link #onFatalError}.
 */
public interface LogListener {
    /** Delivers a committed entry. Indexes increase but are not consecutive, because internal entries are skipped. */
    void onCommit(long index, long term, byte[] payload);

    /** Reports a new term or leader, null if unknown. Any earlier leadership of this replica has ended. */
    void onLeaderChange(long term, @Nullable String leaderId);

    /**
     * Reports that this replica leads {@code term} and has delivered its whole log, so that it may append. No entry of
     * {@code term} need be committed yet.
     */
    void onLeaderReady(long term);

    /** Reports an election that this replica has won, or has caused by its handover. Only one replica reports each. */
    default void onElection(ElectionCause cause) {}

    /** Returns whether the entries since the last snapshot are slow to replay, so that one is due early. */
    default boolean isSnapshotRequested() {
        return false;
    }

    /**
     * Captures the state after all entries delivered so far, and serializes it in the background. The log is compacted
     * up to {@code index} only after the future completes, on any thread. At most one snapshot is in progress.
     */
    CompletableFuture<byte[]> takeSnapshot(long index);

    /**
     * Replaces the state with a snapshot, from the local disk at start or from a peer. Until the future completes, on
     * any thread, no entry is delivered and the replica is not ready; messages and leader changes are still delivered.
     */
    CompletableFuture<Void> installSnapshot(long index, byte[] snapshot);

    /** Delivers a message of {@link ReplicatedLog#sendMessage}. */
    void onMessage(String senderId, byte[] payload);

    /** Reports that the replica has stopped and that the process should exit. No call follows. */
    void onFatalError(String message, Throwable cause);
}
