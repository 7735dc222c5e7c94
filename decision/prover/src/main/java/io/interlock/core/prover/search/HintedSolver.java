package io.interlock.core.prover.search;

import io.interlock.core.kernel.logic.Formula;
import io.interlock.core.kernel.logic.ProofChecker;
import io.interlock.core.kernel.logic.Step;
import io.interlock.core.kernel.network.Facts;
import io.interlock.core.kernel.network.Status;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Answers searches with the {@link SearchHints} that are still true on the current state. Checking a proof or evaluating
 * one world needs no case analysis of its own. The searches without such a hint share one small allowance.
 */
final class HintedSolver implements FormulaSolver {
    private final SearchHints hints;
    private final boolean acceptsUndecided;
    private final Object2IntOpenHashMap<SearchHints.Key> useCounts = new Object2IntOpenHashMap<>();
    private final long lastStep;
    private long remainingSteps;

    /** Aborts a check that needs newer hints. */
    static final class MissingHintException extends RuntimeException {
        private static final long serialVersionUID = 1;

        private MissingHintException() {
            super(null, null, false, false);
        }
    }

    /** Unless {@code acceptsUndecided}, a search that needs more than the {@code allowedSteps} aborts the check. */
    HintedSolver(SearchHints hints, long allowedSteps, boolean acceptsUndecided) {
        this(hints, allowedSteps, acceptsUndecided, Long.MAX_VALUE);
    }

    /** Once the work meter has passed {@code lastStep}, every further formula is undecided. */
    HintedSolver(SearchHints hints, long allowedSteps, boolean acceptsUndecided, long lastStep) {
        this.lastStep = lastStep;
        this.hints = hints;
        this.acceptsUndecided = acceptsUndecided;
        remainingSteps = allowedSteps;
    }

    @Override
    public Solution solveFormula(Formula formula, Bounds bounds, Budget budget) {
        if (hints.isClosed()) {
            throw new MissingHintException();
        }
        Workspace workspace = budget.getWorkspace();
        if (workspace.isSolverExhausted()) {
            return new Solution.Undecided(true);
        }
        Facts facts = bounds.getWorlds().getFacts();
        SearchHints.Key key = SearchHints.Key.of(formula, facts);
        var occurrence = new SearchHints.Occurrence(facts.getModel(), key, useCounts.addTo(key, 1));
        SearchHints.Hint hint = hints.findHint(occurrence);
        Solution checked = hint == null ? null : checkHint(hint, formula, bounds, budget);
        if (checked != null) {
            return checked;
        }
        boolean isShortened = remainingSteps < budget.getStepLimit();
        Budget allowance = new Budget(workspace, Math.min(remainingSteps, budget.getStepLimit()));
        Solution solution = SEARCHING.solveFormula(formula, bounds, allowance);
        remainingSteps -= allowance.getUsedSteps();
        if (!isShortened || !(solution instanceof Solution.Undecided)) {
            hints.putHint(occurrence, new SearchHints.Hint(solution, budget.getStepLimit()));
            return solution;
        } else if (!acceptsUndecided) {
            throw new MissingHintException();
        }
        return new Solution.Undecided(true);
    }

    @Override
    public long getLastStep() {
        return lastStep;
    }

    /** Returns null if {@code hint} is not true of {@code formula}. A failed search is repeated only with a far larger budget. */
    private static @Nullable Solution checkHint(SearchHints.Hint hint, Formula formula, Bounds bounds, Budget budget) {
        Workspace workspace = budget.getWorkspace();
        return switch (hint.solution()) {
            case Solution.Undecided undecided -> hint.stepLimit() >= budget.getStepLimit() / 4 ? undecided : null;
            case Solution.Proof(List<Step> steps) ->
                ProofChecker.checkProof(formula, bounds.getWorlds(), steps, workspace.traversal(), Long.MAX_VALUE)
                        ? hint.solution()
                        : null;
            case Solution.Witness witness -> {
                IntList activePoints = listUncertainPoints(
                        witness.activePoints(), bounds.getWorlds().getFacts());
                yield FormulaTree.evaluateWorld(
                        formula, bounds, activePoints, new Budget(workspace, Integer.MAX_VALUE));
            }
        };
    }

    /** A live sensor is uncertain for a synchronizing close. */
    static IntList listUncertainPoints(IntList points, Facts facts) {
        return IntArrayList.toList(points.intStream()
                .filter(point -> (facts.getStatus(point) & (Status.UNKNOWN | Status.PERMITS)) != 0
                        || (!facts.getModel().isSwitch(point) && facts.getStatus(point) != 0)));
    }
}
