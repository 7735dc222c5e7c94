package io.interlock.core.prover;

import io.interlock.core.kernel.logic.Atom;
import io.interlock.core.kernel.logic.Formula;
import io.interlock.core.kernel.logic.Formula.Literal;
import io.interlock.core.kernel.logic.Step;
import io.interlock.core.kernel.logic.WorldSet;
import io.interlock.core.prover.ConjunctionSolver.Refuted;
import io.interlock.core.prover.ConjunctionSolver.Result;
import io.interlock.core.prover.ConjunctionSolver.Satisfied;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Decides one formula. Where the {@link Bounds} do not refute it, it selects literals that would satisfy it. If the
 * {@link ConjunctionSolver} refutes those, it splits into cases on the ones that contradict each other.
 */
final class CaseSearch {
    private final WorldSet worlds;
    private final Budget budget;
    private final Bounds.Node root;
    private final Map<Atom, Boolean> assumedAtoms = new HashMap<>();

    /** The steps that need no assumption. They precede all cases, so the kernel checks each once. */
    private final Set<Step> commonSteps = new LinkedHashSet<>();

    /** The sets of literals that contradict each other, whatever the formula is. */
    private final List<Refuted> lemmas = new ArrayList<>();

    CaseSearch(Formula formula, Bounds bounds, Budget budget) {
        this.budget = budget;
        worlds = bounds.getWorlds();
        root = bounds.new Node(formula, budget);
    }

    Solution findSolution() {
        return switch (solveCase()) {
            case Satisfied(IntList activePoints) -> new Solution.Witness(activePoints);
            case Refuted refuted -> {
                List<Step> steps = new ArrayList<>(commonSteps);
                steps.addAll(refuted.steps());
                yield new Solution.Proof(steps);
            }
        };
    }

    /** The core of a refutation has only assumed literals. */
    private Result solveCase() {
        budget.requireSteps();
        if (root.isRefuted(assumedAtoms)) {
            Set<Literal> core = new HashSet<>();
            root.collectSteps(commonSteps, core);
            return new Refuted(core, List.of(new Step.Contradiction()));
        }
        Set<Literal> implicant = root.selectImplicant();
        for (Literal literal : implicant) {
            if (implicant.contains(new Literal(literal.atom(), !literal.isPositive()))) {
                return splitOn(literal.atom());
            }
        }
        Result result = solveImplicant(implicant);
        for (Literal literal : implicant) {
            if (result instanceof Refuted refuted
                    && refuted.core().contains(literal)
                    && !assumedAtoms.containsKey(literal.atom())) {
                return splitOn(literal.atom());
            }
        }
        return result;
    }

    private Result solveImplicant(Set<Literal> implicant) {
        for (Refuted lemma : lemmas) {
            if (implicant.containsAll(lemma.core())) {
                budget.addSteps(lemma.steps().size());
                return lemma;
            }
        }
        Result result = new ConjunctionSolver(List.copyOf(implicant), budget)
                .solveIn(worlds, assumedAtoms.size() + implicant.size());
        if (result instanceof Refuted refuted) {
            lemmas.add(refuted);
        }
        return result;
    }

    /** A refutation of one case that does not use {@code atom} replaces the split. */
    private Result splitOn(Atom atom) {
        Set<Literal> core = new HashSet<>();
        List<Step> steps = new ArrayList<>(List.of(new Step.AtomSplit(atom)));
        for (boolean value : new boolean[] {true, false}) {
            assumedAtoms.put(atom, value);
            Result result = solveCase();
            assumedAtoms.remove(atom);
            if (!(result instanceof Refuted refuted) || !refuted.core().contains(new Literal(atom, value))) {
                return result;
            }
            core.addAll(refuted.core());
            steps.addAll(refuted.steps());
        }
        core.removeIf(literal -> literal.atom().equals(atom));
        return new Refuted(core, steps);
    }
}
