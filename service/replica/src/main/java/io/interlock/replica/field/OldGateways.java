package io.interlock.replica.field;

import io.interlock.core.api.telemetry.StreamRecord;
import io.interlock.core.state.InterlockState;
import io.interlock.protocol.gateway.GatewayToReplica;
import io.interlock.protocol.gateway.ReplicaToGateway;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the gateways of release 4.0.0, which start connections without a grant, and those of later releases from sharing a
 * station. A station gets its first owner once its old gateways have disconnected. From then on they are rejected.
 */
final class OldGateways {
    /**
     * A rejected gateway must stop dialing, or it would take events from the owner. It does so only for a catalog that has a station,
     * but none of its own.
     */
    static final ReplicaToGateway.Catalog REJECTION_CATALOG = new ReplicaToGateway.Catalog(
            "upgrade-required", List.of(new ReplicaToGateway.StationPoints("", List.of(), List.of())));

    private static final Logger LOGGER = LoggerFactory.getLogger(OldGateways.class);
    private static final int OLD_LEVEL = StreamRecord.FORMAT_LEVEL - 1;

    private OldGateways() {}

    static boolean mayActivateGateway(
            InterlockState state, Map<String, GatewaySession> sessionByGateway, String gateway, String station) {
        boolean hasOwner = state.getOwnership().findOwner(station) != null;
        if (mayBeOld(sessionByGateway.get(gateway))) {
            return !hasOwner;
        }
        return hasOwner
                || (state.getFormatLevel() >= StreamRecord.FORMAT_LEVEL
                        && state.getSupervision().getEvidence(station).setups().keySet().stream()
                                .noneMatch(other -> mayBeOld(sessionByGateway.get(other))));
    }

    static boolean isRejected(InterlockState state, GatewaySession session) {
        return session.getGatewayLevel() == OLD_LEVEL
                && state.getFormatLevel() >= StreamRecord.FORMAT_LEVEL
                && state.getOwnership().listOwners().stream()
                        .anyMatch(owner -> state.getSupervision()
                                .getEvidence(owner.station())
                                .setups()
                                .containsKey(session.getGatewayId()));
    }

    /** Answers a rejected gateway only as far as that keeps it connected, and so stopped. */
    static void answerRejectedGateway(GatewaySession session, GatewayToReplica message) {
        if (message instanceof GatewayToReplica.CatalogRequest) {
            LOGGER.error(
                    "Gateway {} runs release 4.0.0, but its IEC 104 stations have moved to a later release. It serves no station until it is upgraded",
                    session.getGatewayId());
            session.sendMessage(REJECTION_CATALOG);
        } else if (message instanceof GatewayToReplica.ReportBatch batch
                && batch.catalogId().equals(REJECTION_CATALOG.catalogId())) {
            session.sendMessage(new ReplicaToGateway.BatchCommitted(batch.batchId()));
        }
    }

    /** The level of a session is unknown until its first message. */
    private static boolean mayBeOld(@Nullable GatewaySession session) {
        return session != null && session.getGatewayLevel() <= OLD_LEVEL;
    }
}
