package io.interlock.replica.field;

import io.interlock.core.api.StationLink;
import io.interlock.core.api.telemetry.ObjectEvent;
import io.interlock.core.model.IdIndex;
import io.interlock.core.state.log.EntryContent;
import io.interlock.protocol.gateway.GatewayToReplica;
import io.interlock.protocol.gateway.ReplicaToGateway;
import io.interlock.replica.sequencer.Sequencer;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Handles, for one term, what gateways know about IEC 104 stations beyond their readings. Link problems are logged.
 * Unconfirmed events are passed on, so that a gateway which takes over or restarts does not believe a stale reply. The few
 * that the next poll does not confirm are logged too.
 */
final class StationDiagnoses {
    /** Bounds the replicated state of one station; a station has at most as many objects. */
    private static final int MAX_LOGGED_EVENTS = 20_000;

    private final Sequencer sequencer;
    private final Collection<GatewaySession> sessions;
    private final Map<String, GatewaySession> replayedSessionsByGateway = new TreeMap<>();
    private final Map<String, List<ObjectEvent>> eventsByStation = new TreeMap<>();

    /** The stations whose logged events may be outdated, and whether to add the missing ones too. */
    private final Map<String, Boolean> additionsByStation = new TreeMap<>();

    private final Map<String, ActiveSender> sendersByStation = new TreeMap<>();

    /** By station and object, the connection that has most recently reported a new event. */
    private final Map<String, Map<List<Object>, ActiveSender>> receiversByStation = new TreeMap<>();

    /** Stands for the source of the logged events: a connection that was active when the term started. */
    private final ActiveSender initialSender;

    private record ActiveSender(String gateway, long activeAtLogTimeMs) {}

    /** {@code sessions} is a live view of the connected gateways. */
    StationDiagnoses(Sequencer sequencer, Collection<GatewaySession> sessions) {
        this.sequencer = sequencer;
        this.sessions = sessions;
        initialSender = new ActiveSender("", sequencer.getSpeculativeState().getLogTimeMs() - StationLink.MAX_AGE_MS);
        sequencer
                .getSpeculativeState()
                .getSupervision()
                .listUnconfirmedEvidence()
                .forEach(evidence -> eventsByStation.put(evidence.station(), evidence.unconfirmedEvents()));
    }

    /** Logs the differences between {@code problemsByStation} and the logged problems of {@code gateway}. */
    void logProblems(String gateway, Map<String, String> problemsByStation) {
        Map<String, String> changes = new TreeMap<>();
        for (StationLink link : sequencer.getSpeculativeState().getStationLinks()) {
            String problem = problemsByStation.getOrDefault(link.station(), "");
            if (!problem.equals(link.problems().getOrDefault(gateway, ""))) {
                changes.put(link.station(), problem);
            }
        }
        if (!changes.isEmpty()) {
            sequencer.submitReport(new EntryContent.LinkProblems(gateway, changes));
        }
    }

    /** An outdated report only adds events of objects that have had no later one, and its sender is told the result. */
    void relayUnconfirmedEvents(GatewaySession sender, GatewayToReplica.UnconfirmedEventReport report) {
        String station = report.station();
        if (sequencer.getSpeculativeState().getModel().getStations().findIndex(station) == IdIndex.ABSENT) {
            return;
        }
        boolean isOutdated = !acceptSender(sender.getGatewayId(), report);
        if (!isOutdated) {
            recordReceiver(sender.getGatewayId(), report);
        }
        Map<List<Object>, ObjectEvent> eventsByObject = new LinkedHashMap<>();
        Stream.concat(
                        isOutdated ? eventsByStation.getOrDefault(station, List.of()).stream() : Stream.empty(),
                        report.events().stream()
                                .filter(event -> !isOutdated || !isReplaced(event, sender.getGatewayId(), report)))
                .forEach(event -> eventsByObject.merge(
                        createObjectKey(event), event, (known, added) -> mergeEvents(known, added, report)));
        List<ObjectEvent> events = List.copyOf(eventsByObject.values());
        eventsByStation.compute(station, (key, previous) -> events.isEmpty() ? null : events);
        if (report.mustBeLogged() || !getLoggedEvents(station).isEmpty()) {
            additionsByStation.merge(station, report.mustBeLogged(), Boolean::logicalOr);
        }
        var message = new ReplicaToGateway.UnconfirmedEvents(station, events, false);
        sessions.stream()
                .filter(session -> isOutdated || !session.equals(sender))
                .forEach(session -> session.sendMessage(message));
    }

