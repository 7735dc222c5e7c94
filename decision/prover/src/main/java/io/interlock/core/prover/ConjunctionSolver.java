package io.interlock.core.prover;

import io.interlock.core.kernel.logic.Atom;
import io.interlock.core.kernel.logic.Barrier;
import io.interlock.core.kernel.logic.Formula.Literal;
import io.interlock.core.kernel.logic.Frame;
import io.interlock.core.kernel.logic.Step;
import io.interlock.core.kernel.logic.Truth;
import io.interlock.core.kernel.logic.WorldSet;
import io.interlock.core.kernel.network.Feature;
import io.interlock.core.model.Adjacency;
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
 * positive literal, and checks the negative ones. If that fails, it looks for a path that the other literals block. Then
 * it splits on whether a path reaches a node at which it collides with another, or else on a point.
 *
 * <p>The split on collisions is conflict-based search (Sharon et al., 2015), with the preference for collisions that a
 * path cannot avoid (Boyarski et al., 2015). It departs from both in seeking any solution, depth first, and in using
 * disjoint cases, which a proof needs.
 */
final class ConjunctionSolver {
    static final int SHORT_SEARCH_STEPS = 48;

    private static final int STEP_LIMIT_FACTOR = 8;
    private static final int LOCAL_SEARCH_STEPS = SHORT_SEARCH_STEPS * STEP_LIMIT_FACTOR;
    /** Of a longer list of collisions, only this many at each end are tested for being unavoidable. */
    private static final int MAX_TESTED_COLLISIONS = 4;
    /** Every split on an atom adds a literal, whose cost grows with their square. */
    private static final int MAX_LITERAL_COUNT = 32;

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
        Refuted refuted = worlds.listAssignedPoints().isEmpty() ? null : findForbiddenPath(worlds);
        if (refuted != null) {
            return refuted;
        }
        List<Literal> uncertain = new ArrayList<>(positives);
        uncertain.removeIf(literal -> isImplied(literal.atom(), worlds)
                || budget.findPath(worlds, literal.atom(), Truth.TRUE, PathRouter.CERTAIN_PATH_VISITS)
                        .isFound());
        refuted = findBlockedPath(worlds, uncertain, SHORT_SEARCH_STEPS);
        if (refuted != null) {
            return refuted;
        }
        IntList points = new IntArrayList();
        Literal blocked = router.closePaths(worlds, uncertain, points);
        if (blocked != null && !points.isEmpty()) {
            uncertain.remove(blocked);
            uncertain.addFirst(blocked);
            points.clear();
            blocked = router.closePaths(worlds, uncertain, points);
        }
        Refuted violation =
                blocked != null || points.isEmpty() ? null : findForbiddenPath(worlds.withValues(points, true));
        if (blocked == null && violation == null) {
            return new Satisfied(points);
        }
        refuted = blocked != null && points.isEmpty()
                ? findBlockedPath(worlds, List.of(blocked), Long.MAX_VALUE)
                : findBlockedPath(worlds, positives, LOCAL_SEARCH_STEPS);
        if (refuted != null) {
            return refuted;
        }
        int framePoint = findFramePoint(worlds);
        if (framePoint != IdIndex.ABSENT) {
            return splitAt(worlds, framePoint, depth, closeLimit + 1);
        }
        Atom collision = blocked == null || literals.size() >= MAX_LITERAL_COUNT
                ? null
                : selectCollision(worlds, blocked.atom(), points);
        if (collision != null) {
            return splitOn(worlds, collision, depth, closeLimit);
        }
        return closeLimit == 0 ? null : splitAt(worlds, selectPoint(worlds, points, violation), depth, closeLimit);
    }

    /** Returns the first of {@code points} that the forbidden path of {@code violation}, if any, uses. */
    private static int selectPoint(WorldSet worlds, IntList points, @Nullable Refuted violation) {
        if (violation != null && violation.steps().getFirst() instanceof Step.Path path) {
            Adjacency adjacency = worlds.getFacts().getModel().getAdjacency();
            for (int edge : path.edges().toIntArray()) {
                if (worlds.getEdgeValue(path.atom().frame(), edge) == Truth.UNCERTAIN) {
                    return adjacency.getElement(edge);
                }
            }
        }
        if (points.isEmpty()) {
            throw new Budget.ExhaustedException();
        }
        return points.getInt(0);
    }

    /** Returns the connection of the start of {@code blocked} to a collision with {@code points}, if one is undecided. */
    private @Nullable Atom selectCollision(WorldSet worlds, Atom blocked, IntList points) {
        List<Atom> candidates = new ArrayList<>();
        router.listCollisions(worlds, blocked, points).forEach(node -> {
            Atom atom = new Atom(blocked.frame(), node, Feature.NONE, blocked.start(), null)
                    .withStart(blocked.frame(), node);
            if (!literals.contains(new Literal(atom, true)) && !literals.contains(new Literal(atom, false))) {
                candidates.add(atom);
            }
        });
        for (int index = 0; index < candidates.size(); index++) {
            if ((index < MAX_TESTED_COLLISIONS || index >= candidates.size() - MAX_TESTED_COLLISIONS)
                    && addLiteral(candidates.get(index), false)
                                    .findBlockedPath(worlds, List.of(new Literal(blocked, true)), LOCAL_SEARCH_STEPS)
                            != null) {
                return candidates.get(index);
            }
        }
        return candidates.isEmpty() ? null : candidates.getFirst();
    }

    private ConjunctionSolver addLiteral(Atom atom, boolean isPositive) {
        List<Literal> extended = new ArrayList<>(literals);
        extended.add(new Literal(atom, isPositive));
        return new ConjunctionSolver(extended, budget);
    }

    /** A refutation of one case that does not rely on its literal replaces the split. */
    private @Nullable Result splitOn(WorldSet worlds, Atom atom, int depth, int closeLimit) {
        Set<Literal> core = new HashSet<>();
        List<Step> steps = new ArrayList<>(List.of(new Step.AtomSplit(atom)));
        boolean isRefuted = true;
        for (boolean isPositive : new boolean[] {false, true}) {
            Result result = addLiteral(atom, isPositive).solveWithin(worlds, depth + 1, closeLimit);
            if (result instanceof Refuted refuted && refuted.core().contains(new Literal(atom, isPositive))) {
                core.addAll(refuted.core());
                steps.addAll(refuted.steps());
            } else if (result != null) {
                return result;
            } else {
                isRefuted = false;
            }
        }
        core.removeIf(literal -> literal.atom().equals(atom));
        return isRefuted ? new Refuted(core, steps) : null;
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
        for (long stepLimit = SHORT_SEARCH_STEPS; !pending.isEmpty(); stepLimit *= STEP_LIMIT_FACTOR) {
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

    /** Returns a refutation if the other literals block one of {@code required} within {@code maxSteps}, or null. */
    @Nullable
    Refuted findBlockedPath(WorldSet worlds, List<Literal> required, long maxSteps) {
        List<Step.Cut> pending = new ArrayList<>();
        for (Literal literal : required) {
            Atom atom = literal.atom();
            // Without a barrier or an assumption, the bounds have tried these cuts.
            if (maxSteps == Long.MAX_VALUE
                    || worlds.hasAssumptions()
                    || !Barrier.deriveFrom(literals, atom, worlds).equals(Barrier.NONE)) {
                pending.add(new Step.Cut(atom, false));
                if (atom.isConnection() || maxSteps == Long.MAX_VALUE) {
                    pending.add(new Step.Cut(atom, true));
                }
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
                stepLimit *= STEP_LIMIT_FACTOR) {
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
