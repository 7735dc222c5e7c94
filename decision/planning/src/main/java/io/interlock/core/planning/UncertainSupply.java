package io.interlock.core.planning;

import io.interlock.core.api.Reading;
import io.interlock.core.planning.study.NodeGraph;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Finds the nodes whose supply a plan may cut, although no known position shows it. A live sensor proves a voltage, but
 * not which of several uncertain paths carries it.
 */
final class UncertainSupply {
    private final PlanBuilder plan;
    private final NodeGraph graph;
    private final BitSet energizedBefore;

    /** The nodes that may have had a supply before the plan, without a certain path to a source. */
    private final BitSet uncertainNodes;

    /** The nodes that may end without their supply, and the others that may lose it for some steps. */
    record Losses(BitSet permanent, BitSet temporary) {}

    /** Records the state of {@code plan} before its first step. */
    UncertainSupply(PlanBuilder plan, BitSet energizedBefore, BitSet possiblySuppliedBefore) {
        this.plan = plan;
        this.energizedBefore = energizedBefore;
        graph = plan.getGraph();
        uncertainNodes = (BitSet) possiblySuppliedBefore.clone();
        uncertainNodes.andNot(plan.getStudy().getInitiallySuppliedNodes());
        uncertainNodes.andNot(graph.markRegion(
                uncertainNodes.stream().filter(node -> graph.hasSensorWith(node, Reading.DEAD)), graph::isClosed));
    }

    /** Replays the steps of the plan, and examines the state after each opening. */
    Losses findLosses() {
        BitSet permanent = new BitSet();
        BitSet temporary = new BitSet();
        if (uncertainNodes.isEmpty()) {
            return new Losses(permanent, temporary);
        }
        List<PlannedStep> steps = plan.getStepsFrom(0);
        IntSet reclosed = IntOpenHashSet.toSet(
                steps.stream().mapToInt(PlannedStep::getDevice).filter(graph::isClosed));
        plan.truncateSteps(0);
        for (PlannedStep step : steps) {
            plan.applyStep(step.command(), step.overrides());
            int device = step.getDevice();
            if (!step.command().isClose() && !graph.isEarthingSwitch(device)) {
                (reclosed.contains(device) ? temporary : permanent).or(markDependentNodes(device));
            }
        }
        temporary.or(permanent);
        if (!permanent.isEmpty()) {
            permanent.andNot(graph.markCertainRegion(graph.getSourceNodes()));
        }
        temporary.stream().filter(node -> !isUncertain(node)).forEach(permanent::clear);
        temporary.andNot(permanent);
        return new Losses(permanent, temporary);
    }

    /** Returns the uncertain nodes that the opened {@code device} may have supplied, also through nodes that it certainly did. */
    private BitSet markDependentNodes(int device) {
        BitSet connected = graph.markRegion(
                graph.getTerminals(device)
                        .filter(node ->
                                (isUncertain(node) || energizedBefore.get(node)) && mayHaveSupplied(device, node)),
                graph::isClosed);
        BitSet dependent = graph.markRegion(
                connected.stream(),
                other -> graph.mayConduct(other)
                        && graph.getTerminals(other).allMatch(node -> connected.get(node) || isUncertain(node)));
        dependent.and(uncertainNodes);
        return dependent;
    }

    /** A node that the plan has energized no longer depends on its uncertain paths. */
    private boolean isUncertain(int node) {
        return uncertainNodes.get(node)
                && (energizedBefore.get(node) || !plan.getStudy().isEnergized(node));
    }

    /** Returns whether the only supply of {@code terminal} may have come through the opened {@code device}. */
    private boolean mayHaveSupplied(int device, int terminal) {
        if (graph.searchRegion(IntStream.of(terminal), graph::isClosed, graph::hasSource)) {
            return false;
        }
        BitSet connected = graph.markRegion(IntStream.of(terminal), graph::isClosed);
        return graph.searchRegion(
                IntStream.of(graph.getOtherTerminal(device, terminal)),
                other -> graph.mayConduct(other) && graph.getTerminals(other).noneMatch(connected::get),
                graph::hasSource);
    }
}
