package io.interlock.core.prover;

import static java.util.Objects.requireNonNull;

import io.interlock.core.kernel.logic.Formula;
import io.interlock.core.kernel.logic.Formula.Literal;
import io.interlock.core.kernel.logic.Step;
import io.interlock.core.prover.FormulaTree.Node;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides one formula with a tableau. Where the {@link Bounds} do not refute a case, the {@link ConjunctionSolver} looks for
 * a world with the literals that it requires. If the formula is false there, a disjunction that the world violates is split.
 */
final class CaseSearch {

    private final Bounds bounds;
    private final Budget budget;
    private final FormulaTree tree;

    /** The steps that hold in all cases. They come first, so the kernel checks each once. */
    private final Set<Step> commonSteps = new LinkedHashSet<>();

    /** The sets of literals that are known to contradict each other. */
    private final List<ConjunctionSolver.Refuted> lemmas = new ArrayList<>();

    private final Map<IntSet, Bounds> worldsByActivePoints = new HashMap<>();
    private Solution.@Nullable Witness witness;

    /** {@code steps} end a case, provided that it has the current operands of {@code splits}. */
    private record Refutation(List<Step> steps, Set<Node> splits) {}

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
        List<Step> steps = new ArrayList<>(commonSteps);
        steps.addAll(refutation.steps());
        return new Solution.Proof(steps);
    }

    /** Returns null after it has found the {@link #witness}. */
    private @Nullable Refutation refuteCase(int depth) {
        Set<Node> splits = new HashSet<>();
        budget.requireSteps();
        if (tree.isRefuted()) {
            tree.collectRefutation(commonSteps, splits);
            return new Refutation(List.of(new Step.Contradiction()), splits);
        }
        switch (solveLiterals(tree.getRequiredLiterals().keySet(), depth)) {
            case ConjunctionSolver.Satisfied(IntList activePoints) -> {
                Node violated = tree.findViolatedNode(worldsByActivePoints.computeIfAbsent(
                        new IntOpenHashSet(activePoints), unused -> bounds.restrictToWorld(activePoints)));
                if (violated == null) {
                    witness = tree.createWitness(activePoints);
                    return null;
                }
                // A violated literal is one that a newly expanded part requires.
                return violated.getOperands().isEmpty() ? refuteCase(depth) : splitDisjunction(violated, depth);
            }
            case ConjunctionSolver.Refuted(Set<Literal> core, List<Step> steps) -> {
                tree.getRequiredLiterals().forEach((literal, node) -> {
                    if (core.contains(literal)) {
                        node.collectPremises(commonSteps, splits);
                    }
                });
                return new Refutation(steps, splits);
            }
        }
    }

    private ConjunctionSolver.Result solveLiterals(Set<Literal> literals, int depth) {
        budget.addSteps(literals.size() + lemmas.size());
        for (ConjunctionSolver.Refuted lemma : lemmas) {
            if (literals.containsAll(lemma.core())) {
                budget.addSteps(Budget.STEPS_PER_FORMULA * lemma.steps().size());
                return lemma;
            }
        }
        ConjunctionSolver.Result result =
                new ConjunctionSolver(List.copyOf(literals), budget).solveIn(bounds.getWorlds(), depth);
        if (result instanceof ConjunctionSolver.Refuted refuted) {
            lemmas.add(refuted);
        }
        return result;
    }

    /** A refutation of one case that does not rely on the split replaces it. */
    private @Nullable Refutation splitDisjunction(Node disjunction, int depth) {
        Budget.requireDepth(depth);
        Refutation combined = new Refutation(
                new ArrayList<>(List.of(new Step.DisjunctionSplit(disjunction.listOperandIndices()))), new HashSet<>());
        for (Node operand : disjunction.getOperands()) {
            disjunction.selectOperand(operand);
            Refutation refutation = refuteCase(depth + 1);
            disjunction.selectOperand(null);
            if (refutation == null || !refutation.splits().contains(disjunction)) {
                return refutation;
            }
            combined.steps().addAll(refutation.steps());
            combined.splits().addAll(refutation.splits());
        }
        combined.splits().remove(disjunction);
        return combined;
    }
}
