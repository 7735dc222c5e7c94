package io.interlock.replication.storage;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.Executor;

/** Detects blocking disk operations that never return. Thread-safe. */
public final class WriteWatchdog {
    private record PendingWrite(String description, long startTick) {}

    private final Queue<PendingWrite> pendingWrites = new ArrayDeque<>();
    private long tickCount;

    /** Registers an operation, and returns the callback for its end. */
    public synchronized Runnable startWrite(String description) {
        PendingWrite write = new PendingWrite(description, tickCount);
        pendingWrites.add(write);
        return () -> finishWrite(write);
    }

    /** Returns an executor that registers each task from its submission to its end. */
    public Executor wrapExecutor(Executor executor, String description) {
        return task -> {
            Runnable onEnd = startWrite(description);
            executor.execute(() -> {
                try {
                    task.run();
                } finally {
                    onEnd.run();
                }
            });
        };
    }

    /** Counts a tick, and returns the failure of an operation that has lasted more than {@code timeoutTicks}. */
    public synchronized Optional<IOException> checkTimeout(int timeoutTicks) {
        tickCount++;
        return Optional.ofNullable(pendingWrites.peek())
                .filter(write -> tickCount - write.startTick() > timeoutTicks)
                .map(write -> new IOException(write.description() + " timed out"));
    }

    private synchronized void finishWrite(PendingWrite write) {
        pendingWrites.remove(write);
    }
}
