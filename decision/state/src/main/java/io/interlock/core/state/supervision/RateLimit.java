package io.interlock.core.state.supervision;

/** A token bucket whose whole state is the log time at which it is full again (the generic cell rate algorithm). */
record RateLimit(long intervalMs, long burstCount) {
    boolean hasToken(long fullAtMs, long logTimeMs) {
        return fullAtMs - logTimeMs <= (burstCount - 1) * intervalMs;
    }

    /** Returns the next state. */
    long takeToken(long fullAtMs, long logTimeMs) {
        return Math.max(fullAtMs, logTimeMs) + intervalMs;
    }
}
