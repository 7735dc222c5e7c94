package io.interlock.core.prover.search;

import io.interlock.core.kernel.contraction.Contraction.Level;
import io.interlock.core.kernel.logic.Atom;
import io.interlock.core.kernel.logic.Truth;
import io.interlock.core.kernel.logic.WorldSet;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.BitSet;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;

/** Runs single searches of the certain or the possible graph, which share no work and find short paths. */
public record PathFinder(Workspace workspace) {
    public static final int NODE_VISIT_LIMIT = 1_024;

    /** How a search ended. */
    public enum Outcome {
        FOUND,
        START_EXHAUSTED,
        TARGET_EXHAUSTED,
        LIMIT_REACHED
    }

    /** If the outcome is FOUND, {@code edges} lead from the start to {@code endNode}; in a contracted graph, from vertex to vertex. */
    public record Result(Outcome outcome, IntList edges, int endNode) {
        Result(Outcome outcome) {
            this(outcome, IntList.of(), IdIndex.ABSENT);
        }

        public boolean isFound() {
            return outcome == Outcome.FOUND;
        }
    }

    /**
     * Follows the edges whose value is at least {@code bound}. With a {@code visitLimit} above {@link #NODE_VISIT_LIMIT}, it always
     * ends: a long search finds the stations of a path in the contracted graph, and then the path within those.
     */
    public Result findPath(WorldSet worlds, Atom atom, Truth bound, long visitLimit) {
        SearchCache nodes = new SearchCache(worlds, workspace, null);
        Result local = runSearch(nodes.startSearch(atom, bound), Math.min(visitLimit, NODE_VISIT_LIMIT));
        if (local.outcome != Outcome.LIMIT_REACHED || visitLimit <= NODE_VISIT_LIMIT) {
            return local;
        }
        SearchGraph components = new SearchCache(worlds, workspace, Level.GRID).getGraph(atom.frame(), bound);
        Result contracted = runSearch(components.startSearch(atom), Long.MAX_VALUE);
        if (!contracted.isFound() || !components.isContracted) {
            return contracted;
        }
        GridModel model = worlds.getFacts().getModel();
        BitSet stations = new BitSet();
        stations.set(model.getNodeStation(atom.start()));
        runSearch(new SearchCache(worlds, workspace, Level.STATION).startSearch(atom, bound), Long.MAX_VALUE)
                .edges
                .forEach(edge ->
                        stations.set(model.getNodeStation(model.getAdjacency().getTarget(edge))));
        return findPathWithin(
                nodes.getGraph(atom.frame(), bound),
                atom,
                Long.MAX_VALUE,
                node -> stations.get(model.getNodeStation(node)));
    }

    /** Searches for a path whose vertices are in {@code region}, except near listed targets. */
    static Result findPathWithin(SearchGraph graph, Atom atom, long visitLimit, IntPredicate region) {
        IntFunction<Exploration> startAt = node -> new Exploration(graph, node, region);
        return runSearch(
                new PathSearch(
                        graph,
                        atom,
                        startAt.apply(atom.start()),
                        atom.isConnection() ? startAt.apply(atom.target()) : null),
                visitLimit);
    }

    private static Result runSearch(PathSearch search, long visitLimit) {
        search.advanceTo(visitLimit);
        return search.getResult();
    }
}
