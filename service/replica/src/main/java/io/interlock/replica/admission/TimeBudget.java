package io.interlock.replica.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/** A token bucket that limits one activity to a share of the state thread's time. */
public final class TimeBudget {
    /** An exhausted budget is available again after at most this long. */
    public static final long WINDOW_NS = MILLISECONDS.toNanos(10);

    private final int shareDivisor;
    private long chargedUntilNs;

    /** Allows one part in {@code shareDivisor} of the time, after a burst. */
    public TimeBudget(int shareDivisor, long nowNs) {
        this.shareDivisor = shareDivisor;
        chargedUntilNs = nowNs;
    }

    public void chargeInterval(long startNs, long endNs) {
        long debtNs = Math.max(0, chargedUntilNs - startNs) + (shareDivisor - 1) * (endNs - startNs);
        // The cap keeps a pause of the whole process from being charged to the activity.
        chargedUntilNs = endNs + Math.min(debtNs, 2 * WINDOW_NS);
    }

    public boolean isExhausted(long nowNs) {
        return chargedUntilNs - nowNs > WINDOW_NS;
    }
}
