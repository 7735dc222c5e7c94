package io.interlock.core.prover.search;

import static java.util.Objects.requireNonNull;

import io.interlock.core.kernel.logic.Formula;
import io.interlock.core.kernel.logic.Formula.Literal;
import io.interlock.core.kernel.logic.Step;
import io.interlock.core.kernel.logic.Truth;
import io.interlock.core.prover.search.FormulaTree.Node;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.objects.ObjectArraySet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Decides one formula with a tableau. Where the {@link Bounds} do not refute a case, the {@link ConjunctionSolver} looks for
 * a world with the literals that it requires. If the formula is false there, a disjunction that the world violates is split.
 */
final class CaseSearch {
    /** From the round with this limit on, each round is followed by a search for a {@linkplain #refuteLocally local proof}. */
    private static final int MIN_LOCAL_PROOF_VISITS = 128;

    /** The first limit for the literals of a case that a further split can narrow. */
    private static final long PARTIAL_CASE_STEPS = 16_000;

    private final Bounds bounds;
    private final Budget budget;
    private final FormulaTree tree;

    /** The sets of literals that are known to contradict each other. */
    private final List<ConjunctionSolver.Refuted> lemmas = new ArrayList<>();

    private final Map<IntSet, Bounds> worldsByActivePoints = new HashMap<>();
    private Solution.@Nullable Witness witness;
    private long partialCaseSteps = PARTIAL_CASE_STEPS;
    /** The step count at which the current search for a local proof ends. */
    private long localProofEndStep;

    /** {@code steps} end a case, provided that it has the current operands of {@code splits}. The {@code commonSteps} hold in all cases and come first, so the kernel checks each once. */
    private record Refutation(List<Step> steps, List<Bounds.Attempt> commonSteps, Set<Node> splits) {
        Refutation(List<Step> steps) {
            this(steps, new ArrayList<>(), new ObjectArraySet<>());
        }
    }

    CaseSearch(Formula formula, Bounds bounds, Budget budget) {

        this.bounds = bounds;
        this.budget = budget;
        tree = new FormulaTree(formula, bounds, budget);
    }

    Solution findSolution() {
        Refutation refutation = refuteCase(0);
        if (refutation == null) {
            return requireNonNull(witness);
        }
        List<Step> steps = tree.listInstances();
        for (Bounds.Attempt attempt : refutation.commonSteps()) {
            if (!equals(attempt.listingProof)) {
                attempt.listingProof = this;
                steps.add(attempt.getStep());
            }
        }
        steps.addAll(refutation.steps());
        return new Solution.Proof(steps);
    }

    /** Returns null after it has found the {@link #witness}. */
    private @Nullable Refutation refuteCase(int depth) {
        // All searches advance in rounds with a growing limit, so no dead end waits for a search of the whole grid.
        tree.enterCase();
        for (long visitLimit = Bounds.FIRST_VISIT_LIMIT; ; visitLimit *= Bounds.LIMIT_FACTOR) {
            budget.requireSteps();
            Truth value = tree.evaluateCase(visitLimit);
            if (value == Truth.FALSE) {
                return endCase();
            } else if (value == Truth.TRUE) {
                break;
            } else if (visitLimit >= MIN_LOCAL_PROOF_VISITS) {
                localProofEndStep = budget.getUsedSteps() + 2 * visitLimit;
                Refutation refutation = refuteLocally(depth, visitLimit);
                if (refutation != null) {
                    return refutation;
                }
                tree.enterCase();
            }
        }
        Node unit = tree.findUnitDisjunction();
        if (unit != null) {
            return splitDisjunction(unit, depth, this::refuteCase);
        }
        // A case with fewer literals has more worlds, but can be harder: a further literal often confines its paths.
        Node openDisjunction = tree.findOpenDisjunction();
        long stepLimit = openDisjunction == null ? Long.MAX_VALUE : partialCaseSteps;
        switch (solveLiterals(tree.listRequiredLiterals(), depth, stepLimit)) {
            case null -> {
                if (openDisjunction == null) {
                    throw new Budget.ExhaustedException();
                }
                // The cases share most literals, so a route that needs more steps would fail in each of them.
                partialCaseSteps *= 2;
                return splitDisjunction(openDisjunction, depth, this::refuteCase);
            }
            case ConjunctionSolver.Satisfied(IntList activePoints) -> {
                Bounds world = worldsByActivePoints.computeIfAbsent(
                        new IntOpenHashSet(activePoints), unused -> bounds.restrictToWorld(activePoints));
                Node violated = tree.findViolatedNode(world);
                if (violated == null) {
                    witness = tree.createWitness(activePoints, world);
                    return null;
                }
                // A violated literal is one that a newly expanded part requires.
                return violated.getOperands().length == 0
                        ? refuteCase(depth)
                        : splitDisjunction(violated, depth, this::refuteCase);
            }
            case ConjunctionSolver.Refuted refuted -> {
                return endCase(refuted);
            }
        }
    }

