package io.interlock.core.planning.supply;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntSet;

/**
 * Orders the steps of one epoch whose sequence decides about an overload. A step waits for those that relieve a branch if that
 * could exceed its limit without them. Closes whose loops overlap keep their sequence, because each changes what the others carry.
 */
final class FlowDependencies {
    private final Int2ObjectMap<Direction> directionsByKey = new Int2ObjectOpenHashMap<>();
    private final Int2IntMap lastStepByBranch = new Int2IntOpenHashMap();
    private int currentEpoch;

    /** The flow at one point, counted in one direction. */
    private static final class Direction {
        /** The loading if all steps so far that raise it have run, and none of {@link #relievingSteps}. */
        double maxLoading;

        /** A step that waits for earlier ones stands in for them. */
        final IntList relievingSteps = new IntArrayList();

        Direction(double loading) {
            maxLoading = loading;
        }
    }

    /** Adds to {@code predecessors} the steps that the one with {@code stepIndex} waits for. */
    void addStep(int stepIndex, FlowStep flows, int epoch, IntSet predecessors) {
        if (epoch != currentEpoch) {
            currentEpoch = epoch;
            directionsByKey.clear();
            lastStepByBranch.clear();
        }
        flows.loopBranches()
                .intStream()
                .filter(lastStepByBranch::containsKey)
                .map(lastStepByBranch::get)
                .forEach(predecessors::add);
        flows.loopBranches().forEach(branch -> lastStepByBranch.put(branch, stepIndex));
        for (int index = 0; index < flows.points().size(); index++) {
            double before = flows.before().getDouble(index);
            double change = flows.after().getDouble(index) - before;
            int sign = change > 0 ? 1 : -1;
            Direction raised = getDirection(flows.points().getInt(index), sign, before);
            raised.maxLoading += Math.abs(change);
            if (raised.maxLoading > RatingLimiter.MAX_LOADING) {
                waitForRelief(raised, stepIndex, predecessors);
            }
            Direction relieved = getDirection(flows.points().getInt(index), -sign, before);
            if (relieved.relievingSteps.size() >= EpochDependencies.MAX_OPEN_STEP_COUNT) {
                predecessors.addAll(relieved.relievingSteps);
                relieved.relievingSteps.clear();
            }
            relieved.relievingSteps.add(stepIndex);
        }
    }

    private static void waitForRelief(Direction direction, int stepIndex, IntSet predecessors) {
        predecessors.addAll(direction.relievingSteps);
        if (direction.relievingSteps.size() > 1) {
            direction.relievingSteps.clear();
            direction.relievingSteps.add(stepIndex);
        }
    }

    private Direction getDirection(int point, int sign, double loading) {
        return directionsByKey.computeIfAbsent(2 * point + (sign > 0 ? 1 : 0), key -> new Direction(sign * loading));
    }
}
