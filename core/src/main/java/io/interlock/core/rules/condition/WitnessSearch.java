package io.interlock.core.rules.condition;

import io.interlock.core.topology.Overlay;
import io.interlock.core.topology.PointState;
import io.interlock.core.topology.search.PathSearch;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether some world satisfies a {@link Condition}.
 *
 * <p>The certain and possible graphs decide most conditions at once. Otherwise the condition needs several paths that
 * may exclude each other. The search then builds those paths one switch at a time, bounds the condition again after
 * each, and backtracks when it is refuted. It never assigns a point that is on no needed path.
 *
 * <p>All searches of one instance share a step budget. Once it is spent, a condition that the bounds do not refute
 * counts as satisfiable, which errs toward refusal. The budget counts graph steps, not time, so replicas agree.
 */
public final class WitnessSearch {
    private static final Witness MINIMAL_WORLD = new Witness(IntList.of(), true);

    private final PathSearch pathSearch;
    private long remainingSteps;

    public WitnessSearch(PathSearch pathSearch, long stepBudget) {
        this.pathSearch = pathSearch;
        this.remainingSteps = stepBudget;
    }

    /** Returns a world that satisfies {@code condition}, or null if there is none. */
    public @Nullable Witness findWitness(Condition condition) {
        return findWitness(condition, Overlay.EMPTY);
    }

    /** As {@link #findWitness(Condition)}, among the worlds that agree with {@code assumptions}. */
    public @Nullable Witness findWitness(Condition condition, Overlay assumptions) {
        int bound = condition.evaluate(assumptions, false);
        if (bound == Condition.REFUTED || bound == Condition.SATISFIED) {
            return bound == Condition.SATISFIED ? MINIMAL_WORLD : null;
        }
        long stepLimit = pathSearch.getStepCount() + remainingSteps;
        Witness witness = new Assignment(assumptions, stepLimit).extendPaths(condition, bound);
        remainingSteps = stepLimit - pathSearch.getStepCount();
        return witness;
    }

    private final class Assignment implements Overlay {
        private final Overlay assumptions;
        private final long stepLimit;
        private final Int2ObjectOpenHashMap<PointState> states = new Int2ObjectOpenHashMap<>();
        private final IntArrayList trail = new IntArrayList();

        Assignment(Overlay assumptions, long stepLimit) {
            this.assumptions = assumptions;
            this.stepLimit = stepLimit;
        }

        @Override
        public PointState getState(int point) {
            PointState state = states.get(point);
            return state == null ? assumptions.getState(point) : state;
        }

        private @Nullable Witness extendPaths(Condition condition, int initialBound) {
            int trailLength = trail.size();
            for (int bound = initialBound; bound != Condition.REFUTED; bound = condition.evaluate(this, false)) {
                if (bound == Condition.SATISFIED) {
                    return createWitness(true);
                }
                trail.add(bound);
                states.put(bound, PointState.ACTIVE);
                Witness witness = isBudgetSpent()
                        ? createWitness(false)
                        : extendPaths(condition, condition.evaluate(this, false));
                if (witness != null) {
                    return witness;
                }
                states.put(bound, PointState.INACTIVE);
            }
            while (trail.size() > trailLength) {
                states.remove(trail.popInt());
            }
            return null;
        }

        private boolean isBudgetSpent() {
            return pathSearch.getStepCount() >= stepLimit;
        }

        private Witness createWitness(boolean isProven) {
            IntArrayList activePoints = new IntArrayList(trail);
            activePoints.removeIf(point -> states.get(point) != PointState.ACTIVE);
            return new Witness(activePoints, isProven);
        }
    }
}
