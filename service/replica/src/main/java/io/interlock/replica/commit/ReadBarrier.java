package io.interlock.replica.commit;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.interlock.replica.ServiceException;
import io.interlock.replication.ReplicatedLog;
import io.interlock.transport.EventLoop;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;

/** Shares one read barrier of the log among all waiting reads, and retries it across a change of leader. */
public final class ReadBarrier {
    private static final long RETRY_DELAY_NS = MILLISECONDS.toNanos(10);

    private final EventLoop loop;
    private final ReplicatedLog log;
    private final long timeoutMs;
    private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();

    private long startedAttemptCount;
    private boolean isAttemptRunning;

    /** A read may only rely on an attempt that started after it arrived. */
    private record Waiter(long firstValidAttempt, long deadlineNs, CompletableFuture<?> result, Runnable read) {}

    public ReadBarrier(EventLoop loop, ReplicatedLog log, long timeoutMs) {
        this.loop = loop;
        this.log = log;
        this.timeoutMs = timeoutMs;
    }

    /** Runs {@code read} once every entry committed before this call is applied, or fails {@code result}. */
    public void runAfterBarrier(CompletableFuture<?> result, Runnable read) {
        long deadlineNs = loop.getMonotonicTimeNs() + MILLISECONDS.toNanos(timeoutMs);
        waiters.add(new Waiter(startedAttemptCount + 1, deadlineNs, result, read));
        if (!isAttemptRunning) {
            startAttempt();
        }
    }

    public void expireWaiters() {
        long nowNs = loop.getMonotonicTimeNs();
        while (!waiters.isEmpty() && nowNs - waiters.getFirst().deadlineNs() >= 0) {
            waiters.removeFirst()
                    .result()
                    .completeExceptionally(ServiceException.createUnavailable(
                            "No majority of replicas confirmed the read within " + timeoutMs + " ms"));
        }
    }

    private void startAttempt() {
        isAttemptRunning = !waiters.isEmpty();
        if (isAttemptRunning) {
            long attempt = ++startedAttemptCount;
            var unused = log.awaitReadBarrier().whenComplete((ignored, error) -> {
                if (error == null) {
                    loop.execute(() -> finishAttempt(attempt));
                } else {
                    loop.schedule(RETRY_DELAY_NS, this::startAttempt);
                }
            });
        }
    }

    private void finishAttempt(long attempt) {
        while (!waiters.isEmpty() && waiters.getFirst().firstValidAttempt() <= attempt) {
            waiters.removeFirst().read().run();
        }
        startAttempt();
    }
}
