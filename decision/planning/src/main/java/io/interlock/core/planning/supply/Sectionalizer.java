package io.interlock.core.planning.supply;

import io.interlock.core.model.Action;
import io.interlock.core.model.GridModel;
import io.interlock.core.planning.PlanBuilder;
import io.interlock.core.planning.PlanMinimizer;
import io.interlock.core.planning.Sequences;
import io.interlock.core.planning.study.NodeGraph;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/** Separates a dead area from the {@link Blockers blocked} nodes that it may reach, by breakers where that loses nothing. */
public final class Sectionalizer {
    private final PlanBuilder plan;
    private final NodeGraph graph;
    private final Blockers blockers;
    private final IntPredicate isNeeded;

    /** A disconnector opens only where opening the breakers around it would cut off a node that {@code isNeeded}. */
    public Sectionalizer(PlanBuilder plan, Blockers blockers, IntPredicate isNeeded) {
        this.plan = plan;
        this.blockers = blockers;
        this.isNeeded = isNeeded;
        graph = plan.getGraph();
    }

    /** Returns whether the dead {@code node} now reaches no blocked node. Each refused opening blocks more nodes. */
    public boolean separateArea(int node) {
        while (blockers.isUsableDeadNode(node)) {
            if (plan.trySequence(() -> openBoundary(node))) {
                return true;
            }
        }
        return plan.getStudy().isEnergized(node);
    }

    /** Opens, as far as permitted, the isolators between {@code node} and the blocked nodes that only open breakers separate it from. */
    void isolateArea(int node) {
        IntSet zone = graph.collectRegion(
                IntStream.of(node),
                device -> (graph.isBreaker(device) || graph.mayConduct(device))
                        && graph.getTerminals(device)
                                .allMatch(terminal ->
                                        blockers.isUsableDeadNode(terminal) && !hasBreakerToBlockedNode(terminal)));
        int[] isolators = graph.getBoundary(zone)
                .filter(blockers::canOpen)
                .filter(device -> !graph.isBreaker(device) && !isNeeded.test(graph.getOuterTerminal(device, zone)))
                .toArray();
        if (!Sequences.moveInAnyOrder(plan, IntStream.of(isolators), Action.OPEN)) {
            for (int isolator : isolators) {
                int innerNode = graph.getOtherTerminal(isolator, graph.getOuterTerminal(isolator, zone));
                plan.trySequence(() -> openUnloaded(isolator, findSeriesBreakers(collectProtectionZone(innerNode))));
            }
        }
    }

    /** Returns the usable dead nodes that {@code node} may reach. */
    IntSet collectArea(int node) {
        return collectUsableNodes(node, device -> true);
    }

    private boolean openBoundary(int node) {
        IntSet area = collectArea(node);
        IntList pending = IntArrayList.toList(graph.getBoundary(area)
                .filter(device ->
                        graph.mayConduct(device) && blockers.isBlocked(graph.getOuterTerminal(device, area))));
        IntUnaryOperator innerTerminal = device -> graph.getOtherTerminal(device, graph.getOuterTerminal(device, area));
        // A disconnector may open only after another opening has removed a possible voltage.
        while (!pending.isEmpty()) {
            if (!pending.removeIf(
                    device -> plan.trySequence(() -> separateAt(device, innerTerminal.applyAsInt(device))))) {
                int refused = pending.getInt(0);
                blockers.blockNodes(
                        IntStream.of(innerTerminal.applyAsInt(refused)),
                        Objects.requireNonNull(blockers.findNodeBlocker(graph.getOuterTerminal(refused, area))));
                return false;
            }
        }
        return true;
    }

    private boolean separateAt(int device, int innerNode) {
        if (graph.isLoadBreaking(device)) {
            return plan.moveDevice(device, Action.OPEN);
        }
        IntSet zone = collectProtectionZone(innerNode);
        int[] breakers = findSeriesBreakers(zone);
        if (zone.intStream().noneMatch(isNeeded)) {
            return plan.moveDevices(
                    IntStream.of(breakers)
                            .filter(breaker -> graph.getTerminals(breaker).noneMatch(blockers::isBlocked)),
                    Action.OPEN);
        }
        if (openUnloaded(device, breakers)) {
            return true;
        }
        // The possible voltage can also come from the blocked side.
        int[] breakersOfBothSides = IntStream.concat(
                        IntStream.of(breakers),
                        graph.findEnclosingBreakers(graph.getTerminals(device)).filter(blockers::canOpen))
                .distinct()
                .toArray();
        return breakersOfBothSides.length > breakers.length && openUnloaded(device, breakersOfBothSides);
    }

    private IntSet collectProtectionZone(int node) {
        return collectUsableNodes(node, other -> !(graph.isLoadBreaking(other) && blockers.canOpen(other)));
    }

    private int[] findSeriesBreakers(IntSet zone) {
        return graph.getBoundary(zone)
                .filter(graph::isLoadBreaking)
                .filter(blockers::canOpen)
                .toArray();
    }

    /** Opens the disconnector {@code device}, after those of {@code breakers} that this needs. */
    private boolean openUnloaded(int device, int[] breakers) {
        return plan.moveDevice(device, Action.OPEN)
                || PlanMinimizer.tryMinimized(
                        plan,
                        () -> plan.moveDevices(IntStream.of(breakers), Action.OPEN)
                                && plan.moveDevice(device, Action.OPEN),
                        other -> other == device);
    }

    private boolean hasBreakerToBlockedNode(int node) {
        return graph.getSwitches(node)
                .anyMatch(
                        device -> graph.isBreaker(device) && blockers.isBlocked(graph.getOtherTerminal(device, node)));
    }

    private IntSet collectUsableNodes(int start, IntPredicate isPassable) {
        GridModel model = plan.getModel();
        return graph.collectRegion(
                IntStream.of(start),
                device -> graph.mayConduct(device)
                        && blockers.isUsableDeadNode(model.getNode1(device))
                        && blockers.isUsableDeadNode(model.getNode2(device))
                        && isPassable.test(device));
    }
}
