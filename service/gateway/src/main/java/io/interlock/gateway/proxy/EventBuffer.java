package io.interlock.gateway.proxy;

import io.interlock.protocol.gateway.EventLog;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.List;

/** The events that no SCADA connection has acknowledged. A connection that starts gets them first. */
final class EventBuffer {
    /** The number of information objects that are always retained. */
    static final int CAPACITY = EventLog.CAPACITY;

    private final Deque<Entry> entries = new ArrayDeque<>();
    private final Runnable acknowledgementListener;
    private int objectCount;
    private long lastSequence;
    private boolean isIncomplete;
    private long transmittedSequence;

    /**
     * An ASDU for the SCADA, with its position among the events, or {@link #UNBUFFERED}.
     *
     * @param isInherited true if an earlier connection to the outstation received it
     */
    record Entry(RawAsdu asdu, long sequence, boolean isInherited) {
        static final long UNBUFFERED = 0;

        Entry(RawAsdu asdu, long sequence) {
            this(asdu, sequence, false);
        }

        int countObjects() {
            return Math.max(1, asdu.getObjectCount());
        }
    }

    EventBuffer(Runnable acknowledgementListener) {
        this.acknowledgementListener = acknowledgementListener;
    }

    /** Returns the number of old objects that were dropped for {@code entry}. */
    int addEntry(Entry entry) {
        entries.add(entry);
        lastSequence = entry.sequence();
        objectCount += entry.countObjects();
        int previousCount = objectCount;
        while (objectCount - entries.getFirst().countObjects() >= CAPACITY) {
            objectCount -= entries.removeFirst().countObjects();
        }
        return previousCount - objectCount;
    }

    /** Keeps the entries from the SCADA until {@link #prependEvents}, because older events must precede them. */
    void markIncomplete() {
        isIncomplete = true;
    }

    boolean isIncomplete() {
        return isIncomplete;
    }

    /** Inserts the events of earlier connections, renumbers all entries, and returns the number of dropped objects. */
    int prependEvents(List<byte[]> asdus) {
        isIncomplete = false;
        List<Entry> laterEntries = List.copyOf(entries);
        removeEntries(lastSequence);
        int droppedCount = 0;
        for (byte[] asdu : asdus) {
            droppedCount += addEntry(new Entry(new RawAsdu(asdu), lastSequence + 1, true));
        }
        for (Entry entry : laterEntries) {
            droppedCount += addEntry(new Entry(entry.asdu(), lastSequence + 1));
        }
        return droppedCount;
    }

    /** Records that the event with {@code sequence} has been written to a SCADA connection. */
    void markTransmitted(long sequence) {
        transmittedSequence = Math.max(transmittedSequence, sequence);
    }

    /** Call it when a SCADA connection ends, which may not have delivered its unacknowledged events. */
    void resetTransmittedSequence() {
        transmittedSequence = 0;
    }

    /** Returns the sequence number of the last event that has been written to a SCADA connection, or has left the buffer. */
    long getTransmittedSequence() {
        return Math.max(transmittedSequence, getRemovedSequence());
    }

    /** Returns true if there are entries, and all have been written to a SCADA connection. */
    boolean isTransmitted() {
        return !entries.isEmpty() && transmittedSequence == lastSequence;
    }

    long getLastSequence() {
        return lastSequence;
    }

    /** Returns the sequence number of the last event that has left the buffer. */
    long getRemovedSequence() {
        return lastSequence - entries.size();
    }

    /** Returns the encoded events whose sequence number exceeds {@code sequence}. */
    List<byte[]> listAsdusAfter(long sequence) {
        return entries.reversed().stream()
                .takeWhile(entry -> entry.sequence() > sequence)
                .map(entry -> entry.asdu().getBytes())
                .toList()
                .reversed();
    }

    /** Removes the entries up to and including {@code sequence}, which the SCADA has acknowledged. */
    void acknowledgeEntries(long sequence) {
        removeEntries(sequence);
        acknowledgementListener.run();
    }

    private void removeEntries(long sequence) {
        while (!entries.isEmpty() && entries.getFirst().sequence() <= sequence) {
            objectCount -= entries.removeFirst().countObjects();
        }
    }

    Collection<Entry> getEntries() {
        return entries;
    }
}
