package io.interlock.replica.clock;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.interlock.replica.peer.PeerChannel;
import io.interlock.replica.peer.PeerMessage.BoundRequest;
import io.interlock.replica.peer.PeerMessage.ClockRequest;
import io.interlock.replica.peer.PeerMessage.ClockResponse;
import io.interlock.transport.Cancellable;
import io.interlock.transport.EventLoop;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Feeds {@link LogTimeBounds}: probes the leader on a follower, and answers the probes on the leader. */
public final class ClockSynchronizer {
    /** Exceeds a round trip between sites. */
    private static final long BOUND_TIMEOUT_NS = MILLISECONDS.toNanos(100);

    private final EventLoop loop;
    private final PeerChannel peers;
    private final LogTimeBounds bounds;
    private final long processId;
    private final Map<String, ClockRequest> deferredRequestByReplica = new LinkedHashMap<>();

    private @Nullable String remoteLeaderId;
    private @Nullable TermClock publishedClock;
    private @Nullable PendingFetch pendingFetch;

    private record PendingFetch(long term, Runnable callback, Cancellable timer) {}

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
        cancelFetch();
        sendProbe();
    }

    /**
     * Runs {@code callback} once this replica has a bound of {@code term}, its own or that of a peer, or after a
     * timeout. A change of leader cancels it.
     */
    public void fetchBound(long term, List<String> peerIds, Runnable callback) {
        long nowNs = loop.getMonotonicTimeNs();
        if (bounds.getUpperBoundMs(term, nowNs).isPresent() || peerIds.isEmpty()) {
            callback.run();
        } else {
            pendingFetch = new PendingFetch(term, callback, loop.schedule(BOUND_TIMEOUT_NS, this::finishFetch));
            BoundRequest request = new BoundRequest(new ClockRequest(processId, nowNs), term);
            peerIds.forEach(peerId -> peers.sendMessage(peerId, request));
        }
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
    public void publishClock(TermClock clock) {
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

    public void handleBoundRequest(String senderId, BoundRequest request) {
        bounds.getUpperBoundMs(request.term(), loop.getMonotonicTimeNs())
                .ifPresent(boundMs ->
                        peers.sendMessage(senderId, new ClockResponse(request.request(), request.term(), boundMs)));
    }

    public void handleResponse(ClockResponse response) {
        if (response.request().processId() == processId) {
            bounds.addSample(
                    response.term(), response.logTimeMs(), response.request().sentNs());
            if (pendingFetch != null && pendingFetch.term() == response.term()) {
                finishFetch();
            }
        }
    }

    private void finishFetch() {
        PendingFetch fetch = pendingFetch;
        if (fetch != null) {
            cancelFetch();
            fetch.callback().run();
        }
    }

    private void cancelFetch() {
        if (pendingFetch != null) {
            pendingFetch.timer().cancel();
            pendingFetch = null;
        }
    }
}
