package io.interlock.gateway.proxy;

/**
 * Dates the frames of a connection. While the process is paused they wait in the socket, so those that are read just
 * after a pause count as having arrived at its start.
 */
final class ArrivalClock {
    private static final long MIN_PAUSE_MS = 300;
    private static final long BACKLOG_READ_TIME_MS = 100;

    private long lastActivityMs;
    private long pauseStartMs;
    private long backlogEndMs = Long.MIN_VALUE;

    ArrivalClock(long nowMs) {
        lastActivityMs = nowMs;
    }

    /** Call it at intervals well below {@link #MIN_PAUSE_MS}. */
    void recordActivity(long nowMs) {
        if (nowMs - lastActivityMs >= MIN_PAUSE_MS) {
            if (lastActivityMs > backlogEndMs) {
                pauseStartMs = lastActivityMs;
            }
            backlogEndMs = nowMs + BACKLOG_READ_TIME_MS;
        }
        lastActivityMs = nowMs;
    }

    /** Returns the earliest time at which a frame that is read at {@code nowMs} may have arrived. */
    long estimateArrivalMs(long nowMs) {
        recordActivity(nowMs);
        return nowMs <= backlogEndMs ? pauseStartMs : nowMs;
    }
}
