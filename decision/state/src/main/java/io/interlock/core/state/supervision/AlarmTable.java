package io.interlock.core.state.supervision;

import static java.util.Objects.requireNonNull;

import io.interlock.core.api.Alarm;
import io.interlock.core.api.AlarmCode;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.state.log.AlarmChange;
import io.interlock.core.state.table.Transaction;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The active alarms. There is at most one for each code and station, which bounds the table, also in a blackout. */
public final class AlarmTable {
    private static final int MAX_IDS_PER_ALARM = 1_000;

    private final CopyOnWriteMap<Key, Alarm> alarms;

    private record Key(AlarmCode code, String station) implements Comparable<Key> {
        @Override
        public int compareTo(Key other) {
            return code == other.code ? station.compareTo(other.station) : code.compareTo(other.code);
        }
    }

    AlarmTable(List<Alarm> active) {
        this(new CopyOnWriteMap<>());
        active.forEach(this::storeAlarm);
    }

    private AlarmTable(CopyOnWriteMap<Key, Alarm> alarms) {
        this.alarms = alarms;
    }

    AlarmTable copy() {
        return new AlarmTable(alarms.copy());
    }

    /** Returns the alarms ordered by code and station. */
    public List<Alarm> getAlarms() {
        return alarms.getValues();
    }

    public @Nullable Alarm findAlarm(AlarmCode code, String station) {
        return alarms.findValue(new Key(code, station));
    }

    /** Applies {@code changes} in order, and emits one event for each alarm that they changed. */
    void applyChanges(List<AlarmChange> changes, Supplier<String> idSupplier, Transaction transaction) {
        Map<String, Alarm> changedById = new LinkedHashMap<>();
        for (AlarmChange change : changes) {
            Alarm previous = findAlarm(change.code(), change.station());
            Alarm next = change.message() == null
                    ? reduceAlarm(previous, change)
                    : extendAlarm(previous, change, idSupplier, transaction);
            if (next != null) {
                storeAlarm(next);
                changedById.put(next.id(), next);
            }
        }
        changedById.values().forEach(transaction::emitEvent);
    }

    /** Replaces the value of an active alarm. */
    public void applyAlarm(Alarm alarm, Transaction transaction) {
        storeAlarm(alarm);
        transaction.emitEvent(alarm);
    }

    /** Withdraws the alarms of the stations that {@code model} lacks. */
    void retainStations(GridModel model, Transaction transaction) {
        getAlarms().stream()
                .filter(alarm -> model.getStations().findIndex(alarm.station()) == IdIndex.ABSENT)
                .forEach(alarm -> applyAlarm(markWithdrawn(alarm), transaction));
    }

    /** Returns null if nothing changes. Otherwise the alarm has content that no operator has acknowledged or signed. */
    private static @Nullable Alarm extendAlarm(
            @Nullable Alarm previous, AlarmChange change, Supplier<String> idSupplier, Transaction transaction) {
        if (previous != null
                && previous.message().equals(change.message())
                && previous.points().containsAll(change.points())
                && previous.elements().containsAll(change.elements())) {
            return null;
        }
        return new Alarm(
                previous == null ? idSupplier.get() : previous.id(),
                change.code(),
                Alarm.State.ACTIVE,
                change.station(),
                mergeIds(previous == null ? List.of() : previous.points(), change.points()),
                mergeIds(previous == null ? List.of() : previous.elements(), change.elements()),
                requireNonNull(change.message()),
                previous == null ? transaction.getWallTimeMs() : previous.raisedAtWallTimeMs(),
                transaction.getVersion(),
                null,
                List.of());
    }

    /** Returns null if nothing changes. */
    private static @Nullable Alarm reduceAlarm(@Nullable Alarm previous, AlarmChange change) {
        if (previous == null) {
            return null;
        }
        Alarm next = previous.withSubjects(
                removeIds(previous.points(), change.points()), removeIds(previous.elements(), change.elements()));
        if (next.elements().isEmpty()
                && (next.points().isEmpty() || !previous.elements().isEmpty())) {
            return markWithdrawn(previous);
        }
        return next.equals(previous) ? null : next;
    }

    private static Alarm markWithdrawn(Alarm alarm) {
        return alarm.withState(Alarm.State.WITHDRAWN, alarm.acknowledgedBy(), alarm.attestations());
    }

    private static List<String> mergeIds(List<String> ids, List<String> added) {
        return Stream.concat(ids.stream(), added.stream())
                .distinct()
                .limit(MAX_IDS_PER_ALARM)
                .toList();
    }

    private static List<String> removeIds(List<String> ids, List<String> removed) {
        return ids.stream().filter(id -> !removed.contains(id)).toList();
    }

    private void storeAlarm(Alarm alarm) {
        alarms.setValue(new Key(alarm.code(), alarm.station()), alarm.state() == Alarm.State.ACTIVE ? alarm : null);
    }
}