    /**
     * Looks for a proof without a search of more than {@code visitLimit} nodes: where a path may lead anywhere, the other
     * literals of a case often confine it. It splits the undecided disjunctions, and builds no world.
     */
    private @Nullable Refutation refuteLocally(int depth, long visitLimit) {
        Truth value = tree.evaluateCase(visitLimit);
        if (value != Truth.UNCERTAIN || budget.getUsedSteps() > localProofEndStep) {
            return value == Truth.FALSE ? endCase() : null;
        }
        List<Literal> paths = tree.listRequiredPaths();
        ConjunctionSolver.Refuted refuted = paths.isEmpty()
                ? null
                : new ConjunctionSolver(tree.listRequiredLiterals(), budget)
                        .findBlockedPath(bounds.getCache(), paths, visitLimit);
        if (refuted != null) {
            return endCase(refuted);
        }
        Node disjunction = tree.findSmallestDisjunction();
        return disjunction == null
                ? null
                : splitDisjunction(disjunction, depth, caseDepth -> {
                    tree.enterCase();
                    return refuteLocally(caseDepth, visitLimit);
                });
    }

    private Refutation endCase() {
        Refutation refutation = new Refutation(List.of(new Step.Contradiction()));
        tree.collectRefutation(refutation.commonSteps(), refutation.splits());
        return refutation;
    }

    private Refutation endCase(ConjunctionSolver.Refuted refuted) {
        Refutation refutation = new Refutation(refuted.steps());
        tree.collectPremises(refuted.core(), refutation.commonSteps(), refutation.splits());
        return refutation;
    }

    /** Returns null if that needs more than {@code stepLimit} steps. */
    private ConjunctionSolver.@Nullable Result solveLiterals(List<Literal> literals, int depth, long stepLimit) {
        budget.addSteps(literals.size() + lemmas.size());
        for (ConjunctionSolver.Refuted lemma : lemmas) {
            if (literals.containsAll(lemma.core())) {
                budget.addSteps(Budget.STEPS_PER_FORMULA * lemma.steps().size());
                return lemma;
            }
        }
        Budget part = budget.createPart(Math.min(stepLimit, budget.requireSteps()));
        try {
            ConjunctionSolver.Result result = new ConjunctionSolver(literals, part).solveIn(bounds.getCache(), depth);
            if (result instanceof ConjunctionSolver.Refuted refuted) {
                lemmas.add(refuted);
            }
            return result;
        } catch (Budget.ExhaustedException e) {
            budget.requireSteps();
            return null;
        }
    }

    /** A refutation of one case that does not rely on the split replaces it. */
    private @Nullable Refutation splitDisjunction(
            Node disjunction, int depth, IntFunction<@Nullable Refutation> refuteOperand) {
        Budget.requireDepth(depth);
        Refutation combined =
                new Refutation(new ArrayList<>(List.of(new Step.DisjunctionSplit(disjunction.listOperandIndices()))));
        for (Node operand : disjunction.getOperands()) {
            if (operand.isRefuted()) {
                operand.collectRefutation(combined.commonSteps(), combined.splits());
                operand.collectPremises(combined.commonSteps(), combined.splits());
                combined.steps().add(new Step.Contradiction());
                continue;
            }
            disjunction.selectOperand(operand);
            Refutation refutation = refuteOperand.apply(depth + 1);
            disjunction.selectOperand(null);
            if (refutation == null || !refutation.splits().contains(disjunction)) {
                return refutation;
            }
            combined.steps().addAll(refutation.steps());
            combined.commonSteps().addAll(refutation.commonSteps());
            combined.splits().addAll(refutation.splits());
        }
        combined.splits().remove(disjunction);
        return combined;
    }
}
