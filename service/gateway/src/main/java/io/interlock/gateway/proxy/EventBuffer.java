package io.interlock.gateway.proxy;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;

/** The events that no SCADA connection has acknowledged. A connection that starts gets them first. */
final class EventBuffer {
    /** The number of information objects that are always retained. */
    static final int CAPACITY = 10_000;

    private final Deque<Entry> entries = new ArrayDeque<>();
    private int objectCount;

    /** An ASDU for the SCADA, with its position among the events, or {@link #UNBUFFERED}. */
    record Entry(RawAsdu asdu, long sequence) {
        static final long UNBUFFERED = 0;

        int countObjects() {
            return Math.max(1, asdu.getObjectCount());
        }
    }

    /** Returns the number of old objects that were dropped for {@code entry}. */
    int addEntry(Entry entry) {
        entries.add(entry);
        objectCount += entry.countObjects();
        int previousCount = objectCount;
        while (objectCount - entries.getFirst().countObjects() >= CAPACITY) {
            objectCount -= entries.removeFirst().countObjects();
        }
        return previousCount - objectCount;
    }

    /** Removes the entries up to and including {@code sequence}. */
    void removeEntries(long sequence) {
        while (!entries.isEmpty() && entries.getFirst().sequence() <= sequence) {
            objectCount -= entries.removeFirst().countObjects();
        }
    }

    Collection<Entry> getEntries() {
        return entries;
    }
}
