package io.interlock.replica.sequencer;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.interlock.core.api.Request;
import io.interlock.replica.admission.TimeBudget;

/**
 * Says when a worker should search before the state thread's first attempt. That delays the request, and pays only while
 * the state thread is busy with expensive requests. See journal/two-tiers.md.
 */
final class OffloadPolicy {
    /** The state thread is busy while attempts take more than this part of its time. */
    private static final int TIME_SHARE_DIVISOR = 5;

    private static final long TIME_WINDOW_NS = MILLISECONDS.toNanos(100);

    /** Below this mean, the hand-offs and hints cost the state thread more than the searches. */
    private static final long MIN_MEAN_DURATION_NS = MICROSECONDS.toNanos(400);

    /** Keeps one collector pause from raising the mean. */
    private static final long MAX_SAMPLE_NS = MILLISECONDS.toNanos(10);

    private static final int MEAN_SAMPLE_COUNT = 256;

    private final TimeBudget budget;
    private long meanDurationNs;

    OffloadPolicy(long nowNs) {
        budget = new TimeBudget(TIME_SHARE_DIVISOR, TIME_WINDOW_NS, nowNs);
    }

    void recordAttempt(long startNs, long endNs) {
        budget.chargeInterval(startNs, endNs);
        meanDurationNs += (Math.min(endNs - startNs, MAX_SAMPLE_NS) - meanDurationNs) / MEAN_SAMPLE_COUNT;
    }

    boolean shouldOffload(Request request, long nowNs) {
        return (request instanceof Request.Command
                        || request instanceof Request.Dispatch
                        || request instanceof Request.ProxyCommand)
                && meanDurationNs > MIN_MEAN_DURATION_NS
                && budget.isExhausted(nowNs);
    }
}