    /** Logs the events that gateways have asked for, and removes the outdated ones, in one entry. Call it before each batch. */
    void logEvents() {
        if (additionsByStation.isEmpty()) {
            return;
        }
        Map<String, List<ObjectEvent>> changes = new TreeMap<>();
        additionsByStation.forEach((station, addsEvents) -> {
            Set<ObjectEvent> logged = Set.copyOf(getLoggedEvents(station));
            List<ObjectEvent> events = eventsByStation.getOrDefault(station, List.of()).stream()
                    .filter(event -> addsEvents || logged.contains(event))
                    .limit(MAX_LOGGED_EVENTS)
                    .toList();
            if (!logged.equals(Set.copyOf(events))) {
                changes.put(station, events);
            }
        });
        additionsByStation.clear();
        if (!changes.isEmpty()) {
            sequencer.submitReport(new EntryContent.UnconfirmedEvents(changes));
        }
    }

    /** Sends all events once for each session. Call it before answering a gateway, which can then start data transfer. */
    void replayUnconfirmedEvents(GatewaySession session) {
        if (!session.equals(replayedSessionsByGateway.put(session.getGatewayId(), session))) {
            eventsByStation.forEach((station, events) ->
                    session.sendMessage(new ReplicaToGateway.UnconfirmedEvents(station, events, true)));
        }
    }

    /** Returns false if the single active connection of another gateway has worked more recently than that of the report. */
    private boolean acceptSender(String gateway, GatewayToReplica.UnconfirmedEventReport report) {
        if (report.activeAtLogTimeMs() == null) {
            return true;
        }
        ActiveSender latest = sendersByStation.getOrDefault(report.station(), initialSender);
        boolean isAccepted =
                latest.gateway().equals(gateway) || report.activeAtLogTimeMs() >= latest.activeAtLogTimeMs();
        if (isAccepted) {
            sendersByStation.put(report.station(), new ActiveSender(gateway, report.activeAtLogTimeMs()));
        }
        return isAccepted;
    }

    /** Records the events of {@code report} that its single active connection has received, rather than adopted from the leader. */
    private void recordReceiver(String gateway, GatewayToReplica.UnconfirmedEventReport report) {
        Long activeAtLogTimeMs = report.activeAtLogTimeMs();
        if (activeAtLogTimeMs == null) {
            return;
        }
        Set<ObjectEvent> knownEvents = Set.copyOf(eventsByStation.getOrDefault(report.station(), List.of()));
        Map<List<Object>, ActiveSender> receivers =
                receiversByStation.computeIfAbsent(report.station(), station -> new HashMap<>());
        for (ObjectEvent event : report.events()) {
            if (!knownEvents.contains(event) && receivers.size() < MAX_LOGGED_EVENTS) {
                receivers.put(createObjectKey(event), new ActiveSender(gateway, activeAtLogTimeMs));
            }
        }
    }

    /** Returns whether a later connection than that of {@code report} has received an event of the same object. */
    private boolean isReplaced(ObjectEvent event, String gateway, GatewayToReplica.UnconfirmedEventReport report) {
        ActiveSender receiver =
                receiversByStation.getOrDefault(report.station(), Map.of()).get(createObjectKey(event));
        Long activeAtLogTimeMs = report.activeAtLogTimeMs();
        return receiver != null
                && activeAtLogTimeMs != null
                && !receiver.gateway().equals(gateway)
                && receiver.activeAtLogTimeMs() > activeAtLogTimeMs;
    }

    /** Either of two events can be the later one if {@code report} is undated, so no reply may then confirm the other. */
    private static ObjectEvent mergeEvents(
            ObjectEvent known, ObjectEvent added, GatewayToReplica.UnconfirmedEventReport report) {
        return known.rawValue() != added.rawValue()
                        && Objects.equals(
                                report.activeAtLogTimeMs(), GatewayToReplica.UnconfirmedEventReport.UNDATED_MS)
                ? new ObjectEvent(known.point(), known.address(), ObjectEvent.UNCONFIRMED_VALUE)
                : known;
    }

    private static List<Object> createObjectKey(ObjectEvent event) {
        return List.of(event.point(), event.address());
    }

    private List<ObjectEvent> getLoggedEvents(String station) {
        return sequencer
                .getSpeculativeState()
                .getSupervision()
                .getEvidence(station)
                .unconfirmedEvents();
    }
}
