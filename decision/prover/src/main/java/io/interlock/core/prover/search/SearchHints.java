package io.interlock.core.prover.search;

import io.interlock.core.InvalidInputException;
import io.interlock.core.kernel.logic.Atom;
import io.interlock.core.kernel.logic.Formula;
import io.interlock.core.kernel.logic.WorkMeter;
import io.interlock.core.kernel.network.Facts;
import io.interlock.core.model.GridModel;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The latest result of each search of one request, on any copy of the state. They are untrusted, and may be outdated or
 * belong to another formula with the same key: {@link HintedSolver} checks each one before it is used. Thread-safe.
 */
public final class SearchHints {
    private static final long WORKER_STEP_LIMIT = 1_500_000;

    private final Map<Occurrence, Hint> hints = new ConcurrentHashMap<>();
    private volatile boolean isClosed;

    /** The search with {@code key} that follows {@code index} others with it in a check. Another model has other nodes. */
    record Occurrence(GridModel model, Key key, int index) {}

    /** The result of a search with {@code stepLimit}. */
    record Hint(Solution solution, long stepLimit) {}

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
                            quantifier.domain().start(),
                            quantifier.domain().feature());
                case Formula.Deferred deferred -> hashFormula(deferred.getFormula());
            };
        }
    }

    /** Runs {@code check} on {@code workspace} up to the work limit of a worker, and adds each result as it is found. */
    public void recordSearches(Workspace workspace, Runnable check) {
        try {
            workspace.runWith(new HintedSolver(this, WORKER_STEP_LIMIT, false), WORKER_STEP_LIMIT, () -> {
                check.run();
                return this;
            });
        } catch (WorkMeter.LimitExceededException | HintedSolver.MissingHintException | InvalidInputException e) {
            // The results so far remain useful, and the state thread decides whether to reject the request.
        }
    }

    /** Ends {@link #recordSearches} before its next search, because the request is answered. */
    public void close() {
        isClosed = true;
    }

    public boolean isClosed() {
        return isClosed;
    }

    @Nullable
    Hint findHint(Occurrence occurrence) {
        return hints.get(occurrence);
    }

    void putHint(Occurrence occurrence, Hint hint) {
        hints.put(occurrence, hint);
    }
}
