package io.interlock.client;

/**
 * Two token buckets. Retries are limited to a tenth of the requests, plus a fixed rate that covers a lightly loaded client.
 * Without that, latency above the retry delay would multiply the load by the replica count. Copies burden only followers,
 * so their rate covers a storm, but they stop while the cluster sheds requests; see {@link DeferredCopies}. Not thread-safe.
 */
final class RetryBudget {
    private static final double RETRIES_PER_REQUEST = 0.1;
    private static final double RETRIES_PER_SECOND = 200;

    /** Covers the requests that are in flight to a failed leader at 10,000 requests per second. */
    private static final double MAX_BURST_RETRIES = 1000;

    private static final double COPIED_CALLS_PER_SECOND = 700;
    private static final double MAX_BURST_COPIED_CALLS = 700;

    private double tokens = MAX_BURST_RETRIES;
    private double copyTokens = MAX_BURST_COPIED_CALLS;

    void recordRequest() {
        addTokens(RETRIES_PER_REQUEST);
    }

    void recordElapsedTime(long elapsedMs) {
        addTokens(RETRIES_PER_SECOND * elapsedMs / 1000);
        copyTokens = Math.min(MAX_BURST_COPIED_CALLS, copyTokens + COPIED_CALLS_PER_SECOND * elapsedMs / 1000);
    }

    /** Stops copies for about a second. */
    void recordOverload() {
        copyTokens = -COPIED_CALLS_PER_SECOND;
    }

    /** Returns whether one call may send its copies. */
    boolean tryAcquireCopies() {
        if (copyTokens < 1) {
            return false;
        }
        copyTokens--;
        return true;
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
