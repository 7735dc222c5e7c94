package io.interlock.gateway.uplink;

import static java.util.Objects.requireNonNullElse;

import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The tasks that wait until the leader has committed everything that the gateway reported before them. */
final class CommitBarriers {
    private final Map<String, Barrier> barriersByKey = new LinkedHashMap<>();
    private boolean hasUnassignedBarrier;

    private record Barrier(Runnable task, @Nullable Long batchId) {}

    void putBarrier(String key, Runnable task) {
        barriersByKey.put(key, new Barrier(task, null));
        hasUnassignedBarrier = true;
    }

    boolean hasUnassignedBarrier() {
        return hasUnassignedBarrier;
    }

    /** Makes the barriers without a batch wait for {@code batchId}, which must follow all earlier reports. */
    void assignBatch(long batchId) {
        barriersByKey.replaceAll(
                (key, barrier) -> new Barrier(barrier.task(), requireNonNullElse(barrier.batchId(), batchId)));
        hasUnassignedBarrier = false;
    }

    /** Call it when the uncommitted batches are sent again with new ids. */
    void unassignBatches() {
        barriersByKey.replaceAll((key, barrier) -> new Barrier(barrier.task(), null));
        hasUnassignedBarrier = !barriersByKey.isEmpty();
    }

    void handleCommit(long batchId) {
        barriersByKey.values().removeIf(barrier -> {
            boolean isPassed = barrier.batchId() != null && barrier.batchId() <= batchId;
            if (isPassed) {
                barrier.task().run();
            }
            return isPassed;
        });
    }
}
