package io.interlock.core.rules.condition;

import io.interlock.core.topology.Overlay;
import io.interlock.core.topology.PointState;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.BitSet;

/**
 * The stack of decisions of a {@link WitnessSearch}. It logs the decisions that an evaluation reads, so that the search
 * knows which of them caused a refutation.
 */
final class Assignment {
    private static final int UNASSIGNED = -1;

    private final Int2IntOpenHashMap pointLevels = new Int2IntOpenHashMap(0);
    private final IntArrayList points = new IntArrayList();
    private final BitSet activeLevels = new BitSet(0);
    private final IntArrayList readLevels = new IntArrayList();
    private Overlay assumptions = Overlay.EMPTY;

    void reset(Overlay newAssumptions) {
        assumptions = newAssumptions;
        backtrackTo(0);
        readLevels.clear();
    }

    /** Returns the state of {@code point}, and logs the read unless the state is {@code harmlessState}. */
    PointState readState(int point, PointState harmlessState) {
        int level = findLevel(point);
        if (level == UNASSIGNED) {
            return assumptions.getState(point);
        }
        PointState state = PointState.of(activeLevels.get(level));
        if (state != harmlessState) {
            readLevels.add(level);
        }
        return state;
    }

    /** Makes a search use as few activations as possible, and no unassigned point. Logs nothing. */
    PointState getStateWithActivationsOptional(int point) {
        int level = findLevel(point);
        if (level == UNASSIGNED) {
            return PointState.of(assumptions.getState(point) == PointState.ACTIVE);
        }
        return activeLevels.get(level) ? PointState.UNCERTAIN : PointState.INACTIVE;
    }

    void logReads(int[] assignedPoints) {
        for (int point : assignedPoints) {
            readLevels.add(findLevel(point));
        }
    }

    int getReadCount() {
        return readLevels.size();
    }

    void discardReads(int fromIndex, int toIndex) {
        if (fromIndex < toIndex) {
            readLevels.removeElements(fromIndex, toIndex);
        }
    }

    /** Returns and clears the levels of the logged reads. */
    BitSet takeReads() {
        BitSet levels = new BitSet();
        while (!readLevels.isEmpty()) {
            levels.set(readLevels.popInt());
        }
        return levels;
    }

    int getPoint(int level) {
        return points.getInt(level);
    }

    void assignPoint(int point, boolean active) {
        activeLevels.set(points.size(), active);
        pointLevels.put(point, points.size());
        points.add(point);
    }

    void backtrackTo(int levelCount) {
        while (points.size() > levelCount) {
            pointLevels.remove(points.popInt());
            activeLevels.clear(points.size());
        }
    }

    IntList listActivePoints() {
        return IntArrayList.toList(activeLevels.stream().map(points::getInt));
    }

    private int findLevel(int point) {
        return points.isEmpty() ? UNASSIGNED : pointLevels.getOrDefault(point, UNASSIGNED);
    }
}
