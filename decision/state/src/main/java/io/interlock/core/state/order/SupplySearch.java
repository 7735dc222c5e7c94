package io.interlock.core.state.order;

import io.interlock.core.kernel.logic.EdgeRange;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.function.IntPredicate;

/**
 * Finds out which nodes reach a supply through the switches that {@code isPassable}. All calls together visit each node at
 * most once, so the readings must not change between them.
 */
final class SupplySearch {
    private final SwitchGraph graph;
    private final IntPredicate isPassable;
    private final SparseBitSet visitedNodes = new SparseBitSet();
    private final SparseBitSet suppliedNodes = new SparseBitSet();

    SupplySearch(SwitchGraph graph, IntPredicate isPassable) {
        this.graph = graph;
        this.isPassable = isPassable;
    }

    boolean reachesSupply(int start) {
        searchComponent(start);
        return suppliedNodes.containsElement(start);
    }

    /** Returns the component of {@code start} if it has no supply and no earlier call has visited it; else no node. */
    IntList searchComponent(int start) {
        if (!visitedNodes.addElement(start)) {
            return IntList.of();
        }
        IntList queue = new IntArrayList(4);
        queue.add(start);

        for (int index = 0; index < queue.size(); index++) {
            if (graph.isSupplied.test(queue.getInt(index)) || expandNode(queue, index)) {
                queue.forEach(suppliedNodes::addElement);
                return IntList.of();
            }
        }
        return queue;
    }

    /**
     * Adds the new neighbors of the node at {@code index} to {@code queue}, or returns true if one is known to be supplied. A
     * neighbor that is closer to a source comes next.
     */
    private boolean expandNode(IntList queue, int index) {
        EdgeRange exits = graph.selectExits(queue.getInt(index));
        for (int exit = exits.getFirstIndex(); exit < exits.getEndIndex(); exit++) {
            int edge = exits.getEdge(exit);
            if (graph.canPass(edge, isPassable)) {
                int neighbor = graph.findTarget(edge);
                if (suppliedNodes.containsElement(neighbor)) {
                    return true;
                } else if (visitedNodes.addElement(neighbor)) {
                    queue.add(
                            graph.adjacency.getSourcewardBit(edge) == 0 || index + 1 == queue.size()
                                    ? neighbor
                                    : queue.set(index + 1, neighbor));
                }
            }
        }
        return false;
    }
}
