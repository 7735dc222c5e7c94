package io.interlock.client;

/**
 * Limits the retries that add load to a cluster that is slow but responding: one for each ten requests, after a burst.
 * Without it, latency above the retry delay would multiply the load by the replica count. Not thread-safe.
 */
final class RetryBudget {
    private static final int REQUESTS_PER_RETRY = 10;
    private static final int MAX_BURST_RETRIES = 50;
    private static final int MAX_CREDITS = MAX_BURST_RETRIES * REQUESTS_PER_RETRY;

    private int credits = MAX_CREDITS;

    void recordRequest() {
        credits = Math.min(MAX_CREDITS, credits + 1);
    }

    boolean tryAcquireRetry() {
        if (credits < REQUESTS_PER_RETRY) {
            return false;
        }
        credits -= REQUESTS_PER_RETRY;
        return true;
    }
}
