package io.interlock.archive;

import io.interlock.archive.store.CorruptStoreException;
import io.interlock.archive.store.KeyValueStore.Order;
import io.interlock.archive.store.RocksDbStore;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Verifies an archive in steps, between which it may change: first the hash chain from the newest entry to the oldest,
 * then the checksums of each file.
 */
final class ArchiveScrubber {
    private static final Logger LOGGER = LoggerFactory.getLogger(ArchiveScrubber.class);
    private static final long STEP_BYTES = 1 << 20;

    /** The pause after a background step, as a multiple of its duration. */
    private static final int PAUSE_FACTOR = 4;

    private final RocksDbStore store;
    private final Queue<String> unverifiedFiles;

    /** The newest entry whose link to its predecessor is unverified, or null once the whole chain is verified. */
    private @Nullable Long unverifiedVersion = Long.MAX_VALUE - 1;

    /** Lists the files of {@code store}. A later file is written from memory or from blocks that RocksDB verifies. */
    ArchiveScrubber(RocksDbStore store) {
        this.store = store;
        unverifiedFiles = new ArrayDeque<>(store.listTableFiles());
    }

    /** Verifies at least {@code byteCount} more bytes, or all that remain. */
    void verifyNextBytes(long byteCount) {
        long remainingBytes = byteCount;
        if (unverifiedVersion != null) {
            remainingBytes -= verifyChain(unverifiedVersion, byteCount);
        }
        while (remainingBytes > 0 && !unverifiedFiles.isEmpty()) {
            remainingBytes -= store.verifyTableFile(unverifiedFiles.remove());
        }
    }

    /** Verifies the rest on a new thread, which ends without an error if the store is closed. */
    void finishInBackground(Consumer<RuntimeException> failureHandler) {
        if (!isFinished()) {
            Thread.ofPlatform().daemon().name("archive-scrubber").start(() -> {
                try {
                    verifyRest();
                } catch (RuntimeException e) {
                    if (!store.isClosed()) {
                        failureHandler.accept(e);
                    }
                }
            });
        }
    }

    private boolean isFinished() {
        return unverifiedVersion == null && unverifiedFiles.isEmpty();
    }

    private void verifyRest() {
        while (!isFinished()) {
            long startNs = System.nanoTime();
            verifyNextBytes(STEP_BYTES);
            LockSupport.parkNanos(PAUSE_FACTOR * (System.nanoTime() - startNs));
        }
        LOGGER.info("Verified the whole archive");
    }

    /** Verifies links from {@code lastVersion} backward, within one scan, and returns the number of bytes verified. */
    private long verifyChain(long lastVersion, long byteCount) {
        ChainCursor cursor = new ChainCursor();
        store.scan(Keys.ENTRY.createKey(0), Keys.ENTRY.createKey(lastVersion + 1), Order.DESCENDING, row -> {
            cursor.moveToPredecessor(StoredEntry.fromRow(row));
            return cursor.verifiedBytes < byteCount;
        });
        if (cursor.verifiedBytes < byteCount) {
            cursor.moveToPredecessor(StoredEntry.ORIGIN);
            unverifiedVersion = null;
        }
        return cursor.verifiedBytes;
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
