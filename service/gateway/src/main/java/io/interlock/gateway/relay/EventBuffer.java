package io.interlock.gateway.relay;

import io.interlock.core.api.telemetry.RelayedEvent;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;

/**
 * The events that no SCADA connection has acknowledged. A connection that starts gets them first. Status events and measurements
 * each have {@link RelayedEvent#BUFFER_CAPACITY}, so that measurements never displace a trip.
 */
public final class EventBuffer<F extends RelayFrame> {
    private final BoundedQueue statusEvents = new BoundedQueue();
    private final BoundedQueue measurements = new BoundedQueue();
    private final Runnable statusAcknowledgementListener;
    private long lastSequence;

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

        void removeEntries(long lastRemovedSequence) {
            while (!entries.isEmpty() && entries.getFirst().sequence() <= lastRemovedSequence) {
                objectCount -= entries.removeFirst().frame().countObjects();
            }
        }
    }

    public EventBuffer(Runnable statusAcknowledgementListener) {
        this.statusAcknowledgementListener = statusAcknowledgementListener;
    }

    public Entry<F> addEvent(F frame, boolean isStatus) {
        Entry<F> entry = new Entry<>(frame, ++lastSequence, false);
        BoundedQueue queue = isStatus ? statusEvents : measurements;
        queue.entries.add(entry);
        queue.objectCount += frame.countObjects();
        return entry;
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
    int dropExcessEntries() {
        return statusEvents.dropExcessEntries() + measurements.dropExcessEntries();
    }

    int getStatusEventCount() {
        return statusEvents.entries.size();
    }

    /** Removes {@code entry}, which the SCADA has acknowledged, and all earlier ones. */
    public void acknowledgeEntry(Entry<F> entry) {
        int previousCount = getStatusEventCount();
        statusEvents.removeEntries(entry.sequence());
        measurements.removeEntries(entry.sequence());
        if (getStatusEventCount() != previousCount) {
            statusAcknowledgementListener.run();
        }
    }

    /** Returns the entries in the order of their arrival. */
    public List<Entry<F>> listEntries() {
        return Stream.concat(statusEvents.entries.stream(), measurements.entries.stream())
                .sorted(Comparator.comparingLong(Entry::sequence))
                .toList();
    }
}
