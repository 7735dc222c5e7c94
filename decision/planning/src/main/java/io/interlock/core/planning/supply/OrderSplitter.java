package io.interlock.core.planning.supply;

import io.interlock.core.api.schedule.SupplyPlan.PlannedOrder;
import io.interlock.core.api.schedule.SupplyPlan.Purpose;
import io.interlock.core.loading.DcLoadFlow;
import io.interlock.core.model.GridModel;
import io.interlock.core.planning.PlanBuilder;
import io.interlock.core.planning.PlannedStep;
import io.interlock.core.planning.Restrictions;
import io.interlock.core.planning.study.NodeGraph;
import io.interlock.core.planning.study.Study;
import io.interlock.core.state.InterlockState;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Groups a sequence of steps into orders of one station and purpose each, whose dependencies form no cycle. */
final class OrderSplitter {
    private final NodeGraph graph;
    private final GridModel model;
    private final StepDependencies dependencies;
    private final @Nullable EpochDependencies epochs;
    private final FlowDependencies flowDependencies = new FlowDependencies();
    private final List<Order> orders = new ArrayList<>();
    private final List<Order> ordersByStep = new ArrayList<>();
    private final Map<OrderKey, Order> latestOrders = new HashMap<>();

    private record OrderKey(int station, Purpose purpose, int stage) {}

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

    private OrderSplitter(Study study, Restrictions restrictions, int lastEpoch) {
        graph = study.getGraph();
        model = graph.getModel();
        dependencies = new StepDependencies(study, restrictions);
        epochs = lastEpoch == 0 && !DcLoadFlow.hasRatings(model) ? null : new EpochDependencies(study, lastEpoch);
    }

    /** Replays the steps of {@code phases} on a study of {@code state}. */
    static List<PlannedOrder> splitPhases(
            InterlockState state, List<Phase> phases, Function<PlannedStep, @Nullable FlowStep> flowsByStep) {
        PlanBuilder replay = new PlanBuilder(state);
        OrderSplitter splitter = new OrderSplitter(
                replay.getStudy(),
                replay.getRestrictions(),
                phases.isEmpty() ? 0 : phases.getLast().epoch());
        phases.forEach(phase -> phase.steps().forEach(step -> splitter.addStep(step, phase, flowsByStep.apply(step))));
        return splitter.buildOrders();
    }

    private void addStep(PlannedStep step, Phase phase, @Nullable FlowStep flows) {
        IntSet earlierSteps = dependencies.addStep(step);
        if (epochs != null) {
            epochs.addStep(ordersByStep.size(), step, phase.epoch(), earlierSteps);
        }
        if (flows != null) {
            flowDependencies.addStep(ordersByStep.size(), flows, phase.epoch(), earlierSteps);
        }
        Set<Order> predecessors = earlierSteps
                .intStream()
                .mapToObj(ordersByStep::get)
                .collect(Collectors.toCollection(LinkedHashSet::new));
        Purpose purpose = !step.command().isClose() && canSectionalizeFirst(predecessors)
                ? Purpose.SECTIONALIZE
                : phase.purpose();
        Order order = selectOrder(
                new OrderKey(model.getPointStation(step.getDevice()), purpose, phase.stage()), predecessors);
        order.steps.add(step);
        ordersByStep.add(order);
    }

    private List<PlannedOrder> buildOrders() {
        orders.forEach(Order::computeDepth);
        orders.sort(Comparator.<Order>comparingInt(order -> order.key.stage()).thenComparingInt(order -> order.depth));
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
        int[] energizedNodes = order.steps.stream()
                .filter(step -> step.command().isClose())
                .flatMapToInt(step -> step.changedNodes().intStream())
                .toArray();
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
                IntStream.of(energizedNodes)
                        .flatMap(graph::getCustomerLoads)
                        .mapToObj(model.getLoads()::getId)
                        .toList(),
                IntStream.of(energizedNodes).mapToDouble(model::getNodeDemandMw).sum());
    }
}
