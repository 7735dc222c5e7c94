package io.interlock.protocol.gateway;

import java.util.ArrayList;
import java.util.List;

/**
 * A copy of the events that one SCADA proxy has buffered. The leader and each gateway keep one in memory. Each started
 * connection to the outstation writes a new generation, which is greater than all that its gateway knows.
 */
public final class EventLog {
    /** The number of information objects that a proxy always retains. An ASDU counts as at least one. */
    public static final int CAPACITY = 10_000;

    private final String station;
    private final List<byte[]> asdus = new ArrayList<>();
    private long generation;
    private long lastSequence;
    private boolean hasBroadcastFailed;
    private boolean isTransmitted;

    public EventLog(String station) {
        this.station = station;
    }

    /** Returns 0 before the first update. */
    public long getGeneration() {
        return generation;
    }

    public long getLastSequence() {
        return lastSequence;
    }

    /** Ignores the events of {@code update} that this log already has, and an update that lacks its latest one. */
    public void applyUpdate(EventLogUpdate update) {
        if (update.generation() != generation) {
            asdus.clear();
            generation = update.generation();
            lastSequence = 0;
        }
        if (update.lastSequence() < lastSequence) {
            return;
        }
        int updateSize = update.asdus().size();
        asdus.addAll(update.asdus()
                .subList(updateSize - Math.clamp(update.lastSequence() - lastSequence, 0, updateSize), updateSize));
        lastSequence = update.lastSequence();
        int retainedCount = Math.clamp(lastSequence - update.removedSequence(), 0, Math.min(asdus.size(), CAPACITY));
        asdus.subList(0, asdus.size() - retainedCount).clear();
        hasBroadcastFailed = update.hasBroadcastFailed();
        isTransmitted = update.isTransmitted();
    }

    /** Returns the update for a copy that has all events up to {@code knownSequence}. */
    public EventLogUpdate createUpdate(long knownSequence) {
        int count = Math.clamp(lastSequence - knownSequence, 0, asdus.size());
        return new EventLogUpdate(
                station,
                generation,
                lastSequence - asdus.size(),
                lastSequence,
                List.copyOf(asdus.subList(asdus.size() - count, asdus.size())),
                hasBroadcastFailed,
                isTransmitted);
    }

    /** See {@link EventLogUpdate#isTransmitted}. */
    public boolean isTransmitted() {
        return isTransmitted;
    }

    public boolean isEmpty() {
        return asdus.isEmpty();
    }

    public void discardEvents() {
        asdus.clear();
    }
}
