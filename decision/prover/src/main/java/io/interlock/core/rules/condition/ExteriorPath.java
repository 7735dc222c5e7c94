package io.interlock.core.rules.condition;

import io.interlock.core.model.IdIndex;
import io.interlock.core.topology.Overlay;
import io.interlock.core.topology.PointState;
import io.interlock.core.topology.search.Avoidance;
import io.interlock.core.topology.search.PathSearch;
import io.interlock.core.topology.search.Subgraph;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntSet;
import org.jspecify.annotations.Nullable;

/**
 * The claim that a path in the exterior of {@code subgraph} leads from {@code port} to {@code otherPort} or, if that is
 * absent, to {@code feature}, without crossing a further port.
 */
record ExteriorPath(Subgraph subgraph, Overlay overlay, int port, int otherPort, int feature) {
    IntList getPorts() {
        return otherPort == IdIndex.ABSENT ? IntList.of(port) : IntList.of(port, otherPort);
    }

    /** Returns the claim that {@code startPort} reaches {@code reachedFeature} in the same exterior. */
    ExteriorPath withFeature(int startPort, int reachedFeature) {
        return new ExteriorPath(subgraph, overlay, startPort, IdIndex.ABSENT, reachedFeature);
    }

    /** Returns the uncertain points of a shortest such path that avoids all three arguments, or null. */
    int @Nullable [] findPoints(int avoidedFeatures, IntList avoidedNodes, IntSet avoidedPoints) {
        IntList blockedNodes = new IntArrayList(avoidedNodes);
        for (int vertex : subgraph.listPorts()) {
            if (vertex != port && vertex != otherPort) {
                blockedNodes.add(subgraph.getNode(vertex));
            }
        }
        Overlay exterior = point -> subgraph.containsPoint(point) || avoidedPoints.contains(point)
                ? PointState.INACTIVE
                : overlay.getState(point);
        PathSearch search = subgraph.getGraph().getWhatIf().getPathSearch();
        search.discardPaths();
        int path = new Reachability(
                        new Frame(subgraph.getGraph(), exterior),
                        subgraph.getNode(port),
                        otherPort == IdIndex.ABSENT ? IdIndex.ABSENT : subgraph.getNode(otherPort),
                        feature,
                        new Avoidance(avoidedFeatures, IntList.of(), blockedNodes))
                .computeBound();
        return path == PathSearch.DISCONNECTED ? null : search.getPathPoints(path);
    }
}
