package io.interlock.gateway.relay;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.interlock.gateway.uplink.LeaderChannel;
import io.interlock.protocol.gateway.GatewayToReplica;
import io.interlock.protocol.gateway.GatewayToReplica.RelayClaim;
import io.interlock.protocol.gateway.ReplicaToGateway;
import io.interlock.transport.Cancellable;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Fetches the events that the proxies of one gateway inherit, with one request at a time. */
public final class BacklogClient implements LeaderChannel.Listener {
    /** Exceeds the interval of uploads, so that a request follows the records that it names. */
    private static final long REQUEST_DELAY_NS = MILLISECONDS.toNanos(6);

    private final LeaderChannel leader;
    private final Map<RelayClaim, Consumer<ReplicaToGateway.Backlog>> listenersByClaim = new LinkedHashMap<>();
    private boolean isRequestScheduled;
    private boolean isAwaitingReply;

    public BacklogClient(LeaderChannel leader) {
        this.leader = leader;
    }

    /** Passes the backlog of {@code claim} to {@code listener} on another thread, unless that is cancelled. Thread-safe. */
    Cancellable fetchBacklog(RelayClaim claim, Consumer<ReplicaToGateway.Backlog> listener) {
        leader.getLoop().execute(() -> {
            listenersByClaim.put(claim, listener);
            scheduleRequest();
        });
        return () -> leader.getLoop().execute(() -> listenersByClaim.remove(claim));
    }

    /** Thread-safe. */
    boolean isLeaderless() {
        return leader.isLeaderless();
    }

    @Override
    public void onNewLeader() {
        isAwaitingReply = false;
        scheduleRequest();
    }

    @Override
    public void onMessage(ReplicaToGateway message) {
        if (message instanceof ReplicaToGateway.Backlogs reply) {
            for (ReplicaToGateway.Backlog backlog : reply.backlogs()) {
                Consumer<ReplicaToGateway.Backlog> listener = listenersByClaim.remove(backlog.claim());
                if (listener != null) {
                    listener.accept(backlog);
                }
            }
            isAwaitingReply = false;
            scheduleRequest();
        }
    }

    private void scheduleRequest() {
        if (isRequestScheduled || isAwaitingReply || listenersByClaim.isEmpty()) {
            return;
        }
        isRequestScheduled = true;
        leader.getLoop().schedule(REQUEST_DELAY_NS, () -> {
            isRequestScheduled = false;
            if (leader.canSend(GatewayToReplica.BacklogRequest.class)) {
                isAwaitingReply = true;
                leader.sendToLeader(new GatewayToReplica.BacklogRequest(List.copyOf(listenersByClaim.keySet())));
            } else {
                scheduleRequest();
            }
        });
    }
}
