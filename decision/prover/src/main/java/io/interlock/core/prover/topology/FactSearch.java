package io.interlock.core.prover.topology;

import io.interlock.core.kernel.network.Feature;
import io.interlock.core.model.Adjacency;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.function.IntPredicate;

/** The searches of a {@link LocalColoring}. They share one set of visited nodes, and allocate nothing. */
final class FactSearch {
    /** The nodes that the last search reached, which are all in one component. */
    final IndexSet visitedNodes;

    private final OverlayGraph graph;
    private final KnownFacts known;
    private final Adjacency adjacency;
    /** For each visited node: the position of its predecessor in {@link #visitedNodes}, and the edge from that. */
    private final IntArrayList predecessors = new IntArrayList();
    /** For each node and fact: 0, or 1 plus the number of the node's edge that last led to the feature. Only a hint. */
    private final byte[] nextEdges;

    private long visitCount;

    FactSearch(GridModel model, OverlayGraph graph, KnownFacts known) {
        this.graph = graph;
        this.known = known;
        adjacency = model.getAdjacency();
        visitedNodes = new IndexSet(model.getNodes().size());
        nextEdges = new byte[ColorFact.ALL.size() * model.getNodes().size()];
    }

    long getVisitCount() {
        return visitCount;
    }

    /** Visits what {@code starts} reach within {@code region}. Returns false if it stopped at {@code visitLimit}. */
    boolean visitComponent(EdgeFilter filter, IntPredicate region, int visitLimit, int... starts) {
        visitedNodes.clear();
        for (int start : starts) {
            visitedNodes.add(start);
        }
        int position = 0;
        for (; position < Math.min(visitedNodes.size(), visitLimit); position++) {
            int node = visitedNodes.getMember(position);
            for (int edge = adjacency.getFirstEdge(node), end = adjacency.getFirstEdge(node + 1); edge < end; edge++) {
                int neighbor = adjacency.getTarget(edge);
                if (!visitedNodes.contains(neighbor) && graph.hasEdge(filter, edge) && region.test(neighbor)) {
                    visitedNodes.add(neighbor);
                }
            }
        }
        visitCount += position;
        return position == visitedNodes.size();
    }

    /** Returns whether {@code start} reaches the feature of {@code fact}, past no node that is known to lack it. */
    boolean findFeature(ColorFact fact, int start) {
        visitedNodes.clear();
        predecessors.clear();
        if (followHints(fact, start, IdIndex.ABSENT, IdIndex.ABSENT)) {
            return true;
        }
        for (int position = 0; position < visitedNodes.size(); position++) {
            int node = visitedNodes.getMember(position);
            for (int edge = adjacency.getFirstEdge(node), end = adjacency.getFirstEdge(node + 1); edge < end; edge++) {
                int neighbor = adjacency.getTarget(edge);
                if (!visitedNodes.contains(neighbor)
                        && graph.hasEdge(fact.edges, edge)
                        && followHints(fact, neighbor, position, edge)) {
                    storeHints(fact);
                    return true;
                }
            }
        }
        return false;
    }

    /** Visits {@code start} and the path of its hints, and returns whether that ends where {@code fact} holds. */
    private boolean followHints(ColorFact fact, int start, int startPredecessor, int startEdge) {
        int predecessor = startPredecessor;
        int edge = startEdge;
        for (int node = start; !known.isFalse(fact, node) && visitedNodes.add(node); node = adjacency.getTarget(edge)) {
            visitCount++;
            predecessors.add(predecessor);
            predecessors.add(edge);
            if (known.isTrue(fact, node) || graph.hasFeature(fact, node)) {
                return true;
            }
            predecessor = visitedNodes.size() - 1;
            edge = findHint(fact, node);
            if (edge == IdIndex.ABSENT || !graph.hasEdge(fact.edges, edge)) {
                break;
            }
        }
        return false;
    }

    /** Without a stored hint, voltage is sought toward the nearest source of the normal state. */
    private int findHint(ColorFact fact, int node) {
        int hint = Byte.toUnsignedInt(nextEdges[getHintIndex(fact, node)]);
        int firstEdge = adjacency.getFirstEdge(node);
        if (hint != 0) {
            return firstEdge + hint - 1;
        }
        for (int edge = firstEdge; fact.features != Feature.EARTH && edge < adjacency.getFirstEdge(node + 1); edge++) {
            if (adjacency.getSourcewardBit(edge) != 0) {
                return edge;
            }
        }
        return IdIndex.ABSENT;
    }

    /** Stores the path to the last visited node. A truncated number still selects an edge of its node. */
    private void storeHints(ColorFact fact) {
        for (int position = visitedNodes.size() - 1; position > 0; position = predecessors.getInt(2 * position)) {
            int node = visitedNodes.getMember(predecessors.getInt(2 * position));
            nextEdges[getHintIndex(fact, node)] =
                    (byte) (predecessors.getInt(2 * position + 1) - adjacency.getFirstEdge(node) + 1);
        }
    }

    private static int getHintIndex(ColorFact fact, int node) {
        return ColorFact.ALL.size() * node + fact.index;
    }
}
