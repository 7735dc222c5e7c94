package io.interlock.replica.field;

import static java.util.Objects.requireNonNull;

import io.interlock.core.api.StationLink;
import io.interlock.core.api.telemetry.StationReport.Watermark;
import io.interlock.core.api.telemetry.StreamBatch;
import io.interlock.core.api.telemetry.StreamRecord;
import io.interlock.core.model.IdIndex;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.log.EntryContent;
import io.interlock.core.state.ownership.OwnershipTable;
import io.interlock.core.state.ownership.StationOwner;
import io.interlock.core.telemetry.StreamFilter;
import io.interlock.protocol.gateway.ConnectionState;
import io.interlock.protocol.gateway.GatewayToReplica;
import io.interlock.protocol.gateway.ReplicaToGateway;
import io.interlock.replica.sequencer.Sequencer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Logs, for one term, the grants of stations and the streams of their owners. */
final class StationOwners {
    private static final long CONVERSION_RUN_ID = 0;

    private final Sequencer sequencer;
    private final EventLogStore eventLogs;
    private final Map<String, GatewaySession> sessionByGateway;

    /** By gateway, the session that has been sent all grants. */
    private final Map<String, GatewaySession> informedSessions = new TreeMap<>();

    /** By gateway and first station, the connections that start only after a grant. */
    private final Map<String, Map<String, ConnectionState>> connectionsByGateway = new TreeMap<>();

    StationOwners(Sequencer sequencer, Map<String, GatewaySession> sessionByGateway) {
        this.sequencer = sequencer;
        this.sessionByGateway = sessionByGateway;
        eventLogs = new EventLogStore(sessionByGateway.values());
    }

    EventLogStore getEventLogs() {
        return eventLogs;
    }

    void recordConnection(String gateway, ConnectionState connection) {
        connectionsByGateway
                .computeIfAbsent(gateway, absent -> new LinkedHashMap<>())
                .compute(
                        connection.stations().getFirst(),
                        (station, previous) -> connection.ownerConnectionEpoch() == null ? null : connection);
        grantAddedStations(gateway, connection);
    }

    /** Returns all stations of those outstations, named by {@code firstStations}, for which {@code gateway} needs a grant. */
    List<String> listStationsToGrant(String gateway, List<String> firstStations) {
        Map<String, ConnectionState> connections = connectionsByGateway.getOrDefault(gateway, Map.of());
        return firstStations.stream()
                .flatMap(station -> Stream.ofNullable(connections.get(station)))
                .flatMap(connection -> connection.stations().stream())
                .toList();
    }

    /** Grants each station without an owner to that of the others on its started connection. Call it after a model update. */
    void grantAddedStations() {
        connectionsByGateway.forEach((gateway, connections) ->
                connections.values().forEach(connection -> grantAddedStations(gateway, connection)));
    }

    private void grantAddedStations(String gateway, ConnectionState connection) {
        if (connection.stations().size() == 1
                || !connection.phase().isStarted()
                || connection.ownerConnectionEpoch() == null) {
            return;
        }
        InterlockState state = sequencer.getSpeculativeState();
        List<String> added = connection.stations().stream()
                .filter(station -> state.getModel().getStations().findIndex(station) != IdIndex.ABSENT
                        && state.getOwnership().findOwner(station) == null)
                .toList();
        if (!added.isEmpty()
                && connection.stations().stream()
                        .flatMap(station ->
                                Stream.ofNullable(state.getOwnership().findOwner(station)))
                        .anyMatch(owner -> owner.gateway().equals(gateway))) {
            sequencer.submitReport(new EntryContent.GrantOwner(gateway, added));
            broadcastGrants(added);
        }
    }

    void sendSuccessors(GatewaySession owner, GatewayToReplica.HandoverRequest request) {
        for (String station : request.stations()) {
            for (GatewaySession session : sessionByGateway.values()) {
                if (!session.equals(owner)
                        && session.isResponsive()
                        && trySendSuccessor(owner, session.getGatewayId(), station)) {
                    break;
                }
            }
        }
    }

    /** Returns false unless {@code successor} is a standby of {@code station}. */
    boolean trySendSuccessor(GatewaySession owner, String successor, String station) {
        ConnectionState connection =
                connectionsByGateway.getOrDefault(successor, Map.of()).get(station);
        if (connection == null || connection.phase() != ConnectionState.Phase.STANDBY) {
            return false;
        }
        owner.sendMessage(new ReplicaToGateway.Successor(
                station,
                successor,
                requireNonNull(connection.ownerConnectionEpoch()),
                sequencer.getSpeculativeState().getLogTimeMs()));
        return true;
    }

