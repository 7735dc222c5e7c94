package io.interlock.core.analysis;

import io.interlock.core.api.Alarm;
import io.interlock.core.api.AlarmCode;
import io.interlock.core.api.StationLink;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.log.AlarmChange;
import io.interlock.core.state.log.StationFindings;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * Finds the links and gateways that are lost or have returned. The gateways that were linked are replicated in
 * {@link StationFindings}, or one that fails just before the leader would be missed.
 */
final class LinkScanner {
    private static final int REDUNDANT_LINK_COUNT = 2;

    private final OnDelay stationDelay = new OnDelay();
    private final OnDelay redundancyDelay = new OnDelay();
    private final OnDelay gatewayDelay = new OnDelay();

    /** Starts a scan of {@code state}, which adds to {@code alarms}. */
    Scan startScan(InterlockState state, List<AlarmChange> alarms) {
        List.of(stationDelay, redundancyDelay, gatewayDelay).forEach(OnDelay::startScan);
        return new Scan(state, alarms);
    }

    /** Each method returns the next value of a list in {@link StationFindings}. */
    final class Scan {
        private final InterlockState state;
        private final List<AlarmChange> alarms;
        private final Set<String> linkedGateways = new TreeSet<>();

        private Scan(InterlockState state, List<AlarmChange> alarms) {
            this.state = state;
            this.alarms = alarms;
            state.getStationLinks().forEach(link -> linkedGateways.addAll(link.gateways()));
        }

        List<String> scanStation(StationFindings previous) {
            StationLink link = state.getStationLink(state.requireStation(previous.station()));

            boolean isRedundant = link.gateways().size() >= REDUNDANT_LINK_COUNT;
            withdrawGateways(
                    AlarmCode.LINK_DEGRADED,
                    link.station(),
                    gateway -> isRedundant || link.gateways().contains(gateway));
            Set<String> current = new TreeSet<>(link.gateways());
            for (String gateway : isRedundant ? List.<String>of() : previous.gateways()) {
                // A lost station and a lost gateway have their own alarms.
                if (link.status() == StationLink.Status.FRESH
                        && !link.gateways().contains(gateway)
                        && linkedGateways.contains(gateway)
                        && redundancyDelay.reportCondition(link.station(), state.getLogTimeMs())) {
                    alarms.add(AlarmChange.createRaise(
                            AlarmCode.LINK_DEGRADED,
                            link.station(),
                            List.of(),
                            List.of(gateway),
                            "Gateway " + gateway + " no longer reaches " + getStationName(link)
                                    + ", which now depends on one link."));
                } else {
                    current.add(gateway);
                }
            }
            return List.copyOf(current);
        }

        List<String> scanGateways(StationFindings previous) {
            withdrawGateways(AlarmCode.GATEWAY_LOST, Alarm.NO_STATION, linkedGateways::contains);
            Set<String> current = new TreeSet<>(linkedGateways);
            for (String gateway : previous.gateways()) {
                if (!linkedGateways.contains(gateway) && gatewayDelay.reportCondition(gateway, state.getLogTimeMs())) {
                    alarms.add(AlarmChange.createRaise(
                            AlarmCode.GATEWAY_LOST,
                            Alarm.NO_STATION,
                            List.of(),
                            List.of(gateway),
                            "Gateway " + gateway
                                    + " delivers no station. Its stations depend on their other gateway."));
                } else {
                    current.add(gateway);
                }
            }
            return List.copyOf(current);
        }

        List<String> scanFreshness(StationFindings previous) {
            StationLink link = state.getStationLink(state.requireStation(previous.station()));
            boolean isRaised = state.findAlarm(AlarmCode.LINK_LOST, link.station()) != null;
            if (link.status() == StationLink.Status.FRESH) {
                if (isRaised) {
                    alarms.add(AlarmChange.createWithdrawal(AlarmCode.LINK_LOST, link.station(), List.of(), List.of()));
                }
                return List.of();
            }
            // An alarm that operators have cleared stays so until the station has been fresh.
            isRaised |= !previous.lostIds().isEmpty();
            // A restore resets the link, but keeps the findings.
            if ((link.status() != StationLink.Status.NEVER_REPORTED
                            || !previous.gateways().isEmpty())
                    && stationDelay.reportCondition(link.station(), state.getLogTimeMs())
                    && !isRaised) {
                String cause = link.gateways().isEmpty()
                        ? "No gateway reaches " + getStationName(link)
                        : "The reports of " + getStationName(link) + " are late or missing";
                alarms.add(AlarmChange.createRaise(
                        AlarmCode.LINK_LOST,
                        link.station(),
                        List.of(),
                        List.of(),
                        cause + ", so all its readings are unknown."));
                isRaised = true;
            }
            return isRaised ? List.of(link.station()) : List.of();
        }

        private String getStationName(StationLink link) {
            return state.getModel().getStations().getName(state.requireStation(link.station()));
        }

        private void withdrawGateways(AlarmCode code, String station, Predicate<String> hasReturned) {
            Alarm alarm = state.findAlarm(code, station);
            List<String> returned = alarm == null
                    ? List.of()
                    : alarm.elements().stream().filter(hasReturned).toList();
            if (!returned.isEmpty()) {
                alarms.add(AlarmChange.createWithdrawal(code, station, List.of(), returned));
            }
        }
    }
}
