package io.interlock.core.loading;

import static io.interlock.core.model.IdIndex.ABSENT;

import io.interlock.core.kernel.network.Status;
import it.unimi.dsi.fastutil.ints.Int2DoubleMap;
import it.unimi.dsi.fastutil.ints.Int2DoubleOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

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

    private final IntSet reconciledYards;

    private LaggingMeasurements(DcLoadFlow flow, IntSet reconciledYards) {
        this.reconciledYards = reconciledYards;
        this.flow = flow;
        network = flow.network;
        quality = new DataQuality(flow);
    }

    /** Returns {@code flow} itself unless the measurements lack a movement of a switch in {@code yards} that {@code hasJustMoved}. */
    static DcLoadFlow correctFlows(DcLoadFlow flow, IntSet yards, IntPredicate hasJustMoved) {
        int[] movedDevices = yards.intStream()
                .flatMap(yard -> IntStream.of(flow.network.yardLoadBreakers[yard]))
                .filter(hasJustMoved)
                .toArray();
        if (movedDevices.length == 0) {
            return flow;
        }
        Int2DoubleMap endsMw = reconcileEnds(flow, yards);
        LaggingMeasurements lag = new LaggingMeasurements(
                endsMw.isEmpty() ? flow : flow.replaceMeasurements(endsMw),
                IntOpenHashSet.toSet(endsMw.keySet().intStream().map(terminal -> flow.network.yards[terminal])));
        IntStream.of(movedDevices)
                .filter(device -> !IdleSwitches.movesNoPower(flow.state, device))
                .forEach(lag::addMovement);
        lag.reconciledYards.forEach(lag::addMismatches);
        return lag.unmeasuredCloses.isEmpty() && lag.mismatchesMw.isEmpty()
                ? lag.flow
                : lag.flow.correctMeasurements(lag.unmeasuredCloses, lag.mismatchesMw);
    }

    /** Stations lag by different times. Where the ends of an edge disagree, the greater flow holds for both, or 0 if one is open. */
    private static Int2DoubleMap reconcileEnds(DcLoadFlow flow, IntSet yards) {
        FlowNetwork network = flow.network;
        DataQuality quality = new DataQuality(flow);
        Int2DoubleMap endsMw = new Int2DoubleOpenHashMap();
        yards.forEach(yard -> {
            for (int terminal = network.firstTerminals[yard]; terminal < network.firstTerminals[yard + 1]; terminal++) {
                if (network.partners[terminal] != ABSENT && quality.hasEndMismatch(terminal)) {
                    int edge = network.getEdge(terminal);
                    double firstMw = flow.present.getFlowMw(edge);
                    double secondMw = flow.present.getFlowMw(network.partners[edge]);
                    boolean isFirstGreater = Math.abs(firstMw) >= Math.abs(secondMw);
                    if (flow.present.listBusTerminals(edge).size() == 1
                            || flow.present
                                            .listBusTerminals(network.partners[edge])
                                            .size()
                                    == 1) {
                        endsMw.put(edge, 0);
                        endsMw.put(network.partners[edge], 0);
                    } else {
                        endsMw.put(
                                isFirstGreater ? network.partners[edge] : edge, isFirstGreater ? -firstMw : -secondMw);
                    }
                }
            }
        });
        return endsMw;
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
        if (position == 0) {
            addMismatches(partition.yard);
        }
    }

    /** A surplus that only another station has measured goes to loads whose measurements lag, and must not cancel their supply. */
    private void addMismatches(int yard) {
        YardBuses partition = flow.present.topology.getBuses(yard);
        for (int bus = 0; bus < partition.busCount; bus++) {
            IntList terminals = partition.listTerminals(network, bus);
            double mismatchMw = quality.computeMismatchMw(terminals);
            if (mismatchMw > 0 || (mismatchMw < 0 && !reconciledYards.contains(yard))) {
                mismatchesMw.put(terminals.getInt(0), mismatchMw);
            }
        }
    }
}
