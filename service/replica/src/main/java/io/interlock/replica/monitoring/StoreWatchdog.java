package io.interlock.replica.monitoring;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.interlock.archive.store.CorruptStoreException;
import io.interlock.archive.store.StoreMonitor;
import io.interlock.replication.peer.Ticks;
import io.interlock.replication.storage.WriteWatchdog;
import io.interlock.transport.Cancellable;
import io.interlock.transport.EventLoop;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;

/** Makes corruption of the archive or the history fatal, and limits their writes to the timeout of a sync of the log. */
public final class StoreWatchdog implements StoreMonitor {
    private final WriteWatchdog writes = new WriteWatchdog();
    private final BiConsumer<String, Throwable> fatalErrorHandler;
    private final AtomicBoolean hasFailed = new AtomicBoolean();

    public StoreWatchdog(BiConsumer<String, Throwable> fatalErrorHandler) {
        this.fatalErrorHandler = fatalErrorHandler;
    }

    /** Checks the timeout on {@code loop}, which must not use the stores. */
    public Cancellable startChecks(EventLoop loop, int leaderTimeoutMs) {
        return loop.schedulePeriodically(
                MILLISECONDS.toNanos(leaderTimeoutMs),
                () -> writes.checkTimeout(Ticks.SYNC_TIMEOUT / Ticks.LEADER_TIMEOUT)
                        .ifPresent(this::reportFailure));
    }

    @Override
    public void runWrite(Path directory, Runnable write) {
        Runnable onEnd = writes.startWrite("a write or sync of " + directory);
        try {
            write.run();
        } finally {
            onEnd.run();
        }
    }

    @Override
    public void onCorruption(CorruptStoreException corruption) {
        reportFailure(corruption);
    }

    private void reportFailure(Exception failure) {
        if (hasFailed.compareAndSet(false, true)) {
            fatalErrorHandler.accept("a store failed: " + failure.getMessage(), failure);
        }
    }
}
