package io.interlock.core.planning.supply;

import io.interlock.core.model.Action;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.planning.PlanBuilder;
import io.interlock.core.planning.study.NodeGraph;
import io.interlock.core.planning.study.RouteSearch;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Keeps load off the switches with an unknown position in a dead area before it is energized. Each gets a bypass, such as
 * the coupler, or else the breaker of its bay opens. An unknown breaker between two routes is isolated instead.
 */
final class UnknownSwitchRelief {
    private final PlanBuilder plan;
    private final NodeGraph graph;
    private final Blockers blockers;
    private final IntPredicate isNeeded;

    /** No breaker opens at a node that {@code isNeeded}. */
    UnknownSwitchRelief(PlanBuilder plan, Blockers blockers, IntPredicate isNeeded) {
        this.plan = plan;
        this.blockers = blockers;
        this.isNeeded = isNeeded;
        graph = plan.getGraph();
    }

    void relieveSwitch(int device) {
        // The bypass of an unloaded switch would close the very breaker that keeps the load off it.
        if (graph.getTerminals(device).anyMatch(terminal -> isSpareBay(collectBay(device, terminal, other -> true)))) {
            return;
        }
        if (!plan.trySequence(() -> closeBypass(device)) && (graph.isDisconnector(device) || joinsRoutes(device))) {
            graph.getTerminals(device)
                    .filter(blockers::isUsableDeadNode)
                    .forEach(terminal -> openSeriesSwitches(device, terminal));
        }
    }

    /** Voltage that may pass such a breaker would keep the route behind it from being closed without synchronizing. */
    private boolean joinsRoutes(int breaker) {
        return graph.getTerminals(breaker)
                .allMatch(terminal -> blockers.isUsableDeadNode(terminal)
                        && graph.searchRegion(
                                IntStream.of(terminal),
                                other -> other != breaker && graph.mayConduct(other),
                                isNeeded));
    }

    /** Opens the nearest operable switches behind {@code terminal}: the breakers among them, if there are any. */
    private void openSeriesSwitches(int device, int terminal) {
        IntSet bay = collectBay(device, terminal, other -> !blockers.canOpen(other));
        if (isSpareBay(bay)) {
            boolean hasBreaker =
                    graph.getBoundary(bay).anyMatch(other -> other != device && graph.isLoadBreaking(other));
            plan.moveDevices(
                    graph.getBoundary(bay)
                            .filter(blockers::canOpen)
                            .filter(other -> graph.isLoadBreaking(other) == hasBreaker),
                    Action.OPEN);
        }
    }

    private IntSet collectBay(int device, int terminal, IntPredicate isPassable) {
        return graph.collectSwitchgear(
                terminal, other -> other != device && graph.mayConduct(other) && isPassable.test(other));
    }

    private boolean isSpareBay(IntSet bay) {
        return bay.intStream()
                .noneMatch(node -> isNeeded.test(node) || graph.isJunction(node) || graph.isCircuitTerminal(node));
    }

    private boolean closeBypass(int device) {
        GridModel model = plan.getModel();
        RouteSearch.EdgeCost costs = (other, fromNode, toNode) -> {
            if (other == IdIndex.ABSENT || !blockers.isUsableDeadNode(fromNode) || !blockers.isUsableDeadNode(toNode)) {
                return RouteSearch.IMPASSABLE;
            }
            if (graph.isClosed(other)) {
                return 0;
            }
            return graph.isLoadBreaking(other) && graph.isNormallyClosed(other) && blockers.isUsableSwitch(other)
                    ? 1
                    : RouteSearch.IMPASSABLE;
        };
        int target = model.getNode2(device);
        RouteSearch search =
                new RouteSearch(model, IntStream.of(model.getNode1(device)), costs, node -> node == target);
        return search.isReached(target) && plan.moveDevices(search.getSwitchesToTarget(), Action.CLOSE);
    }
}
