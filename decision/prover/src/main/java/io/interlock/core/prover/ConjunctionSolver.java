package io.interlock.core.prover;

import io.interlock.core.kernel.logic.Atom;
import io.interlock.core.kernel.logic.Barrier;
import io.interlock.core.kernel.logic.Formula.Literal;
import io.interlock.core.kernel.logic.Frame;
import io.interlock.core.kernel.logic.Step;
import io.interlock.core.kernel.logic.Truth;
import io.interlock.core.kernel.logic.WorldSet;
import io.interlock.core.model.IdIndex;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether one world satisfies literals of which the {@link Bounds} refute none. It routes a path for each
 * positive literal, and checks the negative ones. If that fails, it looks for a path that the other literals block, and
 * then splits on a point.
 */
final class ConjunctionSolver {
    private static final int SHORT_SEARCH_STEPS = Bounds.FIRST_STEP_LIMIT * Bounds.LIMIT_FACTOR;

    private final List<Literal> literals;
    private final List<Literal> positives = new ArrayList<>();
    private final List<Literal> negatives = new ArrayList<>();
    private final Set<Frame> negativeFrames = new LinkedHashSet<>();
    private final Budget budget;
    private final PathRouter router;

    sealed interface Result {}

    /** Of the uncertain points, exactly {@code activePoints} are closed or live. */
    record Satisfied(IntList activePoints) implements Result {}

    /** {@code steps} end any case that requires all literals of {@code core}. */
    record Refuted(Set<Literal> core, List<Step> steps) implements Result {}

    ConjunctionSolver(List<Literal> literals, Budget budget) {
        this.literals = literals;
        this.budget = budget;
        router = new PathRouter(literals, budget);
        literals.forEach(literal -> (literal.isPositive() ? positives : negatives).add(literal));
        negatives.forEach(literal -> negativeFrames.add(literal.atom().frame()));
    }

    /** A wrongly closed point can cost an exponential search, so the number of closed points grows in rounds. */
    Result solveIn(WorldSet worlds, int depth) {
        for (int closeLimit = 1; ; closeLimit *= 3) {
            Result result = solveWithin(worlds, depth, closeLimit);
            if (result != null) {
                return result;
            }
        }
    }

    /** Returns null if the result needs a case with more than {@code closeLimit} further closed points. */
    private @Nullable Result solveWithin(WorldSet worlds, int depth, int closeLimit) {
        Budget.requireDepth(depth);
        budget.addSteps((long) literals.size() * literals.size());
        Refuted refuted = findBlockedPath(worlds, positives, SHORT_SEARCH_STEPS);
        refuted = refuted == null && !worlds.listAssignedPoints().isEmpty() ? findForbiddenPath(worlds) : refuted;
        if (refuted != null) {
            return refuted;
        }
        List<Literal> uncertain = new ArrayList<>(positives);
        uncertain.removeIf(literal -> isImplied(literal.atom(), worlds)
                || budget.findPath(worlds, literal.atom(), Truth.TRUE, PathRouter.CERTAIN_PATH_STEPS)
                        .isFound());
        IntList points = new IntArrayList();
        if (router.closePaths(worlds, uncertain, false, points) == null && satisfiesNegatives(worlds, points)) {
            return new Satisfied(points);
        }
        int splitPoint = points.isEmpty() ? IdIndex.ABSENT : points.getInt(0);
        Literal blocked = null;
        for (int attempt = 0; attempt == 0 || (attempt == 1 && blocked != null && !points.isEmpty()); attempt++) {
            if (blocked != null) {
                uncertain.remove(blocked);
                uncertain.addFirst(blocked);
            }
            points.clear();
            blocked = router.closePaths(worlds, uncertain, true, points);
            if (blocked == null && satisfiesNegatives(worlds, points)) {
                return new Satisfied(points);
            }
            splitPoint = points.isEmpty() ? splitPoint : points.getInt(0);
        }
        refuted = blocked != null && points.isEmpty()
                ? findBlockedPath(worlds, List.of(blocked), Long.MAX_VALUE)
                : findBlockedPath(worlds, positives, PathRouter.CERTAIN_PATH_STEPS);
        if (refuted != null) {
            return refuted;
        }
        int framePoint = findFramePoint(worlds);
        if (framePoint != IdIndex.ABSENT) {
            return splitAt(worlds, framePoint, depth, closeLimit + 1);
        }
        return closeLimit == 0 ? null : splitAt(worlds, splitPoint, depth, closeLimit);
    }

