package io.interlock.transport;

import java.net.InetAddress;
import java.util.HashMap;
import java.util.Map;

/**
 * Bounds the TLS handshakes that one remote address can cause at one listener. Only connections that end early count
 * toward the rate, so that thousands of stations behind one address can still connect together. Thread-safe.
 */
final class HandshakeLimiter {
    static final int MAX_PENDING_HANDSHAKES = 1_024;
    private static final int SHORT_CONNECTION_BURST = 1_000;
    private static final int SHORT_CONNECTIONS_PER_SECOND = 50;
    private static final long SHORT_CONNECTION_NS = 15_000_000_000L;

    private final TokenBuckets<InetAddress> shortConnections =
            new TokenBuckets<>(SHORT_CONNECTIONS_PER_SECOND, SHORT_CONNECTION_BURST);
    private final Map<InetAddress, Integer> pendingCountByAddress = new HashMap<>();
    private final int maxPendingCount;
    private int pendingCount;

    HandshakeLimiter(int maxPendingCount) {
        this.maxPendingCount = maxPendingCount;
    }

    /** Returns whether a handshake may start. The caller must then call {@link #finishHandshake} once. */
    synchronized boolean tryStartHandshake(InetAddress address, long nowNs) {
        // An address gets at most half of what the others leave.
        boolean isAllowed = pendingCountByAddress.getOrDefault(address, 0)
                        < Math.min(MAX_PENDING_HANDSHAKES, maxPendingCount - pendingCount)
                && shortConnections.hasToken(address, nowNs);
        if (isAllowed) {
            pendingCount++;
            pendingCountByAddress.merge(address, 1, Integer::sum);
        }
        return isAllowed;
    }

    synchronized void finishHandshake(InetAddress address) {
        pendingCount--;
        pendingCountByAddress.computeIfPresent(address, (key, count) -> count == 1 ? null : count - 1);
    }

    void recordClose(InetAddress address, long acceptedNs, long nowNs) {
        if (nowNs - acceptedNs < SHORT_CONNECTION_NS) {
            shortConnections.consumeToken(address, nowNs);
        }
    }
}
