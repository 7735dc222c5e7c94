package io.interlock.replica.field;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import org.jspecify.annotations.Nullable;

/** Detects an outstation that keeps only its newest TCP connection: one gateway loses its connection whenever another connects. */
final class SocketEvictionDetector {
    /** Covers the TLS handshake, and the difference between the delays of two gateways' reports. */
    private static final long COINCIDENCE_WINDOW_NS = MILLISECONDS.toNanos(500);

    /** A restart of the outstation can look like one eviction. */
    private static final int MIN_EVICTION_COUNT = 3;

    private @Nullable Transition lastTransition;
    private @Nullable Long coexistenceStartNs;
    private int evictionCount;

    private record Transition(String gateway, boolean isConnected, long timeNs) {}

    /** Records that {@code gateway} has gained or lost its connection. */
    void recordTransition(String gateway, boolean isConnected, long nowNs) {
        boolean isEviction = lastTransition != null
                && !lastTransition.gateway().equals(gateway)
                && lastTransition.isConnected() != isConnected
                && nowNs - lastTransition.timeNs() <= COINCIDENCE_WINDOW_NS;
        evictionCount = Math.min(MIN_EVICTION_COUNT, evictionCount + (isEviction ? 1 : 0));
        lastTransition = isEviction ? null : new Transition(gateway, isConnected, nowNs);
    }

    /** Discards the evidence once two connections have coexisted. Call it several times a second. */
    void recordConnectionCount(long connectionCount, long nowNs) {
        if (connectionCount < 2) {
            coexistenceStartNs = null;
        } else if (coexistenceStartNs == null) {
            coexistenceStartNs = nowNs;
        } else if (nowNs - coexistenceStartNs > COINCIDENCE_WINDOW_NS) {
            evictionCount = 0;
        }
    }

    boolean isSuspected() {
        return evictionCount > 0;
    }

    boolean isConfirmed() {
        return evictionCount == MIN_EVICTION_COUNT;
    }
}
