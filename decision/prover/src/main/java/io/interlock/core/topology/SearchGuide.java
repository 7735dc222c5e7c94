package io.interlock.core.topology;

import io.interlock.core.model.Adjacency;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.Position;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/** Facts about the model that shorten searches, whatever the readings are. Immutable. */
public final class SearchGuide {
    /** The number of edges from each node to a source, with all switches in their normal positions. */
    private final int[] distances;
    /** The directed edges that lead into a tree without a source, such as a feeder. */
    private final boolean[] deadEndEdges;

    SearchGuide(GridModel model) {
        distances = new int[model.getNodes().size()];
        deadEndEdges = new boolean[model.getAdjacency().getFirstEdge(distances.length)];
        computeDistances(model);
        markDeadEnds(model.getAdjacency());
    }

    public boolean isCloserToSource(int node, int otherNode) {
        return distances[node] < distances[otherNode];
    }

    /** Returns true only if no cycle and no path to a source uses the directed {@code edge}. */
    public boolean leadsToDeadEnd(int edge) {
        return deadEndEdges[edge];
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

    /** Removes leaves without a source until none is left. */
    private void markDeadEnds(Adjacency adjacency) {
        int[] degrees = new int[distances.length];
        // The XOR of the remaining edges into each node, which for a leaf is its only edge.
        int[] incomingEdges = new int[distances.length];
        for (int edge = 0; edge < deadEndEdges.length; edge++) {
            degrees[adjacency.getTarget(edge)]++;
            incomingEdges[adjacency.getTarget(edge)] ^= edge;
        }
        for (int start = 0; start < degrees.length; start++) {
            for (int leaf = start; degrees[leaf] == 1 && distances[leaf] > 0; ) {
                int outgoingEdge = adjacency.getFirstEdge(leaf);
                while (deadEndEdges[outgoingEdge]) {
                    outgoingEdge++;
                }
                deadEndEdges[incomingEdges[leaf]] = true;
                degrees[leaf] = 0;
                leaf = adjacency.getTarget(outgoingEdge);
                degrees[leaf]--;
                incomingEdges[leaf] ^= outgoingEdge;
            }
        }
    }
}
