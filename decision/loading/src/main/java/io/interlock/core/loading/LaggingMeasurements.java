package io.interlock.core.loading;

import static io.interlock.core.model.IdIndex.ABSENT;

import io.interlock.core.kernel.network.Status;
import it.unimi.dsi.fastutil.ints.Int2DoubleMap;
import it.unimi.dsi.fastutil.ints.Int2DoubleOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.BitSet;
import java.util.function.IntPredicate;

/**
 * A permit ends with its switch's new position, but the measurements follow later. In between, this class applies the movement
 * to them. It changes nothing once they show the movement.
 */
final class LaggingMeasurements {
    private final DcLoadFlow flow;
    private final FlowNetwork network;
    private final DataQuality quality;
    private final Int2DoubleMap furtherLoadsMw = new Int2DoubleOpenHashMap();
    private final Int2DoubleMap mismatchesMw = new Int2DoubleOpenHashMap();

    private LaggingMeasurements(DcLoadFlow flow) {
        this.flow = flow;
        network = flow.network;
        quality = new DataQuality(flow);
    }

    /** Returns {@code flow} itself unless the measurements lack a movement of a switch in {@code yards} that {@code hasJustMoved}. */
    static DcLoadFlow correctFlows(DcLoadFlow flow, Iterable<Integer> yards, IntPredicate hasJustMoved) {
        LaggingMeasurements lag = new LaggingMeasurements(flow);
        for (int yard : yards) {
            for (int device : flow.network.yardLoadBreakers[yard]) {
                if (hasJustMoved.test(device)) {
                    lag.addMovement(device);
                }
            }
        }
        return lag.furtherLoadsMw.isEmpty() && lag.mismatchesMw.isEmpty()
                ? flow
                : flow.correctMeasurements(lag.furtherLoadsMw, lag.mismatchesMw);
    }

    private void addMovement(int device) {
        YardBuses partition = flow.present.topology.getBuses(network.getSwitchYard(device));
        if ((flow.state.getStatus(device) & Status.ACTIVE) != 0) {
            addPickUps(device, partition);
            return;
        }
        for (int bus = 0; bus < partition.busCount; bus++) {
            IntList terminals = partition.listTerminals(network, bus);
            double mismatchMw = quality.computeMismatchMw(terminals);
            if (mismatchMw != 0) {
                mismatchesMw.put(terminals.getInt(0), mismatchMw);
            }
        }
    }

    /** Adds the loads that only {@code device} supplies, and that still read 0. */
    private void addPickUps(int device, YardBuses partition) {
        BusSupply without = new BusSupply(
                flow.present.topology.replaceYards(flow.listPartitions(new Scenario().setPosition(device, false))),
                /* takesUnknownAsOpen= */ false);
        BitSet visited = new BitSet();
        for (int terminal = network.firstTerminals[partition.yard];
                terminal < network.firstTerminals[partition.yard + 1];
                terminal++) {
            if (flow.present.supply.isSupplied(terminal) && !without.isSupplied(terminal)) {
                without.listIsland(terminal, visited, member -> true)
                        .intStream()
                        .filter(member -> network.partners[member] == ABSENT && network.loadsMw[member] != 0)
                        .filter(load -> !Double.isNaN(flow.present.measurements.applyAsDouble(load))
                                && !quality.carriesPower(load))
                        .forEach(load -> furtherLoadsMw.put(load, network.loadsMw[load]));
            }
        }
    }
}
