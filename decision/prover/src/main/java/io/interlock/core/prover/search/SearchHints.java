package io.interlock.core.prover.search;

import io.interlock.core.InvalidInputException;
import io.interlock.core.kernel.logic.Formula;
import io.interlock.core.kernel.network.Facts;
import io.interlock.core.model.GridModel;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The latest result of each search of one request, on any version of the state. They are untrusted, and may be outdated or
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

    /** Identifies a search across versions and threads. A formula has functions, and so no equality of its own. */
    record Key(int formulaHash, long checkVersion, int replacedKey, Facts.Substitution substitution) {
        static Key of(Formula formula, Facts facts) {
            return new Key(
                    hashFormula(formula instanceof Formula.Deferred deferred ? deferred.getFormula() : formula),
                    facts.checkVersion(),
                    facts.replacedKey(),
                    facts.substitution());
        }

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

    /** Runs {@code check} on {@code workspace} up to the work limit of a worker, and adds each result as it is found. */
    public void recordSearches(Workspace workspace, Runnable check) {
        try {
            workspace.runWith(
                    new HintedSolver(this, WORKER_STEP_LIMIT, false),
                    WORKER_STEP_LIMIT,
                    () -> workspace.runPreliminaryCheck(() -> {
                        check.run();
                        return this;
                    }));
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
