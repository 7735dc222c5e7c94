package io.interlock.core.prover.search;

import io.interlock.core.kernel.logic.Formula;
import it.unimi.dsi.fastutil.HashCommon;

/** Hashes a formula, which has functions, and so no equality of its own. */
final class FormulaHash {
    private FormulaHash() {}

    /** Builds no deferred operand. Uses no identity hash, which differs between runs of a simulation. */
    static int hashFormula(Formula formula) {
        if (formula instanceof Formula.Junction junction) {
            int hash = junction.isAll() ? 1 : 2;
            for (int index = 0; index < junction.operands().size(); index++) {
                hash = HashCommon.mix(hash + hashFormula(junction.operands().get(index)));
            }
            return hash;
        }
        return formula instanceof Formula.Literal
                ? formula.hashCode()
                : formula instanceof Formula.Quantifier quantifier
                        ? quantifier.domain().hashCode()
                        : 0;
    }
}
