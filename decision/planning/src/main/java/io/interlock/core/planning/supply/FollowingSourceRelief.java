package io.interlock.core.planning.supply;

import io.interlock.core.model.Action;
import io.interlock.core.model.GridModel;
import io.interlock.core.planning.PlanBuilder;
import io.interlock.core.planning.study.NodeGraph;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.BitSet;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Disconnects the grid-following sources of a dead area, which may still be running, by their own breakers. They stay disconnected. */
final class FollowingSourceRelief {
    private final PlanBuilder plan;
    private final NodeGraph graph;
    private final GridModel model;
    private final Blockers blockers;
    private final IntPredicate isNeeded;

    /** No breaker opens that would cut off a load, or a node that {@code isNeeded}. */
    FollowingSourceRelief(PlanBuilder plan, Blockers blockers, IntPredicate isNeeded) {
        this.plan = plan;
        this.blockers = blockers;
        this.isNeeded = isNeeded;
        graph = plan.getGraph();
        model = plan.getModel();
    }

    /** Disconnects the sources at {@code nodes} without a sensor, so that no later step depends on the time since an opening. */
    void disconnectUnobservedSources(IntSet nodes) {
        BitSet observedNodes = graph.markRegion(nodes.intStream().filter(graph::hasSensorInService), graph::isClosed);
        disconnectSources(nodes.intStream().filter(node -> !observedNodes.get(node)));
    }

    /** Disconnects the sources at {@code nodes} as far as possible, and returns whether that added a step. */
    boolean disconnectSources(IntStream nodes) {
        int stepCount = plan.getStepCount();
        for (int node : nodes.filter(model::hasFollowingSource).toArray()) {
            IntSet bay = graph.collectRegion(
                    IntStream.of(node),
                    device -> graph.mayConduct(device) && !(graph.isLoadBreaking(device) && blockers.canOpen(device)));
            if (bay.intStream()
                    .noneMatch(member -> isNeeded.test(member)
                            || !model.getNodeCustomers(member).isEmpty())) {
                plan.trySequence(() -> plan.moveDevices(graph.getBoundary(bay).filter(graph::mayConduct), Action.OPEN));
            }
        }
        return plan.getStepCount() > stepCount;
    }
}
