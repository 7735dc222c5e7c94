package io.interlock.replica.clock;

import io.interlock.replica.peer.PeerChannel;
import io.interlock.replica.peer.PeerMessage.ClockRequest;
import io.interlock.replica.peer.PeerMessage.ClockResponse;
import io.interlock.transport.EventLoop;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Feeds {@link LogTimeBounds}: probes the leader on a follower, and answers the probes on the leader. */
public final class ClockSynchronizer {
    private final EventLoop loop;
    private final PeerChannel peers;
    private final LogTimeBounds bounds;
    private final long processId;
    private final Map<String, ClockRequest> deferredRequestByReplica = new LinkedHashMap<>();

    private @Nullable String remoteLeaderId;
    private @Nullable LogClock publishedClock;

    public ClockSynchronizer(EventLoop loop, PeerChannel peers, LogTimeBounds bounds, long processId) {
        this.loop = loop;
        this.peers = peers;
        this.bounds = bounds;
        this.processId = processId;
    }

    /** Sets the replica to probe; null if the leader is unknown or is this replica. */
    public void changeLeader(@Nullable String newRemoteLeaderId) {
        remoteLeaderId = newRemoteLeaderId;
        publishedClock = null;
        sendProbe();
    }

    public void sendProbe() {
        if (remoteLeaderId != null) {
            peers.sendMessage(remoteLeaderId, new ClockRequest(processId, loop.getMonotonicTimeNs()));
        } else if (publishedClock != null) {
            long nowNs = loop.getMonotonicTimeNs();
            bounds.addSample(publishedClock.term(), publishedClock.getTimeMs(nowNs), nowNs);
        }
    }

    /** Starts to answer probes. An entry of the term of {@code clock} must be committed. */
    public void publishClock(LogClock clock) {
        publishedClock = clock;
        sendProbe();
        deferredRequestByReplica.forEach(this::handleRequest);
        deferredRequestByReplica.clear();
    }

    public void handleRequest(String senderId, ClockRequest request) {
        if (publishedClock == null) {
            deferredRequestByReplica.put(senderId, request);
        } else {
            long logTimeMs = publishedClock.getTimeMs(loop.getMonotonicTimeNs());
            peers.sendMessage(senderId, new ClockResponse(request, publishedClock.term(), logTimeMs));
        }
    }

    public void handleResponse(ClockResponse response) {
        if (response.request().processId() == processId) {
            bounds.addSample(
                    response.term(), response.logTimeMs(), response.request().sentNs());
        }
    }
}
