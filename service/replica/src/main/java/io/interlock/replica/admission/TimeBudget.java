package io.interlock.replica.admission;

/** A token bucket that limits one activity to a share of the state thread's time. */
public final class TimeBudget {
    private final int shareDivisor;
    private final long windowNs;
    private long chargedUntilNs;

    /** Allows one part in {@code shareDivisor} of the time, after a burst. An exhausted budget returns within {@code windowNs}. */
    public TimeBudget(int shareDivisor, long windowNs, long nowNs) {
        this.windowNs = windowNs;
        this.shareDivisor = shareDivisor;
        chargedUntilNs = nowNs;
    }

    public void chargeInterval(long startNs, long endNs) {
        long debtNs = Math.max(0, chargedUntilNs - startNs) + (shareDivisor - 1) * (endNs - startNs);
        // The cap keeps a pause of the whole process from being charged to the activity.
        chargedUntilNs = endNs + Math.min(debtNs, 2 * windowNs);
    }

    public boolean isExhausted(long nowNs) {
        return chargedUntilNs - nowNs > windowNs;
    }
}
