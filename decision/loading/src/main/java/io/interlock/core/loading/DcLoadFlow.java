package io.interlock.core.loading;

import static io.interlock.core.model.IdIndex.ABSENT;

import io.interlock.core.kernel.network.NetworkState;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.PowerReadings;
import it.unimi.dsi.fastutil.ints.Int2DoubleMap;
import it.unimi.dsi.fastutil.ints.Int2DoubleMaps;
import it.unimi.dsi.fastutil.ints.Int2DoubleOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.function.IntToDoubleFunction;

/**
 * The flows of one state, from which those of a {@link Scenario} follow by a DC load flow of the change. An unknown switch
 * counts as closed. A load that gains a supply draws its {@code activePowerMw}, and the grid-forming sources of an island share
 * any change of its balance in proportion to {@code maxPowerMw}. An instance belongs to the thread of its {@link NetworkState}.
 */
public final class DcLoadFlow {
    final FlowNetwork network;
    final NetworkState state;
    final PowerReadings readings;
    final PresentFlows present;
    private final TopologySnapshot snapshot;

    private DcLoadFlow(
            NetworkState state, PowerReadings readings, TopologySnapshot snapshot, IntToDoubleFunction measurements) {
        network = snapshot.topology().network;
        this.state = state;
        this.readings = readings;
        this.snapshot = snapshot;
        present = new PresentFlows(snapshot.topology(), measurements);
    }

    /** Returns whether {@link #of} accepts a state of {@code model}. */
    public static boolean hasRatings(GridModel model) {
        return model.getPowerPoints().size() > 0;
    }

    /**
     * Returns the flows of {@code state}, to whose positions {@code readings} belong. Flows that are not measured are estimated from
     * the model. After a change of {@code state}, only {@link #followState} may be called on the result.
     */
    public static DcLoadFlow of(NetworkState state, PowerReadings readings) {
        TopologySnapshot snapshot = SharedFactorization.getSnapshot(state, SharedFactorization.MAX_STATE_RANK);
        int[] points = snapshot.topology().network.points;
        return new DcLoadFlow(
                state,
                readings,
                snapshot,
                terminal -> points[terminal] == ABSENT ? Double.NaN : readings.getPowerMw(points[terminal]));
    }

    /** Returns the flows once the switches have the positions of {@code studiedState}, which may be this instance's state after a change. */
    public DcLoadFlow followState(NetworkState studiedState) {
        List<YardBuses> partitions = snapshot.listChangedYards(studiedState);
        if (partitions.isEmpty()) {
            return new DcLoadFlow(
                    studiedState,
                    readings,
                    new TopologySnapshot(studiedState.publishNetwork(), snapshot.topology()),
                    present.measurements);
        }
        FlowChange change = solveChange(partitions, Int2DoubleMaps.EMPTY_MAP);
        double[] measurementsMw = new double[network.terminalCount];
        Arrays.setAll(measurementsMw, change::getChangedMeasurementMw);
        TopologySnapshot next = new TopologySnapshot(studiedState.publishNetwork(), change.topology);
        return new DcLoadFlow(
                studiedState,
                readings,
                next.limitRank(SharedFactorization.MAX_STATE_RANK),
                terminal -> measurementsMw[terminal]);
    }

    /**
     * Returns the flows for measurements from before the switches {@code closes} closed, and from before the openings that have
     * left {@code mismatchesMw}, which are the sums of the measurements of some buses, by any terminal of each.
     */
    DcLoadFlow correctMeasurements(IntList closes, Int2DoubleMap mismatchesMw) {
        Scenario opened = new Scenario();
        Scenario closed = new Scenario();
        closes.forEach(device -> opened.setPosition(device, false));
        closes.forEach(device -> closed.setPosition(device, true));
        DcLoadFlow earlier = assumePositions(opened);
        FlowChange change = earlier.solveChange(earlier.listPartitions(closed), mismatchesMw);
        return new DcLoadFlow(
                state,
                readings,
                snapshot,
                terminal -> change.getChangedMeasurementMw(terminal)
                        - (network.partners[terminal] == ABSENT ? mismatchesMw.get(terminal) : 0));
    }

    /** Returns the flows for the same measurements, if the switches are really in {@code positions}. A scenario must repeat those. */
    DcLoadFlow assumePositions(Scenario positions) {
        return assumePartitions(listPartitions(positions));
    }

