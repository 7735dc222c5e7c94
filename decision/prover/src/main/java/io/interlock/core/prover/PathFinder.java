package io.interlock.core.prover;

import static io.interlock.core.kernel.network.Feature.SOURCE;

import io.interlock.core.kernel.logic.Atom;
import io.interlock.core.kernel.logic.Truth;
import io.interlock.core.kernel.logic.WorldSet;
import io.interlock.core.model.Adjacency;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.topology.SearchGuide;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Searches the certain or the possible graph for a path of an atom. It reuses its arrays, so it is not thread-safe. */
public final class PathFinder {
    private final Adjacency adjacency;
    private final SearchGuide guide;

    /** For each node: the mark of the frontier that visited it last, its predecessor, and the edge from that. */
    private final int[] visits;

    private final Frontier forward = new Frontier();
    private final Frontier backward = new Frontier();
    private int lastMark;
    private long stepCount;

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

        void startAt(int node) {
            queue.clear();
            stack.clear();
            head = 0;
            mark = ++lastMark;
            addNode(node, IdIndex.ABSENT, IdIndex.ABSENT, false);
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

    public PathFinder(GridModel model, SearchGuide guide) {
        this.guide = guide;
        adjacency = model.getAdjacency();
        visits = new int[3 * model.getNodes().size()];
    }

    /** Returns the number of nodes that all searches have visited. */
    long getStepCount() {
        return stepCount;
    }

    /** Follows the edges whose value is at least {@code bound}. A connection is searched from both ends. */
    public Result findPath(WorldSet worlds, Atom atom, Truth bound, long stepLimit) {
        return findPath(worlds, atom, bound, stepLimit, null);
    }

    /** Unless {@code region} is null, the path stays within it. */
    Result findPath(WorldSet worlds, Atom atom, Truth bound, long stepLimit, @Nullable IntSet region) {
        if (lastMark > Integer.MAX_VALUE - 2) {
            Arrays.fill(visits, 0);
            lastMark = 0;
        }
        if (atom.isConnection()) {
            backward.startAt(atom.target());
        }
        forward.startAt(atom.start());
        boolean isGuided = (atom.features() & SOURCE) != 0;
        for (long step = 0; step < stepLimit; step++, stepCount++) {
            boolean isForward = !atom.isConnection() || step % 2 == 0;
            Frontier frontier = isForward ? forward : backward;
            int node = frontier.pollNode();
            if (node == IdIndex.ABSENT || (step < 2 && region != null && !region.contains(node))) {
                return new Result(isForward ? Outcome.START_EXHAUSTED : Outcome.TARGET_EXHAUSTED);
            }
            if (isForward && worlds.isTarget(atom, node, bound)) {
                return new Result(Outcome.FOUND, tracePath(node), node);
            }
            for (int edge = adjacency.getFirstEdge(node); edge < adjacency.getFirstEdge(node + 1); edge++) {
                int neighbor = adjacency.getTarget(edge);
                if (visits[3 * neighbor] == frontier.mark
                        || !worlds.getEdgeValue(atom.frame(), edge).isAtLeast(bound)
                        || (region != null && !region.contains(neighbor))) {
                    continue;
                }
                if (atom.isConnection() && visits[3 * neighbor] >= backward.mark) {
                    IntList edges = isForward ? joinPaths(node, edge) : joinPaths(neighbor, reverseEdge(node, edge));
                    return new Result(Outcome.FOUND, edges, atom.target());
                }
                frontier.addNode(neighbor, node, edge, isGuided && guide.isCloserToSource(neighbor, node));
            }
        }
        return new Result(Outcome.LIMIT_REACHED);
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
