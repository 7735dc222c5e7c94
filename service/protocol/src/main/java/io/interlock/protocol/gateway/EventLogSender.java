package io.interlock.protocol.gateway;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.Function;

/** Tracks which parts of the {@link EventLog}s the peer of one connection lacks. */
public final class EventLogSender {
    /** A message ends with the update that exceeds this size, so that large logs do not delay telemetry and commands. */
    private static final int MESSAGE_BYTES = 256 << 10;

    /** With at most 249 bytes each, they fit in a frame between gateways. */
    private static final int MAX_PART_ASDUS = 2_000;

    private final boolean splitsLargeUpdates;
    private final Map<String, Cursor> cursorsByStation = new HashMap<>();
    private final SequencedSet<String> changedStations = new LinkedHashSet<>();

    private record Cursor(long generation, long sequence) {}

    /** With {@code splitsLargeUpdates}, a message stays below 1 MiB, and a log may still have unsent changes after its update. */
    public EventLogSender(boolean splitsLargeUpdates) {
        this.splitsLargeUpdates = splitsLargeUpdates;
    }

    public void markChanged(String station) {
        changedStations.add(station);
    }

    public boolean hasUnsentChanges() {
        return !changedStations.isEmpty();
    }

    public boolean hasUnsentChanges(String station) {
        return changedStations.contains(station);
    }

    /** Returns the updates for the next message, those that have waited longest first. */
    public List<EventLogUpdate> pollUpdates(Function<String, EventLog> logLookup) {
        List<EventLogUpdate> updates = new ArrayList<>();
        long byteCount = 0;
        while (!changedStations.isEmpty() && byteCount < MESSAGE_BYTES) {
            String station = changedStations.removeFirst();
            EventLog log = logLookup.apply(station);
            Cursor cursor = cursorsByStation.get(station);
            EventLogUpdate update = log.createUpdate(
                    cursor != null && cursor.generation() == log.getGeneration() ? cursor.sequence() : 0);
            if (splitsLargeUpdates && update.countBytes() > 2L * MESSAGE_BYTES) {
                update = update.truncate(MAX_PART_ASDUS);
                changedStations.add(station);
            }
            cursorsByStation.put(station, new Cursor(update.generation(), update.lastSequence()));
            byteCount += update.countBytes();
            updates.add(update);
        }
        return updates;
    }

    /** Makes the next update of {@code station} contain its whole log. */
    public void resetCursor(String station) {
        cursorsByStation.remove(station);
    }

    /** Forgets the changes of {@code station}, whose log the peer has replaced. */
    public void discardChanges(String station) {
        changedStations.remove(station);
    }
}
