package io.interlock.core.prover.topology;

import static io.interlock.core.kernel.network.Feature.EARTH;

import io.interlock.core.kernel.network.Facts;
import io.interlock.core.kernel.network.FeatureIndex;
import io.interlock.core.kernel.network.NetworkState;
import io.interlock.core.kernel.network.Status;
import io.interlock.core.model.Adjacency;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import it.unimi.dsi.fastutil.ints.IntList;

/** The graphs of a state, with one device in a given position and some live sensors taken as dead. */
final class OverlayGraph {
    /** The nodes whose live sensors do not count. An unknown sensor there still does. */
    final IndexSet explainedNodes;

    private final NetworkState state;
    private final GridModel model;
    private final Adjacency adjacency;
    private final FeatureIndex featureIndex;
    private int device = IdIndex.ABSENT;
    private int deviceStatus;

    OverlayGraph(NetworkState state) {
        this.state = state;
        model = state.getModel();
        adjacency = model.getAdjacency();
        featureIndex = new Facts(state).getFeatureIndex();
        explainedNodes = new IndexSet(model.getNodes().size());
    }

    int getDevice() {
        return device;
    }

    /** Returns whether that changes the overlay. */
    boolean setPosition(int newDevice, boolean isClosed) {
        int status = isClosed ? Status.ACTIVE : 0;
        boolean isChanged = newDevice != device || status != deviceStatus;
        device = newDevice;
        deviceStatus = status;
        return isChanged;
    }

    boolean hasEdge(EdgeFilter filter, int edge) {
        int kindBit = 1 << adjacency.getKindOrdinal(edge);
        return (filter.switchedKinds() & kindBit) == 0
                ? (filter.conductingKinds() & kindBit) != 0
                : isActive(adjacency.getElement(edge), filter.includesUncertain());
    }

    /** Returns whether {@code node} itself has the source, sensor or earth that {@code fact} is about. */
    boolean hasFeature(ColorFact fact, int node) {
        return (featureIndex.getFixedFeatures(node) & fact.features) != 0
                || ((featureIndex.getVariableFeatures(node) & fact.features) != 0 && hasActivePoint(fact, node))
                || (fact.features == EARTH && (state.getStatus(state.getNodeKey(node)) & EARTH) != 0);
    }

    private boolean hasActivePoint(ColorFact fact, int node) {
        boolean isExplained = fact.features != EARTH && explainedNodes.contains(node);
        IntList points = model.getShuntPoints(node);
        for (int index = 0; index < points.size(); index++) {
            int point = points.getInt(index);
            if (model.isSwitch(point) == (fact.features == EARTH)
                    && isActive(point, fact.includesUncertainPoints)
                    && !(isExplained && state.getStatus(point) == Status.ACTIVE)) {
                return true;
            }
        }
        return false;
    }

    boolean isActive(int key, boolean includesUncertain) {
        int status = key == device ? deviceStatus : state.getStatus(key);
        return includesUncertain ? status != 0 : status == Status.ACTIVE;
    }
}
