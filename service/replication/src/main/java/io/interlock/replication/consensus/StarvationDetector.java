package io.interlock.replication.consensus;

import io.interlock.replication.peer.Ticks;
import java.util.function.LongSupplier;

/**
 * Detects an application loop that has work, but runs for less than half of the time: it waits for a core, a disk or a
 * lock. A loop that computes is never starved, however long its queue is, because any other replica would have the same work.
 */
final class StarvationDetector {
    private final LongSupplier clockNs;
    private final LongSupplier cpuTimeNs;
    private long previousTimeNs;
    private long previousCpuTimeNs;

    /** The recent excess of starved ticks over the others. */
    private int starvedTickExcess;

    StarvationDetector(LongSupplier clockNs, LongSupplier cpuTimeNs) {
        this.clockNs = clockNs;
        this.cpuTimeNs = cpuTimeNs;
    }

    /** {@code hasWaitingTask} is whether a task has waited for the loop since the previous tick. */
    void onTick(boolean hasWaitingTask) {
        long nowNs = clockNs.getAsLong();
        long usedNs = cpuTimeNs.getAsLong();
        boolean isStarved = hasWaitingTask && usedNs - previousCpuTimeNs < (nowNs - previousTimeNs) / 2;
        starvedTickExcess = Math.clamp(starvedTickExcess + (isStarved ? 1 : -1), 0, Ticks.STARVATION_TIMEOUT);
        previousTimeNs = nowNs;
        previousCpuTimeNs = usedNs;
    }

    void reset() {
        starvedTickExcess = 0;
    }

    boolean isStarved() {
        return starvedTickExcess == Ticks.STARVATION_TIMEOUT;
    }
}
