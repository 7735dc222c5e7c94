package io.interlock.core.state.supervision;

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
import org.jspecify.annotations.Nullable;
import org.pcollections.HashTreePMap;
import org.pcollections.PMap;
import org.pcollections.PSortedMap;
import org.pcollections.TreePMap;

/** The listed alarms. There is at most one for each code and station, which bounds the table, also in a blackout. */
public final class AlarmTable {

    private PSortedMap<Key, Alarm> alarms;

    /** The same alarms. Each trip looks up two, and comparing station ids would miss the cache at every level of the tree. */
    private PMap<Key, Alarm> hashedAlarms;

    private record Key(AlarmCode code, String station) implements Comparable<Key> {
        @Override
        public int compareTo(Key other) {
            return code == other.code ? station.compareTo(other.station) : code.compareTo(other.code);
        }
    }

    AlarmTable(List<Alarm> listed) {
        this(TreePMap.empty(), HashTreePMap.empty());
        listed.forEach(this::storeAlarm);
    }

    private AlarmTable(PSortedMap<Key, Alarm> alarms, PMap<Key, Alarm> hashedAlarms) {
        this.hashedAlarms = hashedAlarms;
        this.alarms = alarms;
    }

    AlarmTable copy() {
        return new AlarmTable(alarms, hashedAlarms);
    }

    /** Returns the active alarms and the unacknowledged ones that have returned to normal, ordered by code and station. */
    public List<Alarm> getListedAlarms() {
        return List.copyOf(alarms.values());
    }

    /** Returns the active alarms, ordered by code and station. */
    public List<Alarm> getAlarms() {
        return alarms.values().stream()
                .filter(alarm -> alarm.state() == Alarm.State.ACTIVE)
                .toList();
    }

    /** Returns null unless the alarm is active. */
    public @Nullable Alarm findAlarm(AlarmCode code, String station) {
        Alarm alarm = hashedAlarms.get(new Key(code, station));
        return alarm != null && alarm.state() == Alarm.State.ACTIVE ? alarm : null;
    }

    /** Applies the alarm changes of {@code transaction} in order, and emits one event for each alarm that they changed. */
    void applyChanges(GridModel model, Supplier<String> idSupplier, Transaction transaction) {
        if (transaction.getAlarmChanges().isEmpty()) {
            return;
        }
        AlarmTransitions transitions = new AlarmTransitions(model, transaction, idSupplier);
        Map<String, Alarm> changedById = new LinkedHashMap<>();
        for (AlarmChange change : transaction.getAlarmChanges()) {
            Alarm next = transitions.applyChange(alarms.get(new Key(change.code(), change.station())), change);
            if (next != null) {
                storeAlarm(next);
                changedById.put(next.id(), next);
            }
        }
        changedById.values().forEach(transaction::emitEvent);
    }

    /** Replaces the value of a listed alarm. */
    public void applyAlarm(Alarm alarm, Transaction transaction) {
        storeAlarm(alarm);
        transaction.emitEvent(alarm);
    }

    /** Withdraws the alarms of the stations that {@code model} lacks. */
    void retainStations(GridModel model, Transaction transaction) {
        getListedAlarms().stream()
                .filter(alarm -> !alarm.station().equals(Alarm.NO_STATION)
                        && model.getStations().findIndex(alarm.station()) == IdIndex.ABSENT)
                .forEach(alarm ->
                        applyAlarm(alarm.withState(Alarm.State.WITHDRAWN, alarm.attestations(), null), transaction));
    }

    private void storeAlarm(Alarm alarm) {
        Key key = new Key(alarm.code(), alarm.station());
        alarms = alarm.isListed() ? alarms.plus(key, alarm) : alarms.minus(key);
        hashedAlarms = alarm.isListed() ? hashedAlarms.plus(key, alarm) : hashedAlarms.minus(key);
    }
}
