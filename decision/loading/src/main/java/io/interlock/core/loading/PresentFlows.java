package io.interlock.core.loading;

import static io.interlock.core.model.IdIndex.ABSENT;

import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.ints.Int2DoubleMap;
import it.unimi.dsi.fastutil.ints.Int2DoubleOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.BitSet;
import java.util.function.IntToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * The MW from the node into the equipment at each terminal of a {@link BusTopology}: measured, else derived from the measurements
 * around it, else estimated by a DC load flow of the injections. Not thread-safe.
 */
final class PresentFlows {
    private static final int MAX_PATH_SEARCH_COUNT = 2_048;

    final FlowNetwork network;
    final BusTopology topology;
    final BusSupply supply;

    /** By terminal; NaN without a measurement. */
    final IntToDoubleFunction measurements;

    private double @Nullable [] estimatedInjectionsMw;
    private @Nullable TerminalAngles estimatedAngles;
    private @Nullable TerminalAngles fittedAngles;

    PresentFlows(BusTopology topology, IntToDoubleFunction measurements) {
        network = topology.network;
        this.topology = topology;
        this.measurements = measurements;
        supply = new BusSupply(topology, /* takesUnknownAsOpen= */ false);
    }

    double getFlowMw(int terminal) {
        double flowMw = findKnownFlowMw(terminal);
        if (!Double.isNaN(flowMw)) {
            return flowMw;
        }
        return network.partners[terminal] == ABSENT
                ? getEstimatedInjections()[terminal]
                : getEstimatedAngles().getEdgeFlowMw(network, terminal);
    }

    /** Returns NaN if the flow needs an estimate. */
    double findKnownFlowMw(int terminal) {
        double flowMw = findEdgeMeasurementMw(terminal);
        if (!Double.isNaN(flowMw)) {
            return flowMw;
        } else if (!supply.isSupplied(terminal)) {
            return 0;
        }
        flowMw = -sumOtherMeasurementsMw(terminal);
        int partner = network.partners[terminal];
        return Double.isNaN(flowMw) && partner != ABSENT ? sumOtherMeasurementsMw(partner) : flowMw;
    }

    /** Returns the measurement at {@code terminal} or, negated, at the other end of its edge; or NaN. */
    double findEdgeMeasurementMw(int terminal) {
        double flowMw = measurements.applyAsDouble(terminal);
        int partner = network.partners[terminal];
        return Double.isNaN(flowMw) && partner != ABSENT ? -measurements.applyAsDouble(partner) : flowMw;
    }

    IntList listBusTerminals(int member) {
        YardBuses partition = topology.getBuses(network.yards[member]);
        return partition.listTerminals(network, partition.buses[member - network.firstTerminals[partition.yard]]);
    }

    /** Returns the sum for the other terminals on the bus of {@code member}, or NaN. */
    private double sumOtherMeasurementsMw(int member) {
        YardBuses partition = topology.getBuses(network.yards[member]);
        int first = network.firstTerminals[partition.yard];
        double sumMw = 0;
        for (int index = 0; index < partition.buses.length && !Double.isNaN(sumMw); index++) {
            if (first + index != member && partition.buses[index] == partition.buses[member - first]) {
                sumMw += findEdgeMeasurementMw(first + index);
            }
        }
        return sumMw;
    }

    /**
     * Returns the angles of {@code terminals}, up to a constant. It adds them up along the shortest paths on which all flows and
     * switches are known. Without such paths nearby, it fits the angles of the whole grid.
     */
    double[] computeAngles(IntList terminals) {
        Int2DoubleMap angles = new Int2DoubleOpenHashMap();
        IntList queue = new IntArrayList();
        IntSet missing = new IntOpenHashSet(terminals);
        addBusAngle(terminals.getInt(0), 0, angles, queue);
        for (int head = 0; head < queue.size() && head < MAX_PATH_SEARCH_COUNT && !missing.isEmpty(); head++) {
            int terminal = queue.getInt(head);
            int partner = network.partners[terminal];
            missing.remove(terminal);
            if (partner != ABSENT && !angles.containsKey(partner)) {
                double flowMw = (findEdgeMeasurementMw(terminal) - findEdgeMeasurementMw(partner)) / 2;
                if (!Double.isNaN(flowMw) && !topology.getBuses(network.yards[partner]).isUncertain) {
                    addBusAngle(partner, angles.get(terminal) - flowMw / network.susceptances[terminal], angles, queue);
                }
            }
        }
        return terminals
                .intStream()
                .mapToDouble(missing.isEmpty() ? angles::get : getFittedAngles()::getAngle)
                .toArray();
    }

