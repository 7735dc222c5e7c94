package io.interlock.replication.storage;

import java.io.Closeable;
import java.io.IOException;

/** The locked storage of a running replica. */
public record OpenStorage(
        Closeable lock,
        LogWriter logWriter,
        SnapshotStore snapshotStore,
        RetainedEntryStore retainedEntries,
        HintFile hintFile)
        implements Closeable {
    /** Waits for the writes in progress, then releases the lock. */
    @Override
    public void close() throws IOException {
        try (lock;
                logWriter) {
            snapshotStore.close();
            retainedEntries.close();
            hintFile.close();
        }
    }
}
