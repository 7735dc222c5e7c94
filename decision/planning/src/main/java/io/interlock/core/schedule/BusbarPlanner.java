package io.interlock.core.schedule;

import io.interlock.core.model.Action;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.stream.IntStream;

/** Plans what is particular to a busbar: moving its circuits to another busbar under load, and bringing them back. */
final class BusbarPlanner {
    /** A disconnector, a breaker and a disconnector. */
    private static final int BAY_SWITCH_COUNT = 3;

    private final PlanBuilder plan;
    private final NodeGraph graph;
    private final int busbar;

    BusbarPlanner(PlanBuilder plan, int busbar) {
        this.plan = plan;
        this.busbar = busbar;
        graph = plan.getGraph();
    }

    /** Transfers each circuit that has a second selector disconnector, and closes a coupler if that needs one. */
    void transferCircuits() {
        for (int selector : graph.getSwitches(busbar)
                .filter(graph::isDisconnector)
                .filter(graph::isClosed)
                .toArray()) {
            for (int alternative : findOtherSelectors(selector)
                    .filter(device -> !graph.isClosed(device))
                    .toArray()) {
                if (isCircuitBay(selector) && transferCircuit(selector, alternative)) {
                    break;
                }
            }
        }
    }

    /** Closes the bays that are normally on this busbar, couplers included, then transfers its circuits back. */
    boolean restoreBusbar(RestorationPlanner restoration) {
        IntList transferredSelectors = new IntArrayList();
        for (int selector :
                graph.getSwitches(busbar).filter(graph::isNormallyClosed).toArray()) {
            if (findTransferSelectors(selector).findAny().isPresent()) {
                transferredSelectors.add(selector);
            } else {
                plan.tryOptionalSequence(selector, () -> restoration.closeSwitches(collectBay(selector)));
            }
        }

        for (int selector : transferredSelectors) {
            for (int current : findTransferSelectors(selector).toArray()) {
                plan.tryOptionalSequence(selector, () -> transferCircuit(current, selector));
            }
        }
        return restoration.connectEnds();
    }

    private boolean transferCircuit(int selector, int alternative) {
        if (plan.trySequence(() -> swapSelectors(selector, alternative))) {
            return true;
        }

        for (int coupler : graph.findEnclosingBreakers(IntStream.of(busbar))
                .filter(device -> !graph.isClosed(device))
                .toArray()) {
            if (plan.trySequence(
                    () -> plan.moveDevice(coupler, Action.CLOSE) && swapSelectors(selector, alternative))) {
                return true;
            }
        }
        return false;
    }

    private boolean swapSelectors(int selector, int alternative) {
        return plan.moveDevice(alternative, Action.CLOSE) && plan.moveDevice(selector, Action.OPEN);
    }

    private IntStream findOtherSelectors(int selector) {
        return graph.getSwitches(graph.getOtherTerminal(selector, busbar))
                .filter(device -> device != selector && graph.isDisconnector(device));
    }

    /** Returns the selectors that are closed, against their normal position, in the bay of {@code selector}. */
    private IntStream findTransferSelectors(int selector) {
        return findOtherSelectors(selector).filter(device -> graph.isClosed(device) && !graph.isNormallyClosed(device));
    }

    /** Returns whether the bay leads to a circuit within a breaker and a disconnector, unlike a coupler or a busbar section. */
    private boolean isCircuitBay(int selector) {
        IntSet bayNodes =
                graph.collectRegion(IntStream.of(graph.getOtherTerminal(selector, busbar)), graph::isLoadBreaking);
        return bayNodes.intStream()
                .anyMatch(node -> graph.isCircuitTerminal(node)
                        || graph.getSwitches(node)
                                .anyMatch(device -> graph.isCircuitTerminal(graph.getOtherTerminal(device, node))));
    }

    /** Returns the normally closed switches in series with {@code selector}, or none if its circuit is isolated. */
    private IntSet collectBay(int selector) {
        IntSet bay = new IntLinkedOpenHashSet(new int[] {selector});
        int node = graph.getOtherTerminal(selector, busbar);
        while (bay.size() < BAY_SWITCH_COUNT && !graph.isCircuitTerminal(node)) {
            int[] next = graph.getSwitches(node)
                    .filter(device -> !bay.contains(device) && graph.isNormallyClosed(device))
                    .toArray();
            if (next.length != 1) {
                break;
            }
            bay.add(next[0]);
            node = graph.getOtherTerminal(next[0], node);
            if (graph.isCircuitTerminal(node) && graph.isDisconnector(next[0]) && !graph.isClosed(next[0])) {
                return IntSet.of();
            }
        }
        return bay;
    }
}
