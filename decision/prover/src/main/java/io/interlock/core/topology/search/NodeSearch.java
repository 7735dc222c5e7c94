package io.interlock.core.topology.search;

import io.interlock.core.model.Adjacency;
import io.interlock.core.model.EdgeKind;
import io.interlock.core.model.IdIndex;
import io.interlock.core.topology.NodeMap;
import io.interlock.core.topology.Overlay;
import io.interlock.core.topology.PointState;
import io.interlock.core.topology.SearchGuide;
import io.interlock.core.topology.TopologyState;
import io.interlock.core.topology.View;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Breadth-first search over single nodes, for results that list every node or every element of a path. It must not be
 * continued once another instance has been created on the same state.
 */
public final class NodeSearch {
    private static final int INITIAL_CAPACITY = 32;

    private final Adjacency adjacency;
    private final IntPredicate isEdgeConducting;
    private final NodeMap visited;
    private final IntArrayList nodes = new IntArrayList(INITIAL_CAPACITY);
    /** For each entry of {@link #nodes}: the index of its predecessor, and the edge from it. */
    private final IntArrayList predecessors = new IntArrayList(2 * INITIAL_CAPACITY);

    private int head;
    private @Nullable SearchGuide guide;

    private NodeSearch(TopologyState state, IntList startNodes, IntPredicate isEdgeConducting) {
        this.adjacency = state.getModel().getAdjacency();
        this.visited = state.getClearedNodeMap();
        this.isEdgeConducting = isEdgeConducting;
        for (int index = 0; index < startNodes.size(); index++) {
            visitNode(startNodes.getInt(index), IdIndex.ABSENT, IdIndex.ABSENT);
        }
    }

    /** Follows the edges of {@code view} that are certain, or that {@code overlay} makes active. */
    public static NodeSearch inView(WhatIf whatIf, View view, Overlay overlay, IntList startNodes) {
        Adjacency adjacency = whatIf.getModel().getAdjacency();
        return new NodeSearch(whatIf.getState(), startNodes, edge -> {
            PointState state = whatIf.getEdgeState(edge, view);
            return (state == PointState.UNCERTAIN ? overlay.getState(adjacency.getElement(edge)) : state)
                    == PointState.ACTIVE;
        });
    }

    /** Follows lines and transformers only, to the nodes that no switch can separate from {@code start}. */
    public static NodeSearch overBranches(TopologyState state, int start) {
        Adjacency adjacency = state.getModel().getAdjacency();
        return new NodeSearch(
                state,
                IntList.of(start),
                edge -> adjacency.getKind(edge) == EdgeKind.LINE || adjacency.getKind(edge) == EdgeKind.TRANSFORMER);
    }

    /** Restricts the search to finding a source. It then visits far fewer nodes, but its path need not be the shortest. */
    public void setGuide(SearchGuide sourceGuide) {
        guide = sourceGuide;
    }

    /** Returns the nearest node that satisfies {@code isTarget}, or {@link IdIndex#ABSENT}. */
    public int findNode(IntPredicate isTarget) {
        for (; head < nodes.size(); head++) {
            int node = nodes.getInt(head);
            if (isTarget.test(node)) {
                return node;
            }
            for (int edge = adjacency.getFirstEdge(node); edge < adjacency.getFirstEdge(node + 1); edge++) {
                if ((guide == null || !guide.leadsToDeadEnd(edge)) && isEdgeConducting.test(edge)) {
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
        if (visited.getValue(node) < 0) {
            visited.putValue(node, 0);
            nodes.add(node);
            predecessors.add(predecessorIndex);
            predecessors.add(edge);
            if (guide != null && guide.isCloserToSource(node, nodes.getInt(head))) {
                int last = nodes.size() - 1;
                IntArrays.swap(nodes.elements(), head + 1, last);
                IntArrays.swap(predecessors.elements(), 2 * (head + 1), 2 * last, 2);
            }
        }
    }
}
