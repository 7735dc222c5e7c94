package io.interlock.archive;

import io.interlock.archive.store.CorruptStoreException;
import io.interlock.archive.store.KeyValueStore.Order;
import io.interlock.archive.store.RocksDbStore;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Verifies an archive in steps, between which it may change: the hash chain from the newest entry to the oldest,
 * and the checksums of each file.
 */
final class ArchiveScrubber {
    private static final Logger LOGGER = LoggerFactory.getLogger(ArchiveScrubber.class);
    private static final long STEP_BYTES = 1 << 20;

    private final RocksDbStore store;
    private final Queue<String> unverifiedFiles;

    /** The newest entry whose link to its predecessor is unverified, or null once the whole chain is verified. */
    private @Nullable Long unverifiedVersion = Long.MAX_VALUE - 1;

    /** Lists the files of {@code store}. A later file is written from memory or from blocks that RocksDB verifies. */
    ArchiveScrubber(RocksDbStore store) {
        this.store = store;
        unverifiedFiles = new ArrayDeque<>(store.listTableFiles());
    }

    /** Verifies the links of at least {@code byteCount} more bytes of entries, or all that remain, within one scan. */
    void verifyEntries(long byteCount) {
        if (unverifiedVersion == null) {
            return;
        }
        ChainCursor cursor = new ChainCursor();
        store.scan(Keys.ENTRY.createKey(0), Keys.ENTRY.createKey(unverifiedVersion + 1), Order.DESCENDING, row -> {
            cursor.moveToPredecessor(StoredEntry.fromRow(row));
            return cursor.verifiedBytes < byteCount;
        });
        if (cursor.verifiedBytes < byteCount) {
            cursor.moveToPredecessor(StoredEntry.ORIGIN);
            unverifiedVersion = null;
        }
    }

    /** Verifies the checksums of at least {@code byteCount} more bytes of files, or all that remain. */
    void verifyFiles(long byteCount) {
        long remainingBytes = byteCount;
        while (remainingBytes > 0 && !unverifiedFiles.isEmpty()) {
            remainingBytes -= store.verifyTableFile(unverifiedFiles.remove());
        }
    }

    /** Verifies the rest on a new thread. The future never completes if the store is closed first. */
    CompletableFuture<Void> finishInBackground() {
        if (isFinished()) {
            return CompletableFuture.completedFuture(null);
        }
        CompletableFuture<Void> result = new CompletableFuture<>();
        Thread.ofPlatform().daemon().name("archive-scrubber").start(() -> {
            try {
                verifyRest();
                result.complete(null);
            } catch (RuntimeException e) {
                if (!store.isClosed()) {
                    result.completeExceptionally(e);
                }
            }
        });
        return result;
    }

    private boolean isFinished() {
        return unverifiedVersion == null && unverifiedFiles.isEmpty();
    }

    /** Pauses for as long as each step took, which leaves half of the disk's time to the log. */
    private void verifyRest() {
        while (!isFinished()) {
            long startNs = System.nanoTime();
            verifyEntries(STEP_BYTES);
            verifyFiles(STEP_BYTES);
            LockSupport.parkNanos(System.nanoTime() - startNs);
        }
        LOGGER.info("Verified the whole archive");
    }

    private final class ChainCursor {
        private @Nullable StoredEntry entry;
        private long verifiedBytes;

        void moveToPredecessor(StoredEntry predecessor) {
            if (entry != null) {
                try {
                    entry.checkPredecessor(predecessor);
                } catch (CorruptStoreException e) {
                    throw store.markCorrupt(e);
                }
                verifiedBytes += entry.payload().length;
            }
            entry = predecessor;
            unverifiedVersion = predecessor.networkVersion();
        }
    }
}
