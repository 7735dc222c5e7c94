package io.interlock.core.prover.search;

import io.interlock.core.kernel.logic.Atom;
import io.interlock.core.kernel.logic.ProofChecker;
import io.interlock.core.kernel.logic.Truth;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import org.jspecify.annotations.Nullable;

/** The work limit of one search. It counts steps, not time, so that a search is reproducible. */
final class Budget {
    /** Creating a part of a formula takes as long as visiting this many nodes of the grid. */
    static final long STEPS_PER_FORMULA = 4;

    /** Whether a {@link PathRouter} of this search has failed, or a long filter costs little beside the work so far. */
    boolean usesLongFilters;

    /** Whether the recent closings are listed for the whole grid at once, and the search ends if its start may reach one. */
    boolean expectsNoRecentClosing;

    private final Workspace workspace;
    private final long firstStep;
    private final long stepLimit;

    /** The budget of which this is a part, or this one. */
    private Budget whole = this;

    /** For each point, the number of forbidden paths of this search that have used it. */
    private @Nullable Int2IntOpenHashMap violationCounts;

    /** Ends a search without a result. */
    static final class ExhaustedException extends RuntimeException {
        private static final long serialVersionUID = 1;

        ExhaustedException() {
            super(null, null, false, false);
        }
    }

    Budget(Workspace workspace, long stepLimit) {
        this.workspace = workspace;
        this.stepLimit = stepLimit;
        firstStep = workspace.getStepCount();
    }

    /** Throws {@link ExhaustedException} if the kernel would reject another split at {@code depth}. */
    static void requireDepth(int depth) {
        if (depth >= ProofChecker.MAX_DEPTH / 2) {
            throw new ExhaustedException();
        }
    }

    /** Returns a budget for the next {@code stepCount} steps of the same search. */
    Budget createPart(long stepCount) {
        Budget part = new Budget(workspace, stepCount);
        part.whole = this;
        part.usesLongFilters =
                usesLongFilters || Workspace.VISITS_PER_STEP * getUsedSteps() > PathRouter.LONG_COMPONENT_SIZE;
        return part;
    }

    /** Records that a forbidden path has used {@code point}, and returns how many earlier ones have. */
    int countViolation(int point) {
        whole.violationCounts = whole.violationCounts == null ? new Int2IntOpenHashMap() : whole.violationCounts;
        return whole.violationCounts.addTo(point, 1);
    }

    long getStepLimit() {
        return stepLimit;
    }

    long getUsedSteps() {
        return workspace.getStepCount() - firstStep;
    }

    /** Counts work other than graph searches. */
    void addSteps(long stepCount) {
        workspace.getWorkMeter().addSteps(stepCount);
    }

    /** Returns the steps that are left, or throws {@link ExhaustedException}. */
    long requireSteps() {
        long remainingSteps = stepLimit - getUsedSteps();
        if (remainingSteps <= 0 || workspace.isInterrupted()) {
            throw new ExhaustedException();
        }
        return remainingSteps;
    }

    /** As {@link #requireSteps}, in nodes of an {@link Exploration}. */
    long requireVisits() {
        return Workspace.VISITS_PER_STEP * (Math.min(requireSteps(), Integer.MAX_VALUE) + 4L);
    }

    /** Continues {@code search}. The outcome is LIMIT_REACHED only if it needs more than {@code visitLimit}. */
    PathFinder.Outcome advanceSearch(PathSearch search, long visitLimit) {
        PathFinder.Outcome outcome = search.advanceTo(Math.min(visitLimit, search.getVisitCount() + requireVisits()));
        if (outcome == PathFinder.Outcome.LIMIT_REACHED) {
            requireSteps();
        }
        return outcome;
    }

    PathFinder.Result findPath(SearchCache cache, Atom atom, Truth bound, long visitLimit) {
        PathSearch search = cache.startSearch(atom, bound);
        advanceSearch(search, visitLimit);
        return search.getResult();
    }

    Workspace getWorkspace() {
        return workspace;
    }
}
