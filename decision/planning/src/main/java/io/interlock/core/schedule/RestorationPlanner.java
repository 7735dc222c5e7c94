package io.interlock.core.schedule;

import io.interlock.core.kernel.rules.ReasonCode;
import io.interlock.core.model.Action;
import io.interlock.core.model.IdIndex;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.stream.IntStream;

/** Plans the return of equipment to service: earths off, then disconnectors, then breakers. */
final class RestorationPlanner {
    /** A route closes as few switches as possible; among equals, it prefers the normal positions. */
    private static final int NORMAL_CLOSE_COST = 10;

    private static final int OTHER_CLOSE_COST = 11;
    /** A route over an earthed node is the last resort; the refusal of one of its steps then names the obstacle. */
    private static final int EARTHED_NODE_COST = 1_000;

    private final PlanBuilder plan;
    private final NodeGraph graph;
    private final IntSet equipment;

    private record RouteStep(int cost, int node, int device) {}

    /** Creates a planner for {@code equipment}: nodes that no switch separates. */
    RestorationPlanner(PlanBuilder plan, IntSet equipment) {
        this.plan = plan;
        this.equipment = equipment;
        graph = plan.getGraph();
    }

    boolean removeEarths() {
        IntSet zone = graph.collectIsolationZone(equipment);
        return plan.moveDevices(zone.intStream().flatMap(graph::getEarthingSwitches), Action.OPEN);
    }

    /** Connects each end of the equipment to the other circuits of its station. */
    boolean connectEnds() {
        IntSet route = collectRoutes();
        if (route.isEmpty()) {
            return true;
        }
        IntSet region = graph.collectRegion(
                equipment.intStream(),
                device -> graph.isDisconnector(device) && (graph.isClosed(device) || route.contains(device)));
        int[] enclosingBreakers =
                graph.getBoundary(region).filter(graph::isLoadBreaking).toArray();

        if (!plan.tryWithOverrides(List.of(Set.of(ReasonCode.DISCONNECTOR_CHARGING)), () -> closeSwitches(route))) {
            return false;
        }
        for (int breaker : enclosingBreakers) {
            if (graph.isNormallyClosed(breaker)) {
                plan.tryOptionalSequence(breaker, () -> plan.moveDevice(breaker, Action.CLOSE));
            }
        }
        return true;
    }

    /** Returns the routes of the normally connected ends or, if those are all closed, of the other ends. */
    private IntSet collectRoutes() {
        IntSet normalRoutes = new IntLinkedOpenHashSet();
        IntSet otherRoutes = new IntLinkedOpenHashSet();
        for (int end : equipment) {
            (isNormallyConnected(end) ? normalRoutes : otherRoutes).addAll(findRoute(end));
        }
        if (!normalRoutes.isEmpty() && !otherRoutes.isEmpty()) {
            plan.addNote(
                    "The ends that are normally open stay open. A second plan, after this one has run, connects them.");
        }
        return normalRoutes.isEmpty() ? otherRoutes : normalRoutes;
    }

    private boolean isNormallyConnected(int end) {
        IntStream neighbors = graph.getSwitches(end)
                .filter(graph::isNormallyClosed)
                .map(device -> graph.getOtherTerminal(device, end));
        IntSet ownSwitches = new IntLinkedOpenHashSet(graph.getSwitches(end).toArray());
        return graph.searchRegion(
                neighbors,
                device -> graph.isNormallyClosed(device) && !ownSwitches.contains(device),
                graph::isCircuitTerminal);
    }

    /** Closes the disconnectors of {@code switches}, then its breakers and those that had to be opened for that. */
    boolean closeSwitches(IntSet switches) {
        IntSet breakers = new IntLinkedOpenHashSet(
                switches.intStream().filter(graph::isLoadBreaking).toArray());
        for (int disconnector :
                switches.intStream().filter(graph::isDisconnector).toArray()) {
            if (!plan.tryAlternatives(
                    () -> plan.moveDevice(disconnector, Action.CLOSE), () -> unloadAndClose(disconnector, breakers))) {
                return false;
            }
        }
        return plan.moveDevices(breakers.intStream(), Action.CLOSE);
    }

    /** Opens the breakers around one side of {@code disconnector}, the side with fewer first, and closes it. */
    private boolean unloadAndClose(int disconnector, IntSet openedBreakers) {
        List<int[]> sides = IntStream.of(
                        plan.getModel().getNode1(disconnector), plan.getModel().getNode2(disconnector))
                .mapToObj(node -> graph.findEnclosingBreakers(IntStream.of(node))
                        .filter(graph::isClosed)
                        .toArray())
                .sorted(Comparator.comparingInt(breakers -> breakers.length))
                .toList();
        for (int[] breakers : sides) {
            if (plan.trySequence(() -> plan.moveDevices(IntStream.of(breakers), Action.OPEN)
                    && plan.moveDevice(disconnector, Action.CLOSE))) {
                openedBreakers.addAll(IntList.of(breakers));
                return true;
            }
        }
        return false;
    }

    /** Returns the switches of the cheapest route from another circuit to {@code end}, or none (Dijkstra's algorithm). */
    private IntList findRoute(int end) {
        PriorityQueue<RouteStep> queue =
                new PriorityQueue<>(Comparator.comparingInt(RouteStep::cost).thenComparingInt(RouteStep::device));
        Int2IntOpenHashMap arrivalDevices = new Int2IntOpenHashMap();
        queue.add(new RouteStep(0, end, IdIndex.ABSENT));
        while (!queue.isEmpty()) {
            RouteStep step = queue.remove();
            if (arrivalDevices.containsKey(step.node())) {
                continue;
            }
            arrivalDevices.put(step.node(), step.device());
            if (step.node() != end && graph.isCircuitTerminal(step.node())) {
                IntList route = new IntArrayList();
                for (int node = step.node();
                        node != end;
                        node = graph.getOtherTerminal(arrivalDevices.get(node), node)) {
                    // The closed switches before the first open one belong to the other circuit.
                    if (!route.isEmpty() || !graph.isClosed(arrivalDevices.get(node))) {
                        route.add(arrivalDevices.get(node));
                    }
                }
                return route;
            }
            graph.getSwitches(step.node()).forEach(device -> {
                int next = graph.getOtherTerminal(device, step.node());
                if (!equipment.contains(next)) {
                    int earthCost = graph.getEarthingSwitches(next).anyMatch(graph::isClosed) ? EARTHED_NODE_COST : 0;
                    queue.add(new RouteStep(step.cost() + getCloseCost(device) + earthCost, next, device));
                }
            });
        }
        return IntList.of();
    }

    private int getCloseCost(int device) {
        if (graph.isClosed(device)) {
            return 0;
        }
        return graph.isNormallyClosed(device) ? NORMAL_CLOSE_COST : OTHER_CLOSE_COST;
    }
}
