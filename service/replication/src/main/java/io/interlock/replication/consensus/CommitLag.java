package io.interlock.replication.consensus;

/** Measures how long one member takes to sync entries after a majority has committed them. */
final class CommitLag {
    private long awaitedIndex;
    private long waitTicks;
    private long previousWaitTicks;

    void onTick(long acceptedIndex, long commitIndex) {
        if (acceptedIndex < awaitedIndex) {
            waitTicks++;
        } else if (commitIndex > awaitedIndex) {
            previousWaitTicks = waitTicks;
            waitTicks = 0;
            awaitedIndex = commitIndex;
        }
    }

    /** Includes the previous wait, so that a slow disk does not look healthy just after each sync. */
    long getLagTicks() {
        return Math.max(waitTicks, previousWaitTicks);
    }
}
