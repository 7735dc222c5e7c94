package io.interlock.core.prover.search;

import io.interlock.core.kernel.logic.Atom;
import io.interlock.core.model.Adjacency;
import io.interlock.core.model.IdIndex;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The node sets of the latest large searches that ran out of nodes. Rules, explanations and later requests ask again whether a
 * path leaves such an island, and its boundary answers that without a visit to its interior.
 *
 * <p>An entry says nothing about the readings, so it is never invalid. It only stops being useful when the island is joined
 * to another.
 */
final class IslandCache {
    /** A smaller component is searched again. */
    static final int MIN_NODE_COUNT = 256;

    private static final int MAX_ISLAND_COUNT = 8;

    /** Testing this many edges or nodes in their stored order takes as long as one visit. */
    private static final int TESTS_PER_VISIT = 8;

    /** A search consults an island after one visit for this many of its nodes, so that a failure costs little. */
    private static final int NODES_PER_VISIT = 16;

    /** An island is dropped once it has failed this many times for each success, of which its creation counts as one. */
    private static final int FAILURES_PER_SUCCESS = 3;

    private static final int MAX_FAILURE_COUNT = 16;

    /** The newest comes first. */
    private final List<Island> islands = new ArrayList<>();

    static final class Island {
        private final BitSet nodes = new BitSet();
        private final int nodeCount;
        /** All edges from one of the nodes to any other node. */
        private int @Nullable [] boundaryEdges;

        private int remainingFailures = FAILURES_PER_SUCCESS;

        private Island(Exploration exhausted) {
            nodeCount = exhausted.getSize();
            for (int number = 0; number < nodeCount; number++) {
                nodes.set(exhausted.getNode(number));
            }
        }

        boolean containsNode(int node) {
            return nodes.get(node);
        }

        /** Returns the visits after which a search should consult this island. */
        int getMinVisitCount() {
            return nodeCount / NODES_PER_VISIT;
        }

        /** Returns the number of nodes that it reaches in {@code graph} if those lack the other end of {@code atom}, or else 0. */
        int findCutSize(SearchGraph graph, Atom atom) {
            remainingFailures--;
            Exploration exterior = new Exploration(graph, IdIndex.ABSENT, node -> !nodes.get(node));
            int[] edges = getBoundaryEdges(graph);
            graph.workspace.addVisits(edges.length / TESTS_PER_VISIT);
            for (int edge : edges) {
                if (graph.isConducting(edge)) {
                    exterior.addStart(graph.adjacency.getTarget(edge));
                }
            }
            if (exterior.getSize() > 2 * getMinVisitCount()
                    || !exterior.expandAll(2L * getMinVisitCount())
                    || hasOtherEnd(graph, atom, exterior)) {
                return 0;
            }
            remainingFailures = Math.min(remainingFailures + 1 + FAILURES_PER_SUCCESS, MAX_FAILURE_COUNT);
            return nodeCount + exterior.getSize();
        }

        private boolean hasOtherEnd(SearchGraph graph, Atom atom, Exploration exterior) {
            if (atom.isConnection()) {
                return exterior.containsNode(atom.start()) || exterior.containsNode(atom.target());
            } else if (exterior.findTarget(atom, 0) < exterior.getSize()) {
                return true;
            }
            int count = 0;
            int node = nodes.nextSetBit(0);
            for (; node >= 0 && !graph.isTarget(atom, node); count++) {
                node = nodes.nextSetBit(node + 1);
            }
            graph.workspace.addVisits(count / TESTS_PER_VISIT);
            return node >= 0;
        }

        private int[] getBoundaryEdges(SearchGraph graph) {
            if (boundaryEdges == null) {
                graph.workspace.addVisits(nodeCount / TESTS_PER_VISIT);
                Adjacency adjacency = graph.adjacency;
                IntArrayList edges = new IntArrayList();
                for (int node = nodes.nextSetBit(0); node >= 0; node = nodes.nextSetBit(node + 1)) {
                    for (int edge = adjacency.getFirstEdge(node); edge < adjacency.getFirstEdge(node + 1); edge++) {
                        if (!nodes.get(adjacency.getTarget(edge))) {
                            edges.add(edge);
                        }
                    }
                }
                boundaryEdges = edges.toIntArray();
            }
            return boundaryEdges;
        }
    }

    /** Returns an island that has exactly one end of {@code atom} if that is a connection, and else its start. */
    @Nullable
    Island findIsland(Atom atom) {
        for (Island island : islands) {
            if (island.remainingFailures > 0
                    && island.containsNode(atom.start())
                            != (atom.isConnection() && island.containsNode(atom.target()))) {
                return island;
            }
        }
        return null;
    }

    /** Adds the nodes of {@code exhausted}, which has one start, instead of the islands that have that start. */
    void addIsland(Exploration exhausted) {
        islands.removeIf(island -> island.remainingFailures <= 0 || island.containsNode(exhausted.key));
        islands.addFirst(new Island(exhausted));
        if (islands.size() > MAX_ISLAND_COUNT) {
            islands.removeLast();
        }
    }
}
