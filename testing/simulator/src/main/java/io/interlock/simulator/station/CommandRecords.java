package io.interlock.simulator.station;

import io.interlock.protocol.station.Command;
import io.interlock.protocol.station.CommandState;
import io.interlock.protocol.station.CommandUpdate;
import io.interlock.protocol.station.StationProtocol;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A station's bounded memory of commands, which makes a duplicate harmless. */
final class CommandRecords {
    private static final int MAX_ENDED_COUNT = 1024;
    static final int MAX_PENDING_COUNT = StationProtocol.MAX_SNAPSHOT_COMMANDS - StationProtocol.RECENT_COMMAND_COUNT;

    private final SequencedMap<String, Entry> pendingEntries = new LinkedHashMap<>();
    private final SequencedMap<String, Entry> endedEntries = new LinkedHashMap<>();
    private long latestEvictedDeadlineMs = Long.MIN_VALUE;

    /** A command and its latest state. */
    record Entry(Command command, CommandUpdate update) {}

    @Nullable
    Entry findEntry(String permitId) {
        return pendingEntries.getOrDefault(permitId, endedEntries.get(permitId));
    }

    boolean mayHaveEvicted(Command command) {
        return command.getDeadlineStationClockMs() <= latestEvictedDeadlineMs;
    }

    int getPendingCount() {
        return pendingEntries.size();
    }

    void putEntry(Command command, CommandUpdate update) {
        if (update.getState() == CommandState.COMMAND_STATE_ACCEPTED) {
            pendingEntries.put(command.getPermitId(), new Entry(command, update));
            return;
        }
        pendingEntries.remove(command.getPermitId());
        endedEntries.put(command.getPermitId(), new Entry(command, update));
        if (endedEntries.size() > MAX_ENDED_COUNT) {
            Command evicted = endedEntries.pollFirstEntry().getValue().command();
            latestEvictedDeadlineMs = Math.max(latestEvictedDeadlineMs, evicted.getDeadlineStationClockMs());
        }
    }

    List<CommandUpdate> getSnapshotUpdates() {
        int omittedCount = Math.max(0, endedEntries.size() - StationProtocol.RECENT_COMMAND_COUNT);
        return Stream.concat(endedEntries.values().stream().skip(omittedCount), pendingEntries.values().stream())
                .map(Entry::update)
                .toList();
    }
}