    /** Makes {@code gateway} the owner of the stations of some outstations, and sends it {@code activation} after the commit. */
    void grantStations(String gateway, List<String> stations, ReplicaToGateway.Activation activation) {
        IdIndex stationIds = sequencer.getSpeculativeState().getModel().getStations();
        List<String> modeled = stations.stream()
                .filter(station -> stationIds.findIndex(station) != IdIndex.ABSENT)
                .toList();
        GatewaySession session = sessionByGateway.get(gateway);
        if (session == null
                || modeled.isEmpty()
                || sequencer.getSpeculativeState().getFormatLevel() < StreamRecord.FORMAT_LEVEL) {
            return;
        }
        List<String> granted = modeled.stream()
                .filter(station -> !isHandedOverTo(gateway, station))
                .toList();
        granted.forEach(station -> convertEventLog(gateway, station));
        if (!granted.isEmpty()) {
            sequencer.submitReport(new EntryContent.GrantOwner(gateway, granted));
        }
        broadcastGrants(modeled);
        sequencer.runAfterCommit(() -> session.sendMessage(activation));
    }

    /** {@code upload} must have the current term and catalog. */
    void submitUpload(GatewaySession session, GatewayToReplica.StreamUpload upload, int frameBytes) {
        String gateway = session.getGatewayId();
        long recordCount = sequencer
                .getSpeculativeState()
                .getOwnership()
                .getRecordCount(upload.batch().runId());
        if (upload.hasEarlierRecords() && upload.batch().firstIndex() > recordCount) {
            return;
        }
        if (!session.equals(informedSessions.put(gateway, session))) {
            ReplicaToGateway.Grants grants =
                    createGrants(sequencer.getSpeculativeState().getOwnership().listOwners());
            sequencer.runAfterCommit(() -> session.sendMessage(grants));
        }
        session.addUncommittedBatch(frameBytes);
        sequencer.submitInput(decider -> decider.decideStreams(gateway, upload.batch(), upload.catalogId()));
        InterlockState state = sequencer.getSpeculativeState();
        List<String> changedGrants = StreamFilter.listChangedGrants(state, gateway, upload.batch());
        if (!changedGrants.isEmpty()) {
            broadcastGrants(changedGrants);
        }
        var committed = new ReplicaToGateway.StreamCommitted(
                upload.uploadId(),
                StreamFilter.listIncompleteStations(state, gateway, upload.batch()),
                StreamFilter.listReplacedStreams(state, gateway, upload.batch()));
        sequencer.runAfterCommit(() -> session.acknowledgeBatch(committed, frameBytes));
    }

    /** Logs the events that gateways of release 4.0.0 have buffered for the SCADA, if {@code station} has never had an owner. */
    private void convertEventLog(String gateway, String station) {
        OwnershipTable ownership = sequencer.getSpeculativeState().getOwnership();
        List<StreamRecord> records =
                ownership.findOwner(station) == null ? eventLogs.drainRelayRecords(station) : List.of();
        if (!records.isEmpty()) {
            StreamBatch batch =
                    new StreamBatch(CONVERSION_RUN_ID, ownership.getRecordCount(CONVERSION_RUN_ID), records);
            sequencer.submitInput(decider -> decider.decideStreams(gateway, batch, ""));
        }
    }

    boolean isHandedOverTo(String gateway, String station) {
        StationOwner owner = sequencer.getSpeculativeState().getOwnership().findOwner(station);
        return owner != null && owner.handover() != null && owner.gateway().equals(gateway);
    }

    private void broadcastGrants(List<String> stations) {
        OwnershipTable ownership = sequencer.getSpeculativeState().getOwnership();
        ReplicaToGateway.Grants grants = createGrants(stations.stream()
                .flatMap(station -> Stream.ofNullable(ownership.findOwner(station)))
                .toList());
        sequencer.runAfterCommit(() -> GatewaySession.broadcastMessages(sessionByGateway.values(), List.of(grants)));
    }

    private ReplicaToGateway.Grants createGrants(List<StationOwner> owners) {
        return new ReplicaToGateway.Grants(
                sequencer.getSpeculativeState().getIncarnation(),
                owners.stream()
                        .map(owner -> new ReplicaToGateway.Grant(
                                owner.station(),
                                owner.gateway(),
                                owner.epoch(),
                                computeUnreportedMs(owner.station()),
                                owner.contradictions(),
                                owner.handover()))
                        .toList());
    }

    private long computeUnreportedMs(String station) {
        InterlockState state = sequencer.getSpeculativeState();
        Watermark watermark = state.getTables()
                .stations()
                .getStream(state.requireStation(station))
                .watermark();
        return watermark == null ? StationLink.MAX_AGE_MS : state.getLogTimeMs() - watermark.logTimeMs();
    }
}
