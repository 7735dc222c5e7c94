package io.interlock.core.prover.search;

import io.interlock.core.kernel.logic.Formula;

/** Decides one formula within a budget. Every search of a check goes through the solver of its {@link Workspace}. */
@FunctionalInterface
interface FormulaSolver {
    FormulaSolver SEARCHING = (formula, bounds, budget) -> {
        try {
            return bounds.runSearch(budget, (scope, part) -> new CaseSearch(formula, scope, part).findSolution());
        } catch (Budget.ExhaustedException e) {
            return new Solution.Undecided();
        }
    };

    Solution solveFormula(Formula formula, Bounds bounds, Budget budget);

    /** Returns the count of the work meter after which this solver decides nothing. */
    default long getLastStep() {
        return Long.MAX_VALUE;
    }
}
