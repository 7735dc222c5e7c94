package io.interlock.core.planning.outage;

import io.interlock.core.planning.Sequences;
import io.interlock.core.planning.study.NodeGraph;
import io.interlock.core.planning.study.RouteSearch;
import io.interlock.core.planning.study.Study;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The switches in series that connect one node of the equipment to a busbar or to another circuit.
 *
 * @param start the node at the first switch
 * @param end the node after the last switch
 */
record SwitchingBay(int start, IntList switches, int end) {
    /** A route closes as few switches as possible; among equals, it prefers the normal positions. */
    private static final int NORMAL_CLOSE_COST = 10;

    private static final int OTHER_CLOSE_COST = 11;
    /** A route over an earthed node is the last resort; the refusal of one of its steps then names the obstacle. */
    private static final int EARTHED_NODE_COST = 1_000;

    /** Follows the normally closed switches from {@code start} through {@code firstSwitch}. */
    static SwitchingBay followNormalSwitches(NodeGraph graph, int start, int firstSwitch) {
        return followSwitches(graph, start, firstSwitch, graph::isNormallyClosed);
    }

    /** Returns the bay on the cheapest route from {@code start} to another circuit, or null if there is none. */
    static @Nullable SwitchingBay findNearestBay(NodeGraph graph, int start, IntSet equipmentNodes) {
        RouteSearch.EdgeCost costs = (device, fromNode, toNode) -> {
            if (equipmentNodes.contains(toNode)) {
                return RouteSearch.IMPASSABLE;
            }
            int closeCost = graph.isNormallyClosed(device) ? NORMAL_CLOSE_COST : OTHER_CLOSE_COST;
            return (graph.isClosed(device) ? 0L : closeCost)
                    + (graph.getEarthingSwitches(toNode).anyMatch(graph::isClosed) ? EARTHED_NODE_COST : 0);
        };
        IntList route = IntArrayList.toList(new RouteSearch(
                        graph.getModel(),
                        IntStream.of(start),
                        costs,
                        node -> node != start && graph.isCircuitTerminal(node))
                .getSwitchesToTarget());
        return route.isEmpty() ? null : followSwitches(graph, start, route.getInt(0), route::contains);
    }

    /** A bay ends at a junction, at a circuit, or one disconnector after its breaker. */
    private static SwitchingBay followSwitches(NodeGraph graph, int start, int firstSwitch, IntPredicate isMember) {
        IntList switches = IntArrayList.of(firstSwitch);
        int node = graph.getOtherTerminal(firstSwitch, start);
        while (!graph.isCircuitTerminal(node) && !graph.isJunction(node)) {
            int[] next = graph.getSwitches(node)
                    .filter(device -> !switches.contains(device) && isMember.test(device))
                    .toArray();
            boolean isPastBreaker = switches.intStream().anyMatch(graph::isLoadBreaking);
            if (next.length != 1 || (isPastBreaker && graph.isDisconnector(switches.getInt(switches.size() - 1)))) {
                break;
            }
            switches.add(next[0]);
            node = graph.getOtherTerminal(next[0], node);
        }
        return new SwitchingBay(start, switches, node);
    }

    static IntStream getSwitches(List<SwitchingBay> bays) {
        return bays.stream().flatMapToInt(bay -> bay.switches().intStream());
    }

    int getFirstSwitch() {
        return switches.getInt(0);
    }

    int getLastSwitch() {
        return switches.getInt(switches.size() - 1);
    }

    /**
     * Returns this bay with the busbar selector to use in place of its last switch: one that is closed already, or one to
     * an energized busbar if the normal busbar is isolated.
     */
    SwitchingBay selectBusbar(Study study) {
        NodeGraph graph = study.getGraph();
        int selector = getLastSwitch();
        if (!graph.isDisconnector(selector) || graph.isClosed(selector)) {
            return this;
        }
        int bayNode = graph.getOtherTerminal(selector, end);
        boolean isBusbarIsolated =
                !graph.isCircuitTerminal(end) && graph.getSwitches(end).allMatch(graph::isOpen);
        IntStream alternatives = graph.getSwitches(bayNode)
                .filter(device ->
                        graph.isDisconnector(device) && !graph.isNormallyClosed(device) && !switches.contains(device))
                .filter(device -> graph.isClosed(device)
                        || (isBusbarIsolated && study.isEnergized(graph.getOtherTerminal(device, bayNode))));
        return Sequences.sortDevices(alternatives, device -> graph.isClosed(device) ? 0 : 1)
                .mapToObj(device -> {
                    IntList replaced = new IntArrayList(switches);
                    replaced.set(switches.size() - 1, device);
                    return new SwitchingBay(start, replaced, graph.getOtherTerminal(device, bayNode));
                })
                .findFirst()
                .orElse(this);
    }
}