    private @Nullable Result splitAt(WorldSet worlds, int point, int depth, int closeLimit) {
        Result closed = solveWithin(worlds.withValues(IntList.of(point), true), depth + 1, closeLimit - 1);
        if (closed instanceof Satisfied(IntList activePoints)) {
            activePoints.add(0, point);
            return closed;
        }
        Result open = solveWithin(worlds.withValues(IntList.of(point), false), depth + 1, closeLimit);
        if (closed instanceof Refuted first && open instanceof Refuted second) {
            Set<Literal> core = new HashSet<>(first.core());
            core.addAll(second.core());
            return new Refuted(
                    core,
                    Stream.of(List.<Step>of(new Step.PointSplit(point)), first.steps(), second.steps())
                            .flatMap(List::stream)
                            .toList());
        }
        return open instanceof Satisfied ? open : null;
    }

    private boolean satisfiesNegatives(WorldSet worlds, IntList activePoints) {
        return activePoints.isEmpty() || findForbiddenPath(worlds.withValues(activePoints, true)) == null;
    }

    /** Returns whether a positive literal is strictly stronger than {@code atom}. */
    private boolean isImplied(Atom atom, WorldSet worlds) {
        for (Literal literal : positives) {
            Atom other = literal.atom();
            if (other.start() == atom.start()
                    && other.impliesAtom(atom.withoutFeatures(~other.features()), worlds)
                    && !atom.impliesAtom(other, worlds)) {
                return true;
            }
        }
        return false;
    }

    /** Returns a switch that one frame fixes and another leaves uncertain. A split on it relates their literals. */
    private int findFramePoint(WorldSet worlds) {
        for (Literal fixing : literals) {
            for (Frame.FixedPosition position = fixing.atom().frame().positions();
                    position != null;
                    position = position.next()) {
                for (Literal literal : literals) {
                    if (worlds.getPointValue(literal.atom().frame(), position.device()) == Truth.UNCERTAIN) {
                        return position.device();
                    }
                }
            }
        }
        return IdIndex.ABSENT;
    }

    private @Nullable Refuted findForbiddenPath(WorldSet worlds) {
        List<Literal> pending = new ArrayList<>(negatives);
        for (long stepLimit = SHORT_SEARCH_STEPS; !pending.isEmpty(); stepLimit *= Bounds.LIMIT_FACTOR) {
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

    private @Nullable Refuted findBlockedPath(WorldSet worlds, List<Literal> required, long maxSteps) {
        List<Step.Cut> pending = new ArrayList<>();
        for (Literal literal : required) {
            Atom atom = literal.atom();
            pending.add(new Step.Cut(atom, false));
            if (atom.isConnection() || maxSteps == Long.MAX_VALUE) {
                pending.add(new Step.Cut(atom, true));
            }
            // The path also exists in the larger frame of a negative literal, where more nodes are certainly connected.
            for (Frame frame : negativeFrames) {
                Atom lifted = atom.withStart(frame, atom.start());
                if (!frame.equals(atom.frame()) && atom.impliesAtom(lifted, worlds)) {
                    pending.add(new Step.Cut(lifted, false));
                }
            }
        }
        for (long stepLimit = SHORT_SEARCH_STEPS;
                !pending.isEmpty() && stepLimit <= maxSteps;
                stepLimit *= Bounds.LIMIT_FACTOR) {
            for (Iterator<Step.Cut> iterator = pending.iterator(); iterator.hasNext(); ) {
                Step.Cut cut = iterator.next();
                Truth validity = budget.checkCut(worlds, literals, cut, stepLimit);
                if (validity == Truth.TRUE) {
                    return new Refuted(findCore(cut.atom(), worlds), List.of(new Step.BlockedPath(cut)));
                }
                if (validity == Truth.FALSE) {
                    iterator.remove();
                }
            }
        }
        return null;
    }

    /** Returns the literal of {@code atom}, and those that contribute to its barrier. */
    private Set<Literal> findCore(Atom atom, WorldSet worlds) {
        Barrier barrier = Barrier.deriveFrom(literals, atom, worlds);
        boolean blocksStart = barrier.nodes().contains(atom.start());
        List<Literal> core = new ArrayList<>(literals);
        for (int index = core.size() - 1; index >= 0; index--) {
            Literal literal = core.remove(index);
            Barrier reduced = Barrier.deriveFrom(core, atom, worlds);
            if ((literal.isPositive() && literal.atom().impliesAtom(atom, worlds))
                    || !(blocksStart ? reduced.nodes().contains(atom.start()) : reduced.equals(barrier))) {
                core.add(index, literal);
            }
        }
        return Set.copyOf(core);
    }
}
