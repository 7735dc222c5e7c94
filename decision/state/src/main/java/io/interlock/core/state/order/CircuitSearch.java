package io.interlock.core.state.order;

import io.interlock.core.kernel.network.Status;
import io.interlock.core.prover.topology.TopologyState;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/**
 * Relates switches to the circuits (lines, transformers and feeders) that they protect or energize. Commands, orders and plans
 * share it.
 */
public final class CircuitSearch {
    private static final int LIMIT_FACTOR = 4;
    private static final int VISITS_PER_CANDIDATE = 2;

    private final TopologyState topology;
    private final SwitchGraph graph;
    private final CircuitEnds ends;

    /** Whether long searches use the contracted graph, and all count in the work meter of the topology. */
    private final boolean isForDecision;

    public CircuitSearch(TopologyState topology) {
        this(topology, new SwitchGraph(topology, node -> false, topology::getStatus), true);
    }

    /** Creates a search for a plan. A search for a source also ends at a node that {@code isKnownEnergized}. */
    public CircuitSearch(TopologyState topology, IntPredicate isKnownEnergized) {
        this(topology, new SwitchGraph(topology, isKnownEnergized, topology::getStatus), false);
    }

    private CircuitSearch(TopologyState topology, SwitchGraph graph, boolean isForDecision) {
        this.topology = topology;
        this.graph = graph;
        this.isForDecision = isForDecision;
        ends = new CircuitEnds(graph);
    }

    /** Returns a search that assumes the {@link Status} that {@code switchStatus} returns for each switch that is unknown or has a permit. */
    public static CircuitSearch assumeStatuses(TopologyState topology, IntUnaryOperator switchStatus) {
        IntUnaryOperator statuses = device -> {
            int status = topology.getStatus(device);
            return (status & (Status.UNKNOWN | Status.PERMITS)) == 0 ? status : switchStatus.applyAsInt(device);
        };
        return new CircuitSearch(topology, new SwitchGraph(topology, node -> false, statuses), true);
    }

    /** Returns a search that takes unknown switches as open, and so enters no silent station. */
    public static CircuitSearch assumeUnknownSwitchesOpen(TopologyState topology) {
        return assumeStatuses(
                topology,
                device -> (topology.getStatus(device) & Status.UNKNOWN) == 0 ? topology.getStatus(device) : 0);
    }

    /** Returns a measure of the work so far, in visited nodes. */
    public long getVisitCount() {
        return graph.getVisitCount();
    }

    /** Returns the terminals of the circuits that have {@code device} at one of their ends. */
    public IntStream findProtectedTerminals(int device) {
        return ends.findProtectedTerminals(device);
    }

    /** Returns up to {@code maxCount} of {@code switches} at the ends of the circuits that a close of {@code device} may energize. */
    public IntSet findRestrictedEnds(int device, RestrictedSwitches switches, int maxCount) {
        long firstVisit = getVisitCount();
        int visitLimit = isForDecision ? topology.getKernel().getGraphs().getNodeStepLimit() : Integer.MAX_VALUE;
        IntSet restricted = findEndsInRounds(device, switches, maxCount, visitLimit);
        if (isForDecision) {
            topology.getWorkMeter().addSteps(getVisitCount() - firstVisit);
        }
        return restricted;
    }

    /** After a storm, testing all tripped switches costs far more than listing a region of a few stations. So both limits grow together. */
    private IntSet findEndsInRounds(int device, RestrictedSwitches switches, int maxCount, int firstVisitLimit) {
        for (long visitLimit = firstVisitLimit; ; visitLimit = LIMIT_FACTOR * (visitLimit + 1)) {
            RestrictedSwitches.Prefix prefix =
                    new RestrictedSwitches.Prefix(switches, visitLimit / VISITS_PER_CANDIDATE);
            IntSet restricted = new EnergizedEndSearch(
                            graph, ends, device, Math.clamp(visitLimit, 0, Integer.MAX_VALUE))
                    .findEnds(prefix.getSwitches(), maxCount);
            if (restricted.size() == maxCount || !prefix.isTruncated()) {
                return restricted;
            }
        }
    }
}
