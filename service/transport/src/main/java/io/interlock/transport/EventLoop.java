package io.interlock.transport;

import java.util.concurrent.Executor;

/**
 * One thread with a monotonic clock and timers. A component keeps its state on one loop, so that the same code runs
 * on real threads and in deterministic simulation. All methods are thread-safe.
 */
public interface EventLoop extends Executor {
    /** Returns the monotonic clock. All loops of one process share it; its origin is arbitrary. */
    long getMonotonicTimeNs();

    /** Runs {@code task} on this loop after {@code delayNs}. */
    Cancellable schedule(long delayNs, Runnable task);

    /** Runs {@code task} on this loop repeatedly, with {@code periodNs} before each run. Missed runs are skipped. */
    Cancellable schedulePeriodically(long periodNs, Runnable task);
}
