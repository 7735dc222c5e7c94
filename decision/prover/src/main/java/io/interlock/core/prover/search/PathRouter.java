package io.interlock.core.prover.search;

import io.interlock.core.kernel.contraction.Contraction.Level;
import io.interlock.core.kernel.logic.Atom;
import io.interlock.core.kernel.logic.Barrier;
import io.interlock.core.kernel.logic.Formula.Literal;
import io.interlock.core.kernel.logic.Frame;
import io.interlock.core.kernel.logic.Mode;
import io.interlock.core.kernel.logic.Truth;
import io.interlock.core.kernel.logic.View;
import io.interlock.core.kernel.logic.WorldSet;
import io.interlock.core.model.Adjacency;
import io.interlock.core.model.GridModel;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Builds a world for a conjunction greedily, by closing one path after another. */
final class PathRouter {
    /** The search for a certain path only improves a world, so it is short. */
    static final int CERTAIN_PATH_VISITS = 384;

    /** The nodes of one certain component that a {@link BarrierFilter} examines at first, and after a failure. */
    private static final int SHORT_COMPONENT_SIZE = 256;

    static final int LONG_COMPONENT_SIZE = 2_048;

    /** A longer route costs more than a search of the coarse graph that guides it. */
    private static final int UNGUIDED_ROUTE_VISITS = 4_096;

    private final List<Literal> literals;
    private final Budget budget;
    private boolean hasTruncatedFilter;

    PathRouter(List<Literal> literals, Budget budget) {
        this.literals = literals;
        this.budget = budget;
    }

    /** After a failure, returns whether long filters may give another result. The rest of the search then uses those. */
    boolean lengthenFilters() {
        boolean wasTruncated = hasTruncatedFilter;
        hasTruncatedFilter = false;
        budget.usesLongFilters = true;
        return wasTruncated;
    }

    /** Adds the uncertain points of a path for each of {@code required}. Returns the first that has none, or null. */
    @Nullable
    Literal closePaths(SearchCache cache, List<Literal> required, IntList points) {
        for (Literal literal : required) {
            SearchCache current = cache.withValues(points, true);
            if (!points.isEmpty()
                    && budget.findPath(current, literal.atom(), Truth.TRUE, CERTAIN_PATH_VISITS)
                            .isFound()) {
                continue;
            }
            Barrier barrier = Barrier.deriveFrom(literals, literal.atom(), current.worlds);
            Atom atom = literal.atom().withoutFeatures(barrier.features());
            PathFinder.Result path = findPathAvoiding(current, atom, barrier);
            if (!path.isFound()) {
                return literal;
            }
            addUncertainPoints(current.getGraph(atom.frame(), Truth.UNCERTAIN), atom, path, points);
        }
        return null;
    }

    /** Returns the nodes, from its start, at which a path of {@code atom} is blocked by {@code points}. */
    IntList listCollisions(SearchCache cache, Atom atom, IntList points) {
        WorldSet worlds = cache.worlds;
        Barrier barrier = Barrier.deriveFrom(literals, atom, worlds);
        PathFinder.Result path = findPathAvoiding(cache, atom.withoutFeatures(barrier.features()), barrier);
        SearchCache closed = cache.withValues(points, true);
        BarrierFilter filter = createFilter(closed, atom, Barrier.deriveFrom(literals, atom, closed.worlds));
        SearchGraph graph = cache.getGraph(atom.frame(), Truth.UNCERTAIN);
        Adjacency adjacency = worlds.getFacts().getModel().getAdjacency();
        IntList nodes = new IntArrayList();
        path.edges().forEach(edge -> {
            // The nodes of one certain component are equivalent.
            if (worlds.getEdgeValue(atom.frame(), edge) == Truth.UNCERTAIN && !filter.test(graph.findTarget(edge))) {
                nodes.add(adjacency.getTarget(edge));
            }
        });
        return nodes;
    }

    /** Adds the points of {@code path}, from its start, that are uncertain in {@code worlds}. */
    private static void addUncertainPoints(SearchGraph graph, Atom atom, PathFinder.Result path, IntList points) {
        WorldSet worlds = graph.worlds;
        GridModel model = worlds.getFacts().getModel();
        path.edges().forEach(edge -> {
            if (worlds.getEdgeValue(atom.frame(), edge) == Truth.UNCERTAIN) {
                points.add(model.getAdjacency().getElement(edge));
            }
        });
        if (!graph.vertices.isTarget(worlds, atom, path.endNode(), Truth.TRUE)) {
            model.getShuntPoints(graph.findTargetNode(atom, path.endNode()))
                    .intStream()
                    .filter(point -> worlds.givesFeature(atom.frame(), point, atom.features(), Truth.UNCERTAIN))
                    .limit(1)
                    .forEach(points::add);
        }
    }

