package io.interlock.core.state.table;

import io.interlock.core.api.AlarmCode;
import io.interlock.core.api.Event;
import io.interlock.core.api.Movement;
import io.interlock.core.api.MovementSource;
import io.interlock.core.api.Resource;
import io.interlock.core.state.log.AlarmChange;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The application of one log entry: its version and time, and the effects collected so far. */
public final class Transaction {
    private final long version;
    private final long logTimeMs;
    private final long wallTimeMs;
    private final int formatLevel;
    private final List<Event> events = new ArrayList<>();
    private final List<ReportedChange> reportedChanges = new ArrayList<>();
    private final List<Movement> movements = new ArrayList<>();
    private final List<AlarmChange> alarmChanges = new ArrayList<>();

    private final BitSet firstSnapshotChanges = new BitSet(0);
    private @Nullable Map<Integer, MovementSource> sourcesByChangeIndex;
    private @Nullable ModelMigration migration;
    private boolean hasPossibleTrip;

    public Transaction(long version, long logTimeMs, long wallTimeMs, int formatLevel) {
        this.version = version;
        this.logTimeMs = logTimeMs;
        this.wallTimeMs = wallTimeMs;
        this.formatLevel = formatLevel;
    }

    public long getVersion() {
        return version;
    }

    public long getWallTimeMs() {
        return wallTimeMs;
    }

    public long getLogTimeMs() {
        return logTimeMs;
    }

    /** Returns the cluster's format level. An entry must have the same effects on all software that supports it. */
    public int getFormatLevel() {
        return formatLevel;
    }

    public void emitEvent(Resource resource) {
        events.add(new Event(version, wallTimeMs, resource));
    }

    public List<Event> getEvents() {
        return events;
    }

    /** Raises an alarm at the end of the entry, if the format level has alarms. */
    public void raiseAlarm(AlarmCode code, String station, List<String> points, List<String> elements, String message) {
        changeAlarm(AlarmChange.createRaise(code, station, points, elements, message));
    }

    public void changeAlarm(AlarmChange change) {
        alarmChanges.add(change);
    }

    public List<AlarmChange> getAlarmChanges() {
        return alarmChanges;
    }

    public void addMovement(Movement movement) {
        movements.add(movement);
    }

    /** Returns all movements of the entry in sequence, also those that exceed the rate limit of events. */
    public List<Movement> getMovements() {
        return movements;
    }

    public void markPossibleTrip() {
        hasPossibleTrip = true;
    }

    public boolean hasPossibleTrip() {
        return hasPossibleTrip;
    }

    void addReportedChange(ReportedChange change) {
        reportedChanges.add(change);
    }

    public List<ReportedChange> getReportedChanges() {
        return reportedChanges;
    }

    /** Marks the reported changes from {@code startIndex} as those of a station's first snapshot in this incarnation. */
    void markFirstSnapshot(int startIndex) {
        firstSnapshotChanges.set(startIndex, reportedChanges.size());
    }

    public boolean isFromFirstSnapshot(int changeIndex) {
        return firstSnapshotChanges.get(changeIndex);
    }

    /** Sets the evidence of the movement that the reported change at {@code changeIndex} is. */
    public void setMovementSource(int changeIndex, MovementSource source) {
        if (sourcesByChangeIndex == null) {
            sourcesByChangeIndex = new HashMap<>();
        }
        sourcesByChangeIndex.put(changeIndex, source);
    }

    public @Nullable MovementSource findMovementSource(int changeIndex) {
        return sourcesByChangeIndex == null ? null : sourcesByChangeIndex.get(changeIndex);
    }

    void setMigration(ModelMigration newMigration) {
        migration = newMigration;
    }

    /** Returns null unless the entry replaces the model. */
    public @Nullable ModelMigration findMigration() {
        return migration;
    }
}
