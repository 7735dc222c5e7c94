package io.interlock.core.planning.supply;

import io.interlock.core.api.schedule.SupplyPlan.PlannedOrder;
import io.interlock.core.api.schedule.SupplyPlan.Purpose;
import io.interlock.core.model.GridModel;
import io.interlock.core.planning.PlannedStep;
import io.interlock.core.planning.Restrictions;
import io.interlock.core.planning.study.NodeGraph;
import io.interlock.core.planning.study.Study;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Groups a sequence of steps into orders of one station and purpose each, whose dependencies form no cycle. */
final class OrderSplitter {
    private final NodeGraph graph;
    private final GridModel model;
    private final StepDependencies dependencies;
    private final List<Order> orders = new ArrayList<>();
    private final List<Order> ordersByStep = new ArrayList<>();
    private final Map<OrderKey, Order> latestOrders = new HashMap<>();

    private record OrderKey(int station, Purpose purpose) {}

    private static final class Order {
        final OrderKey key;
        final List<PlannedStep> steps = new ArrayList<>();
        final Set<Order> predecessors = new LinkedHashSet<>();
        /** The length of the longest chain of orders that ends in this one; 0 until it is computed. */
        int depth;

        int number;

        Order(OrderKey key) {
            this.key = key;
        }

        int computeDepth() {
            if (depth == 0) {
                depth = 1;
                for (Order predecessor : predecessors) {
                    depth = Math.max(depth, predecessor.computeDepth() + 1);
                }
            }
            return depth;
        }
    }

    /** Creates a splitter that replays the steps on {@code study}, which must be in the state before them. */
    OrderSplitter(Study study, Restrictions restrictions) {
        graph = study.getGraph();
        model = graph.getModel();
        dependencies = new StepDependencies(study, restrictions);
    }

    void addStep(PlannedStep step, Purpose phase) {
        Set<Order> predecessors = dependencies
                .addStep(step)
                .intStream()
                .mapToObj(ordersByStep::get)
                .collect(Collectors.toCollection(LinkedHashSet::new));
        Purpose purpose =
                !step.command().isClose() && canSectionalizeFirst(predecessors) ? Purpose.SECTIONALIZE : phase;
        Order order = selectOrder(new OrderKey(model.getPointStation(step.getDevice()), purpose), predecessors);
        order.steps.add(step);
        ordersByStep.add(order);
    }

    List<PlannedOrder> buildOrders() {
        orders.forEach(Order::computeDepth);
        orders.sort(Comparator.comparingInt(order -> order.depth));
        for (int index = 0; index < orders.size(); index++) {
            orders.get(index).number = index + 1;
        }
        return orders.stream().map(this::buildOrder).toList();
    }

    private static boolean canSectionalizeFirst(Set<Order> predecessors) {
        return predecessors.stream().allMatch(order -> order.key.purpose() == Purpose.SECTIONALIZE);
    }

    /** Returns the latest order of {@code key}, or a new one if waiting for {@code predecessors} would make a cycle. */
    private Order selectOrder(OrderKey key, Set<Order> predecessors) {
        Order order = latestOrders.get(key);
        if (order == null || isIndirectPredecessor(order, predecessors)) {
            order = new Order(key);
            orders.add(order);
            latestOrders.put(key, order);
        }
        order.predecessors.addAll(predecessors);
        order.predecessors.remove(order);
        return order;
    }

    private static boolean isIndirectPredecessor(Order order, Set<Order> predecessors) {
        Set<Order> visited = new HashSet<>(order.predecessors);
        visited.add(order);
        ArrayDeque<Order> queue = new ArrayDeque<>(predecessors);
        while (!queue.isEmpty()) {
            Order next = queue.remove();
            if (visited.add(next)) {
                if (next.predecessors.contains(order)) {
                    return true;
                }
                queue.addAll(next.predecessors);
            }
        }
        return false;
    }

    private PlannedOrder buildOrder(Order order) {
        String verb = switch (order.key.purpose()) {
            case SECTIONALIZE -> "Sectionalize";
            case ENERGIZE -> "Energize";
            case SYNCHRONIZE -> "Join islands";
            case MESH -> "Close parallel circuits";
        };
        return new PlannedOrder(
                order.number,
                order.key.purpose(),
                model.getStations().getId(order.key.station()),
                verb + " at " + model.getStations().getName(order.key.station()),
                order.predecessors.stream()
                        .map(predecessor -> predecessor.number)
                        .sorted()
                        .toList(),
                PlannedStep.toScheduleSteps(model, order.steps),
                PlannedStep.listOverrides(order.steps),
                order.steps.stream()
                        .filter(step -> step.command().isClose())
                        .flatMapToInt(step -> step.changedNodes().intStream())
                        .flatMap(graph::getCustomerLoads)
                        .mapToObj(model.getLoads()::getId)
                        .toList());
    }
}