    private PathFinder.Result findPathAvoiding(SearchCache cache, Atom atom, Barrier barrier) {
        if (barrier.equals(Barrier.NONE)) {
            // The order of a shared search depends on the rules that had a cached proof, and the world must not.
            return budget.findPath(cache.withWorlds(cache.worlds), atom, Truth.UNCERTAIN, Long.MAX_VALUE);
        }
        if (barrier.nodes().contains(atom.start())) {
            return new PathFinder.Result(PathFinder.Outcome.START_EXHAUSTED);
        }
        BarrierFilter filter = createFilter(cache, atom, barrier);
        SearchGraph graph = new SearchGraph(cache, atom.frame(), Truth.UNCERTAIN);
        IntPredicate narrowFilter = addLargerFrames(cache, graph, atom, filter);
        PathFinder.Result path = searchPath(cache, graph, atom, narrowFilter, barrier);
        if (!path.isFound() && !narrowFilter.equals(filter)) {
            // No cut proves that the narrow filter leaves no path, so the search needs a route on which it can split.
            path = searchPath(cache, graph, atom, filter, barrier);
        }
        hasTruncatedFilter |= filter.isTruncated() && !budget.usesLongFilters;
        return path;
    }

    private PathFinder.Result searchPath(
            SearchCache cache, SearchGraph graph, Atom atom, IntPredicate filter, Barrier barrier) {
        PathSearch search = PathSearch.startWithin(graph, atom, filter);
        if (graph.isContracted
                && budget.advanceSearch(search, CutSearch.EXACT_VISIT_LIMIT) == PathFinder.Outcome.LIMIT_REACHED) {
            PathFinder.Result path = searchAlongCoarseRoute(graph, atom, filter);
            if (path != null) {
                return path;
            }
        }
        if (budget.advanceSearch(search, 2 * CutSearch.EXACT_VISIT_LIMIT) == PathFinder.Outcome.LIMIT_REACHED
                && CutSearch.ofStart(cache, atom, barrier).checkOnCoarseGraph()) {
            return new PathFinder.Result(PathFinder.Outcome.START_EXHAUSTED);
        }
        if (budget.advanceSearch(search, UNGUIDED_ROUTE_VISITS) == PathFinder.Outcome.LIMIT_REACHED) {
            search.followCoarseRoute(barrier);
        }
        return completeSearch(search);
    }

    /**
     * Finds a route on the coarse graph, which crosses a silent station in one visit, and then a path within the stations of that route.
     * Returns null if those have none, because a coarse vertex hides the open switches and the barrier inside it.
     */
    private PathFinder.@Nullable Result searchAlongCoarseRoute(SearchGraph graph, Atom atom, IntPredicate filter) {
        SearchGraph coarse =
                new SearchGraph(new SearchCache(graph.worlds, graph.workspace, Level.COARSE), graph.frame, graph.bound);
        PathFinder.Result route = completeSearch(PathSearch.startWithin(
                coarse, atom, vertex -> !coarse.vertices.isExact(vertex) || filter.test(vertex)));
        if (!route.isFound()) {
            return route;
        }
        IntSet corridor = IntOpenHashSet.of(coarse.findVertex(atom.start()));
        route.edges().forEach(edge -> corridor.add(coarse.findTarget(edge)));
        PathFinder.Result path = completeSearch(PathSearch.startWithin(
                graph, atom, vertex -> corridor.contains(coarse.findVertex(vertex)) && filter.test(vertex)));
        return path.isFound() ? path : null;
    }

    private PathFinder.Result completeSearch(PathSearch search) {
        budget.advanceSearch(search, Long.MAX_VALUE);
        budget.requireSteps();
        return search.getResult();
    }

    /** The path also exists in the larger view or mode of a negative literal, where more nodes certainly reach what it must avoid. */
    private IntPredicate addLargerFrames(SearchCache cache, SearchGraph graph, Atom atom, IntPredicate filter) {
        for (Literal literal : literals) {
            Frame frame = literal.atom().frame();
            Atom lifted = atom.withStart(frame, atom.start());
            if (!literal.isPositive()
                    && ((frame.view() == View.ISOLATION && atom.frame().view() != View.ISOLATION)
                            || (frame.mode() == Mode.UNCOMMANDED_ACTIVE
                                    && atom.frame().mode() == Mode.WORLD))
                    && atom.impliesAtom(lifted, cache.worlds)
                    && cache.getGraph(frame, Truth.TRUE).isContracted == graph.isContracted) {
                Barrier barrier = Barrier.deriveFrom(literals, lifted, cache.worlds);
                if (!barrier.equals(Barrier.NONE)) {
                    return filter.and(createFilter(cache, lifted, barrier));
                }
            }
        }
        return filter;
    }

    private BarrierFilter createFilter(SearchCache cache, Atom atom, Barrier barrier) {
        budget.usesLongFilters |= Workspace.VISITS_PER_STEP * budget.getUsedSteps() > LONG_COMPONENT_SIZE;
        if (!budget.usesLongFilters) {
            return new BarrierFilter(cache, atom.frame(), barrier, SHORT_COMPONENT_SIZE, null);
        }
        // In the view of isolation, open breakers join thousands of vertices of a dead area before the first live one.
        boolean isShared = cache.getGraph(atom.frame(), Truth.TRUE).isContracted;
        return new BarrierFilter(
                cache,
                atom.frame(),
                barrier,
                LONG_COMPONENT_SIZE,
                isShared ? cache.getSharedFilter(atom.frame(), barrier) : null);
    }
}
