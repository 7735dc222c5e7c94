package io.interlock.gateway.eventexchange;

import static io.interlock.protocol.station.SwitchState.SWITCH_STATE_CLOSED_VALUE;
import static io.interlock.protocol.station.SwitchState.SWITCH_STATE_OPEN_VALUE;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Tells the events of a new movement of one contact from the queued events of a movement that a reply has already shown.
 * It affects only which movements are journaled, and never a reading. See journal/unconfirmed-events.md.
 */
final class MovementFilter {
    /** Twice the time of a large general interrogation at 9.6 kbit/s. After it, an overtaken event counts as lost. */
    private static final long MAX_EVENT_DELAY_NS = SECONDS.toNanos(15);

    /** How long a station may take to queue the event of a movement that its replies show. */
    private static final long MAX_QUEUING_DELAY_NS = SECONDS.toNanos(2);

    private boolean hasPosition;
    private boolean isClosed;
    private boolean hasReply;

    /** The movements that replies have shown and events have not. If it is odd, the events are at the other position. */
    private int overtakenCount;

    private long lastOvertakeNs;
    private boolean areEventsOverdue;

    /** Records a value that a reply has established. */
    void recordReply(int rawValue, long nowNs) {
        if (!isEndPosition(rawValue)) {
            return;
        }
        if (updatePosition(rawValue) && hasReply) {
            overtakenCount = countOvertakenMovements(nowNs) + 1;
            lastOvertakeNs = nowNs;
            areEventsOverdue = false;
        }
        hasReply = true;
    }

    /** Returns true if the event ends a movement that no reply or earlier event has shown. */
    boolean recordEvent(int rawValue, long nowNs) {
        if (!isEndPosition(rawValue)) {
            return false;
        }
        overtakenCount = countOvertakenMovements(nowNs);
        if (overtakenCount == 0) {
            return updatePosition(rawValue);
        }
        boolean wasClosedInEvents = isClosed == (overtakenCount % 2 == 0);
        if (wasClosedInEvents != (rawValue == SWITCH_STATE_CLOSED_VALUE)) {
            overtakenCount--;
            areEventsOverdue = false;
        } else if (areEventsOverdue && wasClosedInEvents != isClosed) {
            // The overtaken event would have the other position, so it is lost.
            overtakenCount = 0;
            return updatePosition(rawValue);
        }
        return false;
    }

    /** Records that the station was idle at {@code timeNs}, so that the overtaken events may be lost. */
    void recordEmptyQueue(long timeNs) {
        if (timeNs - lastOvertakeNs >= MAX_QUEUING_DELAY_NS) {
            areEventsOverdue = true;
        }
    }

    boolean awaitsEvent(long nowNs) {
        return countOvertakenMovements(nowNs) > 0;
    }

    /** Records that the next event occurred after {@code earliestNs}. Events keep their order, so earlier ones are lost. */
    void recordEventTime(long earliestNs) {
        if (earliestNs - lastOvertakeNs >= 0) {
            overtakenCount = 0;
        }
    }

    private int countOvertakenMovements(long nowNs) {
        return nowNs - lastOvertakeNs < MAX_EVENT_DELAY_NS ? overtakenCount : 0;
    }

    private boolean updatePosition(int rawValue) {
        boolean wasClosed = isClosed;
        isClosed = rawValue == SWITCH_STATE_CLOSED_VALUE;
        boolean isNew = !hasPosition || isClosed != wasClosed;
        hasPosition = true;
        return isNew;
    }

    private static boolean isEndPosition(int rawValue) {
        return rawValue == SWITCH_STATE_OPEN_VALUE || rawValue == SWITCH_STATE_CLOSED_VALUE;
    }
}
