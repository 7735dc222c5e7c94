package io.interlock.gateway.iec104;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Finds the polls of one connection at which the station had no queued event. A station sends its queue whenever the line
 * and its window are free, so a poll proves that if it left on an idle line and no event preceded the end of its reply.
 */
final class IdleDetector {
    private static final long MIN_IDLE_NS = MILLISECONDS.toNanos(100);

    private long lastActivityNs;
    private long idleStartNs;
    private long idleEndNs;
    private boolean hasEventSinceIdle = true;

    IdleDetector(long nowNs) {
        lastActivityNs = nowNs;
    }

    /** Records an I-frame. A withheld acknowledgement counts as an event, because it may hold events back. */
    void recordActivity(boolean isEvent, long nowNs) {
        if (nowNs - lastActivityNs >= MIN_IDLE_NS) {
            idleStartNs = lastActivityNs;
            idleEndNs = nowNs;
            hasEventSinceIdle = false;
        }
        hasEventSinceIdle |= isEvent;
        lastActivityNs = nowNs;
    }

    /** Call it when the reply to the poll of {@code sendTimeNs} has ended. */
    boolean wasIdleAt(long sendTimeNs) {
        return !hasEventSinceIdle && sendTimeNs - idleStartNs >= MIN_IDLE_NS && idleEndNs - sendTimeNs >= 0;
    }
}
