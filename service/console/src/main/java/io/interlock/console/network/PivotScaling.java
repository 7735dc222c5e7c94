package io.interlock.console.network;

import java.util.Arrays;

/**
 * Embeds a graph in the plane so that distances approximate hop counts, by pivot multidimensional scaling: the axes are
 * the two principal components of the double-centered squared distances to a few pivot vertices.
 */
final class PivotScaling {
    private static final int MAX_PIVOT_COUNT = 50;
    private static final int POWER_ITERATION_COUNT = 60;

    private PivotScaling() {}

    /** Returns the x and the y coordinates of all vertices. The x axis has the larger extent. */
    static double[][] computeCoordinates(int[][] neighbors) {
        double[][] rows = measureSquaredDistances(neighbors);
        for (double[] row : rows) {
            double mean = Arrays.stream(row).average().orElse(0);
            Arrays.setAll(row, vertex -> row[vertex] - mean);
        }
        double[] columnSums = new double[neighbors.length];
        Arrays.stream(rows).forEach(row -> addMultiple(columnSums, row, 1));
        Arrays.stream(rows).forEach(row -> addMultiple(row, columnSums, -1.0 / rows.length));
        double[] x = findPrincipalAxis(rows, new double[neighbors.length]);
        return new double[][] {x, findPrincipalAxis(rows, x)};
    }

    /** The first pivot has the highest degree. Each further one is the reachable vertex farthest from all earlier ones. */
    private static double[][] measureSquaredDistances(int[][] neighbors) {
        double[][] rows = new double[Math.min(MAX_PIVOT_COUNT, neighbors.length)][];
        int[] pivotDistances = new int[neighbors.length];
        Arrays.fill(pivotDistances, Integer.MAX_VALUE);
        int pivot = findMaximumIndex(
                Arrays.stream(neighbors).mapToInt(list -> list.length).toArray());
        for (int index = 0; index < rows.length; index++) {
            int[] distances = countHops(neighbors, pivot);
            int unreachableDistance = distances[findMaximumIndex(distances)] + 1;
            rows[index] = Arrays.stream(distances)
                    .mapToDouble(distance -> distance < 0 ? unreachableDistance : distance)
                    .map(distance -> distance * distance)
                    .toArray();
            Arrays.setAll(pivotDistances, vertex -> Math.min(pivotDistances[vertex], distances[vertex]));
            pivot = findMaximumIndex(pivotDistances);
        }
        return rows;
    }

    /** Returns the distance of each vertex from {@code start}, or -1 if it is unreachable. */
    private static int[] countHops(int[][] neighbors, int start) {
        int[] distances = new int[neighbors.length];
        Arrays.fill(distances, -1);
        distances[start] = 0;
        int[] queue = new int[neighbors.length];
        queue[0] = start;
        for (int head = 0, tail = 1; head < tail; head++) {
            for (int neighbor : neighbors[queue[head]]) {
                if (distances[neighbor] < 0) {
                    distances[neighbor] = distances[queue[head]] + 1;
                    queue[tail++] = neighbor;
                }
            }
        }
        return distances;
    }

    /** Returns the dominant right singular vector of {@code rows} that is orthogonal to {@code excludedAxis}. */
    private static double[] findPrincipalAxis(double[][] rows, double[] excludedAxis) {
        double[] axis = new double[excludedAxis.length];
        for (int index = 0; index < rows.length; index++) {
            addMultiple(axis, rows[index], 1.0 / (index + 1));
        }
        for (int iteration = 0; iteration < POWER_ITERATION_COUNT; iteration++) {
            double[] product = new double[axis.length];
            for (double[] row : rows) {
                addMultiple(product, row, computeDotProduct(row, axis));
            }
            addMultiple(product, excludedAxis, -computeDotProduct(product, excludedAxis));
            double norm = Math.sqrt(computeDotProduct(product, product));
            Arrays.setAll(axis, vertex -> norm == 0 ? 0 : product[vertex] / norm);
        }
        return axis;
    }

    private static void addMultiple(double[] target, double[] addend, double factor) {
        Arrays.setAll(target, index -> target[index] + factor * addend[index]);
    }

    private static double computeDotProduct(double[] first, double[] second) {
        double sum = 0;
        for (int index = 0; index < first.length; index++) {
            sum += first[index] * second[index];
        }
        return sum;
    }

    private static int findMaximumIndex(int[] values) {
        int maximumIndex = 0;
        for (int index = 1; index < values.length; index++) {
            maximumIndex = values[index] > values[maximumIndex] ? index : maximumIndex;
        }
        return maximumIndex;
    }
}
