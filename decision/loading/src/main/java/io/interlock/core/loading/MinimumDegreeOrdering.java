package io.interlock.core.loading;

import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.PriorityQueue;

/** Tinney's second scheme, on an explicit elimination graph. EJML has no fill-reducing ordering. */
final class MinimumDegreeOrdering {
    /** Above this degree the remaining graph is nearly dense, so its order hardly matters, and the elimination takes cubic time. */
    private static final int MAX_ELIMINATED_DEGREE = 200;

    private MinimumDegreeOrdering() {}

    /** Returns the index of each vertex in the elimination order. It consumes the symmetric {@code neighbors}. */
    static int[] computeRanks(IntSet[] neighbors) {
        int[] ranks = new int[neighbors.length];
        boolean[] isEliminated = new boolean[neighbors.length];
        PriorityQueue<Long> queue = new PriorityQueue<>();
        for (int vertex = 0; vertex < neighbors.length; vertex++) {
            queue.add(createKey(neighbors, vertex));
        }
        for (int rank = 0; rank < neighbors.length; ) {
            long key = queue.remove();
            int vertex = (int) key;
            if (isEliminated[vertex] || key != createKey(neighbors, vertex)) {
                continue;
            }
            isEliminated[vertex] = true;
            ranks[vertex] = rank++;
            for (int neighbor : neighbors[vertex].toIntArray()) {
                if (neighbors[vertex].size() <= MAX_ELIMINATED_DEGREE) {
                    neighbors[neighbor].addAll(neighbors[vertex]);
                    neighbors[neighbor].remove(neighbor);
                }
                neighbors[neighbor].remove(vertex);
                queue.add(createKey(neighbors, neighbor));
            }
        }
        return ranks;
    }

    private static long createKey(IntSet[] neighbors, int vertex) {
        return ((long) neighbors[vertex].size() << Integer.SIZE) | vertex;
    }
}
