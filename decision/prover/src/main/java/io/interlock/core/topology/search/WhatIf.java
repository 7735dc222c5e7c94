package io.interlock.core.topology.search;

import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.topology.PointState;
import io.interlock.core.topology.TopologyState;
import io.interlock.core.topology.View;
import java.util.EnumMap;
import java.util.Map;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A topology state in which the commanded device counts as uncertain, so that an overlay can give it either position.
 * It holds the search results of one check, and is valid until the state changes or another instance searches it.
 */
public final class WhatIf {
    private static final int VIEW_COUNT = View.values().length;

    private final TopologyState state;
    private final int device;
    private final @Nullable ContractedGraph[] graphs = new ContractedGraph[VIEW_COUNT];
    private final Map<View, UnsuppliedAreas> areasByView = new EnumMap<>(View.class);
    private final PathSearch pathSearch;

    /** {@code device} is {@link IdIndex#ABSENT} if no modeled device moves. */
    public WhatIf(TopologyState state, int device) {
        this.state = state;
        this.device = device;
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
            graph = new ContractedGraph(this, view);
            graphs[view.ordinal()] = graph;
        }
        return graph;
    }

    public UnsuppliedAreas.Area getUnsuppliedArea(View view, int node) {
        return areasByView
                .computeIfAbsent(view, key -> new UnsuppliedAreas(getGraph(key)))
                .getArea(node);
    }

    public boolean isUncertain(int point) {
        return point == device || state.getPointState(point) == PointState.UNCERTAIN;
    }

    /** Returns whether two nodes are connected in {@code view} in every world, without the commanded device. */
    public boolean areCertainlyConnected(View view, int node1, int node2) {
        // These views only add edges to the conducting graph, which a check explores anyway.
        if ((view == View.SYNCHRONOUS || view == View.ISOLATION)
                && areCertainlyConnected(View.CONDUCTING, node1, node2)) {
            return true;
        }
        ContractedGraph graph = getGraph(view);
        return graph.completeSmaller(graph.getComponent(node1), graph.getComponent(node2)) == null;
    }

    PointState getEdgeState(int edge, View view) {
        return state.getEdgeState(edge, view, device);
    }

    int getNodeFeatures(int node) {
        return state.getNodeFeatures(node, device);
    }

    int getDevice() {
        return device;
    }

    void forEachUncertainPoint(IntConsumer action) {
        state.forEachUncertainPoint(action);
        if (device != IdIndex.ABSENT && state.getPointState(device) != PointState.UNCERTAIN) {
            action.accept(device);
        }
    }
}
