package io.interlock.core.prover;

import static io.interlock.core.kernel.network.Feature.EARTH;
import static io.interlock.core.kernel.network.Feature.REPORTED_EARTH;
import static io.interlock.core.kernel.network.Feature.SOURCE;

import io.interlock.core.kernel.logic.Atom;
import io.interlock.core.kernel.logic.Frame;
import io.interlock.core.kernel.logic.Truth;
import io.interlock.core.kernel.logic.WorkMeter;
import io.interlock.core.kernel.logic.WorldSet;
import io.interlock.core.kernel.network.Feature;
import io.interlock.core.kernel.network.NetworkState;
import io.interlock.core.model.Adjacency;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Searches the certain or the possible graph for a path of an atom. It reuses its arrays, so it is not thread-safe. */
public final class PathFinder {
    /** A search for an earth that is longer than this continues from both ends. */
    private static final int MAX_ONE_SIDED_STEPS = 64;

    private final Adjacency adjacency;
    private final EarthIndex earthIndex;
    private final SearchGuide guide;
    private final WorkMeter meter;

    /** For each node: the mark of the frontier that visited it last, its predecessor, and the edge from that. */
    private final int[] visits;

    private final Frontier forward = new Frontier();
    private final Frontier backward = new Frontier();
    private int lastMark;

    /** How a search ended. */
    public enum Outcome {
        FOUND,
        START_EXHAUSTED,
        TARGET_EXHAUSTED,
        LIMIT_REACHED
    }

    /** {@code edges} lead from the start to {@code endNode}, if the outcome is FOUND. */
    public record Result(Outcome outcome, IntList edges, int endNode) {
        Result(Outcome outcome) {
            this(outcome, IntList.of(), IdIndex.ABSENT);
        }

        public boolean isFound() {
            return outcome == Outcome.FOUND;
        }
    }

    private final class Frontier {
        final IntArrayList queue = new IntArrayList();

        /** Nodes that lead toward a source, which are expanded first. */
        final IntArrayList stack = new IntArrayList();

        int head;
        int mark;

        void startAt(IntList nodes) {
            queue.clear();
            stack.clear();
            head = 0;
            mark = ++lastMark;
            for (int index = 0; index < nodes.size(); index++) {
                addNode(nodes.getInt(index), IdIndex.ABSENT, IdIndex.ABSENT, false);
            }
        }

        void addNode(int node, int predecessor, int edge, boolean isPreferred) {
            visits[3 * node] = mark;
            visits[3 * node + 1] = predecessor;
            visits[3 * node + 2] = edge;
            (isPreferred ? stack : queue).add(node);
        }

        int pollNode() {
            return !stack.isEmpty() ? stack.popInt() : head < queue.size() ? queue.getInt(head++) : IdIndex.ABSENT;
        }
    }

    PathFinder(NetworkState state, SearchGuide guide, WorkMeter meter) {
        this.meter = meter;
        GridModel model = state.getModel();
        earthIndex = new EarthIndex(state);
        this.guide = guide;
        adjacency = model.getAdjacency();
        visits = new int[3 * model.getNodes().size()];
    }

    /** Follows the edges whose value is at least {@code bound}. A connection is searched from both ends. */
    public Result findPath(WorldSet worlds, Atom atom, Truth bound, long stepLimit) {
        if (atom.isConnection() || bound != Truth.TRUE || (atom.features() & ~(EARTH | REPORTED_EARTH)) != 0) {
            return findPath(worlds, atom, bound, stepLimit, null);
        }
        for (long limit = MAX_ONE_SIDED_STEPS; ; limit *= 8) {
            Result result = findPath(worlds, atom, bound, Math.min(limit, stepLimit), null);
            if (result.outcome() != Outcome.LIMIT_REACHED || limit >= stepLimit) {
                return result;
            }
            IntList targets = earthIndex.listTargets(worlds, atom, 8 * limit);
            if (targets != null) {
                return searchPath(worlds, atom, bound, stepLimit, null, targets);
            }
        }
    }

