package io.interlock.core.rules.condition;

import io.interlock.core.topology.Overlay;
import io.interlock.core.topology.search.PathSearch;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Builds the paths that a condition needs, one at a time, and bounds the condition again after each. On
 * a refutation it jumps back to the latest decision that caused it. It never assigns a point that is on no needed path.
 */
final class PathBuilder {
    /** In a large blackout, one evaluation can exceed a budget that suits a single station. */
    private static final int MIN_EVALUATIONS = 4;

    private final PathSearch pathSearch;
    private final Assignment assignment = new Assignment();
    /** For each level, the activations that imply it. An activation is a free decision, and implies itself. */
    private final List<BitSet> levelCauses = new ArrayList<>();

    PathBuilder(PathSearch pathSearch) {
        this.pathSearch = pathSearch;
    }

    /** Returns a world that satisfies {@code condition}, an unproven one after {@code stepBudget} steps, or null. */
    @Nullable
    Witness buildPaths(Condition condition, Overlay assumptions, long stepBudget) {
        long stepLimit = pathSearch.getStepCount() + stepBudget;
        assignment.reset(assumptions);
        levelCauses.clear();
        for (int evaluationCount = 1; ; evaluationCount++) {
            pathSearch.discardPaths();
            int bound = condition.evaluate(assignment, false);
            if (bound == Condition.REFUTED && !reverseLatestCause()) {
                return null;
            }
            boolean isSpent =
                    stepBudget == 0 || (evaluationCount >= MIN_EVALUATIONS && pathSearch.getStepCount() >= stepLimit);
            if (bound == Condition.SATISFIED || isSpent) {
                return new Witness(assignment.listActivePoints(), bound == Condition.SATISFIED);
            }
            if (bound != Condition.REFUTED) {
                assignment.discardReads(0, assignment.getReadCount());
                activatePoints(pathSearch.getPathPoints(bound));
            }
        }
    }

    private void activatePoints(int[] points) {
        for (int point : points) {
            BitSet decision = new BitSet();
            decision.set(levelCauses.size());
            levelCauses.add(decision);
            assignment.assignPoint(point, true);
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
