package io.interlock.core.rules.condition;

import io.interlock.core.topology.Overlay;
import io.interlock.core.topology.search.PathSearch;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether some world satisfies a {@link Condition}.
 *
 * <p>The certain and possible graphs decide most conditions at once. Otherwise the condition needs several paths that
 * may exclude each other. The search then builds those paths one switch at a time and bounds the condition again after
 * each. On a refutation it jumps back to the latest decision that caused it. It never assigns a point that is on no
 * needed path.
 *
 * <p>Work is limited. A condition that is not refuted within the limits counts as satisfiable, which errs toward
 * refusal. The limits count graph steps, not time, so that all replicas agree.
 */
public final class WitnessSearch {
    private final PathSearch pathSearch;
    private final long stepsPerSearch;
    private final Assignment assignment = new Assignment();
    /** For each level, the activations that imply it. An activation is a free decision, and implies itself. */
    private final List<BitSet> levelCauses = new ArrayList<>();

    private long remainingSteps;

    public WitnessSearch(PathSearch pathSearch, long stepsPerSearch, long totalSteps) {
        this.pathSearch = pathSearch;
        this.stepsPerSearch = stepsPerSearch;
        this.remainingSteps = totalSteps;
    }

    /** Returns a world that satisfies {@code condition}, or null if there is none. */
    public @Nullable Witness findWitness(Condition condition) {
        return findWitness(condition, Overlay.EMPTY);
    }

    /** As {@link #findWitness(Condition)}, among the worlds that agree with {@code assumptions}. */
    public @Nullable Witness findWitness(Condition condition, Overlay assumptions) {
        return searchWithin(condition, assumptions, stepsPerSearch);
    }

    /** Returns whether the certain and possible graphs alone refute {@code condition}. */
    public boolean isRefutedByBounds(Condition condition) {
        return searchWithin(condition, Overlay.EMPTY, 0) == null;
    }

    private @Nullable Witness searchWithin(Condition condition, Overlay assumptions, long stepBudget) {
        if (remainingSteps <= 0) {
            return new Witness(IntList.of(), false);
        }
        long firstStep = pathSearch.getStepCount();
        assignment.reset(assumptions);
        levelCauses.clear();
        Witness witness = extendPaths(condition, firstStep + stepBudget);
        remainingSteps -= pathSearch.getStepCount() - firstStep;
        return witness;
    }

    private @Nullable Witness extendPaths(Condition condition, long stepLimit) {
        while (true) {
            int bound = condition.evaluate(assignment, false);
            if (bound == Condition.REFUTED && !reverseLatestCause()) {
                return null;
            }
            if (bound == Condition.SATISFIED || pathSearch.getStepCount() >= stepLimit) {
                return new Witness(assignment.listActivePoints(), bound == Condition.SATISFIED);
            }
            if (bound != Condition.REFUTED) {
                BitSet decision = new BitSet();
                decision.set(levelCauses.size());
                levelCauses.add(decision);
                assignment.discardReads(0, assignment.getReadCount());
                assignment.assignPoint(bound, true);
            }
        }
    }

    /** Deactivates the latest activation that caused the refutation. Returns false if none did. */
    private boolean reverseLatestCause() {
        if (assignment.getReadCount() == 0) {
            return false;
        }
        BitSet causes = new BitSet();
        assignment.takeReads().stream().forEach(level -> causes.or(levelCauses.get(level)));
        if (causes.isEmpty()) {
            return false;
        }
        int level = causes.length() - 1;
        int point = assignment.getPoint(level);
        causes.clear(level);
        assignment.backtrackTo(level);
        levelCauses.subList(level, levelCauses.size()).clear();
        levelCauses.add(causes);
        assignment.assignPoint(point, false);
        return true;
    }
}
