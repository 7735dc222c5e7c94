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
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Feeds {@link LogTimeBounds}. Every replica probes every other, and only a leader answers. A new leader first answers the
 * last probe of each peer, so a replica that receives the first entry of a term already has a bound of that term.
 */
public final class ClockSynchronizer {
    public static final long PROBE_INTERVAL_NS = MILLISECONDS.toNanos(100);

    /** Exceeds a round trip between sites. */
    private static final long BOUND_TIMEOUT_NS = MILLISECONDS.toNanos(100);

    /** A slower response would give a bound that ages every reading beyond its limit, and extends deadlines. */
    private static final long MAX_ROUND_TRIP_NS = MILLISECONDS.toNanos(2_000);

    private final EventLoop loop;
    private final PeerChannel peers;
    private final LogTimeBounds bounds;
    private final Supplier<List<String>> peerIds;
    private final long processId;
    private final Map<String, ClockRequest> deferredRequestByReplica = new LinkedHashMap<>();

    private @Nullable TermClock publishedClock;
    private @Nullable PendingFetch pendingFetch;

    private record PendingFetch(long term, Runnable callback, Cancellable timer) {}

    public ClockSynchronizer(
            EventLoop loop, PeerChannel peers, LogTimeBounds bounds, Supplier<List<String>> peerIds, long processId) {
        this.peerIds = peerIds;
        this.loop = loop;
        this.peers = peers;
        this.bounds = bounds;
        this.processId = processId;
    }

    /** Stops answering probes, and probes at once, because a recent probe gives a tight bound of the next term. */
    public void changeLeader() {
        publishedClock = null;
        cancelFetch();
        sendProbe();
    }

    /**
     * Runs {@code callback} once this replica has a bound of {@code term}, its own or that of a peer, or after a
     * timeout. A change of leader cancels it.
     */
    public void fetchBound(long term, Runnable callback) {
        long nowNs = loop.getMonotonicTimeNs();
        if (bounds.getUpperBoundMs(term, nowNs).isPresent() || peerIds.get().isEmpty()) {
            callback.run();
        } else {
            pendingFetch = new PendingFetch(term, callback, loop.schedule(BOUND_TIMEOUT_NS, this::finishFetch));
            BoundRequest request = new BoundRequest(new ClockRequest(processId, nowNs), term);
            peerIds.get().forEach(peerId -> peers.sendMessage(peerId, request));
        }
    }

    public void sendProbe() {
        long nowNs = loop.getMonotonicTimeNs();
        peerIds.get().forEach(peerId -> peers.sendMessage(peerId, new ClockRequest(processId, nowNs)));
        if (publishedClock != null) {
            bounds.addSample(publishedClock.term(), publishedClock.getTimeMs(nowNs), nowNs);
        }
    }

    /**
     * Starts to answer probes. Call it before the first append of the term. That term may never commit, in which case no
     * later leader continues {@code clock}: a bound is valid only together with its term.
     */
    public void publishClock(TermClock clock) {
        publishedClock = clock;
        bounds.addSample(clock.term(), clock.startLogTimeMs(), clock.startNs());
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
        if (response.request().processId() == processId
                && loop.getMonotonicTimeNs() - response.request().sentNs() <= MAX_ROUND_TRIP_NS) {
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
