package io.interlock.core.state.order;

import io.interlock.core.model.Adjacency;
import io.interlock.core.model.EdgeKind;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.BitSet;
import java.util.function.IntPredicate;

/**
 * Finds out which nodes reach a supply through the switches that {@code isPassable}. All calls together visit each node at
 * most once, so the readings must not change between them.
 */
final class SupplySearch {
    private final Adjacency adjacency;
    private final IntPredicate isPassable;
    private final IntPredicate isSupply;
    private final BitSet visitedNodes = new BitSet();
    private final BitSet suppliedNodes = new BitSet();

    SupplySearch(Adjacency adjacency, IntPredicate isPassable, IntPredicate isSupply) {
        this.adjacency = adjacency;
        this.isPassable = isPassable;
        this.isSupply = isSupply;
    }

    boolean reachesSupply(int start) {
        searchComponent(start);
        return suppliedNodes.get(start);
    }

    /** Returns the component of {@code start} if it has no supply and no earlier call has visited it; else no node. */
    IntList searchComponent(int start) {
        if (visitedNodes.get(start)) {
            return IntList.of();
        }
        IntList queue = new IntArrayList(4);
        queue.add(start);
        visitedNodes.set(start);
        for (int index = 0; index < queue.size(); index++) {
            if (isSupply.test(queue.getInt(index)) || expandNode(queue, index)) {
                queue.forEach(suppliedNodes::set);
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
        int node = queue.getInt(index);
        for (int edge = adjacency.getFirstEdge(node); edge < adjacency.getFirstEdge(node + 1); edge++) {
            EdgeKind kind = adjacency.getKind(edge);
            int neighbor = adjacency.getTarget(edge);
            if (kind.isSwitch() ? isPassable.test(adjacency.getElement(edge)) : kind != EdgeKind.EXTERNAL) {
                if (suppliedNodes.get(neighbor)) {
                    return true;
                } else if (!visitedNodes.get(neighbor)) {
                    visitedNodes.set(neighbor);
                    queue.add(
                            adjacency.getSourcewardBit(edge) == 0 || index + 1 == queue.size()
                                    ? neighbor
                                    : queue.set(index + 1, neighbor));
                }
            }
        }
        return false;
    }
}
