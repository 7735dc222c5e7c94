package io.interlock.core.loading;

import static io.interlock.core.model.IdIndex.ABSENT;

import it.unimi.dsi.fastutil.ints.Int2DoubleOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.ejml.data.DMatrixSparseCSC;
import org.ejml.sparse.csc.decomposition.lu.LuUpLooking_DSCC;
import org.ejml.sparse.csc.misc.TriangularSolver_DSCC;

/**
 * The factors of the susceptance matrix for one partition of each yard. Thread-safe. It uses LU, not Cholesky, because series
 * capacitors and the legs of three-winding transformers can have negative reactances.
 */
final class Factorization {
    private static final int MAX_CACHED_YARD_COUNT = 128;

    final FlowNetwork network;
    final YardBuses[] yardBuses;
    final int[] terminalBuses;
    final int busCount;

    /** The buses at both ends of each element of {@link FlowNetwork#edges}. */
    final int[] edgeBuses;

    private final DMatrixSparseCSC lower;
    private final DMatrixSparseCSC upper;
    private final int[] pivots;
    private final Map<YardBuses, List<Border>> bordersByPartition = new ConcurrentHashMap<>();

    /**
     * A further row and column of the matrix. It either gives the terminals of {@code cell} an angle of their own or, if that is
     * empty, makes the angles of two terminals equal.
     *
     * @param weights the row's coefficients of the angles of {@code terminals}
     * @param response the solution for that row as the right-hand side
     */
    record Border(int[] cell, int[] terminals, double[] weights, double[] response) {}

    Factorization(FlowNetwork network, YardBuses[] yardBuses) {
        this.network = network;
        this.yardBuses = yardBuses;
        terminalBuses = new int[network.terminalCount];
        int count = 0;
        for (YardBuses partition : yardBuses) {
            for (int index = 0; index < partition.buses.length; index++) {
                terminalBuses[network.firstTerminals[partition.yard] + index] = count + partition.buses[index];
            }
            count += partition.busCount;
        }
        busCount = count;
        edgeBuses = new int[2 * network.edges.length];
        for (int index = 0; index < network.edges.length; index++) {
            edgeBuses[2 * index] = terminalBuses[network.edges[index]];
            edgeBuses[2 * index + 1] = terminalBuses[network.partners[network.edges[index]]];
        }
        LuUpLooking_DSCC decomposition = new LuUpLooking_DSCC(null);
        if (!decomposition.decompose(assembleMatrix())) {
            throw new IllegalStateException(
                    "the susceptance matrix of " + busCount + " buses is singular in spite of its shunts");
        }
        lower = decomposition.getL();
        upper = decomposition.getU();
        pivots = decomposition.getPinv();
    }

    /** The decomposition needs no order within a column. */
    private DMatrixSparseCSC assembleMatrix() {
        DMatrixSparseCSC matrix = new DMatrixSparseCSC(busCount, busCount, busCount + network.terminalCount);
        int[] rowSlots = new int[busCount];
        Arrays.fill(rowSlots, ABSENT);
        int column = 0;
        for (YardBuses partition : yardBuses) {
            int first = network.firstTerminals[partition.yard];
            for (int bus = 0; bus < partition.busCount; bus++, column++) {
                for (int terminal = first; terminal < first + partition.buses.length; terminal++) {
                    if (terminalBuses[terminal] == column) {
                        addEntry(matrix, rowSlots, column, column, network.shunts[terminal]);
                        int partner = network.partners[terminal];
                        if (partner != ABSENT && terminalBuses[partner] != column) {
                            addEntry(matrix, rowSlots, column, column, network.susceptances[terminal]);
                            addEntry(matrix, rowSlots, terminalBuses[partner], column, -network.susceptances[terminal]);
                        }
                    }
                }
                matrix.col_idx[column + 1] = matrix.nz_length;
            }
        }
        return matrix;
    }

    private static void addEntry(DMatrixSparseCSC matrix, int[] rowSlots, int row, int column, double value) {
        if (rowSlots[row] < matrix.col_idx[column]) {
            rowSlots[row] = matrix.nz_length++;
            matrix.nz_rows[rowSlots[row]] = row;
        }
        matrix.nz_values[rowSlots[row]] += value;
    }

