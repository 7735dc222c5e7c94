package io.interlock.benchmarks.connectivity;

import io.interlock.core.model.GridModel;
import io.interlock.core.model.InseparableNodes;
import it.unimi.dsi.fastutil.ints.IntCollection;
import it.unimi.dsi.fastutil.ints.IntList;

/** Maintained connectivity: a component label for each node. Each merge or split relabels the smaller side. */
final class LabeledGraph implements TwoValuedGraph {
    private final GridModel model;
    private final SearchedGraph graph;
    private final int[] labels;
    private int lastLabel;

    LabeledGraph(GridModel model) {
        this.model = model;
        graph = new SearchedGraph(model);
        labels = new int[model.getNodes().size()];

        for (int node = 0; node < labels.length; node++) {
            if (labels[node] == 0) {
                relabelNodes(InseparableNodes.findAround(model, node), ++lastLabel);
            }
        }
    }

    @Override
    public void setClosed(int device, boolean closed) {
        int node1 = model.getNode1(device);
        int node2 = model.getNode2(device);
        graph.setClosed(device, false);
        if (!closed) {
            relabelNodes(graph.findSmallerSide(node1, node2), ++lastLabel);
        } else if (labels[node1] != labels[node2]) {
            IntList smaller = graph.findSmallerSide(node1, node2);
            relabelNodes(smaller, labels[smaller.getInt(0) == node1 ? node2 : node1]);
        }
        graph.setClosed(device, closed);
    }

    /** Labels cannot tell whether a closed switch is a bridge, so that question still needs a search. */
    @Override
    public boolean isBypassed(int device, boolean closed) {
        return closed
                ? graph.isBypassed(device, true)
                : labels[model.getNode1(device)] == labels[model.getNode2(device)];
    }

    private void relabelNodes(IntCollection nodes, int label) {
        nodes.forEach(node -> labels[node] = label);
    }
}
