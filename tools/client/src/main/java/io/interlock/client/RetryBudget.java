package io.interlock.client;

/**
 * A token bucket that limits retries to a tenth of the requests, plus a fixed rate that covers a lightly loaded client.
 * Without it, latency above the retry delay would multiply the load by the replica count. Not thread-safe.
 */
final class RetryBudget {
    private static final double RETRIES_PER_REQUEST = 0.1;
    private static final double RETRIES_PER_SECOND = 200;

    /** Covers the requests that are in flight to a failed leader at 10,000 requests per second. */
    private static final double MAX_BURST_RETRIES = 1000;

    private double tokens = MAX_BURST_RETRIES;

    void recordRequest() {
        addTokens(RETRIES_PER_REQUEST);
    }

    void recordElapsedTime(long elapsedMs) {
        addTokens(RETRIES_PER_SECOND * elapsedMs / 1000);
    }

    boolean tryAcquireRetry() {
        if (tokens < 1) {
            return false;
        }
        tokens--;
        return true;
    }

    private void addTokens(double count) {
        tokens = Math.min(MAX_BURST_RETRIES, tokens + count);
    }
}
