package io.interlock.core.prover.topology;

import io.interlock.core.model.Adjacency;
import io.interlock.core.model.EdgeKind;
import io.interlock.core.model.GridModel;
import java.util.ArrayDeque;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * The breadth-first search with which holds, studies and plans find out whether a node reaches a source or a sensor. The
 * caller decides which switches conduct. Not thread-safe, but a predicate may start another search.
 */
public final class NodeSearch {
    private final int nodeCount;
    private final Adjacency adjacency;
    private final ArrayDeque<IndexSet> spareSets = new ArrayDeque<>();

    public NodeSearch(GridModel model) {
        nodeCount = model.getNodes().size();
        adjacency = model.getAdjacency();
    }

    /**
     * Visits the nodes that {@code start} reaches through lines, transformers and the switches that {@code isPassable}, and
     * returns true as soon as one {@code isTarget}.
     */
    public boolean searchRegion(IntStream start, IntPredicate isPassable, IntPredicate isTarget) {
        return traverseNodes(start, isPassable, true, isTarget);
    }

    /** As {@link #searchRegion}, through switches alone. */
    public boolean searchSwitchgear(IntStream start, IntPredicate isPassable, IntPredicate isTarget) {
        return traverseNodes(start, isPassable, false, isTarget);
    }

    /** Returns whether {@link #searchRegion} follows {@code edge}. */
    public boolean isCrossed(int edge, IntPredicate isPassable) {
        EdgeKind kind = adjacency.getKind(edge);
        return kind.isSwitch() ? isPassable.test(adjacency.getElement(edge)) : kind != EdgeKind.EXTERNAL;
    }

    private boolean traverseNodes(
            IntStream start, IntPredicate isPassable, boolean crossesBranches, IntPredicate isTarget) {
        IndexSet visited = spareSets.isEmpty() ? new IndexSet(nodeCount) : spareSets.pop();
        start.forEachOrdered(visited::add);
        boolean isFound = false;
        for (int index = 0; index < visited.size() && !isFound; index++) {
            int node = visited.getMember(index);
            isFound = isTarget.test(node);
            for (int edge = adjacency.getFirstEdge(node); !isFound && edge < adjacency.getFirstEdge(node + 1); edge++) {
                int target = adjacency.getTarget(edge);
                if (!visited.contains(target)
                        && (crossesBranches || adjacency.getKind(edge).isSwitch())
                        && isCrossed(edge, isPassable)) {
                    visited.add(target);
                }
            }
        }
        visited.clear();
        spareSets.push(visited);
        return isFound;
    }
}
