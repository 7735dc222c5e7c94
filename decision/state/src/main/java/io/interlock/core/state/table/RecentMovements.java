package io.interlock.core.state.table;

import io.interlock.core.api.Reading;
import io.interlock.core.format.SinceLevel;
import io.interlock.core.kernel.network.NetworkState;
import io.interlock.core.kernel.storage.PagedIntSet;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.model.InseparableNodes;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The two-terminal switches that have read OPEN for only a part of the last 3 s, which UNPROVEN_ISLAND needs. It is timed like an
 * operating window, and stays empty unless the model has a grid-following source. Recording a movement costs O(1).
 */
public final class RecentMovements {
    /** A grid-following source without a load stops within this time. */
    public static final long DURATION_MS = 3_000;

    /** Each end needs a log entry, so this bounds those of a storm, and the number of buckets. */
    private static final long END_RESOLUTION_MS = 100;

    private final GridModel model;

    /** In the order of their ends. Only the last one is ever written, so a copy shares the others. */
    private final List<Bucket> buckets = new ArrayList<>();

    /** The {@code switches} moved 3 s before {@code endLogTimeMs}. */
    @SinceLevel(RecloseWindows.FORMAT_LEVEL)
    public record Window(long endLogTimeMs, List<Integer> switches) {}

    private record Bucket(long endLogTimeMs, PagedIntSet switches) {
        Bucket copy() {
            return new Bucket(endLogTimeMs, switches.copy());
        }

        IntList listSwitches() {
            return switches.copy().listElements();
        }
    }

    RecentMovements(GridModel model) {
        this.model = model;
    }

    RecentMovements copy() {
        RecentMovements copy = new RecentMovements(model);
        copy.buckets.addAll(buckets);
        copy.detachLastBucket();
        return copy;
    }

    List<Window> getWindows() {
        return buckets.stream()
                .map(bucket -> new Window(bucket.endLogTimeMs, bucket.listSwitches()))
                .toList();
    }

    void storeWindows(List<Window> windows, NetworkState state) {
        windows.forEach(
                window -> window.switches().forEach(device -> storeMovement(device, window.endLogTimeMs(), state)));
    }

    /** Records that {@code point} has started or stopped reading OPEN at {@code logTimeMs}. */
    void recordMovement(int point, long logTimeMs, NetworkState state) {
        long endMs = logTimeMs + DURATION_MS + DURATION_MS / TrackedPermit.CLOCK_RATE_DIVISOR;
        storeMovement(point, Math.ceilDiv(endMs, END_RESOLUTION_MS) * END_RESOLUTION_MS, state);
    }

    /**
     * Replaces the movements by those of {@code previous}, whose model {@code migration} replaces at {@code logTimeMs}. If that has
     * recorded none, each open switch may have just opened, and each switch of a grid-following source may have just closed.
     */
    void migrateMovements(RecentMovements previous, ModelMigration migration, long logTimeMs, NetworkState state) {
        fireTimers(Long.MAX_VALUE, state);
        for (Bucket bucket : previous.buckets) {
            bucket.listSwitches()
                    .intStream()
                    .map(migration::getNextPoint)
                    .filter(device -> device != IdIndex.ABSENT)
                    .forEach(device -> storeMovement(device, bucket.endLogTimeMs, state));
        }
        if (model.hasFollowingSources() && !previous.model.hasFollowingSources()) {
            IntSet sourceNodes = new IntOpenHashSet();
            IntStream.range(0, model.getNodes().size())
                    .filter(model::hasFollowingSource)
                    .forEach(node -> sourceNodes.addAll(InseparableNodes.findAround(model, node)));
            IntStream.range(0, model.getSwitchCount())
                    .filter(device -> state.getReading(device) == Reading.OPEN
                            || sourceNodes.contains(model.getNode1(device))
                            || sourceNodes.contains(model.getNode2(device)))
                    .forEach(device -> recordMovement(device, logTimeMs, state));
        }
    }

    /** Keeps {@code unprovenMs} of log time from counting as real time. Must precede the timers of a term's first entry. */
    void extendWindows(long unprovenMs) {
        buckets.replaceAll(bucket -> new Bucket(bucket.endLogTimeMs + unprovenMs, bucket.switches));
    }

    boolean isTimerDue(long logTimeMs) {
        return !buckets.isEmpty() && buckets.getFirst().endLogTimeMs <= logTimeMs;
    }

    void fireTimers(long logTimeMs, NetworkState state) {
        while (isTimerDue(logTimeMs)) {
            buckets.removeFirst().listSwitches().forEach(device -> state.setRecentlyMoved(device, hasMovement(device)));
        }
    }

    private boolean hasMovement(int device) {
        boolean isFound = false;
        for (int index = 0; index < buckets.size() && !isFound; index++) {
            isFound = buckets.get(index).switches.contains(device);
        }
        return isFound;
    }

    private void storeMovement(int point, long endLogTimeMs, NetworkState state) {
        if (!model.hasFollowingSources() || model.getNode2(point) == IdIndex.ABSENT) {
            return;
        }
        if (buckets.isEmpty() || buckets.getLast().endLogTimeMs < endLogTimeMs) {
            detachLastBucket();
            buckets.add(new Bucket(endLogTimeMs, new PagedIntSet(model.getSwitchCount())));
        }
        buckets.getLast().switches.set(point, true);
        state.setRecentlyMoved(point, true);
    }

    /** Replaces the last bucket by a copy, which any thread may read as long as it is not written. */
    private void detachLastBucket() {
        if (!buckets.isEmpty()) {
            buckets.add(buckets.removeLast().copy());
        }
    }
}
