package io.interlock.archive.store;

import java.nio.file.Path;

/** Observes a store for failures that its callers would not treat as fatal. Any thread calls it. */
public interface StoreMonitor {
    StoreMonitor NONE = new StoreMonitor() {};

    /** Runs {@code write}, which can block on the disk of {@code directory}. */
    default void runWrite(Path directory, Runnable write) {
        write.run();
    }

    default void onCorruption(CorruptStoreException corruption) {}
}
