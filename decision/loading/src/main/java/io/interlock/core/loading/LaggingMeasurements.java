package io.interlock.core.loading;

import io.interlock.core.kernel.network.Status;
import it.unimi.dsi.fastutil.ints.Int2DoubleMap;
import it.unimi.dsi.fastutil.ints.Int2DoubleOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * A permit ends with its switch's new position, but the measurements follow later. In between, this class applies the movement
 * to them. It changes nothing once they show the movement.
 */
final class LaggingMeasurements {
    private final DcLoadFlow flow;
    private final FlowNetwork network;
    private final DataQuality quality;
    private final IntList unmeasuredCloses = new IntArrayList();
    private final Int2DoubleMap mismatchesMw = new Int2DoubleOpenHashMap();

    private LaggingMeasurements(DcLoadFlow flow) {
        this.flow = flow;
        network = flow.network;
        quality = new DataQuality(flow);
    }

    /** Returns {@code flow} itself unless the measurements lack a movement of a switch in {@code yards} that {@code hasJustMoved}. */
    static DcLoadFlow correctFlows(DcLoadFlow flow, IntSet yards, IntPredicate hasJustMoved) {
        LaggingMeasurements lag = new LaggingMeasurements(flow);
        yards.forEach(yard -> {
            for (int device : flow.network.yardLoadBreakers[yard]) {
                if (hasJustMoved.test(device) && !IdleSwitches.movesNoPower(flow.state, device)) {
                    lag.addMovement(device);
                }
            }
        });
        return lag.unmeasuredCloses.isEmpty() && lag.mismatchesMw.isEmpty()
                ? flow
                : flow.correctMeasurements(lag.unmeasuredCloses, lag.mismatchesMw);
    }

    /** Until they follow, the measurements show no flow through a closed switch, and a mismatch on each side of an opened one. */
    private void addMovement(int device) {
        YardBuses partition = flow.present.topology.getBuses(network.getSwitchYard(device));
        int position = YardBuses.getPosition(flow.state, device);
        if (position == Status.ACTIVE) {
            List<YardBuses> opened = flow.listPartitions(new Scenario().setPosition(device, false));
            if (!opened.isEmpty()
                    && opened.getFirst().busCount > partition.busCount
                    && quality.showsNoFlow(opened.getFirst().listParts(network, partition))) {
                unmeasuredCloses.add(device);
            }
        }
        for (int bus = 0; position == 0 && bus < partition.busCount; bus++) {
            IntList terminals = partition.listTerminals(network, bus);
            double mismatchMw = quality.computeMismatchMw(terminals);
            if (mismatchMw != 0) {
                mismatchesMw.put(terminals.getInt(0), mismatchMw);
            }
        }
    }
}
