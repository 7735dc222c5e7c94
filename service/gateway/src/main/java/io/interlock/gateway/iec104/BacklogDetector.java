package io.interlock.gateway.iec104;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import org.jspecify.annotations.Nullable;

/**
 * Detects that withheld acknowledgements delay the responses to the gateway's requests. A station sends those behind its
 * queued events, so it would become stale if its event rate exceeded one window for each round trip to the leader.
 */
final class BacklogDetector {
    /** A poll may take 1 s, which includes the transmission of the backlog. */
    private static final long MAX_RESPONSE_DELAY_NS = MILLISECONDS.toNanos(500);

    /** A request that was blocked for less is slow for another reason. */
    private static final long MIN_BLOCKED_DURATION_NS = MILLISECONDS.toNanos(250);

    private static final long SUSPENSION_NS = SECONDS.toNanos(10);

    private @Nullable Long firstBlockTimeNs;
    private @Nullable Long blockingSinceNs;
    private long blockedDurationNs;
    private long suspensionEndNs;

    BacklogDetector(long nowNs) {
        suspensionEndNs = nowNs;
    }

    /**
     * Returns true while no acknowledgement may be withheld. Call it after each frame, and several times a second.
     *
     * @param isBlocking true if so many frames are withheld that the station may be unable to send
     * @param requestTimeNs the send time of the oldest request that awaits its response, or null if there is none
     */
    boolean checkBacklog(boolean isBlocking, @Nullable Long requestTimeNs, long nowNs) {
        if (requestTimeNs == null || (firstBlockTimeNs != null && firstBlockTimeNs - requestTimeNs < 0)) {
            firstBlockTimeNs = null;
            blockedDurationNs = 0;
        } else if (blockingSinceNs != null) {
            blockedDurationNs += nowNs - blockingSinceNs;
        }
        blockingSinceNs = null;
        if (isBlocking && requestTimeNs != null) {
            blockingSinceNs = nowNs;
            if (firstBlockTimeNs == null) {
                firstBlockTimeNs = nowNs;
            } else if (nowNs - firstBlockTimeNs > MAX_RESPONSE_DELAY_NS
                    && blockedDurationNs > MIN_BLOCKED_DURATION_NS) {
                suspensionEndNs = nowNs + SUSPENSION_NS;
            }
        }
        return nowNs - suspensionEndNs < 0;
    }
}
