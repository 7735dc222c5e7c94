package io.interlock.core.planning.supply;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.BitSet;
import java.util.stream.IntStream;

/**
 * Orders the closes in an island that has no certain source around each one that may connect a grid-following source. That
 * source may then be the island's only one, so UNPROVEN_ISLAND can refuse another close, or their permits can conflict.
 */
final class FollowingSourceDependencies {
    private final BitSet sourcedIslands = new BitSet();
    private final Int2IntMap connectingStepByIsland = new Int2IntOpenHashMap();
    private final Int2ObjectMap<IntList> laterStepsByIsland = new Int2ObjectOpenHashMap<>();

    /** {@code sourcedRoots} are those of the islands with a grid-forming source. */
    FollowingSourceDependencies(IntStream sourcedRoots) {
        sourcedRoots.forEach(sourcedIslands::set);
    }

    /** Adds to {@code predecessors} the steps that a close in the island with {@code root} waits for. */
    void addClose(int stepIndex, int root, boolean connectsSource, IntSet predecessors) {
        if (sourcedIslands.get(root)) {
            return;
        }
        if (connectingStepByIsland.containsKey(root)) {
            predecessors.add(connectingStepByIsland.get(root));
        }
        IntList laterSteps = laterStepsByIsland.computeIfAbsent(root, key -> new IntArrayList());
        if (connectsSource || laterSteps.size() >= EpochDependencies.MAX_OPEN_STEP_COUNT) {
            predecessors.addAll(laterSteps);
            laterSteps.clear();
            connectingStepByIsland.put(root, stepIndex);
        } else {
            laterSteps.add(stepIndex);
        }
    }
}
