package io.interlock.replica.field;

import static java.util.Objects.requireNonNull;

import io.interlock.core.api.telemetry.StreamRecord;
import io.interlock.core.model.IdIndex;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.log.EntryContent;
import io.interlock.core.state.ownership.OwnershipTable;
import io.interlock.core.state.ownership.StationOwner;
import io.interlock.core.telemetry.StreamFilter;
import io.interlock.protocol.gateway.GatewayToReplica;
import io.interlock.protocol.gateway.ReplicaToGateway;
import io.interlock.replica.sequencer.Sequencer;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Logs, for one term, the grants of stations and the streams of their owners. It holds no field data. */
final class StationOwners {
    private final Sequencer sequencer;
    private final Map<String, GatewaySession> sessionByGateway;

    /** By gateway, the session that has been sent all grants. */
    private final Map<String, GatewaySession> informedSessions = new TreeMap<>();

    StationOwners(Sequencer sequencer, Map<String, GatewaySession> sessionByGateway) {
        this.sequencer = sequencer;
        this.sessionByGateway = sessionByGateway;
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
        sequencer.submitReport(new EntryContent.GrantOwner(gateway, modeled));
        OwnershipTable ownership = sequencer.getSpeculativeState().getOwnership();
        ReplicaToGateway.Grants grants = createGrants(modeled.stream()
                .map(station -> requireNonNull(ownership.findOwner(station)))
                .toList());
        sequencer.runAfterCommit(() -> {
            GatewaySession.broadcastMessages(sessionByGateway.values(), List.of(grants));
            session.sendMessage(activation);
        });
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
        var committed = new ReplicaToGateway.StreamCommitted(
                upload.uploadId(),
                StreamFilter.listIncompleteStations(state, gateway, upload.batch()),
                StreamFilter.listReplacedStreams(state, gateway, upload.batch()));
        sequencer.runAfterCommit(() -> session.acknowledgeBatch(committed, frameBytes));
    }

    private ReplicaToGateway.Grants createGrants(List<StationOwner> owners) {
        return new ReplicaToGateway.Grants(
                sequencer.getSpeculativeState().getIncarnation(),
                owners.stream()
                        .map(owner -> new ReplicaToGateway.Grant(
                                owner.station(), owner.gateway(), owner.epoch(), owner.contradictions()))
                        .toList());
    }
}
