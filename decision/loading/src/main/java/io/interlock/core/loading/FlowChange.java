package io.interlock.core.loading;

import static io.interlock.core.model.IdIndex.ABSENT;

import it.unimi.dsi.fastutil.ints.Int2DoubleMap;
import it.unimi.dsi.fastutil.ints.Int2DoubleOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.BitSet;
import java.util.Collection;
import java.util.function.IntToDoubleFunction;

/**
 * What new partitions of some yards, and further loads, do to {@link PresentFlows}. Only the change is computed, so losses, phase
 * shifters and errors of the model stay in the measured part. A split injects the flow that crossed it, and a merge removes the
 * angle across it. Not thread-safe.
 */
final class FlowChange {
    final PresentFlows present;
    final BusTopology topology;
    final BitSet lostTerminals = new BitSet();
    final BitSet gainedTerminals = new BitSet();

    /** Whether the merges involve more than one bus that has a supply. */
    final boolean closesLoop;

    private final FlowNetwork network;
    private final Int2DoubleOpenHashMap injectionsMw = new Int2DoubleOpenHashMap();
    private final Int2DoubleOpenHashMap loadChangesMw = new Int2DoubleOpenHashMap();
    private final TerminalAngles angles;

    /**
     * Solves the change.
     *
     * @param pickUpsMw by terminal, the power that a load draws once it gains a supply
     * @param furtherLoadsMw by terminal, further power that leaves its bus
     */
    FlowChange(
            PresentFlows present,
            Collection<YardBuses> partitions,
            IntToDoubleFunction pickUpsMw,
            Int2DoubleMap furtherLoadsMw) {
        this.present = present;
        network = present.network;
        topology = present.topology.replaceYards(partitions);
        BusSupply supply = new BusSupply(topology, /* takesUnknownAsOpen= */ false);
        findSupplyChanges(partitions, supply);
        gainedTerminals.stream()
                .filter(terminal -> network.partners[terminal] == ABSENT)
                .forEach(terminal -> addLoad(terminal, pickUpsMw.applyAsDouble(terminal)));
        furtherLoadsMw.int2DoubleEntrySet().stream()
                .filter(entry -> supply.isSupplied(entry.getIntKey()))
                .forEach(entry -> addLoad(entry.getIntKey(), entry.getDoubleValue()));
        IntList mergedTerminals = new IntArrayList();
        int mergedBusCount = 0;
        for (YardBuses partition : partitions) {
            YardBuses previous = present.topology.getBuses(partition.yard);
            for (int bus = 0; bus < previous.busCount; bus++) {
                if (countOtherBuses(previous, bus, partition, false) > 1) {
                    injectSplitFlows(previous.listTerminals(network, bus));
                }
            }
            for (int bus = 0; bus < partition.busCount; bus++) {
                if (countOtherBuses(partition, bus, previous, false) > 1) {
                    mergedBusCount += countOtherBuses(partition, bus, previous, true);
                    mergedTerminals.addAll(partition.listTerminals(network, bus));
                }
            }
        }
        // A pick-up closes no loop, so it needs no angles.
        closesLoop = mergedBusCount > 1;
        Int2DoubleMap offsets = closesLoop ? injectAngleOffsets(mergedTerminals) : new Int2DoubleOpenHashMap();
        injectionsMw.keySet().removeIf(terminal -> lostTerminals.get(terminal));
        angles = topology.solveAngles(injectionsMw);
        offsets.int2DoubleEntrySet().forEach(entry -> angles.addOffset(entry.getIntKey(), entry.getDoubleValue()));
    }

    /** Returns the change of the MW from the node into the equipment at {@code terminal}. */
    double getChangeMw(int terminal) {
        if (lostTerminals.get(terminal)) {
            return -present.getFlowMw(terminal);
        } else if (network.partners[terminal] != ABSENT) {
            return angles.getEdgeFlowMw(network, terminal);
        }
        return loadChangesMw.get(terminal)
                + (network.capacitiesMw[terminal] > 0 ? network.shunts[terminal] * angles.getAngle(terminal) : 0);
    }

    double getFlowMw(int terminal) {
        return getChangeMw(terminal) + (gainedTerminals.get(terminal) ? 0 : present.getFlowMw(terminal));
    }

    /** Returns the greater magnitude of the flows at both ends of {@code edge}. */
    double getEdgeFlowMw(int edge) {
        return Math.max(Math.abs(getFlowMw(edge)), Math.abs(getFlowMw(network.partners[edge])));
    }

