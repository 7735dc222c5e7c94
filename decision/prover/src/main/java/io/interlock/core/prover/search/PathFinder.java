package io.interlock.core.prover.search;

import io.interlock.core.kernel.contraction.Contraction.Level;
import io.interlock.core.kernel.logic.Atom;
import io.interlock.core.kernel.logic.Frame;
import io.interlock.core.kernel.logic.GraphSelector;
import io.interlock.core.kernel.logic.Truth;
import io.interlock.core.kernel.logic.WorldSet;
import io.interlock.core.kernel.network.Facts;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.BitSet;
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
        } else if (!GraphSelector.canContract(atom.frame().view())) {
            return runSearch(nodes.startSearch(atom, bound), Long.MAX_VALUE);
        }
        Atom relaxed = new Atom(
                closePlainSwitches(atom.frame(), worlds.getFacts()),
                atom.start(),
                atom.features(),
                atom.target(),
                atom.ignoredNodes());
        SearchGraph components = new SearchCache(worlds, workspace, Level.GRID).getGraph(relaxed.frame(), bound);
        if (components.isContracted) {
            Result contracted = runSearch(components.startSearch(relaxed), Long.MAX_VALUE);
            if (!contracted.isFound()) {
                return contracted;
            }
            IntPredicate corridor = findCorridor(worlds, relaxed, bound);
            Result path = runSearch(
                    PathSearch.startWithin(nodes.getGraph(atom.frame(), bound), atom, corridor), Long.MAX_VALUE);
            if (path.isFound()) {
                return path;
            }
        }
        return runSearch(nodes.startSearch(atom, bound), Long.MAX_VALUE);
    }

    /** Omits the positions in which {@code frame} opens a plain switch, because the contracted graph cannot have those. */
    private Frame closePlainSwitches(Frame frame, Facts facts) {
        workspace.prepareContraction(facts);
        Frame relaxed = new Frame(frame.view(), frame.mode(), null);
        for (Frame.FixedPosition position = frame.positions(); position != null; position = position.next()) {
            if (position.isClosed() || !workspace.getContraction().isPlain(position.device())) {
                relaxed = relaxed.withPosition(position.device(), frame.getFixedValue(position.device()) == Truth.TRUE);
            }
        }
        return relaxed;
    }

    /** Accepts the nodes of the stations along a path of {@code atom}, which must exist. */
    private IntPredicate findCorridor(WorldSet worlds, Atom atom, Truth bound) {
        GridModel model = worlds.getFacts().getModel();
        BitSet stations = new BitSet();
        stations.set(model.getNodeStation(atom.start()));
        runSearch(new SearchCache(worlds, workspace, Level.STATION).startSearch(atom, bound), Long.MAX_VALUE)
                .edges
                .forEach(edge ->
                        stations.set(model.getNodeStation(model.getAdjacency().getTarget(edge))));
        return node -> stations.get(model.getNodeStation(node));
    }

    private static Result runSearch(PathSearch search, long visitLimit) {
        search.advanceTo(visitLimit);
        return search.getResult();
    }
}
