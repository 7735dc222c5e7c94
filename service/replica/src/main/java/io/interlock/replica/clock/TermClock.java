package io.interlock.replica.clock;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

/**
 * The log time of one term: it equals {@code startLogTimeMs} at {@code startNs} on the leader's monotonic clock, and
 * advances with that clock.
 *
 * @param hasJumped true if the time since the last logged entry is unknown, so that everything timed has expired
 */
public record TermClock(long term, long startLogTimeMs, long startNs, boolean hasJumped) {
    public long getTimeMs(long nowNs) {
        return startLogTimeMs + NANOSECONDS.toMillis(nowNs - startNs);
    }
}
