package io.interlock.core.state.ownership;

import static java.util.Objects.requireNonNullElse;

import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.pcollections.PSortedMap;
import org.pcollections.TreePMap;

/**
 * The owners of stations, and how far their records are applied. It has at most one owner for each station of the model, one
 * {@link SwitchEvents} for each switch, and {@link #MAX_RUNS} cursors.
 */
public final class OwnershipTable {
    /** The least recently advanced cursor is dropped. A live process advances its own twice a second. */
    static final int MAX_RUNS = 256;

    private PSortedMap<String, StationOwner> ownersByStation = TreePMap.empty();
    private PSortedMap<Long, RunCursor> cursorsByRun = TreePMap.empty();
    private PSortedMap<String, SwitchEvents> eventsByDevice = TreePMap.empty();
    private PSortedMap<String, Long> backlogStartsMsByStation = TreePMap.empty();
    private RelayTable relayTable;
    private @Nullable RestoreWindow restoreWindow;

    /** The number of applied records of one gateway process, as of {@code networkVersion}. */
    public record RunCursor(long runId, long recordCount, long networkVersion) {}

    /** The stored form. */
    public record Snapshot(
            List<StationOwner> owners,
            List<RunCursor> cursors,
            List<SwitchEvents> events,
            RelayTable.@Nullable Snapshot relays,
            @Nullable RestoreWindow restoreWindow,
            Map<String, Long> backlogStartsMsByStation) {}

    public OwnershipTable(@Nullable Snapshot snapshot) {
        relayTable = new RelayTable(snapshot == null ? null : snapshot.relays());
        if (snapshot != null) {
            restoreWindow = snapshot.restoreWindow();
            backlogStartsMsByStation = TreePMap.from(snapshot.backlogStartsMsByStation());
            snapshot.owners().forEach(this::storeOwner);
            snapshot.cursors().forEach(this::storeCursor);
            snapshot.events().forEach(this::storeEvents);
        }
    }

    public OwnershipTable copy() {
        OwnershipTable copy = new OwnershipTable(null);
        copy.ownersByStation = ownersByStation;
        copy.cursorsByRun = cursorsByRun;
        copy.eventsByDevice = eventsByDevice;
        copy.relayTable = relayTable.copy();
        copy.restoreWindow = restoreWindow;
        copy.backlogStartsMsByStation = backlogStartsMsByStation;
        return copy;
    }

    /** Returns null while the table is empty. */
    public @Nullable Snapshot createSnapshot() {
        RelayTable.Snapshot relays = relayTable.createSnapshot();
        return relays == null
                        && restoreWindow == null
                        && ownersByStation.isEmpty()
                        && cursorsByRun.isEmpty()
                        && eventsByDevice.isEmpty()
                ? null
                : new Snapshot(
                        listOwners(),
                        List.copyOf(cursorsByRun.values()),
                        List.copyOf(eventsByDevice.values()),
                        relays,
                        restoreWindow,
                        backlogStartsMsByStation);
    }

    public RelayTable getRelayTable() {
        return relayTable;
    }

    public @Nullable StationOwner findOwner(String station) {
        return ownersByStation.get(station);
    }

    /** Returns, for the owned stations that have a backlog, the log time from which on their events may still be queued. */
    public Map<String, Long> getBacklogStartsMs() {
        return backlogStartsMsByStation;
    }

    void storeBacklog(String station, @Nullable Long startMs) {
        backlogStartsMsByStation = startMs == null
                ? backlogStartsMsByStation.minus(station)
                : backlogStartsMsByStation.plus(station, startMs);
    }

    public List<StationOwner> listOwners() {
        return List.copyOf(ownersByStation.values());
    }

    /** Returns the index of the first record of {@code runId} that is not applied. */
    public long getRecordCount(long runId) {
        RunCursor cursor = cursorsByRun.get(runId);
        return cursor == null ? 0 : cursor.recordCount();
    }

    /** The lost entries may have replaced any stream. */
    public void applyRestore() {
        listOwners().forEach(owner -> storeOwner(owner.withStream(null)));
        relayTable.applyRestore();
    }

    /** Call it for a restore at {@code restoreLogTimeMs}, once the format level has owners. */
    public void startRestoreWindow(long restoreLogTimeMs) {
        restoreWindow = new RestoreWindow(restoreLogTimeMs, Map.of());
    }

    /** Call it when log time has advanced by {@code jumpMs} in an unknown time. */
    public void applyTimeJump(long jumpMs) {
        if (restoreWindow != null) {
            restoreWindow = restoreWindow.shiftOrigin(jumpMs);
        }
    }

    /** Returns null unless the cluster has been restored. */
    public @Nullable RestoreWindow findRestoreWindow() {
        return restoreWindow;
    }

    void storeRestoreWindow(RestoreWindow window) {
        restoreWindow = window;
    }

    /** Removes what refers to a station or point that {@code model} lacks. */
    public void retainElements(GridModel model) {
        for (StationOwner owner : listOwners()) {
            if (model.getStations().findIndex(owner.station()) == IdIndex.ABSENT) {
                removeOwner(owner.station());
            } else if (!owner.contradictions().isEmpty()) {
                storeOwner(owner.withContradictions(owner.contradictions().stream()
                        .filter(contradiction ->
                                findPoint(model, owner.station(), contradiction.point()) != IdIndex.ABSENT)
                        .toList()));
            }
        }
        for (String device : eventsByDevice.keySet()) {
            if (model.getPoints().findIndex(device) == IdIndex.ABSENT) {
                eventsByDevice = eventsByDevice.minus(device);
            }
        }
    }

    /** Returns {@link IdIndex#ABSENT} unless {@code model} gives the point to {@code station}. */
    static int findPoint(GridModel model, String station, String pointId) {
        int point = model.getPoints().findIndex(pointId);
        return point != IdIndex.ABSENT && model.getStations().hasId(model.getPointStation(point), station)
                ? point
                : IdIndex.ABSENT;
    }

    void storeOwner(StationOwner owner) {
        ownersByStation = ownersByStation.plus(owner.station(), owner);
    }

    void removeOwner(String station) {
        ownersByStation = ownersByStation.minus(station);
        storeBacklog(station, null);
    }

    void storeCursor(RunCursor cursor) {
        cursorsByRun = cursorsByRun.plus(cursor.runId(), cursor);
        if (cursorsByRun.size() > MAX_RUNS) {
            cursorsByRun = cursorsByRun.minus(cursorsByRun.values().stream()
                    .min(Comparator.comparingLong(RunCursor::networkVersion))
                    .orElseThrow()
                    .runId());
        }
    }

    SwitchEvents getEvents(String device) {
        return requireNonNullElse(
                eventsByDevice.get(device), new SwitchEvents(device, List.of(), List.of(), null, null));
    }

    void storeEvents(SwitchEvents events) {
        eventsByDevice =
                events.taggedEvents().isEmpty() && events.inferences().isEmpty() && events.lastStreamId() == null
                        ? eventsByDevice.minus(events.device())
                        : eventsByDevice.plus(events.device(), events);
    }
}
