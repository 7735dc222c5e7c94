package io.interlock.console.network;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Gives each vertex of a graph its own cell of a lattice. Coordinates are in cell widths. */
final class LatticePlacement {
    private static final double CELLS_PER_VERTEX = 1.35;
    private static final double ASPECT_RATIO = 1.3;

    /** The range of a cell's offset from the lattice, which keeps edges from running through collinear vertices. */
    private static final double JITTER = 0.4;

    private static final int SWEEP_COUNT = 500;
    private static final int MAX_MOVE_CELLS = 4;
    private static final double INITIAL_THRESHOLD = 7;
    private static final int EMPTY = -1;

    final int columnCount;
    final int rowCount;
    private final SplittableRandom random = new SplittableRandom(1);
    private final int[][] neighbors;
    private final int[] cellByVertex;
    private final int[] vertexByCell;
    private final double[] cellX;
    private final double[] cellY;

    /** Spreads the vertices evenly, in the order of their x and y {@code coordinates}. */
    LatticePlacement(int[][] neighbors, double[][] coordinates) {
        this.neighbors = neighbors;
        rowCount = (int) Math.ceil(Math.sqrt(neighbors.length * CELLS_PER_VERTEX / ASPECT_RATIO));
        columnCount = (int) Math.ceil(rowCount * ASPECT_RATIO);
        cellByVertex = new int[neighbors.length];
        vertexByCell = new int[rowCount * columnCount];
        Arrays.fill(vertexByCell, EMPTY);
        cellX = new double[vertexByCell.length];
        cellY = new double[vertexByCell.length];
        Arrays.setAll(cellX, cell -> addJitter(cell % columnCount));
        Arrays.setAll(cellY, cell -> addJitter(cell / columnCount));
        List<Integer> vertices =
                new ArrayList<>(IntStream.range(0, neighbors.length).boxed().toList());
        distributeVertices(vertices, coordinates, 0, columnCount, rowCount);
    }

    double getX(int vertex) {
        return cellX[cellByVertex[vertex]];
    }

    double getY(int vertex) {
        return cellY[cellByVertex[vertex]];
    }

    /** Swaps nearby cells by threshold accepting: a swap may raise the cost by a threshold that falls to zero. */
    void shortenEdges() {
        for (int sweep = SWEEP_COUNT - 1; sweep >= 0; sweep--) {
            double threshold = INITIAL_THRESHOLD * sweep / SWEEP_COUNT;
            int range = 1 + MAX_MOVE_CELLS * sweep / SWEEP_COUNT;
            for (int cell : cellByVertex) {
                int column = Math.clamp(cell % columnCount + random.nextLong(-range, range + 1), 0, columnCount - 1);
                int row = Math.clamp(cell / columnCount + random.nextLong(-range, range + 1), 0, rowCount - 1);
                int target = row * columnCount + column;
                double oldCost = computeCost(cell) + computeCost(target);
                swapCells(cell, target);
                if (computeCost(cell) + computeCost(target) > oldCost + threshold) {
                    swapCells(cell, target);
                }
            }
        }
    }

    private double addJitter(int latticeIndex) {
        return latticeIndex + 0.5 + random.nextDouble(-JITTER / 2, JITTER / 2);
    }

    /** Halves the longer side of the rectangle at {@code firstCell}, and divides {@code vertices} in proportion. */
    private void distributeVertices(
            List<Integer> vertices, double[][] coordinates, int firstCell, int width, int height) {
        if (vertices.size() <= 1) {
            vertices.forEach(vertex -> assignCell(firstCell, vertex));
            return;
        }
        double[] axis = coordinates[width >= height ? 0 : 1];
        vertices.sort(Comparator.comparingDouble(vertex -> axis[vertex]));
        int length = Math.max(width, height);
        int half = length / 2;
        List<Integer> first = vertices.subList(0, (int) Math.round((double) vertices.size() * half / length));
        List<Integer> second = vertices.subList(first.size(), vertices.size());
        if (width >= height) {
            distributeVertices(new ArrayList<>(first), coordinates, firstCell, half, height);
            distributeVertices(new ArrayList<>(second), coordinates, firstCell + half, width - half, height);
        } else {
            distributeVertices(new ArrayList<>(first), coordinates, firstCell, width, half);
            distributeVertices(
                    new ArrayList<>(second), coordinates, firstCell + half * columnCount, width, height - half);
        }
    }

    /** Sums the edge lengths to the power of 1.5, so that one long edge costs more than two of half its length. */
    private double computeCost(int cell) {
        double cost = 0;
        if (vertexByCell[cell] != EMPTY) {
            for (int neighbor : neighbors[vertexByCell[cell]]) {
                double dx = cellX[cell] - getX(neighbor);
                double dy = cellY[cell] - getY(neighbor);
                double length = Math.sqrt(dx * dx + dy * dy);
                cost += length * Math.sqrt(length);
            }
        }
        return cost;
    }

    private void swapCells(int first, int second) {
        int firstVertex = vertexByCell[first];
        assignCell(first, vertexByCell[second]);
        assignCell(second, firstVertex);
    }

    private void assignCell(int cell, int vertex) {
        vertexByCell[cell] = vertex;
        if (vertex != EMPTY) {
            cellByVertex[vertex] = cell;
        }
    }
}
