package io.interlock.gateway.driver;

import io.interlock.transport.Connection;
import io.interlock.transport.EventLoop;
import java.util.concurrent.TimeUnit;

/**
 * A token bucket that stops reading from a station above its rate. Nothing is dropped: TCP pushes the backlog to the
 * station, whose readings then age.
 */
final class ReadThrottle {
    private static final long SECOND_NS = TimeUnit.SECONDS.toNanos(1);
    private static final long BURST_NS = SECOND_NS / 2;
    private static final long MIN_PAUSE_NS = TimeUnit.MILLISECONDS.toNanos(10);

    private final EventLoop loop;
    private final long tokensPerSecond;
    private long bucketFullAtNs;
    private boolean isPaused;

    ReadThrottle(EventLoop loop, long tokensPerSecond) {
        this.loop = loop;
        this.tokensPerSecond = tokensPerSecond;
        this.bucketFullAtNs = loop.getMonotonicTimeNs();
    }

    /** Takes {@code tokenCount} tokens, and returns true if that paused {@code connection}. */
    boolean consumeTokens(Connection connection, long tokenCount, long nowNs) {
        bucketFullAtNs = nowNs + Math.max(bucketFullAtNs - nowNs, 0) + tokenCount * SECOND_NS / tokensPerSecond;
        if (isPaused || bucketFullAtNs - nowNs <= BURST_NS) {
            return false;
        }
        updateReading(connection);
        return true;
    }

    private void updateReading(Connection connection) {
        long deficitNs = bucketFullAtNs - loop.getMonotonicTimeNs() - BURST_NS;
        isPaused = deficitNs > 0;
        connection.setReading(!isPaused);
        if (isPaused) {
            loop.schedule(deficitNs + MIN_PAUSE_NS, () -> updateReading(connection));
        }
    }
}
