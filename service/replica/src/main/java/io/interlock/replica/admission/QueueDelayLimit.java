package io.interlock.replica.admission;

/**
 * The longest wait behind a backlog, after which a request is shed. A burst may use most of the answer time. A backlog
 * that lasts is an overload: a long queue then serves no more requests than a short one, and makes all of them late.
 */
public final class QueueDelayLimit {
    private static final long BURST_DELAY_MS = 200;

    /** Below the client's retry delay, so that it sends no second attempt for a request that is served. */
    private static final long OVERLOAD_DELAY_MS = 25;

    /** A client repeats an urgent request at once, so shedding it earlier would save nothing. */
    private static final long URGENT_DELAY_MS = 1_000;

    private static final long MAX_BURST_DURATION_MS = 1_000;

    /** The backlog of a takeover ends by itself. A request that was shed from it would only return at the end of the queue. */
    private static final long TAKEOVER_DURATION_MS = 2_000;

    private final long takeoverEndMs;
    private long backlogStartMs;

    public QueueDelayLimit(long termStartMs) {
        takeoverEndMs = termStartMs + TAKEOVER_DURATION_MS;
    }

    /** Reports that a request arrives at an empty queue. */
    public void startBacklog(long nowMs) {
        backlogStartMs = nowMs;
    }

    public boolean isTakeover(long nowMs) {
        return nowMs < takeoverEndMs;
    }

    public long getLimitMs(RequestPriority priority, long nowMs) {
        if (isTakeover(nowMs)) {
            return URGENT_DELAY_MS;
        }
        boolean isOverloaded = nowMs - Math.max(backlogStartMs, takeoverEndMs) > MAX_BURST_DURATION_MS;
        return switch (priority) {
            case NORMAL -> isOverloaded ? OVERLOAD_DELAY_MS : BURST_DELAY_MS;
            case OPENING -> isOverloaded ? BURST_DELAY_MS : URGENT_DELAY_MS;
            case IMMEDIATE -> URGENT_DELAY_MS;
        };
    }
}
