package io.interlock.replica.field;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.interlock.replica.peer.PeerChannel;
import io.interlock.replica.peer.PeerMessage;
import io.interlock.replication.ReplicatedLog;
import io.interlock.replication.ReplicationStatus;
import io.interlock.transport.EventLoop;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Moves the leadership from a replica that no gateway reaches to one that a gateway does reach. */
public final class GatewayFailover {
    public static final long REPORT_INTERVAL_NS = MILLISECONDS.toNanos(100);

    private static final Logger LOGGER = LoggerFactory.getLogger(GatewayFailover.class);

    /** Gives a gateway that has just started the time to reach the leader too. */
    private static final long MIN_CONTACT_DURATION_NS = MILLISECONDS.toNanos(1_000);

    private static final long MAX_REPORT_GAP_NS = 3 * REPORT_INTERVAL_NS;

    private final EventLoop loop;
    private final ReplicatedLog log;
    private final GatewayEndpoint gateways;
    private final PeerChannel peers;
    private final Map<String, ContactPeriod> contactByReplica = new HashMap<>();
    private CompletableFuture<Void> transfer = CompletableFuture.completedFuture(null);

    /** The first and the last of consecutive reports of one follower. */
    private record ContactPeriod(long startNs, long endNs) {}

    public GatewayFailover(EventLoop loop, ReplicatedLog log, GatewayEndpoint gateways, PeerChannel peers) {
        this.loop = loop;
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
        long nowNs = loop.getMonotonicTimeNs();
        ContactPeriod previous = contactByReplica.get(senderId);
        long startNs = previous == null || nowNs - previous.endNs() > MAX_REPORT_GAP_NS ? nowNs : previous.startNs();
        contactByReplica.put(senderId, new ContactPeriod(startNs, nowNs));
        // A follower that reports during a transfer keeps its period, and so is next if that transfer fails.
        if (transfer.isDone() && gateways.isIsolated() && nowNs - startNs >= MIN_CONTACT_DURATION_NS) {
            contactByReplica.remove(senderId);
            LOGGER.warn("No gateway reaches this replica; transferring leadership to {}", senderId);
            transfer = log.transferLeadershipTo(senderId);
        }
    }
}
