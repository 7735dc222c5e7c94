package io.interlock.gateway.stream;

import io.interlock.core.api.Alarm;
import io.interlock.core.api.AlarmCode;
import io.interlock.protocol.gateway.GatewayToReplica.AlarmCondition;
import io.interlock.protocol.gateway.GatewayToReplica.AlarmReport;
import io.interlock.protocol.gateway.ReplicaToGateway;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The alarm conditions that drivers see, which the uplink reports to the leader. Thread-safe. */
public final class GatewayAlarms {
    /** How long replies must contradict an event before that is an alarm. */
    public static final long CONTRADICTION_DELAY_NS = TimeUnit.SECONDS.toNanos(10);

    private static final String CONTRADICTION_MESSAGE =
            "Interrogation replies contradict the latest event of these points, so they are unknown. Either the station answers from a stale cache, or an event was lost. Clear the alarm only if the replies are correct.";

    private final Map<Key, Registration> registrations = new LinkedHashMap<>();
    private boolean isReportDue;
    private long lastReportId;

    private record Key(AlarmCode code, String station) {}

    private record Registration(
            List<String> points,
            String message,
            Runnable onCleared,
            @Nullable String alarmId) {}

    /**
     * Sets the {@code points} of {@code station} that have the condition {@code code}; none withdraws it. If operators
     * clear the alarm, the condition is removed and {@code onCleared} runs on the uplink's event loop.
     */
    public synchronized void setCondition(
            AlarmCode code, String station, List<String> points, String message, Runnable onCleared) {
        Key key = new Key(code, station);
        Registration previous = registrations.remove(key);
        List<String> previousPoints = previous == null ? List.of() : previous.points();
        isReportDue |= !points.equals(previousPoints);
        if (!points.isEmpty()) {
            // A clearing that is already under way does not cover a new point.
            String alarmId = previous != null && previousPoints.containsAll(points) ? previous.alarmId() : null;
            registrations.put(key, new Registration(List.copyOf(points), message, onCleared, alarmId));
        }
    }

    /** Sets a condition of the gateway itself, or withdraws it if {@code message} is null. */
    public synchronized void setGatewayCondition(AlarmCode code, @Nullable String message) {
        registrations.compute(
                new Key(code, Alarm.NO_STATION),
                (key, previous) -> message == null ? null : new Registration(List.of(), message, () -> {}, null));
        isReportDue = true;
    }

    /** As {@link #setCondition}, for {@link AlarmCode#REPLY_CONTRADICTS_EVENT}. */
    public void setContradictedPoints(String station, List<String> points, Runnable onCleared) {
        setCondition(AlarmCode.REPLY_CONTRADICTS_EVENT, station, points, CONTRADICTION_MESSAGE, onCleared);
    }

    public synchronized void requestReport() {
        isReportDue = true;
    }

    /** Returns null unless a condition has changed, or a report was requested, since the last call. */
    public synchronized @Nullable AlarmReport pollReport() {
        if (!isReportDue) {
            return null;
        }
        isReportDue = false;
        List<AlarmCondition> conditions = new ArrayList<>();
        registrations.forEach((key, value) -> conditions.add(
                new AlarmCondition(key.code(), key.station(), value.points(), value.message(), value.alarmId())));
        return new AlarmReport(++lastReportId, conditions);
    }

    /** Takes the leader's list. A condition whose alarm was in an earlier list, and is not in this one, was cleared. */
    public void applyActiveAlarms(ReplicaToGateway.ActiveAlarms active) {
        removeClearedConditions(active).forEach(cleared -> cleared.onCleared().run());
    }

    private synchronized List<Registration> removeClearedConditions(ReplicaToGateway.ActiveAlarms active) {
        if (isReportDue || active.reportId() != lastReportId) {
            // The list answers earlier conditions, so this gateway's own withdrawal would look like a clearing.
            return List.of();
        }
        Map<Key, Alarm> alarmByKey = new HashMap<>();
        active.alarms().stream()
                .filter(alarm -> alarm.state() != Alarm.State.CLEARED)
                .forEach(alarm -> alarmByKey.put(new Key(alarm.code(), alarm.station()), alarm));
        List<Registration> cleared = new ArrayList<>();
        new LinkedHashMap<>(registrations).forEach((key, value) -> {
            Alarm alarm = alarmByKey.get(key);
            if (value.alarmId() != null && (alarm == null || !alarm.id().equals(value.alarmId()))) {
                registrations.remove(key);
                cleared.add(value);
            } else if (alarm != null && alarm.points().containsAll(value.points())) {
                registrations.put(
                        key, new Registration(value.points(), value.message(), value.onCleared(), alarm.id()));
            }
        });
        return cleared;
    }
}
