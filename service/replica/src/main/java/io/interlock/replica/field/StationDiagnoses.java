package io.interlock.replica.field;

import io.interlock.core.api.StationLink;
import io.interlock.core.model.IdIndex;
import io.interlock.core.state.log.EntryContent;
import io.interlock.core.telemetry.ObjectEvent;
import io.interlock.protocol.gateway.GatewayToReplica;
import io.interlock.protocol.gateway.ReplicaToGateway;
import io.interlock.replica.sequencer.Sequencer;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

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

    /** The events at the previous call of {@link #logPersistentEvents}, for each station that has unlogged ones. */
    private final Map<String, Set<ObjectEvent>> previousEventsByStation = new TreeMap<>();

    /** {@code sessions} is a live view of the connected gateways. */
    StationDiagnoses(Sequencer sequencer, Collection<GatewaySession> sessions) {
        this.sequencer = sequencer;
        this.sessions = sessions;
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

    void relayUnconfirmedEvents(GatewaySession sender, GatewayToReplica.UnconfirmedEventReport report) {
        String station = report.station();
        if (sequencer.getSpeculativeState().getModel().getStations().findIndex(station) == IdIndex.ABSENT) {
            return;
        }
        if (report.events().isEmpty()) {
            eventsByStation.remove(station);
            previousEventsByStation.remove(station);
        } else {
            eventsByStation.put(station, report.events());
            previousEventsByStation.putIfAbsent(station, Set.of());
        }
        // An outdated event would keep its point unknown after a restart, so it leaves the log at once.
        logEvents(station, Set.of());
        var message = new ReplicaToGateway.UnconfirmedEvents(station, report.events(), false);
        sessions.stream().filter(session -> !session.equals(sender)).forEach(session -> session.sendMessage(message));
    }

    /** Logs the events that are unconfirmed since the previous call. Call it every 100 ms. */
    void logPersistentEvents() {
        previousEventsByStation.entrySet().removeIf(entry -> {
            Set<ObjectEvent> previous = entry.getValue();
            Set<ObjectEvent> current = Set.copyOf(eventsByStation.getOrDefault(entry.getKey(), List.of()));
            logEvents(entry.getKey(), previous);
            entry.setValue(current);
            return previous.containsAll(current);
        });
    }

    /** Sends all events once for each session. Call it before answering a gateway, which can then start data transfer. */
    void replayUnconfirmedEvents(GatewaySession session) {
        if (!session.equals(replayedSessionsByGateway.put(session.getGatewayId(), session))) {
            eventsByStation.forEach((station, events) ->
                    session.sendMessage(new ReplicaToGateway.UnconfirmedEvents(station, events, true)));
        }
    }

    /** Reduces the logged events of {@code station} to the current ones, and adds those that are in {@code candidates}. */
    private void logEvents(String station, Set<ObjectEvent> candidates) {
        Set<ObjectEvent> logged = Set.copyOf(sequencer
                .getSpeculativeState()
                .getSupervision()
                .getEvidence(station)
                .unconfirmedEvents());
        List<ObjectEvent> events = eventsByStation.getOrDefault(station, List.of()).stream()
                .filter(event -> logged.contains(event) || candidates.contains(event))
                .limit(MAX_LOGGED_EVENTS)
                .toList();
        if (!logged.equals(Set.copyOf(events))) {
            sequencer.submitReport(new EntryContent.UnconfirmedEvents(station, events));
        }
    }
}
