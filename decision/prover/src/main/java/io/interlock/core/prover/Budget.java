package io.interlock.core.prover;

import io.interlock.core.kernel.logic.Atom;
import io.interlock.core.kernel.logic.Formula;
import io.interlock.core.kernel.logic.ProofChecker;
import io.interlock.core.kernel.logic.Step;
import io.interlock.core.kernel.logic.Truth;
import io.interlock.core.kernel.logic.WorldSet;
import java.util.List;

/** The work limit of one search. It counts steps, not time, so that a search is reproducible. */
final class Budget {
    /** Creating a part of a formula takes as long as visiting this many nodes of the grid. */
    static final long STEPS_PER_FORMULA = 4;

    private final Workspace workspace;
    private final long firstStep;
    private final long stepLimit;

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

    long getStepLimit() {
        return stepLimit;
    }

    long getUsedSteps() {
        return workspace.getStepCount() - firstStep;
    }

    /** Counts work other than graph searches. */
    void addSteps(long stepCount) {
        workspace.meter().addSteps(stepCount);
    }

    /** Returns the steps that are left, or throws {@link ExhaustedException}. */
    long requireSteps() {
        long remainingSteps = stepLimit - getUsedSteps();
        if (remainingSteps <= 0) {
            throw new ExhaustedException();
        }
        return remainingSteps;
    }

    /** As {@link #requireSteps}, in nodes of an {@link Exploration}. */
    long requireVisits() {
        return Workspace.VISITS_PER_STEP * (Math.min(requireSteps(), Integer.MAX_VALUE) + 4L);
    }

    /** The outcome is LIMIT_REACHED only if the search needs more than {@code maxSteps}. */
    PathFinder.Result findPath(WorldSet worlds, Atom atom, Truth bound, long maxSteps) {
        PathFinder.Result result =
                workspace.pathFinder().findPath(worlds, atom, bound, Math.min(maxSteps, requireVisits()));
        requireSteps();
        return result;
    }

    /** Returns whether the kernel accepts {@code cut}, or UNCERTAIN if that takes more than {@code maxSteps}. */
    Truth checkCut(WorldSet worlds, List<Formula.Literal> assumptions, Step.Cut cut, long maxSteps) {
        long startCount = workspace.getStepCount();
        boolean isValid = ProofChecker.checkCut(
                worlds, assumptions, cut, workspace.traversal(), Math.min(maxSteps, requireSteps()));
        requireSteps();
        return workspace.getStepCount() - startCount > maxSteps ? Truth.UNCERTAIN : Truth.of(isValid);
    }

    Workspace getWorkspace() {
        return workspace;
    }
}
