package io.interlock.replication.consensus;

import io.interlock.replication.peer.Ticks;

/**
 * Detects a leader that needs much longer to reach a majority than its successor would. It ignores round trips that the
 * leader's own entries may have lengthened, because those would queue on the links of any leader.
 */
final class SlowLinkDetector {
    /** The required rate of a link: 32 KiB in half of {@code leaderTimeoutMs}. */
    private static final long MIN_LINK_BYTES_PER_TICK = (64 << 10) / Ticks.LEADER_TIMEOUT;

    /** Exceeds the resolution of a round trip, which is the heartbeat interval. */
    private static final int MARGIN_TICKS = 5;

    /** The bytes that would wait on the slowest supported link. */
    private long queuedBytes;

    private long ticksSinceQueueing;
    private int slowTickExcess;

    void recordAppend(int byteCount) {
        queuedBytes += byteCount;
    }

    void onTick(long roundTripTicks, long successorRoundTripTicks) {
        ticksSinceQueueing = queuedBytes > MARGIN_TICKS * MIN_LINK_BYTES_PER_TICK ? 0 : ticksSinceQueueing + 1;
        queuedBytes = Math.max(0, queuedBytes - MIN_LINK_BYTES_PER_TICK);
        boolean isSlow =
                ticksSinceQueueing > roundTripTicks && roundTripTicks > successorRoundTripTicks * 3 / 2 + MARGIN_TICKS;
        slowTickExcess = Math.clamp(slowTickExcess + (isSlow ? 1 : -1), 0, Ticks.SLOW_LINK_TIMEOUT);
    }

    boolean isSlow() {
        return slowTickExcess == Ticks.SLOW_LINK_TIMEOUT;
    }
}
