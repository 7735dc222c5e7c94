package io.interlock.core.prover;

import io.interlock.core.kernel.logic.Atom;
import io.interlock.core.kernel.logic.Barrier;
import io.interlock.core.kernel.logic.Formula.Literal;
import io.interlock.core.kernel.logic.ProofChecker;
import io.interlock.core.kernel.logic.Step;
import io.interlock.core.kernel.logic.Truth;
import io.interlock.core.kernel.logic.WorldSet;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether one world satisfies a list of literals. It closes a path for each positive literal, and checks the
 * negative ones. If that fails, it looks for a path that the other literals exclude, and then splits on a point.
 */
final class ConjunctionSolver {
    /** The search for a certain path only improves a world, so it is short. */
    private static final int CERTAIN_PATH_STEPS = 512;

    private final List<Literal> literals;
    private final List<Literal> positives = new ArrayList<>();
    private final List<Literal> negatives = new ArrayList<>();
    private final Budget budget;

    sealed interface Result {}

    /** Of the uncertain points, exactly {@code activePoints} are closed or live. */
    record Satisfied(IntList activePoints) implements Result {}

    /** Once all literals of {@code core} are assumed, {@code steps} end the case. */
    record Refuted(Set<Literal> core, List<Step> steps) implements Result {}

    ConjunctionSolver(List<Literal> literals, Budget budget) {
        this.literals = literals;
        this.budget = budget;
        literals.forEach(literal -> (literal.isPositive() ? positives : negatives).add(literal));
    }

    Result solveIn(WorldSet worlds, int depth) {
        if (depth > ProofChecker.MAX_DEPTH) {
            throw new Budget.ExhaustedException();
        }
        budget.addSteps((long) literals.size() * literals.size());
        List<Literal> uncertain = new ArrayList<>(positives);
        uncertain.removeIf(literal -> budget.findPath(worlds, literal.atom(), Truth.TRUE, CERTAIN_PATH_STEPS)
                .isFound());
        IntList points = new IntArrayList();
        if (closePaths(worlds, uncertain, false, points) == null
                && findForbiddenPath(worlds.withValues(points, true)) == null) {
            return new Satisfied(points);
        }
        Refuted refuted = findForbiddenPath(worlds);
        refuted = refuted == null ? findExcludedPath(worlds, uncertain) : refuted;
        if (refuted != null) {
            return refuted;
        }
        int splitPoint = points.isEmpty() ? IdIndex.ABSENT : points.getInt(0);
        for (int attempt = 0; attempt < Math.min(2, uncertain.size()); attempt++) {
            points.clear();
            Literal blocked = closePaths(worlds, uncertain, true, points);
            splitPoint = points.isEmpty() || attempt > 0 ? splitPoint : points.getInt(0);
            if (blocked == null) {
                if (findForbiddenPath(worlds.withValues(points, true)) == null) {
                    return new Satisfied(points);
                }
                break;
            }
            uncertain.remove(blocked);
            uncertain.addFirst(blocked);
        }
        return splitAt(worlds, splitPoint, depth);
    }

    private Result splitAt(WorldSet worlds, int point, int depth) {
        Set<Literal> core = new HashSet<>();
        List<Step> steps = new ArrayList<>(List.of(new Step.PointSplit(point)));
        for (boolean isActive : new boolean[] {true, false}) {
            switch (solveIn(worlds.withValues(IntList.of(point), isActive), depth + 1)) {
                case Satisfied satisfied -> {
                    if (isActive) {
                        satisfied.activePoints().add(0, point);
                    }
                    return satisfied;
                }
                case Refuted refuted -> {
                    core.addAll(refuted.core());
                    steps.addAll(refuted.steps());
                }
            }
        }
        return new Refuted(core, steps);
    }

