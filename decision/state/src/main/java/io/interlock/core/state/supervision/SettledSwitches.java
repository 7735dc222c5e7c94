package io.interlock.core.state.supervision;

import static java.util.Objects.requireNonNull;

import io.interlock.core.api.AlarmCode;
import io.interlock.core.api.Reading;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.state.log.AlarmChange;
import io.interlock.core.state.table.NetworkTables;
import io.interlock.core.state.table.Transaction;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Ends the trip alarms of a breaker that stays closed, and archives the last movement of a switch that has stopped
 * chattering. A scan finds them, and its log entry checks each again, because the switch may have moved since.
 */
public final class SettledSwitches {
    private static final List<AlarmCode> TRIP_CODES = List.of(AlarmCode.TRIP, AlarmCode.REPEATED_TRIP);

    /** Bounds the work of applying one scan. */
    private static final int MAX_SWITCHES_PER_SCAN = 500;

    private static final int CONFIRMED_REST_LEVEL = 4;

    private final Supervision supervision;
    private final NetworkTables tables;
    private final GridModel model;
    private final MovementLimits limits;
    private final long logTimeMs;

    public SettledSwitches(Supervision supervision, NetworkTables tables, long logTimeMs) {
        this.supervision = supervision;
        this.tables = tables;
        this.logTimeMs = logTimeMs;
        model = tables.grid().getModel();
        limits = new MovementLimits(supervision, model, logTimeMs);
    }

    /** Returns the ids of the switches for which {@link #settleSwitch} has an effect. */
    public List<String> listSettledSwitches() {
        IntStream reclosed = supervision.getAlarms().getAlarms().stream()
                .filter(alarm -> TRIP_CODES.contains(alarm.code()))
                .flatMap(alarm -> alarm.points().stream())
                .mapToInt(this::findSwitch)
                .filter(device -> device != IdIndex.ABSENT && isReclosed(device) && isRestConfirmed(device));
        IntStream.Builder points = IntStream.builder();
        supervision.points.forEachPoint(points);
        return IntStream.concat(reclosed, points.build().filter(model::isSwitch).filter(this::isArchivingDue))
                .distinct()
                .limit(MAX_SWITCHES_PER_SCAN)
                .mapToObj(model.getPoints()::getId)
                .toList();
    }

    void settleSwitch(String id, Transaction transaction) {
        int device = findSwitch(id);
        if (device == IdIndex.ABSENT) {
            return;
        }
        if (isArchivingDue(device)) {
            PointHistory history = supervision.points.getHistory(device);
            transaction.emitEvent(requireNonNull(history.lastMovement()));
            supervision.points.setHistory(device, history.markArchived(limits.takeToken(history)));
        }
        if (isReclosed(device) && (transaction.getFormatLevel() < CONFIRMED_REST_LEVEL || isRestConfirmed(device))) {
            String station = model.getSwitch(device).station();
            TRIP_CODES.forEach(code ->
                    transaction.changeAlarm(AlarmChange.createWithdrawal(code, station, List.of(id), List.of())));
        }
    }

    private int findSwitch(String id) {
        int point = model.getPoints().findIndex(id);
        return point != IdIndex.ABSENT && model.isSwitch(point) ? point : IdIndex.ABSENT;
    }

    /** The closing must be archived, so the rate limit of movements also limits how often a trip alarm ends. */
    private boolean isReclosed(int device) {
        PointHistory history = supervision.points.getHistory(device);
        return supervision.findKnownValue(device, tables) == Reading.CLOSED
                && history.isAtRest(logTimeMs)
                && history.findUnarchivedMovement() == null;
    }

    /** Log time also passes while a station is silent, so only its watermark proves that the switch has not moved. */
    private boolean isRestConfirmed(int device) {
        long ageMs = tables.stations().getStream(model.getPointStation(device)).getAgeMs(logTimeMs);
        return tables.grid().getTopology().getReading(device) == Reading.CLOSED
                && supervision.points.getHistory(device).isAtRest(logTimeMs - ageMs);
    }

    private boolean isArchivingDue(int device) {
        PointHistory history = supervision.points.getHistory(device);
        return history.findUnarchivedMovement() != null && history.isAtRest(logTimeMs) && limits.hasToken(history);
    }
}