    /** Returns the angle of each bus for {@code injections[index]} MW at {@code terminals[index]}. */
    double[] solveAngles(int[] terminals, double[] injections) {
        double[] angles = new double[busCount];
        for (int index = 0; index < terminals.length; index++) {
            angles[pivots[terminalBuses[terminals[index]]]] += injections[index];
        }
        if (terminals.length == 0) {
            return angles;
        }
        solveLower(angles);
        TriangularSolver_DSCC.solveU(upper, angles);
        return angles;
    }

    /** As {@link TriangularSolver_DSCC#solveL}, but it skips zeros, of which most right-hand sides consist. The diagonal is 1. */
    private void solveLower(double[] values) {
        for (int column = 0; column < busCount; column++) {
            double value = values[column];
            for (int slot = value == 0 ? Integer.MAX_VALUE : lower.col_idx[column] + 1;
                    slot < lower.col_idx[column + 1];
                    slot++) {
                values[lower.nz_rows[slot]] -= lower.nz_values[slot] * value;
            }
        }
    }

    /** Returns the number of borders for {@code partition}, without solving for them. */
    int countBorders(YardBuses partition) {
        return 2 * listCells(partition).size() - partition.busCount - yardBuses[partition.yard].busCount;
    }

    /** Returns the borders that turn the factorized partition of a yard into {@code partition}. */
    List<Border> getBorders(YardBuses partition) {
        List<Border> borders = bordersByPartition.get(partition);
        if (borders == null) {
            borders = computeBorders(partition);
            if (bordersByPartition.size() >= MAX_CACHED_YARD_COUNT) {
                bordersByPartition.clear();
            }
            bordersByPartition.put(partition, borders);
        }
        return borders;
    }

    private List<Border> computeBorders(YardBuses partition) {
        YardBuses original = yardBuses[partition.yard];
        int first = network.firstTerminals[partition.yard];
        boolean[] hasCell = new boolean[original.busCount];
        int[] anchors = new int[partition.busCount];
        Arrays.fill(anchors, ABSENT);
        List<Border> borders = new ArrayList<>();
        for (IntArrayList cell : listCells(partition)) {
            int terminal = cell.getInt(0);
            if (hasCell[original.buses[terminal - first]]) {
                borders.add(createSplit(cell.toIntArray()));
            }
            hasCell[original.buses[terminal - first]] = true;
            int bus = partition.buses[terminal - first];
            if (anchors[bus] == ABSENT) {
                anchors[bus] = terminal;
            } else {
                borders.add(createBorder(new int[0], new int[] {anchors[bus], terminal}, new double[] {1, -1}));
            }
        }
        return List.copyOf(borders);
    }

    /** Returns the sets of terminals that share a bus both in {@code partition} and in the factorized one. */
    private List<IntArrayList> listCells(YardBuses partition) {
        int[] originalBuses = yardBuses[partition.yard].buses;
        int first = network.firstTerminals[partition.yard];
        List<IntArrayList> cells = new ArrayList<>();
        for (int index = 0; index < originalBuses.length; index++) {
            int cell = 0;
            while (cell < cells.size()
                    && (originalBuses[cells.get(cell).getInt(0) - first] != originalBuses[index]
                            || partition.buses[cells.get(cell).getInt(0) - first] != partition.buses[index])) {
                cell++;
            }
            if (cell == cells.size()) {
                cells.add(new IntArrayList());
            }
            cells.get(cell).add(first + index);
        }
        return cells;
    }

    private Border createSplit(int[] cell) {
        Int2DoubleOpenHashMap row = new Int2DoubleOpenHashMap();
        for (int terminal : cell) {
            row.addTo(terminal, network.shunts[terminal]);
            int partner = network.partners[terminal];
            if (partner != ABSENT && Arrays.binarySearch(cell, partner) < 0) {
                row.addTo(terminal, network.susceptances[terminal]);
                row.addTo(partner, -network.susceptances[terminal]);
            }
        }
        return createBorder(cell, row.keySet().toIntArray(), row.values().toDoubleArray());
    }

    private Border createBorder(int[] cell, int[] terminals, double[] weights) {
        return new Border(cell, terminals, weights, solveAngles(terminals, weights));
    }
}
