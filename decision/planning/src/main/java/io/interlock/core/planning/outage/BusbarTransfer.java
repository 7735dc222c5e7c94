package io.interlock.core.planning.outage;

import io.interlock.core.model.Action;
import io.interlock.core.planning.PlanBuilder;
import io.interlock.core.planning.study.NodeGraph;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Set;
import java.util.stream.IntStream;

/** Moves circuits under load between one busbar and another, and closes a coupler if that needs one. */
final class BusbarTransfer {
    private final PlanBuilder plan;
    private final NodeGraph graph;
    private final int busbar;

    BusbarTransfer(PlanBuilder plan, int busbar) {
        this.plan = plan;
        this.busbar = busbar;
        graph = plan.getGraph();
    }

    /** Transfers each circuit that has a second selector disconnector, to a busbar outside {@code zone}. */
    void transferCircuits(IntSet zone) {
        for (int selector : graph.getSwitches(busbar)
                .filter(graph::isClosedDisconnector)
                .filter(this::isCircuitBay)
                .toArray()) {
            for (int alternative : findOtherSelectors(selector)
                    .filter(device ->
                            graph.isOpen(device) && graph.getTerminals(device).noneMatch(zone::contains))
                    .toArray()) {
                if (transferCircuit(selector, alternative)) {
                    break;
                }
            }
        }
    }

    /** Returns the selectors that are closed, against their normal position, in the bay of {@code selector}. */
    IntStream findTransferSelectors(int selector) {
        return findOtherSelectors(selector).filter(device -> graph.isClosed(device) && !graph.isNormallyClosed(device));
    }

    /** Returns the circuit of the normally closed {@code selector} to this busbar. */
    boolean transferBack(int selector) {
        return IntStream.of(findTransferSelectors(selector).toArray())
                .allMatch(current -> transferCircuit(current, selector));
    }

    private boolean transferCircuit(int selector, int alternative) {
        if (plan.tryWithOverrides(Set.of(), () -> swapSelectors(selector, alternative))) {
            return true;
        }
        PlanBuilder.Obstacle obstacle = plan.getObstacle();
        IntSet sections = graph.collectSwitchgear(busbar, graph::isClosedDisconnector);
        for (int coupler : graph.getBoundary(sections)
                .filter(device -> graph.isLoadBreaking(device) && graph.isOpen(device))
                .toArray()) {
            if (plan.tryWithOverrides(
                    Set.of(), () -> plan.moveDevice(coupler, Action.CLOSE) && swapSelectors(selector, alternative))) {
                return true;
            }
        }
        return plan.reportObstacle(obstacle);
    }

    private boolean swapSelectors(int selector, int alternative) {
        return plan.moveDevice(alternative, Action.CLOSE) && plan.moveDevice(selector, Action.OPEN);
    }

    private IntStream findOtherSelectors(int selector) {
        int bayNode = graph.getOtherTerminal(selector, busbar);
        return graph.isJunction(bayNode)
                ? IntStream.empty()
                : graph.getSwitches(bayNode).filter(device -> device != selector && graph.isDisconnector(device));
    }

    /** Returns whether the bay leads to a circuit within a breaker and a disconnector, unlike a coupler or a busbar section. */
    private boolean isCircuitBay(int selector) {
        return graph.collectSwitchgear(graph.getOtherTerminal(selector, busbar), graph::isLoadBreaking)
                .intStream()
                .anyMatch(node -> graph.isCircuitTerminal(node)
                        || graph.getSwitches(node)
                                .anyMatch(device -> device != selector
                                        && graph.isCircuitTerminal(graph.getOtherTerminal(device, node))));
    }
}