    /** Returns the measurement at {@code terminal} with this change applied, or NaN without one. */
    double getChangedMeasurementMw(int terminal) {
        double measuredMw = present.measurements.applyAsDouble(terminal);
        if (Double.isNaN(measuredMw)) {
            return measuredMw;
        }
        return getChangeMw(terminal) + (gainedTerminals.get(terminal) ? 0 : measuredMw);
    }

    /** Returns the change of the angle at {@code terminal}, in radians. Only differences within an island have a meaning. */
    double getAngleChange(int terminal) {
        return angles.getAngle(terminal);
    }

    private void addLoad(int terminal, double powerMw) {
        loadChangesMw.addTo(terminal, powerMw);
        injectionsMw.addTo(terminal, -powerMw);
    }

    /** An island whose supply changes has a terminal in a changed yard whose supply changes. */
    private void findSupplyChanges(Collection<YardBuses> partitions, BusSupply supply) {
        BitSet visitedBefore = new BitSet();
        BitSet visitedAfter = new BitSet();
        for (YardBuses partition : partitions) {
            for (int terminal = network.firstTerminals[partition.yard];
                    terminal < network.firstTerminals[partition.yard + 1];
                    terminal++) {
                boolean wasSupplied = present.supply.isSupplied(terminal);
                if (wasSupplied && !supply.isSupplied(terminal)) {
                    supply.listIsland(terminal, visitedAfter, member -> true)
                            .forEach(member -> lostTerminals.set(member, present.supply.isSupplied(member)));
                } else if (!wasSupplied && supply.isSupplied(terminal)) {
                    present.supply
                            .listIsland(terminal, visitedBefore, member -> true)
                            .forEach(member -> gainedTerminals.set(member, supply.isSupplied(member)));
                }
            }
        }
    }

    /** Returns the number of buses of {@code other} that share a terminal with {@code bus}. */
    private int countOtherBuses(YardBuses partition, int bus, YardBuses other, boolean needsSupply) {
        BitSet buses = new BitSet();
        for (int index = 0; index < partition.buses.length; index++) {
            if (partition.buses[index] == bus
                    && (!needsSupply || present.supply.isSupplied(network.firstTerminals[partition.yard] + index))) {
                buses.set(other.buses[index]);
            }
        }
        return buses.cardinality();
    }

    /** The mismatch of the bus goes to its unmeasured terminals or, without any, to all in proportion to their flows. */
    private void injectSplitFlows(IntList terminals) {
        if (!present.supply.isSupplied(terminals.getInt(0))) {
            return;
        }
        double[] flowsMw = terminals.intStream().mapToDouble(present::getFlowMw).toArray();
        double[] weights = terminals
                .intStream()
                .mapToDouble(terminal -> Double.isNaN(present.findEdgeMeasurementMw(terminal)) ? 1 : 0)
                .toArray();
        boolean isMeasured = sumValues(weights) == 0;
        for (int index = 0; isMeasured && index < weights.length; index++) {
            weights[index] = Math.abs(flowsMw[index]) + Double.MIN_NORMAL;
        }
        double mismatchShareMw = sumValues(flowsMw) / sumValues(weights);
        for (int index = 0; index < flowsMw.length; index++) {
            injectionsMw.addTo(terminals.getInt(index), mismatchShareMw * weights[index] - flowsMw[index]);
        }
    }

    /** On a merged bus, the unknown is the new angle itself. So each terminal's change has its present angle as a negative offset. */
    private Int2DoubleMap injectAngleOffsets(IntList mergedTerminals) {
        Int2DoubleMap offsets = new Int2DoubleOpenHashMap();
        TerminalAngles presentAngles = present.getFittedAngles();
        mergedTerminals
                .intStream()
                .filter(terminal -> present.supply.isSupplied(terminal) && !lostTerminals.get(terminal))
                .forEach(terminal -> {
                    double offset = -presentAngles.getAngle(terminal);
                    offsets.put(terminal, offset);
                    injectionsMw.addTo(terminal, -(network.susceptances[terminal] + network.shunts[terminal]) * offset);
                    if (network.partners[terminal] != ABSENT) {
                        injectionsMw.addTo(network.partners[terminal], network.susceptances[terminal] * offset);
                    }
                });
        return offsets;
    }

    private static double sumValues(double[] values) {
        double sum = 0;
        for (double value : values) {
            sum += value;
        }
        return sum;
    }
}
