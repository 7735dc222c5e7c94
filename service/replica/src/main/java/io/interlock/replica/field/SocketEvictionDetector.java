package io.interlock.replica.field;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import org.jspecify.annotations.Nullable;

/**
 * Detects an outstation that keeps only its newest TCP connection: one gateway loses its connection whenever another connects.
 * A foreign master can cause the same pattern, so the result is a hypothesis that later evictions test.
 */
final class SocketEvictionDetector {
    /** Covers the TLS handshake, and the difference between the delays of two gateways' reports. */
    private static final long COINCIDENCE_WINDOW_NS = MILLISECONDS.toNanos(500);

    /** A restart of the outstation, or one eviction by a foreign master, can cause one coincidence. */
    private static final int SUSPECTED_COUNT = 2;

    private static final int CONFIRMED_COUNT = SUSPECTED_COUNT + 1;

    private @Nullable Transition lastTransition;
    private @Nullable Long coexistenceStartNs;
    private int coincidenceCount;

    private record Transition(String gateway, boolean isConnected, long timeNs) {}

    /** Records that {@code gateway} has gained or lost its connection. */
    void recordTransition(String gateway, boolean isConnected, long nowNs) {
        boolean isCoincidence = lastTransition != null
                && !lastTransition.gateway().equals(gateway)
                && lastTransition.isConnected() != isConnected
                && nowNs - lastTransition.timeNs() <= COINCIDENCE_WINDOW_NS;
        coincidenceCount = Math.min(CONFIRMED_COUNT, coincidenceCount + (isCoincidence ? 1 : 0));
        lastTransition = isCoincidence ? null : new Transition(gateway, isConnected, nowNs);
    }

    /** Discards the evidence once two connections have coexisted. Call it several times a second. */
    void recordConnectionCount(long connectionCount, long nowNs) {
        if (connectionCount < 2) {
            coexistenceStartNs = null;
        } else if (coexistenceStartNs == null) {
            coexistenceStartNs = nowNs;
        } else if (nowNs - coexistenceStartNs > COINCIDENCE_WINDOW_NS) {
            coincidenceCount = 0;
        }
    }

    /** Adopts the result of an earlier leader. */
    void adoptConfirmation() {
        coincidenceCount = CONFIRMED_COUNT;
    }

    /** Makes the confirmation depend on one more coincidence. */
    void revokeConfirmation() {
        coincidenceCount = Math.min(coincidenceCount, SUSPECTED_COUNT);
        lastTransition = null;
    }

    boolean hasEvidence() {
        return coincidenceCount > 0;
    }

    boolean isSuspected() {
        return coincidenceCount >= SUSPECTED_COUNT;
    }

    boolean isConfirmed() {
        return coincidenceCount == CONFIRMED_COUNT;
    }
}
