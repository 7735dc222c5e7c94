package io.interlock.benchmarks.connectivity;

import com.powsybl.na.graph.dtree.DTreeGraphConnectivity;
import io.interlock.core.model.Adjacency;
import io.interlock.core.model.EdgeKind;
import io.interlock.core.model.GridModel;
import java.util.stream.IntStream;

/** Maintained connectivity by PowSyBl's dynamic spanning trees, with its cheapest query: a comparison of roots. */
final class DTreeGraph implements TwoValuedGraph {
    private final GridModel model;
    private final DTreeGraphConnectivity<Integer, Integer> tree = new DTreeGraphConnectivity<>();
    private final Integer[] boxedIndices;

    DTreeGraph(GridModel model) {
        this.model = model;
        int nodeCount = model.getNodes().size();
        boxedIndices = IntStream.range(0, Math.max(nodeCount, model.getSwitchCount()))
                .boxed()
                .toArray(Integer[]::new);
        IntStream.range(0, nodeCount).forEach(node -> tree.addVertex(boxedIndices[node]));
        Adjacency adjacency = model.getAdjacency();
        for (int node = 0; node < nodeCount; node++) {
            for (int edge = adjacency.getFirstEdge(node); edge < adjacency.getFirstEdge(node + 1); edge++) {
                EdgeKind kind = adjacency.getKind(edge);
                if (!kind.isSwitch() && kind != EdgeKind.EXTERNAL && node < adjacency.getTarget(edge)) {
                    tree.addEdge(node, adjacency.getTarget(edge), -1 - edge);
                }
            }
        }
        // Queries require a saved context. The argument turns off the comparison with that context.
        tree.startTemporaryChanges(false);
    }

    @Override
    public void setClosed(int device, boolean closed) {
        if (closed) {
            tree.addEdge(
                    boxedIndices[model.getNode1(device)], boxedIndices[model.getNode2(device)], boxedIndices[device]);
        } else {
            tree.removeEdge(boxedIndices[device]);
        }
    }

    @Override
    public boolean isBypassed(int device, boolean closed) {
        if (closed) {
            setClosed(device, false);
        }
        boolean isConnected = tree.getConnectedComponent(boxedIndices[model.getNode1(device)])
                .contains(boxedIndices[model.getNode2(device)]);
        if (closed) {
            setClosed(device, true);
        }
        return isConnected;
    }
}
