package io.interlock.replica.field;

import static java.util.Objects.requireNonNull;

import io.interlock.core.api.telemetry.RelayedEvent;
import io.interlock.core.api.telemetry.StreamRecord;
import io.interlock.core.format.FormatConverter;
import io.interlock.protocol.gateway.ConnectionState;
import io.interlock.protocol.gateway.EventLog;
import io.interlock.protocol.gateway.EventLogSender;
import io.interlock.protocol.gateway.EventLogUpdate;
import io.interlock.protocol.gateway.GatewayToReplica;
import io.interlock.protocol.gateway.ReplicaToGateway;
import java.util.ArrayList;
import java.util.Collection;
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

    /** For this long after the term's start, a claim of an unknown log waits for the copies of the other gateways. */
    private static final int MAX_CLAIM_DELAY_HEARTBEATS = 10;

    private final Collection<GatewaySession> sessions;
    private final Map<String, EventLog> logsByStation = new LinkedHashMap<>();
    private final Map<String, Long> closedGenerationsByStation = new HashMap<>();
    private final Map<String, Subscriber> subscribersByGateway = new TreeMap<>();

    /** The gateways that write no log and have a started connection, so that they may relay later events than a log has. */
    private final Map<String, String> oldGatewaysByStation = new HashMap<>();

    private long heartbeatCount;

    private static final class Subscriber {
        final GatewaySession session;
        final EventLogSender sender = new EventLogSender(/* splitsLargeUpdates= */ false);
        final Set<String> claimedStations = new LinkedHashSet<>();
        final Set<String> deferredClaims = new LinkedHashSet<>();
        boolean hasSentAllLogs;
        boolean isAwaitingAcknowledgement;

        Subscriber(GatewaySession session) {
            this.session = session;
        }
    }

    /** {@code sessions} is a live view of the connected gateways. */
    EventLogStore(Collection<GatewaySession> sessions) {
        this.sessions = sessions;
    }

    void applyReport(GatewaySession session, GatewayToReplica.EventLogReport report) {
        Subscriber writer = getOrCreateSubscriber(session);
        report.claimedStations().forEach(oldGatewaysByStation::remove);
        writer.deferredClaims.addAll(report.claimedStations());
        acceptClaims(writer);
        List<String> rejectedStations = new ArrayList<>();
        for (EventLogUpdate update : report.updates()) {
            if (isWritable(update)) {
                EventLog log = logsByStation.computeIfAbsent(update.station(), EventLog::new);
                log.applyUpdate(update);
                subscribersByGateway.values().forEach(subscriber -> subscriber.sender.markChanged(update.station()));
                if (update.lastSequence() == log.getLastSequence()) {
                    writer.sender.discardChanges(update.station());
                }
                discardIfOutdated(update.station());
            } else {
                rejectedStations.add(update.station());
            }
        }
        writer.hasSentAllLogs |= report.isComplete();
        subscribersByGateway.values().forEach(this::acceptClaims);
        // The standby's copy is sent first, in case this replica and the writer fail together.
        subscribersByGateway.values().forEach(this::sendChanges);
        session.sendMessage(new ReplicaToGateway.EventLogConfirmation(report.reportId(), rejectedStations));
    }

    /** Call it at each heartbeat. */
    void countHeartbeat() {
        if (++heartbeatCount == MAX_CLAIM_DELAY_HEARTBEATS) {
            subscribersByGateway.values().forEach(this::acceptClaims);
            subscribersByGateway.values().forEach(this::sendChanges);
        }
    }

    private void acceptClaims(Subscriber claimant) {
        for (String station : List.copyOf(claimant.deferredClaims)) {
            EventLog log = logsByStation.get(station);
            if (log != null) {
                closeGeneration(station, log);
            } else if (heartbeatCount < MAX_CLAIM_DELAY_HEARTBEATS
                    && sessions.stream().anyMatch(this::mayHaveUnsentLogs)) {
                continue;
            }
            claimant.deferredClaims.remove(station);
            claimant.claimedStations.add(station);
        }
    }

    private boolean mayHaveUnsentLogs(GatewaySession session) {
        Subscriber subscriber = subscribersByGateway.get(session.getGatewayId());
        return subscriber == null
                ? FormatConverter.hasType(GatewayToReplica.EventLogReport.class, session.getGatewayLevel())
                : !subscriber.hasSentAllLogs;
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

    /** Empties the log of {@code station}, and returns its events as the records that fill the buffer of the first owner. */
    List<StreamRecord> drainRelayRecords(String station) {
        EventLog log = logsByStation.get(station);
        if (log == null) {
            return List.of();
        }
        // The second octet of an ASDU has the number of its objects.
        List<StreamRecord> records = log.createUpdate(0).asdus().stream()
                .map(asdu ->
                        new StreamRecord(station, 0, new StreamRecord.Relay(new RelayedEvent(asdu, asdu[1] & 0x7F))))
                .toList();
        log.discardEvents();
        return records;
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
