package io.interlock.replication.consensus;

import io.interlock.replication.peer.Ticks;

/** Measures how long one member takes to sync entries after a majority has committed them. */
final class CommitLag {
    /** Without new entries nothing measures a recovery, so a measurement expires after this long. */
    private static final int MAX_IDLE_TICKS = 10 * Ticks.TRANSFER_TIMEOUT;

    private long awaitedIndex;
    private long idleTicks;
    private long waitTicks;
    private long previousWaitTicks;

    void onTick(long acceptedIndex, long commitIndex) {
        if (acceptedIndex < awaitedIndex) {
            waitTicks++;
        } else if (commitIndex > awaitedIndex) {
            previousWaitTicks = waitTicks;
            waitTicks = 0;
            idleTicks = 0;
            awaitedIndex = commitIndex;
        } else if (++idleTicks >= MAX_IDLE_TICKS) {
            previousWaitTicks = 0;
            waitTicks = 0;
            idleTicks = 0;
        }
    }

    /** Includes the previous wait, so that a slow disk does not look healthy just after each sync. */
    long getLagTicks() {
        return Math.max(waitTicks, previousWaitTicks);
    }
}
