package io.interlock.core.prover.search;

import io.interlock.core.kernel.logic.Formula;
import io.interlock.core.kernel.logic.Step;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;

/** What a search found out about a formula. */
public sealed interface Solution {
    /** No world satisfies it. */
    record Proof(List<Step> steps) implements Solution {}

    /**
     * The world in which, of the uncertain points, exactly {@code activePoints} are closed or live satisfies it.
     *
     * @param literals literals that are true in that world, and together satisfy the formula
     * @param elements the elements for which its existential quantifiers hold
     */
    record Witness(IntList activePoints, List<Formula.Literal> literals, IntList elements) implements Solution {}

    /** The search reached its work limit or, if {@code isInterrupted}, the lower one of a request's last attempt. */
    record Undecided(boolean isInterrupted) implements Solution {
        public Undecided() {
            this(false);
        }
    }
}
