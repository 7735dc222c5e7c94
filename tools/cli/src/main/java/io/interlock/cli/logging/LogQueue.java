package io.interlock.cli.logging;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;

/** The bounded queue of log lines, and the one thread that writes them. Thread-safe. */
public final class LogQueue {
    public static final int CAPACITY = 8_192;

    /** Applies to each of the two waits of a flush, so that a stalled disk cannot keep a failed process alive. */
    private static final long FLUSH_TIMEOUT_SECONDS = 1;

    private static final BlockingQueue<Runnable> WRITES = new ArrayBlockingQueue<>(CAPACITY);

    static {
        Thread.ofPlatform().name("log-output").daemon().start(LogQueue::runWrites);
    }

    private LogQueue() {}

    /** Returns false if the queue is full. */
    static boolean offerWrite(Runnable write) {
        return WRITES.offer(write);
    }

    /** Waits until the lines so far are written, or until the timeout. Call it before the process ends. */
    public static void flush() {
        CountDownLatch written = new CountDownLatch(1);
        try {
            var unused = WRITES.offer(written::countDown, FLUSH_TIMEOUT_SECONDS, SECONDS)
                    && written.await(FLUSH_TIMEOUT_SECONDS, SECONDS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private static void runWrites() {
        try {
            while (true) {
                WRITES.take().run();
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
