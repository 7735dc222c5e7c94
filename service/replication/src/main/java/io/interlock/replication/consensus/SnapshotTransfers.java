package io.interlock.replication.consensus;

import io.interlock.replication.model.ChunkedPayload;
import io.interlock.replication.model.Snapshot;
import io.interlock.replication.peer.PayloadKind;
import io.interlock.replication.peer.Peer;
import io.interlock.replication.storage.LogWriter;
import io.interlock.replication.storage.SnapshotStore;
import io.interlock.replication.storage.StorageTask;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Stores, sends and receives snapshots. All encoding and disk access runs on the background executor. */
final class SnapshotTransfers {
    private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotTransfers.class);

    private final SnapshotStore store;
    private final LogWriter logWriter;
    private final Executor consensusLoop;
    private final Consumer<StorageTask> background;
    /** Null unless this replica is a log-only voter. */
    private final @Nullable LogRetention retention;

    private long storedIndex;
    private boolean isReceiving;
    private @Nullable ChunkedPayload waitingPayload;

    SnapshotTransfers(
            SnapshotStore store,
            LogWriter logWriter,
            long storedIndex,
            Executor consensusLoop,
            Consumer<StorageTask> background,
            @Nullable LogRetention retention) {
        this.retention = retention;
        this.store = store;
        this.logWriter = logWriter;
        this.storedIndex = storedIndex;
        this.consensusLoop = consensusLoop;
        this.background = background;
    }

    /** Returns the index of the newest durable snapshot. */
    long getStoredIndex() {
        return storedIndex;
    }

    @Nullable
    LogRetention getRetention() {
        return retention;
    }

    /** Stores {@code snapshot}, compacts the log on disk, then runs {@code callback} on the consensus loop. Thread-safe. */
    void saveSnapshot(Snapshot snapshot, Runnable callback) {
        LogRetention entries = retention;
        if (entries == null) {
            storeSnapshot(snapshot, callback);
        } else {
            consensusLoop.execute(
                    () -> entries.saveEntriesUpTo(snapshot.index(), () -> storeSnapshot(snapshot, callback)));
        }
    }

    private void storeSnapshot(Snapshot snapshot, Runnable callback) {
        background.accept(() -> {
            store.saveSnapshot(retention == null ? snapshot : snapshot.withApplicationState(null));
            logWriter.deleteSegmentsBefore(snapshot.index());
            consensusLoop.execute(() -> {
                storedIndex = Math.max(storedIndex, snapshot.index());
                callback.run();
            });
        });
    }

    void sendSnapshot(Peer follower) {
        LOGGER.info("Sending the snapshot at index {} to {}", storedIndex, follower.getMemberId());
        background.accept(() -> {
            Snapshot snapshot = store.loadSnapshot();
            byte[] bytes =
                    SnapshotStore.encodeSnapshot(follower.isLogOnly() ? snapshot.withApplicationState(null) : snapshot);
            consensusLoop.execute(() -> follower.sendPayload(PayloadKind.SNAPSHOT, bytes));
        });
    }

    /** Keeps only the latest snapshot that waits. Dropping it would leave the follower behind until the leader's retry. */
    void receiveSnapshot(ChunkedPayload payload) {
        waitingPayload = payload;
    }

    /**
     * Passes the waiting snapshot to {@code installer} once it is durable, unless another is being stored. A log-only voter
     * drops one that {@code isInLog}, because it would delete entries that the voter has acknowledged and not retained.
     */
    void storeWaitingSnapshot(Predicate<Snapshot> isInLog, Consumer<Snapshot> installer) {
        ChunkedPayload payload = waitingPayload;
        if (payload == null || isReceiving) {
            return;
        }
        waitingPayload = null;
        isReceiving = true;
        background.accept(() -> {
            Snapshot snapshot = SnapshotStore.decodeSnapshot("the leader's snapshot", payload.joinChunks());
            Runnable storeTask = () -> storeSnapshot(snapshot, () -> {
                isReceiving = false;
                installer.accept(snapshot);
            });
            if (retention == null) {
                storeTask.run();
            } else {
                consensusLoop.execute(() -> {
                    isReceiving = !isInLog.test(snapshot);
                    if (isReceiving) {
                        storeTask.run();
                    }
                });
            }
        });
    }
}
