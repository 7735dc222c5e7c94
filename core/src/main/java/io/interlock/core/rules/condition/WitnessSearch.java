package io.interlock.core.rules.condition;

import io.interlock.core.topology.Overlay;
import io.interlock.core.topology.search.PathSearch;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether some world satisfies a {@link Condition}, in up to three stages: the bounds from the certain and the
 * possible graph, which decide almost all conditions; a short run of the {@link PathBuilder}; and a {@link CaseAnalysis}.
 *
 * <p>Work is limited. A condition that is not refuted within the limits counts as satisfiable, which errs toward
 * refusal. The limits count graph steps, not time, so that all replicas agree.
 */
public final class WitnessSearch {
    private static final int FIRST_ATTEMPT_DIVISOR = 200;
    private static final int CASE_DIVISOR = 10;

    private final PathSearch pathSearch;
    private final PathBuilder pathBuilder;
    private final long stepsPerSearch;
    private long stepLimit;

    /** {@code totalSteps} counts all work of {@code pathSearch} from now on, not only that of this instance. */
    public WitnessSearch(PathSearch pathSearch, long stepsPerSearch, long totalSteps) {
        this.pathSearch = pathSearch;
        this.pathBuilder = new PathBuilder(pathSearch);
        this.stepsPerSearch = stepsPerSearch;
        this.stepLimit = pathSearch.getStepCount() + totalSteps;
    }

    /** Returns a world that satisfies {@code condition}, or null if there is none. */
    public @Nullable Witness findWitness(Condition condition) {
        return findWitness(condition, List.of());
    }

    /** Also requires all {@code sideConditions}, which are not split into cases and are consulted only when violated. */
    public @Nullable Witness findWitness(Condition condition, List<Condition> sideConditions) {
        long firstBudget = stepsPerSearch / FIRST_ATTEMPT_DIVISOR;
        long caseBudget = stepsPerSearch / CASE_DIVISOR;
        Witness witness = runLimited(() -> buildPaths(condition, sideConditions, firstBudget));
        if (witness == null || witness.isProven()) {
            return witness;
        }
        CaseAnalysis analysis = new CaseAnalysis(
                pathSearch,
                pathSearch.getStepCount() + stepsPerSearch,
                singleCase -> buildPaths(singleCase, sideConditions, caseBudget));
        Witness result = runLimited(() -> analysis.findWitness(condition));
        return result == null || result.isProven() ? result : witness;
    }

    /** Searches, without a case analysis, among the worlds that agree with {@code assumptions}. */
    public @Nullable Witness findWitnessAssuming(Condition condition, Overlay assumptions) {
        return runLimited(() -> pathBuilder.buildPaths(condition, assumptions, stepsPerSearch));
    }

    /** Returns whether the certain and possible graphs alone refute {@code condition}. */
    public boolean isRefutedByBounds(Condition condition) {
        return runLimited(() -> pathBuilder.buildPaths(condition, Overlay.EMPTY, 0)) == null;
    }

    public void spendBudget() {
        stepLimit = 0;
    }

    public boolean isBudgetSpent() {
        return pathSearch.getStepCount() >= stepLimit;
    }

    private @Nullable Witness buildPaths(Condition condition, List<Condition> sideConditions, long stepBudget) {
        Witness witness = pathBuilder.buildPaths(condition, Overlay.EMPTY, stepBudget);
        if (witness != null && witness.isProven()) {
            for (Condition sideCondition : sideConditions) {
                if (pathBuilder.buildPaths(sideCondition, witness, 0) == null) {
                    return buildPaths(Condition.allOf(sideCondition, condition), sideConditions, stepBudget);
                }
            }
        }
        return witness;
    }

    private @Nullable Witness runLimited(Supplier<@Nullable Witness> search) {
        return pathSearch.runWithin(stepLimit - pathSearch.getStepCount(), search, () -> Witness.UNPROVEN);
    }
}
