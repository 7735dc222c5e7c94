package io.interlock.core.rules.condition;

import io.interlock.core.rules.condition.Formula.Fact;
import io.interlock.core.rules.condition.Formula.Gate;
import io.interlock.core.topology.search.PathSearch;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Splits a condition into {@link Case}s: which terminals are connected, and which features each reaches. The number of
 * cases depends on the rule, not on the number of uncertain points. A contradiction between terminals is found once
 * here, where a search over points would find it again for every path through a silent station.
 *
 * <p>This is DPLL over the facts with reachability as the theory, without clause learning.
 */
final class CaseAnalysis {
    /** The cost of deriving and testing a case, relative to one step of a path search. */
    private static final int STEPS_PER_CASE = 50;

    private final FactTable table = new FactTable();
    private final Set<List<Fact>> searchedCases = new HashSet<>();
    private final List<Fact> neededFacts = new ArrayList<>();
    private final PathSearch pathSearch;
    private final long stepLimit;
    private final Function<Condition, @Nullable Witness> caseSearch;
    private @Nullable Witness witness;

    CaseAnalysis(PathSearch pathSearch, long stepLimit, Function<Condition, @Nullable Witness> caseSearch) {
        this.pathSearch = pathSearch;
        this.stepLimit = stepLimit;
        this.caseSearch = caseSearch;
    }

    @Nullable
    Witness findWitness(Condition condition) {
        Formula formula = table.translateCondition(condition, false);
        searchCases(formula, new Case(table, List.of()));
        return witness;
    }

    private void searchCases(Formula formula, Case current) {
        if ((witness != null && witness.isProven()) || !current.isFeasible()) {
            return;
        }
        if (pathSearch.getStepCount() >= stepLimit) {
            witness = witness == null ? Witness.UNPROVEN : witness;
            return;
        }
        pathSearch.countSteps(STEPS_PER_CASE);
        neededFacts.clear();
        Formula result = evaluateFormula(formula, current);
        if (result instanceof Fact fact) {
            searchCases(formula, current.withFact(fact));
            searchCases(formula, current.withFact(fact.negate()));
        } else if (result.equals(Formula.TRUE)) {
            List<Fact> facts = neededFacts.stream().distinct().toList();
            Witness found = searchedCases.add(facts) ? caseSearch.apply(new Case(table, facts).toCondition()) : null;
            witness = found == null ? witness : found;
        }
    }

    /** Returns TRUE, FALSE or the first undecided fact. For TRUE, {@link #neededFacts} gains the facts that suffice. */
    private Formula evaluateFormula(Formula formula, Case current) {
        if (formula instanceof Fact fact) {
            pathSearch.countSteps(1);
            if (current.impliesFact(fact)) {
                neededFacts.add(fact);
                return Formula.TRUE;
            }
            return current.impliesFact(fact.negate()) ? Formula.FALSE : fact;
        }
        Gate gate = (Gate) formula;
        Formula result = gate.isConjunction() ? Formula.TRUE : Formula.FALSE;
        Formula deciding = gate.isConjunction() ? Formula.FALSE : Formula.TRUE;
        int factCount = neededFacts.size();
        for (Formula operand : gate.operands()) {
            if (!gate.isConjunction()) {
                neededFacts.subList(factCount, neededFacts.size()).clear();
            }
            Formula value = evaluateFormula(operand, current);
            if (value.equals(deciding)) {
                return deciding;
            }
            result = result instanceof Fact ? result : value;
        }
        return result;
    }
}
