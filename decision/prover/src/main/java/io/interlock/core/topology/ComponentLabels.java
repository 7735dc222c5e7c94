package io.interlock.core.topology;

import io.interlock.core.model.Adjacency;
import io.interlock.core.model.IdIndex;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/** The connected components of the whole certain or possible graph of one view, computed in linear time. */
public final class ComponentLabels {
    private final int[] labels;
    private final IntArrayList certainFeatures = new IntArrayList();
    private final IntArrayList possibleFeatures = new IntArrayList();

    public ComponentLabels(TopologyState state, View view, Certainty graph) {
        labels = new int[state.getModel().getNodes().size()];
        Arrays.fill(labels, IdIndex.ABSENT);
        int[] stack = new int[labels.length];
        for (int node = 0; node < labels.length; node++) {
            if (labels[node] == IdIndex.ABSENT) {
                stack[0] = node;
                labelComponent(state, view, graph, stack);
            }
        }
    }

    private void labelComponent(TopologyState state, View view, Certainty graph, int[] stack) {
        Adjacency adjacency = state.getModel().getAdjacency();
        int label = certainFeatures.size();
        int features = Features.NONE;
        int uncertainFeatures = Features.NONE;
        labels[stack[0]] = label;
        for (int depth = 1; depth > 0; ) {
            int node = stack[--depth];
            features |= state.getNodeFeatures(node);
            uncertainFeatures |= state.computePossibleFeatures(node);
            for (int edge = adjacency.getFirstEdge(node); edge < adjacency.getFirstEdge(node + 1); edge++) {
                int target = adjacency.getTarget(edge);
                if (labels[target] == IdIndex.ABSENT
                        && state.getEdgeState(edge, view, IdIndex.ABSENT).isInGraph(graph)) {
                    labels[target] = label;
                    stack[depth++] = target;
                }
            }
        }
        certainFeatures.add(features);
        possibleFeatures.add(features | uncertainFeatures);
    }

    public int getComponentCount() {
        return certainFeatures.size();
    }

    public int getLabel(int node) {
        return labels[node];
    }

    /** Returns whether the component of {@code node} has one of {@code features}, not counting uncertain shunts. */
    boolean hasFeature(int node, int features) {
        return (certainFeatures.getInt(labels[node]) & features) != 0;
    }

    /** As {@link #hasFeature}, with uncertain earthing switches and sensors counted as active. */
    boolean mayHaveFeature(int node, int features) {
        return (possibleFeatures.getInt(labels[node]) & features) != 0;
    }
}
