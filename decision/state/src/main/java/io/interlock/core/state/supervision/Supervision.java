package io.interlock.core.state.supervision;

import io.interlock.core.api.Alarm;
import io.interlock.core.state.table.NetworkTables;
import io.interlock.core.state.table.Transaction;
import java.util.List;
import java.util.function.Supplier;

/** The tables of this package. They stay empty below format level {@link #FORMAT_LEVEL}. */
public record Supervision(AlarmTable alarms) {
    public static final int FORMAT_LEVEL = 2;

    /** The stored form. */
    public record Snapshot(List<Alarm> alarms) {}

    public static Supervision createEmpty() {
        return fromSnapshot(new Snapshot(List.of()));
    }

    public static Supervision fromSnapshot(Snapshot snapshot) {
        return new Supervision(new AlarmTable(snapshot.alarms()));
    }

    public Snapshot createSnapshot() {
        return new Snapshot(alarms.getAlarms());
    }

    public Supervision copy() {
        return new Supervision(alarms.copy());
    }

    /** Applies the consequences of what {@code transaction} has done to {@code tables}. */
    public void finishTransaction(
            NetworkTables tables, boolean isModelChanged, Supplier<String> alarmIdSupplier, Transaction transaction) {
        alarms.applyChanges(transaction.getAlarmChanges(), alarmIdSupplier, transaction);
        if (isModelChanged) {
            alarms.retainStations(tables.grid().getModel(), transaction);
        }
    }
}
