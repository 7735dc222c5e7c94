package io.interlock.core.prover;

import io.interlock.core.model.Adjacency;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.Position;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/** Facts about the model that shorten searches, whatever the readings are. Immutable. */
public final class SearchGuide {
    /** The number of edges from each node to a source, with all switches in their normal positions. */
    private final int[] distances;

    public SearchGuide(GridModel model) {
        distances = new int[model.getNodes().size()];
        computeDistances(model);
    }

    public boolean isCloserToSource(int node, int otherNode) {
        return distances[node] < distances[otherNode];
    }

    private void computeDistances(GridModel model) {
        Arrays.fill(distances, Integer.MAX_VALUE);
        IntArrayList queue = IntArrayList.toList(model.getDefinition().sources().stream()
                .mapToInt(source -> model.getNodes().findIndex(source.node())));
        queue.forEach(node -> distances[node] = 0);
        Adjacency adjacency = model.getAdjacency();
        for (int head = 0; head < queue.size(); head++) {
            int node = queue.getInt(head);
            for (int edge = adjacency.getFirstEdge(node); edge < adjacency.getFirstEdge(node + 1); edge++) {
                int target = adjacency.getTarget(edge);
                if (distances[target] == Integer.MAX_VALUE
                        && (!adjacency.getKind(edge).isSwitch()
                                || model.getSwitch(adjacency.getElement(edge)).normalPosition() == Position.CLOSED)) {
                    distances[target] = distances[node] + 1;
                    queue.add(target);
                }
            }
        }
    }
}
