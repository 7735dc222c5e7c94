package io.interlock.core.prover.topology;

import io.interlock.core.kernel.logic.Frame;
import io.interlock.core.kernel.logic.Truth;
import io.interlock.core.kernel.logic.WorldSet;
import io.interlock.core.kernel.network.Facts;
import io.interlock.core.kernel.network.NetworkState;
import io.interlock.core.model.Adjacency;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.function.IntPredicate;

/** The connected components of the whole graph of one frame, computed in linear time. */
public final class ComponentLabels {
    private final int[] labels;
    private int componentCount;

    /** An edge counts if it certainly conducts in {@code frame}. */
    public ComponentLabels(NetworkState state, Frame frame) {
        this(state, frame, edge -> false);
    }

    /** No edge counts that {@code isExcludedEdge}. */
    public ComponentLabels(NetworkState state, Frame frame, IntPredicate isExcludedEdge) {
        this(
                state.getModel(),
                selectEdges(new WorldSet(new Facts(state)), frame).and(isExcludedEdge.negate()));
    }

    ComponentLabels(GridModel model, IntPredicate isEdge) {
        Adjacency adjacency = model.getAdjacency();
        labels = new int[model.getNodes().size()];
        Arrays.fill(labels, IdIndex.ABSENT);
        IntArrayList stack = new IntArrayList();
        for (int start = 0; start < labels.length; start++) {
            if (labels[start] == IdIndex.ABSENT) {
                labels[start] = componentCount++;
                stack.push(start);
            }
            while (!stack.isEmpty()) {
                int node = stack.popInt();
                for (int edge = adjacency.getFirstEdge(node); edge < adjacency.getFirstEdge(node + 1); edge++) {
                    int target = adjacency.getTarget(edge);
                    if (labels[target] == IdIndex.ABSENT && isEdge.test(edge)) {
                        labels[target] = labels[start];
                        stack.push(target);
                    }
                }
            }
        }
    }

    private static IntPredicate selectEdges(WorldSet worlds, Frame frame) {
        return edge -> worlds.getEdgeValue(frame, edge) == Truth.TRUE;
    }

    public int getComponentCount() {
        return componentCount;
    }

    public int getLabel(int node) {
        return labels[node];
    }
}
