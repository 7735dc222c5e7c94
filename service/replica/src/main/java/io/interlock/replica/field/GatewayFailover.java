package io.interlock.replica.field;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.interlock.replica.peer.PeerChannel;
import io.interlock.replica.peer.PeerMessage;
import io.interlock.replication.ReplicatedLog;
import io.interlock.replication.ReplicationStatus;
import java.util.HashMap;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Moves the leadership from a replica that no gateway reaches to one that a gateway does reach. */
public final class GatewayFailover {
    public static final long REPORT_INTERVAL_NS = MILLISECONDS.toNanos(250);

    private static final Logger LOGGER = LoggerFactory.getLogger(GatewayFailover.class);

    /** Gives a gateway that has just started the time to reach the leader too. */
    private static final int REPORTS_BEFORE_TRANSFER = 4;

    private final ReplicatedLog log;
    private final GatewayEndpoint gateways;
    private final PeerChannel peers;
    private final Map<String, Integer> reportCountByReplica = new HashMap<>();

    public GatewayFailover(ReplicatedLog log, GatewayEndpoint gateways, PeerChannel peers) {
        this.log = log;
        this.gateways = gateways;
        this.peers = peers;
    }

    public void reportContact() {
        ReplicationStatus status = log.getStatus();
        if (status.role() == ReplicationStatus.Role.FOLLOWER
                && status.leaderId() != null
                && gateways.hasRecentContact()) {
            peers.sendMessage(status.leaderId(), new PeerMessage.GatewayContact());
        }
    }

    public void handleContact(String senderId) {
        if (!gateways.isIsolated()) {
            reportCountByReplica.clear();
        } else if (reportCountByReplica.merge(senderId, 1, Integer::sum) >= REPORTS_BEFORE_TRANSFER) {
            reportCountByReplica.clear();
            LOGGER.warn("No gateway reaches this replica; transferring leadership to {}", senderId);
            var unused = log.transferLeadershipTo(senderId);
        }
    }
}