    /** Returns the flows after {@code scenario} as present ones. A further scenario must repeat its positions. */
    DcLoadFlow executeScenario(Scenario scenario) {
        FlowChange change = solveScenario(scenario).change;
        return new DcLoadFlow(
                state,
                readings,
                new TopologySnapshot(snapshot.version(), change.topology),
                change::getChangedMeasurementMw);
    }

    DcLoadFlow assumePartitions(List<YardBuses> partitions) {
        return new DcLoadFlow(
                state,
                readings,
                new TopologySnapshot(snapshot.version(), present.topology.replaceYards(partitions)),
                present.measurements);
    }

    /** Returns the flows with {@code powersMw}, by terminal, instead of those measurements. */
    DcLoadFlow replaceMeasurements(Int2DoubleMap powersMw) {
        return new DcLoadFlow(
                state,
                readings,
                snapshot,
                terminal -> powersMw.containsKey(terminal)
                        ? powersMw.get(terminal)
                        : present.measurements.applyAsDouble(terminal));
    }

    /** The result cannot be extended by a trip. */
    FlowCase solvePartition(YardBuses partition) {
        return new FlowCase(this, new Scenario(), solveChange(List.of(partition), Int2DoubleMaps.EMPTY_MAP));
    }

    /** Returns the present MW from the node into the equipment at the power point {@code point}. */
    public double getPowerMw(int point) {
        return present.getFlowMw(network.pointTerminals[point]);
    }

    /** Returns the flows as if the further loads of {@code scenario} had been measured too. It ignores the rest of {@code scenario}. */
    public DcLoadFlow addLoads(Scenario scenario) {
        FlowChange change = solveChange(List.of(), getFurtherLoadsMw(scenario));
        return new DcLoadFlow(state, readings, snapshot, change::getChangedMeasurementMw);
    }

    private Int2DoubleMap getFurtherLoadsMw(Scenario scenario) {
        Int2DoubleMap furtherLoadsMw = new Int2DoubleOpenHashMap();
        scenario.furtherLoadsMw
                .int2DoubleEntrySet()
                .forEach(
                        entry -> furtherLoadsMw.put(network.pointTerminals[entry.getIntKey()], entry.getDoubleValue()));
        return furtherLoadsMw;
    }

    public FlowCase solveScenario(Scenario scenario) {
        return new FlowCase(this, scenario.copy(), solveChange(listPartitions(scenario), getFurtherLoadsMw(scenario)));
    }

    /** Returns the partitions that {@code scenario} changes. */
    List<YardBuses> listPartitions(Scenario scenario) {
        Int2ObjectMap<YardBuses> partitions = new Int2ObjectLinkedOpenHashMap<>();
        scenario.positions
                .keySet()
                .intStream()
                .map(network::getSwitchYard)
                .distinct()
                .forEach(
                        yard -> partitions.put(yard, YardBuses.computeBuses(network, yard, state, scenario.positions)));
        for (int branch : scenario.trippedBranches) {
            for (int end = 0;
                    end
                            < BranchLoading.getDefinition(network.model, branch)
                                    .nodes()
                                    .size();
                    end++) {
                int terminal = network.getBranchTerminal(branch, end);
                int yard = network.yards[terminal];
                partitions.put(
                        yard,
                        partitions
                                .getOrDefault(yard, present.topology.getBuses(yard))
                                .separateTerminals(index -> index == terminal - network.firstTerminals[yard]));
            }
        }
        return partitions.values().stream()
                .filter(partition -> !partition.equals(present.topology.getBuses(partition.yard)))
                .toList();
    }

    private FlowChange solveChange(Collection<YardBuses> partitions, Int2DoubleMap furtherLoadsMw) {
        return new FlowChange(present, partitions, this::getPickUpMw, furtherLoadsMw);
    }

    /** A load that a study has switched off returns with its measured power. */
    private double getPickUpMw(int terminal) {
        int point = network.points[terminal];
        double measuredMw = readings.getPowerMw(point);
        return Math.abs(measuredMw) > network.model.getPowerPoints().getDeadbandMw(point)
                ? measuredMw
                : network.loadsMw[terminal];
    }
}
