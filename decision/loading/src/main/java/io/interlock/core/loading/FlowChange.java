package io.interlock.core.loading;

import static io.interlock.core.model.IdIndex.ABSENT;

import it.unimi.dsi.fastutil.ints.Int2DoubleMap;
import it.unimi.dsi.fastutil.ints.Int2DoubleOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.BitSet;
import java.util.Collection;
import java.util.function.IntToDoubleFunction;
import org.jspecify.annotations.Nullable;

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

    /** Whether the merges connect two buses that have a supply. */
    final boolean closesLoop;

    private final FlowNetwork network;
    private final Int2DoubleOpenHashMap injectionsMw = new Int2DoubleOpenHashMap();
    private final Int2DoubleOpenHashMap loadChangesMw = new Int2DoubleOpenHashMap();
    private final TerminalAngles angles;
    private float @Nullable [] edgeChangesMw;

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

        for (YardBuses partition : partitions) {
            YardBuses previous = present.topology.getBuses(partition.yard);
            for (int bus = 0; bus < previous.busCount; bus++) {
                if (countOtherBuses(previous, bus, partition) > 1) {
                    injectSplitFlows(previous.listTerminals(network, bus));
                }
            }
            for (int bus = 0; bus < partition.busCount; bus++) {
                if (countOtherBuses(partition, bus, previous) > 1) {

                    mergedTerminals.addAll(partition.listTerminals(network, bus));
                }
            }
        }
        Int2DoubleMap offsets = injectAngleOffsets(mergedTerminals, supply);
        closesLoop = !offsets.isEmpty();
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

    /** Returns the edges whose change differs from that of {@code reference}, or else 0, by {@code minChangeMw} or by {@code minShare} of their rating. */
    IntList listChangedEdges(@Nullable FlowChange reference, double minChangeMw, double minShare) {
        float[] changesMw = getEdgeChanges();
        float[] referenceMw = reference == null ? null : reference.getEdgeChanges();
        float absoluteLimitMw = (float) minChangeMw;
        float relativeLimit = (float) minShare;
        IntList edges = new IntArrayList();
        for (int index = 0; index < changesMw.length; index++) {
            float changeMw = Math.abs(referenceMw == null ? changesMw[index] : changesMw[index] - referenceMw[index]);
            if (changeMw > absoluteLimitMw || changeMw > relativeLimit * network.edgeRatingsMw[index]) {
                edges.add(network.edges[index]);
            }
        }
        return edges;
    }

    private float[] getEdgeChanges() {
        if (edgeChangesMw == null) {
            float[] changesMw = angles.computeEdgeFlowsMw(network);
            lostTerminals.stream()
                    .map(terminal -> network.edgeIndices[terminal])
                    .filter(index -> index != ABSENT)
                    .forEach(index -> changesMw[index] = (float) getChangeMw(network.edges[index]));
            edgeChangesMw = changesMw;
        }
        return edgeChangesMw;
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
    private int countOtherBuses(YardBuses partition, int bus, YardBuses other) {
        BitSet buses = new BitSet();
        for (int index = 0; index < partition.buses.length; index++) {
            if (partition.buses[index] == bus) {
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
    private Int2DoubleMap injectAngleOffsets(IntList mergedTerminals, BusSupply supply) {
        Int2DoubleMap offsets = new Int2DoubleOpenHashMap();
        IntSet mergedSet = new IntOpenHashSet(mergedTerminals);
        BitSet visited = new BitSet();
        for (int index = 0; index < mergedTerminals.size(); index++) {
            // The buses that are merged with each other, or with the same dead island, need a common reference.
            IntList group = supply.listIsland(
                    mergedTerminals.getInt(index),
                    visited,
                    terminal -> mergedSet.contains(terminal) || gainedTerminals.get(terminal));
            group.removeIf(terminal -> !present.supply.isSupplied(terminal) || lostTerminals.get(terminal));
            if (!group.isEmpty() && !present.listBusTerminals(group.getInt(0)).containsAll(group)) {
                double[] presentAngles = present.computeAngles(group);
                for (int member = 0; member < group.size(); member++) {
                    injectOffset(group.getInt(member), -presentAngles[member]);
                    offsets.put(group.getInt(member), -presentAngles[member]);
                }
            }
        }
        return offsets;
    }

    private void injectOffset(int terminal, double offset) {
        injectionsMw.addTo(terminal, -(network.susceptances[terminal] + network.shunts[terminal]) * offset);
        if (network.partners[terminal] != ABSENT) {
            injectionsMw.addTo(network.partners[terminal], network.susceptances[terminal] * offset);
        }
    }

    private static double sumValues(double[] values) {
        double sum = 0;
        for (double value : values) {
            sum += value;
        }
        return sum;
    }
}