    private void addBusAngle(int member, double angle, Int2DoubleMap angles, IntList queue) {
        IntList terminals = listBusTerminals(member);
        terminals.forEach(terminal -> angles.put(terminal, angle));
        queue.addAll(terminals);
    }

    /** Returns the angles that fit the flows of the edges best, each weighted by its reactance. */
    private TerminalAngles getFittedAngles() {
        if (fittedAngles == null) {
            double[] injectionsMw = new double[network.terminalCount];
            for (int edge : network.edges) {
                int partner = network.partners[edge];
                injectionsMw[edge] = (getFlowMw(edge) - getFlowMw(partner)) / 2;
                injectionsMw[partner] = -injectionsMw[edge];
            }
            fittedAngles = solveAngles(injectionsMw, 1);
        }
        return fittedAngles;
    }

    private TerminalAngles getEstimatedAngles() {
        if (estimatedAngles == null) {
            estimatedAngles = solveAngles(getEstimatedInjections(), -1);
        }
        return estimatedAngles;
    }

    private TerminalAngles solveAngles(double[] powersMw, int sign) {
        IntArrayList terminals = new IntArrayList();
        DoubleArrayList injectionsMw = new DoubleArrayList();
        for (int terminal = 0; terminal < powersMw.length; terminal++) {
            if (powersMw[terminal] != 0) {
                terminals.add(terminal);
                injectionsMw.add(sign * powersMw[terminal]);
            }
        }
        return topology.solveAngles(terminals.toIntArray(), injectionsMw.toDoubleArray());
    }

    /** An unmeasured load draws its usual power. The unmeasured sources of an island, or else all, share its imbalance by capacity. */
    private double[] getEstimatedInjections() {
        if (estimatedInjectionsMw == null) {
            estimatedInjectionsMw = new double[network.terminalCount];
            BitSet visited = new BitSet(network.terminalCount);
            for (int terminal : network.sources) {
                if (!visited.get(terminal)) {
                    balanceIsland(supply.listIsland(terminal, visited, member -> true), estimatedInjectionsMw);
                }
            }
        }
        return estimatedInjectionsMw;
    }

    private void balanceIsland(IntList terminals, double[] powersMw) {
        double imbalanceMw = 0;
        double capacityMw = 0;
        double unmeasuredCapacityMw = 0;
        for (int index = 0; index < terminals.size(); index++) {
            int terminal = terminals.getInt(index);
            if (network.partners[terminal] == ABSENT) {
                double measuredMw = measurements.applyAsDouble(terminal);
                powersMw[terminal] = Double.isNaN(measuredMw) ? network.loadsMw[terminal] : measuredMw;
                imbalanceMw += powersMw[terminal];
                capacityMw += network.capacitiesMw[terminal];
                unmeasuredCapacityMw += Double.isNaN(measuredMw) ? network.capacitiesMw[terminal] : 0;
            }
        }
        for (int index = 0; index < terminals.size(); index++) {
            int terminal = terminals.getInt(index);
            if (network.capacitiesMw[terminal] > 0
                    && (unmeasuredCapacityMw == 0 || Double.isNaN(measurements.applyAsDouble(terminal)))) {
                powersMw[terminal] -= imbalanceMw
                        * network.capacitiesMw[terminal]
                        / (unmeasuredCapacityMw == 0 ? capacityMw : unmeasuredCapacityMw);
            }
        }
    }
}
