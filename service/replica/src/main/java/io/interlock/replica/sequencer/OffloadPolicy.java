package io.interlock.replica.sequencer;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.interlock.core.api.Request;
import io.interlock.replica.admission.TimeBudget;

/**
 * Says when a worker should search before the state thread's first attempt. That delays the request, and pays only while
 * the state thread is busy with expensive requests, or close to saturation with any. See journal/two-tiers.md.
 */
final class OffloadPolicy {
    /** The state thread is busy while attempts take more than this part of its time. */
    private static final int TIME_SHARE_DIVISOR = 5;

    /** With attempts in this part of its time, and telemetry and commits beside them, a burst saturates the state thread. */
    private static final int SATURATION_SHARE_DIVISOR = 3;

    private static final long TIME_WINDOW_NS = MILLISECONDS.toNanos(100);

    /** Longer, because idle workers must first update their permit indices, which one pause or burst does not justify. */
    private static final long SATURATION_WINDOW_NS = MILLISECONDS.toNanos(250);

    /** Below this mean, a worker saves the state thread at most a third of an attempt. */
    private static final long MIN_MEAN_DURATION_NS = MICROSECONDS.toNanos(400);

    /** Keeps one collector pause from raising the mean. */
    private static final long MAX_SAMPLE_NS = MILLISECONDS.toNanos(10);

    private static final int MEAN_SAMPLE_COUNT = 256;

    private final TimeBudget budget;
    private final TimeBudget saturationBudget;
    private long meanDurationNs;

    OffloadPolicy(long nowNs) {
        budget = new TimeBudget(TIME_SHARE_DIVISOR, TIME_WINDOW_NS, nowNs);
        saturationBudget = new TimeBudget(SATURATION_SHARE_DIVISOR, SATURATION_WINDOW_NS, nowNs);
    }

    void recordAttempt(long startNs, long endNs) {
        budget.chargeInterval(startNs, endNs);
        saturationBudget.chargeInterval(startNs, endNs);
        meanDurationNs += (Math.min(endNs - startNs, MAX_SAMPLE_NS) - meanDurationNs) / MEAN_SAMPLE_COUNT;
    }

    /** While the leader {@code isDelegating} commands, other workers have already searched for most of them. */
    boolean shouldOffload(Request request, boolean isDelegating, long nowNs) {
        return (request instanceof Request.Command
                        || request instanceof Request.Dispatch
                        || request instanceof Request.ProxyCommand)
                && ((meanDurationNs > MIN_MEAN_DURATION_NS && budget.isExhausted(nowNs))
                        || (!isDelegating && saturationBudget.isExhausted(nowNs)));
    }
}
