package io.interlock.replica;

import java.util.Arrays;

/** A kind of read. Each has its own workers, so that a slow kind never delays a faster one. */
public enum QueryClass {
    /** Previews, lists and views, which take milliseconds. */
    INTERACTIVE(3, 2, 256, 2_000),
    /** Lookups and search pages of the archive. */
    ARCHIVE(3, 2, 512, 2_000),
    /** Past states, which take up to a second to rebuild. */
    REPLAY(1, 1, 8, 20_000),
    /** Schedules and the plans of one piece of equipment, which take up to seconds. */
    STUDY(2, 1, 32, 30_000),
    /** Plans of the whole grid, which take up to tens of seconds. */
    GRID_STUDY(1, 1, 2, 60_000);

    private final int workerCount;
    private final int maxRunningPerUser;
    private final int maxPendingPerUser;
    private final int queueTimeoutMs;

    QueryClass(int workerCount, int maxRunningPerUser, int maxPendingPerUser, int queueTimeoutMs) {
        this.workerCount = workerCount;
        this.maxRunningPerUser = maxRunningPerUser;
        this.maxPendingPerUser = maxPendingPerUser;
        this.queueTimeoutMs = queueTimeoutMs;
    }

    /** Returns the number of threads that {@link ReplicaEnvironment#queryExecutor} needs. */
    public static int countWorkers() {
        return Arrays.stream(values()).mapToInt(QueryClass::getWorkerCount).sum();
    }

    public int getWorkerCount() {
        return workerCount;
    }

    public int getMaxRunningPerUser() {
        return maxRunningPerUser;
    }

    public int getMaxPendingPerUser() {
        return maxPendingPerUser;
    }

    /** Returns how long a query may wait for a worker. One that has started always runs to its end. */
    public int getQueueTimeoutMs() {
        return queueTimeoutMs;
    }
}
