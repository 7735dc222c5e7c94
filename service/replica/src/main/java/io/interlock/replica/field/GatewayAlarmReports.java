package io.interlock.replica.field;

import io.interlock.core.api.Alarm;
import io.interlock.core.api.AlarmCode;
import io.interlock.core.api.StationLink;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.log.AlarmChange;
import io.interlock.protocol.gateway.GatewayToReplica.AlarmCondition;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Keeps the replicated alarms equal to the conditions that gateways report. An alarm's elements name its gateways. */
final class GatewayAlarmReports {
    private GatewayAlarmReports() {}

    /** Returns the active alarms that {@code gateway} raised. */
    static List<Alarm> listAlarms(InterlockState state, String gateway) {
        return state.getAlarms().stream()
                .filter(alarm -> isRaisedBy(alarm, gateway))
                .toList();
    }

    static boolean isRaisedBy(Alarm alarm, String gateway) {
        return alarm.code().isReportedByGateway() && alarm.elements().contains(gateway);
    }

    /** Returns the changes that make {@code state} agree with all {@code conditions} of {@code gateway}. */
    static List<AlarmChange> computeChanges(InterlockState state, String gateway, List<AlarmCondition> conditions) {
        List<String> elements = List.of(gateway);
        List<AlarmChange> changes = new ArrayList<>();
        Set<Alarm> unreported = new LinkedHashSet<>(listAlarms(state, gateway));
        for (AlarmCondition reported : conditions) {
            AlarmCondition condition = retainModelPoints(reported, state.getModel());
            AlarmCode code = condition.code();
            String station = condition.station();
            Alarm alarm = state.findAlarm(code, station);
            boolean isCleared =
                    condition.alarmId() != null && (alarm == null || !alarm.id().equals(condition.alarmId()));
            if (isCleared
                    || !code.isReportedByGateway()
                    || (state.getModel().getStations().findIndex(station) == IdIndex.ABSENT
                            && !station.equals(Alarm.NO_STATION))) {
                continue;
            }
            if (alarm == null || !unreported.remove(alarm) || !alarm.points().containsAll(condition.points())) {
                changes.add(AlarmChange.createRaise(code, station, condition.points(), elements, condition.message()));
            }
            if (alarm != null
                    && alarm.elements().equals(elements)
                    && !condition.points().containsAll(alarm.points())) {
                List<String> ended = alarm.points().stream()
                        .filter(point -> !condition.points().contains(point))
                        .toList();
                changes.add(AlarmChange.createWithdrawal(code, station, ended, List.of()));
            }
        }
        unreported.forEach(
                alarm -> changes.add(AlarmChange.createWithdrawal(alarm.code(), alarm.station(), List.of(), elements)));
        return changes;
    }

    /** Returns the withdrawals of the lost common addresses that a disconnected gateway reported, at stations that another one reads. */
    static List<AlarmChange> computeOrphanWithdrawals(InterlockState state, Set<String> connectedGateways) {
        List<AlarmChange> changes = new ArrayList<>();
        for (Alarm alarm : state.getAlarms()) {
            int station = alarm.code() == AlarmCode.COMMON_ADDRESS_LOST
                    ? state.getModel().getStations().findIndex(alarm.station())
                    : IdIndex.ABSENT;
            if (station == IdIndex.ABSENT) {
                continue;
            }
            StationLink link = state.getStationLink(station);
            List<String> gateways = alarm.elements().stream()
                    .filter(gateway -> !connectedGateways.contains(gateway)
                            && !link.gateways().contains(gateway))
                    .toList();
            if (!gateways.isEmpty() && link.status() == StationLink.Status.FRESH) {
                changes.add(AlarmChange.createWithdrawal(alarm.code(), alarm.station(), List.of(), gateways));
            }
        }
        return changes;
    }

    /** The points of a station in the model bound the size of its alarm, whatever a gateway reports. */
    private static AlarmCondition retainModelPoints(AlarmCondition condition, GridModel model) {
        int station = model.getStations().findIndex(condition.station());
        List<String> points = condition.points().stream()
                .filter(id -> {
                    int point = model.getPoints().findIndex(id);
                    return point != IdIndex.ABSENT && model.getPointStation(point) == station;
                })
                .toList();
        return new AlarmCondition(
                condition.code(), condition.station(), points, condition.message(), condition.alarmId());
    }
}
