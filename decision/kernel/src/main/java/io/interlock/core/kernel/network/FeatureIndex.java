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
import io.interlock.core.model.IdIndex;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntLists;
import java.util.Arrays;

/** The {@link Feature}s that the model allows at each node and point. Immutable. */
public final class FeatureIndex {
    /** Two words for each node: its fixed and its variable features; and its first index in {@link #points}. */
    private final int[] nodeWords;

    private final int[] pointFeatures;
    private final IntArrayList points = new IntArrayList();
    private final IntList followingSourceNodes = new IntArrayList();
    private int modelFeatures;

    FeatureIndex(GridModel model) {
        int nodeCount = model.getNodes().size();
        nodeWords = new int[2 * nodeCount + 2];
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
        for (int point = 0; model.hasFollowingSources() && point < pointFeatures.length; point++) {
            pointFeatures[point] |= !model.isSwitch(point)
                    ? Feature.SENSOR
                    : model.getNode2(point) == IdIndex.ABSENT ? Feature.NONE : Feature.RECENT_MOVEMENTS;
        }
        for (int node = 0; node < nodeCount; node++) {
            indexNode(model, node);
        }
    }

    private void indexNode(GridModel model, int node) {
        nodeWords[2 * node] = (model.hasFormingSource(node) ? SOURCE : 0)
                | (model.hasFollowingSource(node) ? Feature.FOLLOWING_SOURCE : 0)
                | (model.getNodeLoads(node).isEmpty() ? 0 : LOAD)
                | (model.getNodeCustomers(node).isEmpty() ? 0 : CUSTOMER);
        points.addAll(model.getShuntPoints(node));
        Adjacency adjacency = model.getAdjacency();
        for (int edge = adjacency.getFirstEdge(node); edge < adjacency.getFirstEdge(node + 1); edge++) {
            if (adjacency.getKind(edge).isSwitch()) {
                points.add(adjacency.getElement(edge));
            } else if (adjacency.getKind(edge) != EdgeKind.EXTERNAL) {
                nodeWords[2 * node] |= BRANCH;
            }
        }
        nodeWords[2 * node + 3] = points.size();
        for (int index = 0; index < getPointCount(node); index++) {
            nodeWords[2 * node] |= pointFeatures[getPoint(node, index)];
        }
        modelFeatures |= getFixedFeatures(node) | getVariableFeatures(node);
        if (model.hasFollowingSource(node)) {
            followingSourceNodes.add(node);
        }
    }

    /** Returns the features that {@code node} has whatever the readings are. */
    public int getFixedFeatures(int node) {
        return nodeWords[2 * node] & Feature.FIXED;
    }

    /** Returns the features that the points at {@code node} can give it. */
    public int getVariableFeatures(int node) {
        return nodeWords[2 * node] & ~Feature.FIXED;
    }

    /** Returns the features that {@code point} can give its nodes. */
    public int getPointFeatures(int point) {
        return pointFeatures[point];
    }

    /** Returns the number of switches and sensors at {@code node}. */
    public int getPointCount(int node) {
        return nodeWords[2 * node + 3] - nodeWords[2 * node + 1];
    }

    public int getPoint(int node, int index) {
        return points.getInt(nodeWords[2 * node + 1] + index);
    }

    public IntList getFollowingSourceNodes() {
        return IntLists.unmodifiable(followingSourceNodes);
    }

    /** Returns the features that any node can have without a tag. */
    public int getModelFeatures() {
        return modelFeatures;
    }
}
