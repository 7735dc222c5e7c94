package io.interlock.core.kernel.network;

import static io.interlock.core.kernel.network.Feature.BRANCH;
import static io.interlock.core.kernel.network.Feature.CUSTOMER;
import static io.interlock.core.kernel.network.Feature.EARTH;
import static io.interlock.core.kernel.network.Feature.LIVE_SENSOR;
import static io.interlock.core.kernel.network.Feature.LOAD;
import static io.interlock.core.kernel.network.Feature.REPORTED_EARTH;
import static io.interlock.core.kernel.network.Feature.REPORTED_LIVE_SENSOR;
import static io.interlock.core.kernel.network.Feature.SOURCE;
import static io.interlock.core.kernel.network.Feature.TRAVELING_DISCONNECTOR;
import static io.interlock.core.kernel.network.Feature.UNKNOWN_DISCONNECTOR;

import io.interlock.core.model.Adjacency;
import io.interlock.core.model.EdgeKind;
import io.interlock.core.model.GridModel;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;

/** The {@link Feature}s that the model allows at each node and point. Immutable. */
public final class FeatureIndex {
    private final int[] fixedFeatures;
    private final int[] variableFeatures;
    private final int[] pointFeatures;
    private final int[][] nodePoints;
    private int modelFeatures;

    FeatureIndex(GridModel model) {
        int nodeCount = model.getNodes().size();
        fixedFeatures = new int[nodeCount];
        variableFeatures = new int[nodeCount];
        nodePoints = new int[nodeCount][];
        pointFeatures = new int[model.getPoints().size()];
        Arrays.setAll(
                pointFeatures,
                point -> !model.isSwitch(point)
                        ? LIVE_SENSOR | REPORTED_LIVE_SENSOR
                        : switch (model.getSwitchKind(point)) {
                            case EARTHING_SWITCH -> EARTH | REPORTED_EARTH;
                            case DISCONNECTOR -> UNKNOWN_DISCONNECTOR | TRAVELING_DISCONNECTOR;
                            case BREAKER, LOAD_BREAK_SWITCH -> Feature.NONE;
                        });
        for (int node = 0; node < nodeCount; node++) {
            indexNode(model, node);
        }
    }

    private void indexNode(GridModel model, int node) {
        fixedFeatures[node] = (model.getNodeSources(node).isEmpty() ? 0 : SOURCE)
                | (model.getNodeLoads(node).isEmpty() ? 0 : LOAD)
                | (model.getNodeCustomers(node).isEmpty() ? 0 : CUSTOMER);
        IntList points = new IntArrayList(model.getShuntPoints(node));
        Adjacency adjacency = model.getAdjacency();
        for (int edge = adjacency.getFirstEdge(node); edge < adjacency.getFirstEdge(node + 1); edge++) {
            if (adjacency.getKind(edge).isSwitch()) {
                points.add(adjacency.getElement(edge));
            } else if (adjacency.getKind(edge) != EdgeKind.EXTERNAL) {
                fixedFeatures[node] |= BRANCH;
            }
        }
        nodePoints[node] = points.toIntArray();
        points.forEach(point -> variableFeatures[node] |= pointFeatures[point]);
        modelFeatures |= fixedFeatures[node] | variableFeatures[node];
    }

    /** Returns the features that {@code node} has whatever the readings are. */
    public int getFixedFeatures(int node) {
        return fixedFeatures[node];
    }

    /** Returns the features that the points at {@code node} can give it. */
    public int getVariableFeatures(int node) {
        return variableFeatures[node];
    }

    /** Returns the features that {@code point} can give its nodes. */
    public int getPointFeatures(int point) {
        return pointFeatures[point];
    }

    /** Returns the number of switches and sensors at {@code node}. */
    public int getPointCount(int node) {
        return nodePoints[node].length;
    }

    public int getPoint(int node, int index) {
        return nodePoints[node][index];
    }

    /** Returns the features that any node can have without a tag. */
    public int getModelFeatures() {
        return modelFeatures;
    }
}
