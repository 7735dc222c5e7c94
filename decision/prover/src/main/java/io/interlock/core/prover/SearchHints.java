package io.interlock.core.prover;

import io.interlock.core.InvalidInputException;
import io.interlock.core.kernel.logic.Atom;
import io.interlock.core.kernel.logic.Formula;
import io.interlock.core.kernel.logic.WorkMeter;
import io.interlock.core.kernel.network.Facts;
import io.interlock.core.model.GridModel;
import io.interlock.core.topology.TopologyState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The result of each search of one request on a worker's copy of the state. They are untrusted, and may be outdated or
 * belong to another formula with the same key: {@link HintedSolver} checks each one before it is used. Immutable.
 */
public final class SearchHints {
    /** A worker reaches this in about 120 ms. */
    private static final long WORKER_STEP_LIMIT = 1_500_000;

    public static final SearchHints NONE = new SearchHints(null, Map.of());

    private final @Nullable GridModel model;
    private final Map<Key, List<Solution>> solutionsByKey;

    /** Identifies a search across copies of the state. A formula has functions, and so no equality of its own. */
    record Key(int formulaHash, long checkVersion, int replacedKey, Facts.Substitution substitution) {
        static Key of(Formula formula, Facts facts) {
            return new Key(hashFormula(formula), facts.checkVersion(), facts.replacedKey(), facts.substitution());
        }

        /** Uses no identity hash of an enum, which differs between runs of a simulation. */
        private static int hashFormula(Formula formula) {
            return switch (formula) {
                case Formula.Literal(Atom atom, boolean isPositive) ->
                    Objects.hash(
                            atom,
                            atom.frame().view().ordinal(),
                            atom.frame().mode().ordinal(),
                            isPositive);
                case Formula.Junction(boolean isAll, List<Formula> operands) ->
                    Objects.hash(isAll, operands.stream().map(Key::hashFormula).toList());
                case Formula.Quantifier quantifier ->
                    Objects.hash(
                            quantifier.isAll(),
                            quantifier.getDomain().start(),
                            quantifier.getDomain().feature());
                case Formula.Deferred deferred -> hashFormula(deferred.getFormula());
            };
        }
    }

    private SearchHints(@Nullable GridModel model, Map<Key, List<Solution>> solutionsByKey) {
        this.model = model;
        this.solutionsByKey = solutionsByKey;
    }

    /** Runs {@code check} on {@code state} up to the work limit of a worker, and returns what its searches found. */
    public static SearchHints recordSearches(TopologyState state, Runnable check) {
        Map<Key, List<Solution>> solutionsByKey = new HashMap<>();
        FormulaSolver recorder = (formula, bounds, budget) -> {
            Solution solution = FormulaSolver.SEARCHING.solveFormula(formula, bounds, budget);
            solutionsByKey
                    .computeIfAbsent(Key.of(formula, bounds.getWorlds().getFacts()), key -> new ArrayList<>())
                    .add(solution);
            return solution;
        };
        try {
            state.getWorkspace().runWith(recorder, WORKER_STEP_LIMIT, () -> {
                check.run();
                return solutionsByKey;
            });
        } catch (WorkMeter.LimitExceededException | InvalidInputException e) {
            // The results so far remain useful, and the state thread decides whether to reject the request.
        }
        return new SearchHints(state.getModel(), solutionsByKey);
    }

    /** Returns the results for {@code key} in the order of their searches. Those of another model name other nodes. */
    List<Solution> getSolutions(GridModel currentModel, Key key) {
        return currentModel.equals(model) ? solutionsByKey.getOrDefault(key, List.of()) : List.of();
    }
}