    /** Unless {@code region} is null, the path stays within it. */
    Result findPath(WorldSet worlds, Atom atom, Truth bound, long stepLimit, @Nullable IntPredicate region) {
        return searchPath(
                worlds, atom, bound, stepLimit, region, atom.isConnection() ? IntList.of(atom.target()) : null);
    }

    private Result searchPath(
            WorldSet worlds,
            Atom atom,
            Truth bound,
            long stepLimit,
            @Nullable IntPredicate region,
            @Nullable IntList targets) {
        if (lastMark > Integer.MAX_VALUE - 2) {
            Arrays.fill(visits, 0);
            lastMark = 0;
        }
        if (targets != null) {
            backward.startAt(targets);
        }
        forward.startAt(IntList.of(atom.start()));
        boolean isGuided = (atom.features() & SOURCE) != 0;
        for (long step = 0; step < stepLimit; step++) {
            meter.addSteps(1);
            boolean isForward = targets == null || step % 2 == 0;
            Frontier frontier = isForward ? forward : backward;
            int node = frontier.pollNode();
            if (node == IdIndex.ABSENT || (step < 2 && region != null && !region.test(node))) {
                return new Result(isForward ? Outcome.START_EXHAUSTED : Outcome.TARGET_EXHAUSTED);
            }
            if (isForward && worlds.isTarget(atom, node, bound)) {
                return new Result(Outcome.FOUND, tracePath(node), node);
            }
            for (int edge = adjacency.getFirstEdge(node); edge < adjacency.getFirstEdge(node + 1); edge++) {
                int neighbor = adjacency.getTarget(edge);
                if (visits[3 * neighbor] == frontier.mark
                        || !worlds.getEdgeValue(atom.frame(), edge).isAtLeast(bound)
                        || (region != null && !region.test(neighbor))) {
                    continue;
                }
                if (targets != null && visits[3 * neighbor] >= backward.mark) {
                    IntList edges = isForward ? joinPaths(node, edge) : joinPaths(neighbor, reverseEdge(node, edge));
                    return new Result(Outcome.FOUND, edges, adjacency.getTarget(edges.getInt(edges.size() - 1)));
                }
                frontier.addNode(neighbor, node, edge, isGuided && guide.isCloserToSource(neighbor, node));
            }
        }
        return new Result(Outcome.LIMIT_REACHED);
    }

    /** Passes {@code start} to {@code action}, and the nearest nodes that it certainly reaches. */
    void visitCertainNeighborhood(WorldSet worlds, Frame frame, int start, long stepLimit, IntConsumer action) {
        searchPath(
                worlds, new Atom(frame, start, Feature.NONE, IdIndex.ABSENT, null), Truth.TRUE, stepLimit, null, null);
        forEachVisitedNode(action);
    }

    /** Passes the start of the last search to {@code action}, and some of the nodes that were reached from it. */
    public void forEachVisitedNode(IntConsumer action) {
        forward.queue.forEach(action);
    }

    private IntList tracePath(int endNode) {
        IntArrayList edges = new IntArrayList();
        for (int node = endNode; visits[3 * node + 1] != IdIndex.ABSENT; node = visits[3 * node + 1]) {
            edges.add(visits[3 * node + 2]);
        }
        IntArrays.reverse(edges.elements(), 0, edges.size());
        return edges;
    }

    /** {@code edge} leads from {@code forwardNode} to a node of the backward search. */
    private IntList joinPaths(int forwardNode, int edge) {
        IntList edges = tracePath(forwardNode);
        edges.add(edge);
        for (int node = adjacency.getTarget(edge);
                visits[3 * node + 1] != IdIndex.ABSENT;
                node = visits[3 * node + 1]) {
            edges.add(reverseEdge(visits[3 * node + 1], visits[3 * node + 2]));
        }
        return edges;
    }

    private int reverseEdge(int origin, int edge) {
        int reversed = adjacency.getFirstEdge(adjacency.getTarget(edge));
        while (adjacency.getTarget(reversed) != origin
                || adjacency.getKind(reversed) != adjacency.getKind(edge)
                || adjacency.getElement(reversed) != adjacency.getElement(edge)) {
            reversed++;
        }
        return reversed;
    }
}
