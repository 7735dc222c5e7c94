package io.interlock.core.model;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;

/** Finds the nodes that lines and transformers join, and that therefore no switch can separate. */
public final class InseparableNodes {
    private InseparableNodes() {}

    /** Returns a new set, which includes {@code node}. */
    public static IntSet findAround(GridModel model, int node) {
        Adjacency adjacency = model.getAdjacency();
        IntSet nodes = IntOpenHashSet.of(node);
        for (IntArrayList stack = IntArrayList.of(node); !stack.isEmpty(); ) {
            int current = stack.popInt();
            for (int edge = adjacency.getFirstEdge(current); edge < adjacency.getFirstEdge(current + 1); edge++) {
                EdgeKind kind = adjacency.getKind(edge);
                if ((kind == EdgeKind.LINE || kind == EdgeKind.TRANSFORMER) && nodes.add(adjacency.getTarget(edge))) {
                    stack.push(adjacency.getTarget(edge));
                }
            }
        }
        return nodes;
    }
}
