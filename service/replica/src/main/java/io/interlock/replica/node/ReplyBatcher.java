package io.interlock.replica.node;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.interlock.transport.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;

/**
 * Delivers the replies of the state thread, on which it is used. Each delivery wakes an HTTP thread with a system call, so
 * at a high rate another thread delivers them in batches. See journal/capacity.md.
 */
final class ReplyBatcher {
    /** Below this rate the system calls are negligible, and the hand-off would only add latency. */
    static final int MAX_DIRECT_REPLIES_PER_INTERVAL = 200;

    static final long INTERVAL_NS = MILLISECONDS.toNanos(50);

    private final EventLoop loop;
    private final Executor batchExecutor;
    private List<Runnable> batch = new ArrayList<>();
    private long intervalStartNs;
    private int replyCount;
    private int previousReplyCount;

    ReplyBatcher(EventLoop loop, Executor batchExecutor) {
        this.loop = loop;
        this.batchExecutor = batchExecutor;
        intervalStartNs = loop.getMonotonicTimeNs();
    }

    void deliverReply(Runnable delivery) {
        long nowNs = loop.getMonotonicTimeNs();
        if (nowNs - intervalStartNs >= INTERVAL_NS) {
            intervalStartNs = nowNs;
            previousReplyCount = replyCount;
            replyCount = 0;
        }
        if (Math.max(++replyCount, previousReplyCount) <= MAX_DIRECT_REPLIES_PER_INTERVAL) {
            delivery.run();
            return;
        }
        if (batch.isEmpty()) {
            loop.execute(this::sendBatch);
        }
        batch.add(delivery);
    }

    private void sendBatch() {
        List<Runnable> deliveries = batch;
        batch = new ArrayList<>();
        batchExecutor.execute(() -> deliveries.forEach(Runnable::run));
    }
}
