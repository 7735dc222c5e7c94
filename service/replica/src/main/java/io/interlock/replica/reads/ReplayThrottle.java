package io.interlock.replica.reads;

import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * A leaky bucket that limits the duty cycle of the replay worker. A running replay occupies a core and fills the young
 * generation several times a second, and each collection pauses the state thread. Thread-safe.
 */
final class ReplayThrottle {
    /** The inverse of the duty cycle. */
    private static final int COST_FACTOR = 4;

    /** Allows 2 s of continuous replays without a delay. */
    private static final long BURST_NS = (COST_FACTOR - 1) * SECONDS.toNanos(2);

    /** Keeps a user's full queue of slow replays within its timeout. */
    private static final long MAX_DELAY_NS = SECONDS.toNanos(1);

    private long levelNs;
    private long lastEndNs;

    /** Charges a replay with these monotonic times, and returns the delay before the next one may start. */
    synchronized long chargeReplay(long startNs, long endNs) {
        long remainingNs = levelNs == 0 ? 0 : Math.max(0, levelNs - (startNs - lastEndNs));
        levelNs = Math.min(remainingNs + (COST_FACTOR - 1) * (endNs - startNs), BURST_NS + MAX_DELAY_NS);
        lastEndNs = endNs;
        return Math.max(0, levelNs - BURST_NS);
    }
}
