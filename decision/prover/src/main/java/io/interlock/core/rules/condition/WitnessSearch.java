package io.interlock.core.rules.condition;

import io.interlock.core.topology.Overlay;
import io.interlock.core.topology.search.PathSearch;
import io.interlock.core.topology.search.WhatIf;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether some world satisfies a {@link Condition}, in up to three stages: the bounds from the certain and the
 * possible graph, which decide almost all conditions; a short run of the {@link PathBuilder}; and an {@link ExactSearch}.
 *
 * <p>Work is limited. A condition that is not refuted within the limits counts as satisfiable, which errs toward
 * refusal. The limits count graph steps, not time, so that all replicas agree.
 */
public final class WitnessSearch {
    private static final int FIRST_ATTEMPT_STEPS = 500;

    /** Aborts even the first evaluations, which can scan large boundaries that the exact search does not need. */
    private static final int FIRST_ATTEMPT_DIVISOR = 100;

    /** A few bays. With whole stations the circuits are exact sooner, but much harder to solve. */
    private static final int INITIAL_PART_SIZE = 64;

    private final WhatIf whatIf;
    private final ExactSearch exactSearch;
    private final PathSearch pathSearch;
    private final PathBuilder pathBuilder;
    private final long stepsPerSearch;
    private final long stepLimit;

    /** {@code totalSteps} counts all work on {@code whatIf} from now on, not only that of this instance. */
    public WitnessSearch(WhatIf whatIf, long stepsPerSearch, long totalSteps) {
        this.whatIf = whatIf;
        this.pathSearch = whatIf.getPathSearch();
        this.exactSearch = new ExactSearch(whatIf, INITIAL_PART_SIZE, this::isSatisfied);
        this.pathBuilder = new PathBuilder(pathSearch);
        this.stepsPerSearch = stepsPerSearch;
        this.stepLimit = pathSearch.getStepCount() + totalSteps;
    }

    /** Returns a search with at most {@code maxSteps} for each condition, and the same total limit. */
    public WitnessSearch withStepsPerSearch(long maxSteps) {
        return new WitnessSearch(whatIf, Math.min(stepsPerSearch, maxSteps), stepLimit - pathSearch.getStepCount());
    }

    /** Returns a search with the same limit for each condition, and {@code totalSteps} from now on. */
    public WitnessSearch withTotalSteps(long totalSteps) {
        return new WitnessSearch(whatIf, stepsPerSearch, totalSteps);
    }

    /** Returns a world that satisfies {@code condition}, or null if there is none. */
    public @Nullable Witness findWitness(Condition condition) {
        return findWitness(condition, List.of());
    }

    /** Also requires all {@code sideConditions}, which are not split into cases and are consulted only when violated. */
    public @Nullable Witness findWitness(Condition condition, List<Condition> sideConditions) {
        if (stepsPerSearch == 0) {
            return runLimited(Long.MAX_VALUE, () -> buildPaths(condition, sideConditions, 0));
        }
        Witness witness = runLimited(
                stepsPerSearch / FIRST_ATTEMPT_DIVISOR,
                () -> buildPaths(condition, sideConditions, FIRST_ATTEMPT_STEPS));
        if (witness == null || witness.isProven()) {
            return witness;
        }
        Witness result = runLimited(stepsPerSearch, () -> exactSearch.findWitness(condition, sideConditions));
        return result == null || result.isProven() ? result : witness;
    }

    /** Searches, with the first two stages, among the worlds that agree with {@code assumptions}. */
    public @Nullable Witness findWitnessAssuming(Condition condition, Overlay assumptions) {
        return runLimited(Long.MAX_VALUE, () -> pathBuilder.buildPaths(condition, assumptions, stepsPerSearch));
    }

    /** Returns whether the certain and possible graphs alone refute {@code condition} within {@code stepBudget}. */
    public boolean isRefutedByBounds(Condition condition, long stepBudget) {
        return runLimited(stepBudget, () -> pathBuilder.buildPaths(condition, Overlay.EMPTY, 0)) == null;
    }

    public boolean isBudgetSpent() {
        return pathSearch.getStepCount() >= stepLimit;
    }

    private @Nullable Witness buildPaths(Condition condition, List<Condition> sideConditions, long stepBudget) {
        Witness witness = pathBuilder.buildPaths(condition, Overlay.EMPTY, stepBudget);
        if (witness != null && witness.isProven()) {
            for (Condition sideCondition : sideConditions) {
                if (!isSatisfied(sideCondition, witness)) {
                    return new Witness(witness.activePoints(), false);
                }
            }
        }
        return witness;
    }

    private boolean isSatisfied(Condition condition, Witness world) {
        return pathBuilder.buildPaths(condition, world, 0) != null;
    }

    private @Nullable Witness runLimited(long stepBudget, Supplier<@Nullable Witness> search) {
        return pathSearch.runWithin(
                Math.min(stepBudget, stepLimit - pathSearch.getStepCount()), search, () -> Witness.UNPROVEN);
    }
}
