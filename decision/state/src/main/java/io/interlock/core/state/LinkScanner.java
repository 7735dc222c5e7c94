package io.interlock.core.state;

import io.interlock.core.api.Alarm;
import io.interlock.core.api.AlarmCode;
import io.interlock.core.api.StationLink;
import io.interlock.core.state.log.AlarmChange;
import io.interlock.core.state.log.StationFindings;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Finds the stations and gateways that are lost or have returned. */
final class LinkScanner {
    private final OnDelay stationDelay = new OnDelay();
    private final OnDelay gatewayDelay = new OnDelay();

    /** Adds what has changed to {@code findings} and {@code alarms}. */
    void scanLinks(InterlockState state, List<StationFindings> findings, List<AlarmChange> alarms) {
        stationDelay.startScan();
        gatewayDelay.startScan();
        Set<String> linkedGateways = new TreeSet<>();
        for (StationLink link : state.getStationLinks()) {
            linkedGateways.addAll(link.gateways());
            scanStation(state, link, alarms);
        }
        scanGateways(state, linkedGateways, findings, alarms);
    }

    private void scanStation(InterlockState state, StationLink link, List<AlarmChange> alarms) {
        boolean isRaised = state.findAlarm(AlarmCode.LINK_LOST, link.station()) != null;
        if (link.status() == StationLink.Status.FRESH) {
            if (isRaised) {
                alarms.add(AlarmChange.createWithdrawal(AlarmCode.LINK_LOST, link.station(), List.of(), List.of()));
            }
        } else if (link.status() != StationLink.Status.NEVER_REPORTED
                && stationDelay.reportCondition(link.station(), state.getLogTimeMs())
                && !isRaised) {
            String cause = link.gateways().isEmpty()
                    ? "No gateway reaches the station"
                    : "The station's reports are late or missing";
            alarms.add(AlarmChange.createRaise(
                    AlarmCode.LINK_LOST,
                    link.station(),
                    List.of(),
                    List.of(),
                    cause + ", so all its readings are unknown."));
        }
    }

    /** The known gateways are replicated, or one that fails just before the leader would be missed. */
    private void scanGateways(
            InterlockState state,
            Set<String> linkedGateways,
            List<StationFindings> findings,
            List<AlarmChange> alarms) {
        List<String> previous =
                state.getSupervision().getFindings(Alarm.NO_STATION).gateways();
        Set<String> current = new TreeSet<>(linkedGateways);
        for (String gateway : previous) {
            if (!linkedGateways.contains(gateway) && gatewayDelay.reportCondition(gateway, state.getLogTimeMs())) {
                alarms.add(AlarmChange.createRaise(
                        AlarmCode.GATEWAY_LOST,
                        Alarm.NO_STATION,
                        List.of(),
                        List.of(gateway),
                        "Gateway " + gateway + " delivers no station. Its stations depend on their other gateway."));
            } else {
                current.add(gateway);
            }
        }
        Alarm alarm = state.findAlarm(AlarmCode.GATEWAY_LOST, Alarm.NO_STATION);
        List<String> returned = alarm == null
                ? List.of()
                : alarm.elements().stream().filter(linkedGateways::contains).toList();
        if (!returned.isEmpty()) {
            alarms.add(AlarmChange.createWithdrawal(AlarmCode.GATEWAY_LOST, Alarm.NO_STATION, List.of(), returned));
        }
        if (!List.copyOf(current).equals(previous)) {
            findings.add(StationFindings.ofGateways(Alarm.NO_STATION, List.copyOf(current)));
        }
    }
}
