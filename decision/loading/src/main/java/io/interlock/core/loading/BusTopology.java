package io.interlock.core.loading;

import static io.interlock.core.model.IdIndex.ABSENT;

import io.interlock.core.loading.Factorization.Border;
import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.ints.Int2DoubleMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMaps;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.ejml.data.DMatrixRMaj;
import org.ejml.dense.row.CommonOps_DDRM;

/**
 * A partition of each yard, as a {@link Factorization} and the yards that differ from it. Immutable. Each split or merge of a bus
 * borders the factorized matrix by one row and column, so a solution needs only the dense Schur complement of those.
 */
final class BusTopology {
    /** Beyond this rank or number of yards, a new factorization costs less than a few more solutions. */
    private static final int MAX_RANK = 128;

    private static final int MAX_CHANGED_YARD_COUNT = 256;

    final FlowNetwork network;
    final int rank;
    private final Factorization base;
    private final Int2ObjectMap<YardBuses> changedYards;

    BusTopology(FlowNetwork network, YardBuses[] yardBuses) {
        this(new Factorization(network, yardBuses), Int2ObjectMaps.emptyMap(), 0);
    }

    private BusTopology(Factorization base, Int2ObjectMap<YardBuses> changedYards, int rank) {
        network = base.network;
        this.base = base;
        this.changedYards = changedYards;
        this.rank = rank;
    }

    YardBuses getBuses(int yard) {
        YardBuses partition = changedYards.get(yard);
        return partition == null ? base.yardBuses[yard] : partition;
    }

    /** Returns this topology with {@code partitions}, and a new factorization if the rank would otherwise exceed its limit. */
    BusTopology replaceYards(Collection<YardBuses> partitions) {
        if (partitions.isEmpty()) {
            return this;
        }
        Int2ObjectMap<YardBuses> yards = new Int2ObjectOpenHashMap<>(changedYards);
        int newRank = rank;
        for (YardBuses partition : partitions) {
            YardBuses previous = partition.equals(base.yardBuses[partition.yard])
                    ? yards.remove(partition.yard)
                    : yards.put(partition.yard, partition);
            newRank += base.countBorders(partition) - (previous == null ? 0 : base.countBorders(previous));
        }
        BusTopology topology = new BusTopology(base, yards, newRank);
        return newRank > MAX_RANK || yards.size() > MAX_CHANGED_YARD_COUNT ? topology.factorizeAgain() : topology;
    }

    BusTopology factorizeAgain() {
        YardBuses[] yardBuses = base.yardBuses.clone();
        changedYards.values().forEach(partition -> yardBuses[partition.yard] = partition);
        return new BusTopology(network, yardBuses);
    }

    /** Returns the angles for the MW of {@code injections}, by terminal. */
    TerminalAngles solveAngles(Int2DoubleMap injections) {
        return solveAngles(injections.keySet().toIntArray(), injections.values().toDoubleArray());
    }

    /** Returns the angles for {@code injections[index]} MW at {@code terminals[index]}. */
    TerminalAngles solveAngles(int[] terminals, double[] injections) {
        if (rank == 0 || terminals.length == 0) {
            return new TerminalAngles(base, base.solveAngles(terminals, injections));
        }
        List<Border> borders = new ArrayList<>(rank);
        changedYards.values().forEach(partition -> borders.addAll(base.getBorders(partition)));
        Int2IntOpenHashMap cellBorders = new Int2IntOpenHashMap();
        cellBorders.defaultReturnValue(ABSENT);
        DMatrixRMaj rightSide = new DMatrixRMaj(rank, 1);
        for (int row = 0; row < rank; row++) {
            // The matrix is symmetric, so a border's response stands for a solution of the injections.
            rightSide.set(
                    row,
                    -multiplyVectors(terminals, injections, borders.get(row).response()));
            for (int terminal : borders.get(row).cell()) {
                cellBorders.put(terminal, row);
            }
        }
        for (int index = 0; index < terminals.length; index++) {
            int row = cellBorders.get(terminals[index]);
            if (row != ABSENT) {
                rightSide.plus(row, injections[index]);
            }
        }
        DMatrixRMaj solution = new DMatrixRMaj(rank, 1);
        if (!CommonOps_DDRM.solve(computeComplement(borders, cellBorders), rightSide, solution)
                || !Double.isFinite(CommonOps_DDRM.elementSum(solution))) {
            return factorizeAgain().solveAngles(terminals, injections);
        }
        IntArrayList allTerminals = new IntArrayList(terminals);
        DoubleArrayList allInjections = new DoubleArrayList(injections);
        for (int row = 0; row < rank; row++) {
            allTerminals.addElements(allTerminals.size(), borders.get(row).terminals());
            for (double weight : borders.get(row).weights()) {
                allInjections.add(-solution.get(row) * weight);
            }
        }
        TerminalAngles angles =
                new TerminalAngles(base, base.solveAngles(allTerminals.toIntArray(), allInjections.toDoubleArray()));
        cellBorders
                .int2IntEntrySet()
                .forEach(entry -> angles.addOffset(entry.getIntKey(), solution.get(entry.getIntValue())));
        return angles;
    }

    private DMatrixRMaj computeComplement(List<Border> borders, Int2IntOpenHashMap cellBorders) {
        DMatrixRMaj complement = new DMatrixRMaj(rank, rank);
        for (int row = 0; row < rank; row++) {
            Border border = borders.get(row);
            for (int other = 0; other <= row; other++) {
                Border otherBorder = borders.get(other);
                double product = multiplyVectors(otherBorder.terminals(), otherBorder.weights(), border.response());
                complement.add(row, other, -product);
                complement.add(other, row, other == row ? 0 : -product);
            }
            for (int index = 0; index < border.terminals().length; index++) {
                int column = cellBorders.get(border.terminals()[index]);
                if (column != ABSENT) {
                    complement.add(row, column, border.weights()[index]);
                    if (border.cell().length == 0) {
                        int transposedRow = column;
                        int transposedColumn = row;
                        complement.add(transposedRow, transposedColumn, border.weights()[index]);
                    }
                }
            }
        }
        return complement;
    }

    private double multiplyVectors(int[] terminals, double[] weights, double[] busAngles) {
        double sum = 0;
        for (int index = 0; index < terminals.length; index++) {
            sum += weights[index] * busAngles[base.terminalBuses[terminals[index]]];
        }
        return sum;
    }
}
