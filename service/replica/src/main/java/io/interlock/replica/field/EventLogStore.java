package io.interlock.replica.field;

import static java.util.Objects.requireNonNull;

import io.interlock.core.format.FormatConverter;
import io.interlock.protocol.gateway.ConnectionState;
import io.interlock.protocol.gateway.EventLog;
import io.interlock.protocol.gateway.EventLogSender;
import io.interlock.protocol.gateway.EventLogUpdate;
import io.interlock.protocol.gateway.GatewayToReplica;
import io.interlock.protocol.gateway.ReplicaToGateway;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Keeps, for one term and in memory, the events that the proxies have buffered for the SCADA, and passes them to the other
 * gateways. They are not logged, because their rate is that of the unreduced telemetry.
 */
final class EventLogStore {
    private static final int MAX_LOGS = 20_000;

    private final Map<String, EventLog> logsByStation = new LinkedHashMap<>();
    private final Map<String, Long> closedGenerationsByStation = new HashMap<>();
    private final Map<String, Subscriber> subscribersByGateway = new TreeMap<>();

    /** The gateways that write no log and have a started connection, so that they may relay later events than a log has. */
    private final Map<String, String> oldGatewaysByStation = new HashMap<>();

    private static final class Subscriber {
        final GatewaySession session;
        final EventLogSender sender = new EventLogSender();
        final Set<String> claimedStations = new LinkedHashSet<>();
        boolean isAwaitingAcknowledgement;

        Subscriber(GatewaySession session) {
            this.session = session;
        }
    }

    void applyReport(GatewaySession session, GatewayToReplica.EventLogReport report) {
        Subscriber writer = getOrCreateSubscriber(session);
        for (String station : report.claimedStations()) {
            writer.claimedStations.add(station);
            oldGatewaysByStation.remove(station);
            EventLog log = logsByStation.get(station);
            if (log != null) {
                closeGeneration(station, log);
            }
        }
        List<String> rejectedStations = new ArrayList<>();
        for (EventLogUpdate update : report.updates()) {
            if (isWritable(update)) {
                logsByStation.computeIfAbsent(update.station(), EventLog::new).applyUpdate(update);
                subscribersByGateway.values().forEach(subscriber -> subscriber.sender.markChanged(update.station()));
                writer.sender.discardChanges(update.station());
                discardIfOutdated(update.station());
            } else {
                rejectedStations.add(update.station());
            }
        }
        // The standby's copy is sent first, in case this replica and the writer fail together.
        subscribersByGateway.values().forEach(this::sendChanges);
        session.sendMessage(new ReplicaToGateway.EventLogConfirmation(report.reportId(), rejectedStations));
    }

    void applyConnections(GatewaySession session, List<ConnectionState> connections) {
        if (FormatConverter.hasType(GatewayToReplica.EventLogReport.class, session.getGatewayLevel())) {
            return;
        }
        for (ConnectionState connection : connections) {
            for (String station : connection.stations()) {
                if (connection.phase().isStarted() && oldGatewaysByStation.size() < MAX_LOGS) {
                    oldGatewaysByStation.put(station, session.getGatewayId());
                    discardIfOutdated(station);
                } else if (!connection.phase().isStarted()) {
                    oldGatewaysByStation.remove(station, session.getGatewayId());
                }
            }
        }
        subscribersByGateway.values().forEach(this::sendChanges);
    }

    void removeGateway(String gateway) {
        oldGatewaysByStation.values().removeIf(gateway::equals);
    }

    void applyAcknowledgement(GatewaySession session) {
        Subscriber subscriber = subscribersByGateway.get(session.getGatewayId());
        if (subscriber != null && subscriber.session.equals(session)) {
            subscriber.isAwaitingAcknowledgement = false;
            sendChanges(subscriber);
        }
    }

    private void discardIfOutdated(String station) {
        EventLog log = logsByStation.get(station);
        if (log != null && !log.isEmpty() && oldGatewaysByStation.containsKey(station)) {
            log.discardEvents();
            renewGeneration(station, log);
        }
    }

    /** Makes {@code log} replace the copies of all gateways. */
    private void renewGeneration(String station, EventLog log) {
        log.applyUpdate(log.createUpdate(0).withGeneration(log.getGeneration() + 1));
        subscribersByGateway.values().forEach(subscriber -> subscriber.sender.markChanged(station));
    }

    private void closeGeneration(String station, EventLog log) {
        if (closedGenerationsByStation.getOrDefault(station, 0L) == log.getGeneration()) {
            // The previous claimant has written and relayed nothing, but the writer before it may have discarded its
            // events.
            renewGeneration(station, log);
        }
        closedGenerationsByStation.put(station, log.getGeneration());
    }

    private boolean isWritable(EventLogUpdate update) {
        EventLog log = logsByStation.get(update.station());
        return log == null
                ? logsByStation.size() < MAX_LOGS
                : update.generation() >= log.getGeneration()
                        && update.generation() > closedGenerationsByStation.getOrDefault(update.station(), 0L);
    }

    private Subscriber getOrCreateSubscriber(GatewaySession session) {
        Subscriber subscriber = subscribersByGateway.get(session.getGatewayId());
        if (subscriber == null || !subscriber.session.equals(session)) {
            subscriber = new Subscriber(session);
            logsByStation.keySet().forEach(subscriber.sender::markChanged);
            subscribersByGateway.put(session.getGatewayId(), subscriber);
        }
        return subscriber;
    }

    private void sendChanges(Subscriber subscriber) {
        if (subscriber.isAwaitingAcknowledgement) {
            return;
        }
        List<EventLogUpdate> updates =
                subscriber.sender.pollUpdates(station -> requireNonNull(logsByStation.get(station)));
        List<String> grantedStations = subscriber.claimedStations.stream()
                .filter(station -> !subscriber.sender.hasUnsentChanges(station))
                .toList();
        grantedStations.forEach(subscriber.claimedStations::remove);
        if (!updates.isEmpty() || !grantedStations.isEmpty()) {
            subscriber.isAwaitingAcknowledgement = true;
            subscriber.session.sendMessage(new ReplicaToGateway.EventLogChanges(updates, grantedStations));
        }
    }
}