    /** Adds the uncertain points of a path for each of {@code required}. Returns the first that has none, or null. */
    private @Nullable Literal closePaths(
            WorldSet worlds, List<Literal> required, boolean avoidsBarriers, IntList points) {
        for (Literal literal : required) {
            WorldSet current = worlds.withValues(points, true);
            Atom atom = literal.atom();
            Barrier barrier = avoidsBarriers ? Barrier.deriveFrom(literals, atom.frame(), atom.start()) : Barrier.NONE;
            atom = atom.withoutFeatures(barrier.features());
            PathFinder.Result path = barrier.equals(Barrier.NONE)
                    ? budget.findPath(current, atom, Truth.UNCERTAIN, Long.MAX_VALUE)
                    : budget.findPathAvoiding(current, atom, barrier);
            if (!path.isFound()) {
                return literal;
            }
            addUncertainPoints(current, atom, path, points);
        }
        return null;
    }

    static void addUncertainPoints(WorldSet worlds, Atom atom, PathFinder.Result path, IntList points) {
        GridModel model = worlds.getFacts().getModel();
        path.edges().forEach(edge -> {
            if (worlds.getEdgeValue(atom.frame(), edge) == Truth.UNCERTAIN) {
                points.add(model.getAdjacency().getElement(edge));
            }
        });
        if (!worlds.isTarget(atom, path.endNode(), Truth.TRUE)) {
            model.getShuntPoints(path.endNode())
                    .intStream()
                    .filter(point -> worlds.givesFeature(atom.frame(), point, atom.features(), Truth.UNCERTAIN))
                    .limit(1)
                    .forEach(points::add);
        }
    }

    private @Nullable Refuted findForbiddenPath(WorldSet worlds) {
        List<Literal> pending = new ArrayList<>(negatives);
        for (long stepLimit = Bounds.FIRST_STEP_LIMIT * Bounds.LIMIT_FACTOR;
                !pending.isEmpty();
                stepLimit *= Bounds.LIMIT_FACTOR) {
            for (Iterator<Literal> iterator = pending.iterator(); iterator.hasNext(); ) {
                Literal literal = iterator.next();
                PathFinder.Result path = budget.findPath(worlds, literal.atom(), Truth.TRUE, stepLimit);
                if (path.isFound()) {
                    return new Refuted(
                            Set.of(literal),
                            List.of(new Step.Path(literal.atom(), path.edges()), new Step.Contradiction()));
                }
                if (path.outcome() != PathFinder.Outcome.LIMIT_REACHED) {
                    iterator.remove();
                }
            }
        }
        return null;
    }

    private @Nullable Refuted findExcludedPath(WorldSet worlds, List<Literal> uncertain) {
        List<Step.Cut> pending = new ArrayList<>();
        for (Literal literal : positives) {
            pending.add(new Step.Cut(literal.atom(), false));
            pending.add(new Step.Cut(literal.atom(), true));
        }
        for (long stepLimit = Bounds.FIRST_STEP_LIMIT * Bounds.LIMIT_FACTOR;
                !pending.isEmpty();
                stepLimit *= Bounds.LIMIT_FACTOR) {
            for (Iterator<Step.Cut> iterator = pending.iterator(); iterator.hasNext(); ) {
                Step.Cut cut = iterator.next();
                Truth validity = budget.checkCut(worlds, literals, cut, stepLimit);
                if (validity == Truth.TRUE) {
                    return new Refuted(findCore(cut), List.of(cut, new Step.Contradiction()));
                }
                if (validity == Truth.FALSE
                        || (stepLimit > CERTAIN_PATH_STEPS && !uncertain.contains(new Literal(cut.atom(), true)))) {
                    iterator.remove();
                }
            }
        }
        return null;
    }

    /** Returns the literal of {@code cut}, and those that contribute to its barrier. */
    private Set<Literal> findCore(Step.Cut cut) {
        Atom atom = cut.atom();
        int origin = cut.isFromTarget() ? atom.target() : atom.start();
        Barrier barrier = Barrier.deriveFrom(literals, atom.frame(), origin);
        List<Literal> core = new ArrayList<>(literals);
        for (int index = core.size() - 1; index >= 0; index--) {
            Literal literal = core.remove(index);
            if (literal.atom().equals(atom)
                    || !Barrier.deriveFrom(core, atom.frame(), origin).equals(barrier)) {
                core.add(index, literal);
            }
        }
        return Set.copyOf(core);
    }
}
