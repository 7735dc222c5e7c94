package io.interlock.core.prover.search;

import static java.util.Objects.requireNonNull;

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
import it.unimi.dsi.fastutil.objects.ObjectArraySet;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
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
    private static final int SHORT_SEARCH_VISITS = 32;
    private static final int LOCAL_SEARCH_VISITS = 512;

    /** From the round with this limit on, an undecided cut is followed by a search for a path to its barrier. */
    private static final int MIN_FLOOD_VISITS = 128;

    /** That search may visit this many times the nodes of the round, because the kernel checks only its path. */
    private static final int PATH_VISITS_FACTOR = 16;
    /** Of a longer list of collisions, only this many at each end are tested for being unavoidable. */
    private static final int MAX_TESTED_COLLISIONS = 4;
    /** Every split on an atom adds a literal, whose cost grows with their square. */
    private static final int MAX_LITERAL_COUNT = 32;

    private final List<Literal> literals;
    private final List<Literal> positives = new ArrayList<>();
    private final List<Literal> negatives = new ArrayList<>();
    private final Set<Frame> negativeFrames = new ObjectArraySet<>();
    private final Budget budget;
    private final PathRouter router;

    sealed interface Result {}

    /** Of the uncertain points, exactly {@code activePoints} are closed or live. */
    record Satisfied(IntList activePoints) implements Result {}

    /** {@code steps} end any case that requires all literals of {@code core}. */
    record Refuted(Set<Literal> core, List<Step> steps) implements Result {}

    /** {@code search} has found the certain path that the negative {@code literal} denies. */
    private record ForbiddenPath(Literal literal, PathSearch search) {}

    ConjunctionSolver(List<Literal> literals, Budget budget) {
        this.literals = literals;
        this.budget = budget;
        router = new PathRouter(literals, budget);
        literals.forEach(literal -> (literal.isPositive() ? positives : negatives).add(literal));
        negatives.forEach(literal -> negativeFrames.add(literal.atom().frame()));
    }

    Result solveIn(SearchCache cache, int depth) {
        Budget.requireDepth(depth);
        WorldSet worlds = cache.worlds;
        budget.addSteps(Budget.STEPS_PER_FORMULA * literals.size());
        ForbiddenPath forbidden = worlds.listAssignedPoints().isEmpty() ? null : findForbiddenPath(cache);
        if (forbidden != null) {
            return new Refuted(
                    Set.of(forbidden.literal), List.of(forbidden.search.createPathStep(), new Step.Contradiction()));
        }
        List<Literal> uncertain = new ArrayList<>(positives);
        uncertain.removeIf(literal -> isImplied(literal.atom(), worlds)
                || budget.findPath(cache, literal.atom(), Truth.TRUE, PathRouter.CERTAIN_PATH_VISITS)
                        .isFound());
        // On the contracted graph, a route can be far longer than the region that blocks another path.
        Refuted refuted =
                findBlockedPath(cache, uncertain, cache.level == null ? SHORT_SEARCH_VISITS : LOCAL_SEARCH_VISITS);
        if (refuted != null) {
            return refuted;
        }
        return routePaths(cache, uncertain, depth);
    }

    private Result routePaths(SearchCache cache, List<Literal> required, int depth) {
        WorldSet worlds = cache.worlds;
        List<Literal> uncertain = new ArrayList<>(required);
        IntList points = new IntArrayList();
        Literal blocked = router.closePaths(cache, uncertain, points);
        if (blocked != null && !points.isEmpty()) {
            uncertain.remove(blocked);
            uncertain.addFirst(blocked);
            points.clear();
            blocked = router.closePaths(cache, uncertain, points);
        }
        ForbiddenPath violation =
                blocked != null || points.isEmpty() ? null : findForbiddenPath(cache.withValues(points, true));
        if (blocked == null && violation == null) {
            return new Satisfied(points);
        } else if ((blocked == null || !points.isEmpty()) && router.lengthenFilters()) {
            return routePaths(cache, required, depth);
        }
        Refuted refuted = blocked != null && points.isEmpty()
                ? findBlockedPath(cache, List.of(blocked), Long.MAX_VALUE)
                : findBlockedPath(cache, positives, LOCAL_SEARCH_VISITS);
        if (refuted != null) {
            return refuted;
        }
        int framePoint = findFramePoint(worlds);
        if (framePoint != IdIndex.ABSENT) {
            return splitOnPoint(cache, framePoint, depth);
        }
        Atom collision = literals.size() >= MAX_LITERAL_COUNT
                ? null
                : blocked == null
                        ? selectConnection(cache, required, points, requireNonNull(violation))
                        : selectCollision(cache, blocked.atom(), points);
        return collision == null
                ? splitOnPoint(cache, selectPoint(worlds, points, violation), depth)
                : splitOnAtom(cache, collision, depth);
    }

    /**
     * Returns a connection that explains why the routes close the forbidden path of {@code violation}, or null. A route gets a barrier only from a
     * literal that joins it to the start of that path. If the barrier is in a larger frame, no cut of the route can use it, so its
     * entry into it becomes a case of its own: one refutes the entry, and the other has it as a barrier in the frame of the route.
     */
    private @Nullable Atom selectConnection(
            SearchCache cache, List<Literal> required, IntList points, ForbiddenPath violation) {
        Atom forbidden = violation.literal.atom();
        int entry = IdIndex.ABSENT;
        for (int edge : violation.search.getResult().edges().toIntArray()) {
            if (cache.worlds.getEdgeValue(forbidden.frame(), edge) == Truth.UNCERTAIN) {
                entry = cache.worlds.getFacts().getModel().getAdjacency().getTarget(edge);
            }
        }
        SearchCache routed = cache.withValues(points, true);
        for (Literal literal : forbidden.isConnection() || entry == IdIndex.ABSENT ? List.<Literal>of() : required) {
            Atom route = literal.atom();
            Atom lifted = route.withStart(forbidden.frame(), route.start());
            if (route.impliesAtom(lifted, cache.worlds)) {
                Atom entering = ((Literal) route.frame().connects(route.start(), entry)).atom();
                if (!isDecided(entering)
                        && budget.findPath(routed, entering, Truth.TRUE, LOCAL_SEARCH_VISITS)
                                .isFound()) {
                    Atom joining = ((Literal) forbidden.frame().connects(forbidden.start(), route.start())).atom();
                    boolean hasBarrier = (forbidden.features()
                                    & ~Barrier.deriveFrom(literals, lifted, cache.worlds)
                                            .features())
                            == 0;
                    if (!hasBarrier && !isDecided(joining) && forbidden.start() != route.start()) {
                        return joining;
                    } else if (!route.frame().equals(forbidden.frame())) {
                        return entering;
                    }
                }
            }
        }
        return null;
    }

    private boolean isDecided(Atom atom) {
        return literals.contains(new Literal(atom, true)) || literals.contains(new Literal(atom, false));
    }

    /**
     * Returns, of the uncertain points on the forbidden path of {@code violation}, the first that most such paths have used, or else the first
     * of {@code points}. Splits on switches that have alternatives, such as the bays between two busbars, would multiply the cases.
     */
    private int selectPoint(WorldSet worlds, IntList points, @Nullable ForbiddenPath violation) {
        if (violation != null) {
            Adjacency adjacency = worlds.getFacts().getModel().getAdjacency();
            int selected = IdIndex.ABSENT;
            int maxCount = -1;
            for (int edge : violation.search.getResult().edges().toIntArray()) {
                if (worlds.getEdgeValue(violation.literal.atom().frame(), edge) == Truth.UNCERTAIN) {
                    int count = budget.countViolation(adjacency.getElement(edge));
                    selected = count > maxCount ? adjacency.getElement(edge) : selected;
                    maxCount = Math.max(maxCount, count);
                }
            }
            if (selected != IdIndex.ABSENT) {
                return selected;
            }
        }
        if (points.isEmpty()) {
            throw new Budget.ExhaustedException();
        }
        return points.getInt(0);
    }

    /** Returns the connection of the start of {@code blocked} to a collision with {@code points}, if one is undecided. */
    private @Nullable Atom selectCollision(SearchCache cache, Atom blocked, IntList points) {
        List<Atom> candidates = new ArrayList<>();
        router.listCollisions(cache, blocked, points).forEach(node -> {
            Atom atom = new Atom(blocked.frame(), node, Feature.NONE, blocked.start(), null)
                    .withStart(blocked.frame(), node);
            if (!isDecided(atom)) {
                candidates.add(atom);
            }
        });
        for (int index = 0; index < candidates.size(); index++) {
            if ((index < MAX_TESTED_COLLISIONS || index >= candidates.size() - MAX_TESTED_COLLISIONS)
                    && addLiteral(candidates.get(index), false)
                                    .findBlockedPath(cache, List.of(new Literal(blocked, true)), LOCAL_SEARCH_VISITS)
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
    private Result splitOnAtom(SearchCache cache, Atom atom, int depth) {
        Set<Literal> core = new HashSet<>();
        List<Step> steps = new ArrayList<>(List.of(new Step.AtomSplit(atom)));
        for (boolean isPositive : new boolean[] {false, true}) {
            Result result = addLiteral(atom, isPositive).solveIn(cache, depth + 1);
            if (!(result instanceof Refuted refuted) || !refuted.core().contains(new Literal(atom, isPositive))) {
                return result;
            }
            core.addAll(refuted.core());
            steps.addAll(refuted.steps());
        }
        core.removeIf(literal -> literal.atom().equals(atom));
        return new Refuted(core, steps);
    }

    /** A wrongly closed point can cost an exponential search, so the open case comes first. */
    private Result splitOnPoint(SearchCache cache, int point, int depth) {
        Result open = solveIn(cache.withValues(IntList.of(point), false), depth + 1);
        if (!(open instanceof Refuted second)) {
            return open;
        }
        return switch (solveIn(cache.withValues(IntList.of(point), true), depth + 1)) {
            case Satisfied satisfied -> {
                satisfied.activePoints().add(0, point);
                yield satisfied;
            }
            case Refuted first -> {
                Set<Literal> core = new HashSet<>(first.core());
                core.addAll(second.core());
                List<Step> steps = new ArrayList<>(List.of(new Step.PointSplit(point)));
                steps.addAll(first.steps());
                steps.addAll(second.steps());
                yield new Refuted(core, steps);
            }
        };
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

    private @Nullable ForbiddenPath findForbiddenPath(SearchCache cache) {
        Map<Literal, PathSearch> pending = new LinkedHashMap<>();
        negatives.forEach(literal -> pending.put(literal, cache.startSearch(literal.atom(), Truth.TRUE)));
        for (long visitLimit = SHORT_SEARCH_VISITS; !pending.isEmpty(); visitLimit *= Bounds.LIMIT_FACTOR) {
            for (Iterator<Map.Entry<Literal, PathSearch>> iterator =
                            pending.entrySet().iterator();
                    iterator.hasNext(); ) {
                Map.Entry<Literal, PathSearch> entry = iterator.next();
                PathFinder.Outcome outcome = budget.advanceSearch(entry.getValue(), visitLimit);
                if (outcome == PathFinder.Outcome.FOUND) {
                    return new ForbiddenPath(entry.getKey(), entry.getValue());
                }
                if (outcome != PathFinder.Outcome.LIMIT_REACHED) {
                    iterator.remove();
                }
            }
        }
        return null;
    }

    /** Returns a refutation if the other literals block one of {@code required} within {@code maxVisits}, or null. */
    @Nullable
    Refuted findBlockedPath(SearchCache cache, List<Literal> required, long maxVisits) {
        List<CutSearch> pending = new ArrayList<>();
        required.forEach(literal -> addCuts(cache, literal.atom(), maxVisits == Long.MAX_VALUE, pending));
        for (long visitLimit = SHORT_SEARCH_VISITS;
                !pending.isEmpty() && visitLimit <= maxVisits;
                visitLimit *= Bounds.LIMIT_FACTOR) {
            for (Iterator<CutSearch> iterator = pending.iterator(); iterator.hasNext(); ) {
                CutSearch search = iterator.next();
                Truth validity = search.advanceTo(visitLimit, budget);
                if (validity == Truth.TRUE) {
                    return new Refuted(
                            findCore(search.cut.atom(), search.getUsedBarrier(), cache.worlds),
                            List.of(new Step.BlockedPath(search.cut)));
                }
                if (validity == Truth.FALSE) {
                    iterator.remove();
                }
            }
            PathSearch path = findPathToBarrier(cache, pending, visitLimit);
            if (path != null) {
                return prependPath(path, addLiteral(path.atom, true).findBlockedPath(cache, required, maxVisits));
            }
        }
        return null;
    }

    /**
     * A cut that enters the meshed grid floods it until it meets a node of its barrier, and so does the kernel. A search from
     * both ends finds that path far sooner, and as a literal it moves the barrier to where the cut enters the grid.
     */
    private @Nullable PathSearch findPathToBarrier(SearchCache cache, List<CutSearch> cuts, long visitLimit) {
        if (visitLimit < MIN_FLOOD_VISITS || literals.size() >= MAX_LITERAL_COUNT) {
            return null;
        }
        for (CutSearch cut : cuts.reversed()) {
            for (Atom atom : cut.region.listBlockingConnections(visitLimit / 2)) {
                PathSearch search = cache.startSearch(atom, Truth.TRUE);
                if (budget.advanceSearch(search, PATH_VISITS_FACTOR * visitLimit) == PathFinder.Outcome.FOUND
                        && !literals.contains(new Literal(atom, true))) {
                    return search;
                }
            }
        }
        return null;
    }

    /** Replaces the literal of the certain {@code path} in the core of {@code refuted} by its proof. */
    private static @Nullable Refuted prependPath(PathSearch path, @Nullable Refuted refuted) {
        Literal literal = new Literal(path.atom, true);
        if (refuted == null || !refuted.core().contains(literal)) {
            return refuted;
        }
        Set<Literal> core = new HashSet<>(refuted.core());
        core.remove(literal);
        List<Step> steps = new ArrayList<>(
                List.of(new Step.AtomSplit(path.atom), path.createPathStep(), new Step.Contradiction()));
        steps.addAll(refuted.steps());
        return new Refuted(core, steps);
    }

    private void addCuts(SearchCache cache, Atom atom, boolean isExhaustive, List<CutSearch> cuts) {
        budget.addSteps(literals.size());
        Barrier barrier = Barrier.deriveFrom(literals, atom, cache.worlds);
        // Without a barrier or an assumption, the bounds have tried these cuts.
        if (isExhaustive || cache.worlds.hasAssumptions() || !barrier.equals(Barrier.NONE)) {
            cuts.add(CutSearch.ofStart(cache, atom, barrier));
            CutSearch fromTargets =
                    atom.isConnection() || isExhaustive ? CutSearch.ofTargets(cache, atom, barrier) : null;
            if (fromTargets != null) {
                cuts.add(fromTargets);
            }
        }
        // The path also exists in the larger frame of a negative literal, where more nodes are certainly connected.
        for (Frame frame : negativeFrames) {
            Atom lifted = atom.withStart(frame, atom.start());
            if (!frame.equals(atom.frame()) && atom.impliesAtom(lifted, cache.worlds)) {
                Barrier liftedBarrier = Barrier.deriveFrom(literals, lifted, cache.worlds);
                cuts.add(CutSearch.ofStart(cache, lifted, liftedBarrier));
                if (atom.isConnection() && !liftedBarrier.equals(Barrier.NONE)) {
                    cuts.add(requireNonNull(CutSearch.ofTargets(cache, lifted, liftedBarrier)));
                }
            }
        }
    }

    /** Returns the literal of {@code atom}, and those that {@code barrier} follows from. */
    private Set<Literal> findCore(Atom atom, Barrier barrier, WorldSet worlds) {
        List<Literal> core = new ArrayList<>(literals);
        for (int index = core.size() - 1; index >= 0; index--) {
            Literal literal = core.remove(index);
            Barrier reduced = Barrier.deriveFrom(core, atom, worlds);
            if ((literal.isPositive() && literal.atom().impliesAtom(atom, worlds))
                    || (barrier.features() & ~reduced.features()) != 0
                    || !reduced.nodes().containsAll(barrier.nodes())
                    || !reduced.partialAtoms().containsAll(barrier.partialAtoms())) {
                core.add(index, literal);
            }
        }
        return Set.copyOf(core);
    }
}
