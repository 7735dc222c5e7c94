package io.interlock.core.prover.search;

import io.interlock.core.kernel.logic.Formula;
import io.interlock.core.kernel.logic.Formula.Junction;
import java.util.ArrayList;
import java.util.List;

/**
 * Refutes UNPROVEN_ISLAND by the one term that is false in nearly all of a silent area: an unobserved grid-following source. The
 * general search first routes the other terms, each through many stations.
 */
final class ObservationSearch {
    private ObservationSearch() {}

    /** Returns a proof of {@code violation}, which must be a formula of that rule, or an undecided result. */
    static Solution findProof(Formula violation, Bounds bounds, Budget budget) {
        budget.expectsNoRecentClosing = true;
        Solution solution = budget.getWorkspace().solveFormula(selectTerm(violation), bounds, budget);
        return solution instanceof Solution.Witness ? new Solution.Undecided() : solution;
    }

    /** The term is the first deferred operand of each side. The others turn true, so that the indices in a proof fit {@code formula}. */
    private static Formula selectTerm(Formula formula) {
        if (!(formula instanceof Junction(boolean isAll, List<Formula> operands))) {
            return formula;
        }
        List<Formula> selected = new ArrayList<>();
        boolean hasTerm = false;
        for (Formula operand : operands) {
            boolean isTerm = !hasTerm && operand instanceof Formula.Deferred;
            selected.add(!isAll ? selectTerm(operand) : isTerm ? operand : Formula.of(true));
            hasTerm |= isTerm;
        }
        return new Junction(isAll, selected);
    }
}
