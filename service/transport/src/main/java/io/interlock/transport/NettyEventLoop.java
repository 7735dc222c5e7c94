package io.interlock.transport;

import java.lang.management.ManagementFactory;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * An event loop on a real thread, which also performs the socket I/O of its connections. Netty would log and swallow
 * an exception from a task; here it goes to the thread's uncaught exception handler. A closed loop drops new tasks.
 */
public final class NettyEventLoop implements EventLoop, AutoCloseable {
    private static final long SHUTDOWN_TIMEOUT_SECONDS = 5;

    private final io.netty.channel.EventLoop delegate;
    private volatile long threadId;

    /** Creates a loop that wakes for every event. */
    public NettyEventLoop(String threadName) {
        this(threadName, 0);
    }

    /**
     * Creates a loop that wakes about once in {@code pollIntervalNs} unless it is saturated, and so delays input, tasks
     * and timers by up to that time. That saves most wake-ups of a loop with many connections.
     */
    public NettyEventLoop(String threadName, long pollIntervalNs) {
        delegate = new PacedIoLoop(threadName, pollIntervalNs);
        delegate.execute(() -> threadId = Thread.currentThread().threadId());
    }

    io.netty.channel.EventLoop getDelegate() {
        return delegate;
    }

    @Override
    public long getMonotonicTimeNs() {
        return System.nanoTime();
    }

    /** Returns the CPU time of this loop's thread, or -1 before its start and after its end. */
    public long getCpuTimeNs() {
        long id = threadId;
        return id == 0 ? -1 : ManagementFactory.getThreadMXBean().getThreadCpuTime(id);
    }

    @Override
    public void execute(Runnable task) {
        try {
            delegate.execute(() -> runTask(task));
        } catch (RejectedExecutionException e) {
            rethrowUnlessClosed(e);
        }
    }

    @Override
    public Cancellable schedule(long delayNs, Runnable task) {
        return startTimer(() -> delegate.schedule(() -> runTask(task), delayNs, TimeUnit.NANOSECONDS));
    }

    @Override
    public Cancellable schedulePeriodically(long periodNs, Runnable task) {
        return startTimer(
                () -> delegate.scheduleWithFixedDelay(() -> runTask(task), periodNs, periodNs, TimeUnit.NANOSECONDS));
    }

    /** Closes the connections of this loop and stops its thread. */
    @Override
    public void close() {
        var termination = delegate.shutdownGracefully(0, SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS);
        if (!delegate.inEventLoop()) {
            termination.awaitUninterruptibly(SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS);
        }
    }

    private Cancellable startTimer(Supplier<Future<?>> scheduler) {
        try {
            Future<?> timer = scheduler.get();
            return () -> timer.cancel(false);
        } catch (RejectedExecutionException e) {
            rethrowUnlessClosed(e);
            return () -> {};
        }
    }

    private void rethrowUnlessClosed(RejectedExecutionException error) {
        if (!delegate.isShuttingDown()) {
            throw error;
        }
    }

    static void runTask(Runnable task) {
        try {
            task.run();
        } catch (RuntimeException | Error e) {
            reportUncaught(e);
        }
    }

    static void reportUncaught(Throwable error) {
        Thread thread = Thread.currentThread();
        thread.getUncaughtExceptionHandler().uncaughtException(thread, error);
    }
}
