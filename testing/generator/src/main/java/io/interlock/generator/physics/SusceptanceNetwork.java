package io.interlock.generator.physics;

import it.unimi.dsi.fastutil.longs.LongHeapPriorityQueue;
import java.util.Arrays;

/**
 * Buses that are joined by susceptances. It finds their angles by eliminating the bus with the fewest neighbors, each with a star-mesh
 * transformation. The last bus of each island has the angle 0, and absorbs any imbalance.
 */
final class SusceptanceNetwork {
    private static final int INITIAL_CAPACITY = 4;

    private final int[][] neighbors;
    private final double[][] susceptances;
    private final int[] degrees;

    /** While one bus is updated, 1 + the offset of each of its neighbors in its row. */
    private final int[] offsets;

    SusceptanceNetwork(int busCount) {
        neighbors = new int[busCount][INITIAL_CAPACITY];
        susceptances = new double[busCount][INITIAL_CAPACITY];
        degrees = new int[busCount];
        offsets = new int[busCount];
    }

    /** The buses must differ. */
    void addEdge(int firstBus, int secondBus, double susceptance) {
        addHalfEdge(firstBus, secondBus, susceptance);
        addHalfEdge(secondBus, firstBus, susceptance);
    }

    private void addHalfEdge(int bus, int neighbor, double susceptance) {
        for (int offset = 0; offset < degrees[bus]; offset++) {
            if (neighbors[bus][offset] == neighbor) {
                susceptances[bus][offset] += susceptance;
                return;
            }
        }
        appendNeighbor(bus, neighbor, susceptance);
    }

    /** Returns the angle of each bus. It consumes this network and {@code injections}. */
    double[] solveAngles(double[] injections) {
        int busCount = degrees.length;
        LongHeapPriorityQueue queue = new LongHeapPriorityQueue(busCount);
        for (int bus = 0; bus < busCount; bus++) {
            queue.enqueue(computeQueueKey(bus));
        }
        int[] order = new int[busCount];
        boolean[] isEliminated = new boolean[busCount];
        int eliminatedCount = 0;
        while (eliminatedCount < busCount) {
            long key = queue.dequeueLong();
            int bus = (int) key;
            if (isEliminated[bus] || key != computeQueueKey(bus)) {
                continue;
            }
            isEliminated[bus] = true;
            order[eliminatedCount++] = bus;
            double total = sumSusceptances(bus);
            for (int offset = 0; offset < degrees[bus]; offset++) {
                int neighbor = neighbors[bus][offset];
                double share = susceptances[bus][offset] / total;
                injections[neighbor] += share * injections[bus];
                int previousDegree = degrees[neighbor];
                replaceNeighbor(neighbor, bus, share);
                if (degrees[neighbor] != previousDegree) {
                    queue.enqueue(computeQueueKey(neighbor));
                }
            }
        }
        double[] angles = new double[busCount];
        for (int index = busCount - 1; index >= 0; index--) {
            int bus = order[index];
            double sum = injections[bus];
            for (int offset = 0; offset < degrees[bus]; offset++) {
                sum += susceptances[bus][offset] * angles[neighbors[bus][offset]];
            }
            angles[bus] = degrees[bus] == 0 ? 0 : sum / sumSusceptances(bus);
        }
        return angles;
    }

    private long computeQueueKey(int bus) {
        return (long) degrees[bus] << Integer.SIZE | bus;
    }

    private double sumSusceptances(int bus) {
        double total = 0;
        for (int offset = 0; offset < degrees[bus]; offset++) {
            total += susceptances[bus][offset];
        }
        return total;
    }

    /** Replaces the edge from {@code bus} to {@code eliminated} by {@code share} of each other edge of that bus. */
    private void replaceNeighbor(int bus, int eliminated, double share) {
        for (int offset = 0; offset < degrees[bus]; offset++) {
            offsets[neighbors[bus][offset]] = offset + 1;
        }
        int removedOffset = offsets[eliminated] - 1;
        for (int offset = 0; offset < degrees[eliminated]; offset++) {
            int other = neighbors[eliminated][offset];
            double susceptance = share * susceptances[eliminated][offset];
            if (offsets[other] > 0) {
                susceptances[bus][offsets[other] - 1] += susceptance;
            } else if (other != bus) {
                appendNeighbor(bus, other, susceptance);
            }
        }
        for (int offset = 0; offset < degrees[bus]; offset++) {
            offsets[neighbors[bus][offset]] = 0;
        }
        int lastOffset = --degrees[bus];
        neighbors[bus][removedOffset] = neighbors[bus][lastOffset];
        susceptances[bus][removedOffset] = susceptances[bus][lastOffset];
    }

    private void appendNeighbor(int bus, int neighbor, double susceptance) {
        if (degrees[bus] == neighbors[bus].length) {
            neighbors[bus] = Arrays.copyOf(neighbors[bus], 2 * degrees[bus]);
            susceptances[bus] = Arrays.copyOf(susceptances[bus], 2 * degrees[bus]);
        }
        neighbors[bus][degrees[bus]] = neighbor;
        susceptances[bus][degrees[bus]++] = susceptance;
    }
}
