package io.interlock.core.topology.search;

import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.topology.Features;
import io.interlock.core.topology.PointState;
import io.interlock.core.topology.TopologyState;
import io.interlock.core.topology.View;
import it.unimi.dsi.fastutil.ints.IntSet;
import org.jspecify.annotations.Nullable;

/**
 * A topology state in which the commanded device counts as uncertain, so that an overlay can give it either position.
 * It holds the search results of one check, and is valid until the state changes.
 */
public final class WhatIf {
    private static final int VIEW_COUNT = View.values().length;

    private final TopologyState state;
    private final int device;
    private final int shuntNode;
    private final int station1;
    private final int station2;
    private final @Nullable ContractedGraph[] graphs = new ContractedGraph[VIEW_COUNT];
    private final PathSearch pathSearch;

    /** {@code device} is {@link IdIndex#ABSENT} if no modeled device moves. */
    public WhatIf(TopologyState state, int device) {
        this.state = state;
        this.device = device;
        GridModel model = state.getModel();
        int node1 = device == IdIndex.ABSENT ? IdIndex.ABSENT : model.getNode1(device);
        int node2 = device == IdIndex.ABSENT ? IdIndex.ABSENT : model.getNode2(device);
        shuntNode = node2 == IdIndex.ABSENT ? node1 : IdIndex.ABSENT;
        station1 = node1 == IdIndex.ABSENT ? IdIndex.ABSENT : model.getNodeStation(node1);
        station2 = node2 == IdIndex.ABSENT ? IdIndex.ABSENT : model.getNodeStation(node2);
        pathSearch = new PathSearch(state);
    }

    public TopologyState getState() {
        return state;
    }

    public GridModel getModel() {
        return state.getModel();
    }

    public PathSearch getPathSearch() {
        return pathSearch;
    }

    public ContractedGraph getGraph(View view) {
        ContractedGraph graph = graphs[view.ordinal()];
        if (graph == null) {
            graph = new ContractedGraph(this, view, IntSet.of(), Features.NONE);
            graphs[view.ordinal()] = graph;
        }
        return graph;
    }

    /** Returns a graph of {@code view} that ignores {@code features} at {@code nodes}. */
    public ContractedGraph getMaskedGraph(View view, IntSet nodes, int features) {
        return nodes.isEmpty() ? getGraph(view) : new ContractedGraph(this, view, nodes, features);
    }

    public boolean isUncertain(int point) {
        return point == device || state.getPointState(point) == PointState.UNCERTAIN;
    }

    /** Returns whether two nodes are connected in {@code view} in every world, without the commanded device. */
    public boolean areCertainlyConnected(View view, int node1, int node2) {
        ContractedGraph graph = getGraph(view);
        return graph.completeSmaller(graph.getComponent(node1), graph.getComponent(node2)) == null;
    }

    PointState getEdgeState(int edge, View view) {
        return state.getEdgeState(edge, view, device);
    }

    int getNodeFeatures(int node) {
        return node == shuntNode ? state.computeNodeFeatures(node, device) : state.getNodeFeatures(node);
    }

    boolean hasTerminalIn(int station) {
        return station == station1 || station == station2;
    }
}
