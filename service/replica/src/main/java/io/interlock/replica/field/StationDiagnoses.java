package io.interlock.replica.field;

import io.interlock.core.api.StationLink;
import io.interlock.core.model.IdIndex;
import io.interlock.core.state.log.EntryContent;
import io.interlock.protocol.gateway.GatewayToReplica;
import io.interlock.protocol.gateway.ReplicaToGateway;
import io.interlock.replica.sequencer.Sequencer;
import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;

/**
 * Handles, for one term, what gateways know about IEC 104 stations beyond their readings. Link problems are logged.
 * Unconfirmed events are passed on, so that a gateway which takes over or restarts does not believe a stale reply.
 */
final class StationDiagnoses {
    private final Sequencer sequencer;
    private final Collection<GatewaySession> sessions;
    private final Map<String, ReplicaToGateway.UnconfirmedEvents> eventsByStation = new TreeMap<>();

    /** {@code sessions} is a live view of the connected gateways. */
    StationDiagnoses(Sequencer sequencer, Collection<GatewaySession> sessions) {
        this.sequencer = sequencer;
        this.sessions = sessions;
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
        var message = new ReplicaToGateway.UnconfirmedEvents(report.station(), report.events());
        if (report.events().isEmpty()
                || sequencer.getSpeculativeState().getModel().getStations().findIndex(report.station())
                        == IdIndex.ABSENT) {
            eventsByStation.remove(report.station());
        } else {
            eventsByStation.put(report.station(), message);
        }
        sessions.stream().filter(session -> !session.equals(sender)).forEach(session -> session.sendMessage(message));
    }

    /** Call it before a gateway gets its catalog, without which it starts no data transfer. */
    void sendUnconfirmedEvents(GatewaySession session) {
        eventsByStation.values().forEach(session::sendMessage);
    }
}
