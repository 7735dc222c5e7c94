package io.interlock.core.prover;

import io.interlock.core.kernel.logic.Atom;
import io.interlock.core.kernel.logic.Formula;
import io.interlock.core.kernel.logic.ProofChecker;
import io.interlock.core.kernel.logic.Step;
import io.interlock.core.kernel.logic.Truth;
import io.interlock.core.kernel.logic.WorldSet;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Decides a formula by splitting on uncertain points until the {@link Bounds} suffice. It complements the
 * {@link CaseSearch} where a large formula depends on few points.
 */
record PointSearch(Formula formula, Workspace workspace, Budget budget) {
    Solution findSolution(WorldSet worlds, int depth) {
        if (depth > ProofChecker.MAX_DEPTH) {
            throw new Budget.ExhaustedException();
        }
        Bounds.Node root = new Bounds(worlds, workspace).new Node(formula, budget);
        if (root.isRefuted(Map.of())) {
            Set<Step> steps = new LinkedHashSet<>();
            root.collectSteps(steps, new HashSet<>());
            steps.add(new Step.Contradiction());
            return new Solution.Proof(List.copyOf(steps));
        }
        IntList points = new IntArrayList();
        for (Formula.Literal literal : root.selectImplicant()) {
            Atom atom = literal.atom();
            if (points.isEmpty()
                    && literal.isPositive()
                    && !budget.findPath(worlds, atom, Truth.TRUE, Long.MAX_VALUE)
                            .isFound()) {
                ConjunctionSolver.addUncertainPoints(
                        worlds, atom, budget.findPath(worlds, atom, Truth.UNCERTAIN, Long.MAX_VALUE), points);
            }
        }
        return points.isEmpty() ? new Solution.Witness(points) : splitAt(worlds, points.getInt(0), depth);
    }

    private Solution splitAt(WorldSet worlds, int point, int depth) {
        List<Step> steps = new ArrayList<>(List.of(new Step.PointSplit(point)));
        for (boolean isActive : new boolean[] {true, false}) {
            Solution solution = findSolution(worlds.withValues(IntList.of(point), isActive), depth + 1);
            if (solution instanceof Solution.Witness(IntList activePoints)) {
                activePoints.addAll(0, isActive ? IntList.of(point) : IntList.of());
                return solution;
            }
            steps.addAll(((Solution.Proof) solution).steps());
        }
        return new Solution.Proof(steps);
    }
}
