package io.interlock.replica.field;

import static java.util.Objects.requireNonNull;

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
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Logs, for one term, the grants of stations and the streams of their owners. It holds no field data. */
final class StationOwners {
    private final Sequencer sequencer;
    private final Map<String, GatewaySession> sessionByGateway;

    /** By gateway, the session that has been sent all grants. */
    private final Map<String, GatewaySession> informedSessions = new TreeMap<>();

    /** By gateway and first station, the connections that start only after a grant. */
    private final Map<String, Map<String, ConnectionState>> connectionsByGateway = new TreeMap<>();

    StationOwners(Sequencer sequencer, Map<String, GatewaySession> sessionByGateway) {
        this.sequencer = sequencer;
        this.sessionByGateway = sessionByGateway;
    }

    void recordConnection(String gateway, ConnectionState connection) {
        connectionsByGateway
                .computeIfAbsent(gateway, absent -> new HashMap<>())
                .compute(
                        connection.stations().getFirst(),
                        (station, previous) -> connection.ownerConnectionEpoch() == null ? null : connection);
    }

    /** Returns all stations of those outstations, named by {@code firstStations}, for which {@code gateway} needs a grant. */
    List<String> listStationsToGrant(String gateway, List<String> firstStations) {
        Map<String, ConnectionState> connections = connectionsByGateway.getOrDefault(gateway, Map.of());
        return firstStations.stream()
                .flatMap(station -> Stream.ofNullable(connections.get(station)))
                .flatMap(connection -> connection.stations().stream())
                .toList();
    }

    void sendSuccessors(GatewaySession owner, GatewayToReplica.HandoverRequest request) {
        for (String station : request.stations()) {
            for (GatewaySession session : sessionByGateway.values()) {
                ConnectionState connection = connectionsByGateway
                        .getOrDefault(session.getGatewayId(), Map.of())
                        .get(station);
                if (!session.equals(owner)
                        && session.isResponsive()
                        && connection != null
                        && connection.phase() == ConnectionState.Phase.STANDBY) {
                    owner.sendMessage(new ReplicaToGateway.Successor(
                            station, session.getGatewayId(), requireNonNull(connection.ownerConnectionEpoch())));
                    break;
                }
            }
        }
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
        List<String> handedOver = upload.batch().records().stream()
                .filter(record -> record.content() instanceof StreamRecord.Handover)
                .map(StreamRecord::station)
                .toList();
        if (!handedOver.isEmpty()) {
            broadcastGrants(handedOver);
        }
        InterlockState state = sequencer.getSpeculativeState();
        var committed = new ReplicaToGateway.StreamCommitted(
                upload.uploadId(),
                StreamFilter.listIncompleteStations(state, gateway, upload.batch()),
                StreamFilter.listReplacedStreams(state, gateway, upload.batch()));
        sequencer.runAfterCommit(() -> session.acknowledgeBatch(committed, frameBytes));
    }

    private boolean isHandedOverTo(String gateway, String station) {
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
                                owner.contradictions(),
                                owner.handover()))
                        .toList());
    }
}
