package io.interlock.core.state.ownership;

import io.interlock.core.api.telemetry.RelayedEvent;
import java.util.List;
import org.pcollections.PVector;
import org.pcollections.TreePVector;

/**
 * The status events of one proxy that the SCADA has not acknowledged, oldest first.
 *
 * @param station the first one at the proxy's address, which the model may lack
 * @param streamId the connection that appends to it
 * @param objectCount the sum over {@code events}
 * @param byteCount the sum over {@code events}
 * @param inheritedCount how many of {@code events} earlier connections have received
 * @param hasBroadcastFailed true if this connection has ended with an unanswered broadcast request
 * @param inheritsBroadcastFailure the same for the previous connection
 * @param logTimeMs that of the latest record
 */
public record RelayBuffer(
        String station,
        long streamId,
        List<RelayedEvent> events,
        int objectCount,
        int byteCount,
        int inheritedCount,
        boolean hasBroadcastFailed,
        boolean inheritsBroadcastFailure,
        long logTimeMs) {
    public RelayBuffer {
        events = TreePVector.from(events);
    }

    static RelayBuffer createEmpty(String station, long streamId, long logTimeMs) {
        return new RelayBuffer(station, streamId, List.of(), 0, 0, 0, false, false, logTimeMs);
    }

    public List<RelayedEvent> listInheritedEvents() {
        return listOldestEvents(inheritedCount);
    }

    List<RelayedEvent> listOldestEvents(int count) {
        return events.stream().limit(count).toList();
    }

    /** Returns the number of old events that exceed {@code maxByteCount}, or without which the buffer still has its capacity. */
    int countExcessEvents(long maxByteCount) {
        int count = 0;
        int remainingObjectCount = objectCount;
        int remainingByteCount = byteCount;
        for (; count < events.size(); count++) {
            RelayedEvent event = events.get(count);
            remainingObjectCount -= event.objectCount();
            if (remainingObjectCount < RelayedEvent.BUFFER_CAPACITY && remainingByteCount <= maxByteCount) {
                break;
            }
            remainingByteCount -= event.bytes().length;
        }
        return count;
    }

    RelayBuffer appendEvent(RelayedEvent event, long nowMs) {
        return withEvents(
                TreePVector.from(events).plus(event),
                objectCount + event.objectCount(),
                byteCount + event.bytes().length,
                inheritedCount,
                nowMs);
    }

    RelayBuffer removeOldestEvents(int count, long nowMs) {
        if (count >= events.size()) {
            return withEvents(List.of(), 0, 0, 0, nowMs);
        }
        PVector<RelayedEvent> remaining = TreePVector.from(events);
        int remainingObjectCount = objectCount;
        int remainingByteCount = byteCount;
        for (int index = 0; index < count; index++) {
            remainingByteCount -= remaining.getFirst().bytes().length;
            remainingObjectCount -= remaining.getFirst().objectCount();
            remaining = remaining.minus(0);
        }
        return withEvents(
                remaining, remainingObjectCount, remainingByteCount, Math.max(0, inheritedCount - count), nowMs);
    }

    RelayBuffer transferTo(long newStreamId) {
        return new RelayBuffer(
                station,
                newStreamId,
                events,
                objectCount,
                byteCount,
                events.size(),
                false,
                hasBroadcastFailed,
                logTimeMs);
    }

    RelayBuffer withBroadcastFailure() {
        return new RelayBuffer(
                station,
                streamId,
                events,
                objectCount,
                byteCount,
                inheritedCount,
                true,
                inheritsBroadcastFailure,
                logTimeMs);
    }

    private RelayBuffer withEvents(
            List<RelayedEvent> newEvents, int newObjectCount, int newByteCount, int newInheritedCount, long nowMs) {
        return new RelayBuffer(
                station,
                streamId,
                newEvents,
                newObjectCount,
                newByteCount,
                newInheritedCount,
                hasBroadcastFailed,
                inheritsBroadcastFailure,
                nowMs);
    }
}
