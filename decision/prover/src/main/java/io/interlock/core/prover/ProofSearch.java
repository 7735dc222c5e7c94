package io.interlock.core.prover;

import static io.interlock.core.kernel.logic.Formula.not;
import static java.util.Objects.requireNonNull;

import io.interlock.core.kernel.Claim;
import io.interlock.core.kernel.Prover;
import io.interlock.core.kernel.logic.Formula;
import io.interlock.core.kernel.logic.Step;
import io.interlock.core.kernel.logic.WorldSet;
import io.interlock.core.kernel.network.Facts;
import io.interlock.core.kernel.network.OutstandingCommand;
import io.interlock.core.kernel.rules.ReasonCode;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The prover for one check. It keeps the result for each claim, from which a decision is explained and logged. */
public final class ProofSearch implements Prover {
    /** The steps for one claim in the first round. See journal/proofs.md. */
    private static final long SHORT_SEARCH_STEPS = 20_000;

    private final Workspace workspace;
    private final long stepLimit;
    private final Map<ClaimKey, Solution> solutions = new HashMap<>();
    private final Map<Facts, Bounds> boundsByFacts = new HashMap<>();
    private long remainingConflictSteps;
    private boolean isSecondRound;

    private record ClaimKey(
            Claim.Kind kind, ReasonCode rule, @Nullable OutstandingCommand permit) {
        ClaimKey(Claim claim) {
            this(claim.kind(), claim.rule(), claim.permit());
        }
    }

    /** {@code stepLimit} applies to each rule of the command, and to all conflicts together. */
    public ProofSearch(Workspace workspace, long stepLimit) {
        this.workspace = workspace;
        this.stepLimit = stepLimit;
        remainingConflictSteps = stepLimit;
    }

    @Override
    public List<Step> findProof(Claim claim) {
        ClaimKey key = new ClaimKey(claim);
        Solution solution = solutions.get(key);
        if (solution == null || (solution instanceof Solution.Undecided && claim.kind() == Claim.Kind.NO_CONFLICT)) {
            solution = switch (claim.kind()) {
                case COMMAND_PASSES, NO_FURTHER_LOAD -> solveFormula(claim.formula(), claim.facts());
                case INDEPENDENT_OF_UNKNOWNS, ALREADY_VIOLATED ->
                    proveForSomePositions(not(claim.formula()), claim.facts());
                case PERMIT_PASSES ->
                    solveWithin(
                            claim.formula(),
                            claim.facts(),
                            new Budget(workspace, Math.min(stepLimit, SHORT_SEARCH_STEPS)));
                case NO_CONFLICT -> solveConflict(claim);
            };
            solutions.put(key, solution);
        }
        return solution instanceof Solution.Proof(List<Step> steps) ? steps : List.of();
    }

    /** One certain conflict suffices, so every permit gets a short search before any gets a long one. */
    @Override
    public boolean endsSearch(Claim conflict) {
        return getSolution(conflict) instanceof Solution.Witness || remainingConflictSteps <= 0;
    }

    /** Lets each undecided conflict use all remaining steps when the kernel asks again. */
    public void startSecondRound() {
        isSecondRound = true;
    }

    /** Returns the result for a claim that the kernel has asked about. */
    public Solution getSolution(Claim claim) {
        return requireNonNull(solutions.get(new ClaimKey(claim)));
    }

    public Solution solveFormula(Formula formula, Facts facts) {
        return solveWithin(formula, facts, new Budget(workspace, stepLimit));
    }

    /** As {@link #solveFormula}, with a low limit, for a detail of an explanation. */
    public Solution solveBriefly(Formula formula, Facts facts) {
        return solveWithin(formula, facts, new Budget(workspace, SHORT_SEARCH_STEPS));
    }

    /**
     * Tries to prove that, for some positions of the permitted devices, {@code formula} holds whatever the unknown
     * readings are. A witness has values of the unknown readings that avoid the formula.
     */
    public Solution proveForSomePositions(Formula formula, Facts facts) {
        if (!(solveFormula(formula, facts) instanceof Solution.Witness(IntList activePoints))) {
            return new Solution.Undecided();
        }
        Bounds bounds = new Bounds(WorldSet.ofPermitPositions(facts, activePoints), workspace);
        Solution solution = solveWithin(not(formula), bounds, new Budget(workspace, stepLimit));
        return solution instanceof Solution.Proof(List<Step> steps)
                ? new Solution.Proof(Stream.concat(Stream.of(new Step.PermitPositions(activePoints)), steps.stream())
                        .toList())
                : solution;
    }

    private Solution solveConflict(Claim claim) {
        Budget budget = new Budget(
                workspace,
                isSecondRound ? remainingConflictSteps : Math.min(remainingConflictSteps, SHORT_SEARCH_STEPS));
        Solution solution = solveWithin(claim.formula(), claim.facts(), budget);
        remainingConflictSteps -= budget.getUsedSteps();
        return solution;
    }

    private Solution solveWithin(Formula formula, Facts facts, Budget budget) {
        Bounds bounds = boundsByFacts.computeIfAbsent(facts, key -> new Bounds(new WorldSet(key), workspace));
        return solveWithin(formula, bounds, budget);
    }

    private Solution solveWithin(Formula formula, Bounds bounds, Budget budget) {
        try {
            budget.setReserve(true);
            return new CaseSearch(formula, bounds, budget).findSolution();
        } catch (Budget.ExhaustedException e) {
            budget.setReserve(false);
        }
        try {
            return new PointSearch(formula, workspace, budget).findSolution(bounds.getWorlds(), 0);
        } catch (Budget.ExhaustedException e) {
            return new Solution.Undecided();
        }
    }
}
