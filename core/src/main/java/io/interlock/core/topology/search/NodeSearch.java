package io.interlock.core.topology.search;

import io.interlock.core.model.Adjacency;
import io.interlock.core.model.EdgeKind;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.topology.Overlay;
import io.interlock.core.topology.PointState;
import io.interlock.core.topology.View;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.function.IntPredicate;

/** Breadth-first search over single nodes, for results that list every node or every element of a path. */
public final class NodeSearch {
    private final Adjacency adjacency;
    private final IntPredicate isEdgeConducting;
    private final IntOpenHashSet visited = new IntOpenHashSet();
    private final IntArrayList nodes = new IntArrayList();
    /** For each entry of {@link #nodes}: the index of its predecessor, and the edge from it. */
    private final IntArrayList predecessors = new IntArrayList();

    private int head;

    private NodeSearch(Adjacency adjacency, IntList startNodes, IntPredicate isEdgeConducting) {
        this.adjacency = adjacency;
        this.isEdgeConducting = isEdgeConducting;
        for (int index = 0; index < startNodes.size(); index++) {
            visitNode(startNodes.getInt(index), IdIndex.ABSENT, IdIndex.ABSENT);
        }
    }

    /** Follows the edges of {@code view} that are certain, or that {@code overlay} makes active. */
    public static NodeSearch inView(WhatIf whatIf, View view, Overlay overlay, IntList startNodes) {
        Adjacency adjacency = whatIf.getModel().getAdjacency();
        return new NodeSearch(adjacency, startNodes, edge -> {
            PointState state = whatIf.getEdgeState(edge, view);
            return (state == PointState.UNCERTAIN ? overlay.getState(adjacency.getElement(edge)) : state)
                    == PointState.ACTIVE;
        });
    }

    /** Follows lines and transformers only, to the nodes that no switch can separate from {@code start}. */
    public static NodeSearch overBranches(GridModel model, int start) {
        Adjacency adjacency = model.getAdjacency();
        return new NodeSearch(
                adjacency,
                IntList.of(start),
                edge -> adjacency.getKind(edge) == EdgeKind.LINE || adjacency.getKind(edge) == EdgeKind.TRANSFORMER);
    }

    /** Returns the nearest node that satisfies {@code isTarget}, or {@link IdIndex#ABSENT}. */
    public int findNode(IntPredicate isTarget) {
        for (; head < nodes.size(); head++) {
            int node = nodes.getInt(head);
            if (isTarget.test(node)) {
                return node;
            }
            for (int edge = adjacency.getFirstEdge(node); edge < adjacency.getFirstEdge(node + 1); edge++) {
                if (isEdgeConducting.test(edge)) {
                    visitNode(adjacency.getTarget(edge), head, edge);
                }
            }
        }
        return IdIndex.ABSENT;
    }

    /** Returns the edges from a start node to the node that {@link #findNode} found. */
    public int[] getPathEdges() {
        IntArrayList edges = new IntArrayList();
        for (int index = head;
                predecessors.getInt(2 * index) != IdIndex.ABSENT;
                index = predecessors.getInt(2 * index)) {
            edges.add(predecessors.getInt(2 * index + 1));
        }
        return IntArrays.reverse(edges.toIntArray());
    }

    /** Completes the search and returns all reachable nodes. The caller owns the list. */
    public IntList listNodes() {
        findNode(node -> false);
        return nodes;
    }

    private void visitNode(int node, int predecessorIndex, int edge) {
        if (visited.add(node)) {
            nodes.add(node);
            predecessors.add(predecessorIndex);
            predecessors.add(edge);
        }
    }
}
