package io.interlock.gateway.relay;

import io.interlock.core.api.telemetry.RelayedEvent;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The events that no SCADA connection has acknowledged. A connection that starts gets them first. Status events and measurements
 * each have {@link RelayedEvent#BUFFER_CAPACITY}, so that measurements never displace a trip.
 */
public final class EventBuffer<F extends RelayFrame> {
    private final BoundedQueue statusEvents = new BoundedQueue();
    private final BoundedQueue measurements = new BoundedQueue();
    private final Runnable statusAcknowledgementListener;
    private final Map<Integer, Long> acknowledgedSequencesByAddress = new HashMap<>();
    private long lastSequence;
    private long droppedObjectCount;

    /**
     * A frame for the SCADA, with its position among the events, or {@link #UNBUFFERED}.
     *
     * @param isInherited true if an earlier connection to the outstation received it
     */
    public record Entry<F extends RelayFrame>(F frame, long sequence, boolean isInherited) {
        private static final long UNBUFFERED = Long.MIN_VALUE;

        public static <F extends RelayFrame> Entry<F> createUnbuffered(F frame) {
            return new Entry<>(frame, UNBUFFERED, false);
        }
    }

    private final class BoundedQueue {
        final Deque<Entry<F>> entries = new ArrayDeque<>();
        int objectCount;

        /** Returns the number of dropped objects. */
        int dropExcessEntries() {
            int previousCount = objectCount;
            while (!entries.isEmpty()
                    && objectCount - entries.getFirst().frame().countObjects() >= RelayedEvent.BUFFER_CAPACITY) {
                objectCount -= entries.removeFirst().frame().countObjects();
            }
            return previousCount - objectCount;
        }

        void removeAcknowledgedEntries() {
            while (!entries.isEmpty() && isAcknowledged(entries.getFirst())) {
                objectCount -= entries.removeFirst().frame().countObjects();
            }
        }
    }

    public EventBuffer(Runnable statusAcknowledgementListener) {
        this.statusAcknowledgementListener = statusAcknowledgementListener;
    }

    public Entry<F> addEvent(F frame, boolean isStatus) {
        Entry<F> entry = new Entry<>(frame, ++lastSequence, false);
        addEntry(entry, isStatus);
        return entry;
    }

    /** Adds an entry of another buffer, in the order of that buffer. */
    public void addEntry(Entry<F> entry, boolean isStatus) {
        BoundedQueue queue = isStatus ? statusEvents : measurements;
        queue.entries.add(entry);
        queue.objectCount += entry.frame().countObjects();
    }

    /** Inserts the status events of earlier connections. Call it at most once, and before a SCADA has been sent an entry. */
    void prependEvents(List<F> frames) {
        long sequence = 0;
        for (F frame : frames.reversed()) {
            statusEvents.entries.addFirst(new Entry<>(frame, sequence--, true));
            statusEvents.objectCount += frame.countObjects();
        }
    }

    /** Drops the oldest entries beyond the capacity, and returns the number of their objects. */
    public int dropExcessEntries() {
        int objectCount = statusEvents.dropExcessEntries() + measurements.dropExcessEntries();
        droppedObjectCount += objectCount;
        return objectCount;
    }

    public long getDroppedObjectCount() {
        return droppedObjectCount;
    }

    int getStatusEventCount() {
        return statusEvents.entries.size();
    }

    /** Removes {@code entry}, which the SCADA has acknowledged, and all earlier ones of its address. They are counted until those of other addresses before them are removed too. */
    public void acknowledgeEntry(Entry<F> entry) {
        int previousCount = getStatusEventCount();
        acknowledgedSequencesByAddress.merge(entry.frame().getAcknowledgementAddress(), entry.sequence(), Math::max);
        statusEvents.removeAcknowledgedEntries();
        measurements.removeAcknowledgedEntries();
        if (getStatusEventCount() != previousCount) {
            statusAcknowledgementListener.run();
        }
    }

    /** Returns the first {@code maxCount} unacknowledged entries, in the order of their arrival. */
    public List<Entry<F>> listEntries(long maxCount) {
        return Stream.of(statusEvents, measurements)
                .flatMap(queue -> queue.entries.stream()
                        .filter(entry -> !isAcknowledged(entry))
                        .limit(maxCount))
                .sorted(Comparator.comparingLong(Entry::sequence))
                .limit(maxCount)
                .toList();
    }

    public List<Entry<F>> listEntries() {
        return listEntries(Long.MAX_VALUE);
    }

    private boolean isAcknowledged(Entry<F> entry) {
        return entry.sequence()
                <= acknowledgedSequencesByAddress.getOrDefault(
                        entry.frame().getAcknowledgementAddress(), Long.MIN_VALUE);
    }
}
