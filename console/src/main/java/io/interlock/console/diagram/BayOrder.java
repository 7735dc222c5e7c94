package io.interlock.console.diagram;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Orders the bays of a switchyard from left to right so that its busbars are short and their sections do not overlap. */
final class BayOrder {
    /** The search is cubic in the group count, so larger switchyards keep the model's order. */
    private static final int MAX_OPTIMIZED_GROUPS = 60;

    private BayOrder() {}

    /** Groups {@code bays} by the busbars that they connect to, and minimizes total busbar length by local search. */
    static List<List<Bay>> groupAndSort(List<Bay> bays) {
        Map<Set<Vertex>, List<Bay>> groups = new LinkedHashMap<>();
        bays.forEach(bay -> groups.computeIfAbsent(bay.getRoots(), roots -> new ArrayList<>())
                .add(bay));
        List<Set<Vertex>> order = new ArrayList<>(groups.keySet());
        boolean hasImproved = order.size() <= MAX_OPTIMIZED_GROUPS;
        while (hasImproved) {
            hasImproved = improveOrder(order);
        }
        return order.stream().map(groups::get).toList();
    }

    private static boolean improveOrder(List<Set<Vertex>> order) {
        int initialCost = computeCost(order);
        int bestCost = initialCost;
        for (int from = 0; from < order.size(); from++) {
            for (int to = 0; to < order.size(); to++) {
                order.add(to, order.remove(from));
                int cost = computeCost(order);
                if (cost < bestCost) {
                    bestCost = cost;
                } else {
                    order.add(from, order.remove(to));
                }
            }
        }
        return bestCost < initialCost;
    }

    private static int computeCost(List<Set<Vertex>> order) {
        Map<Vertex, Integer> lastIndices = new HashMap<>();
        int cost = 0;
        for (int index = 0; index < order.size(); index++) {
            for (Vertex busbar : order.get(index)) {
                Integer lastIndex = lastIndices.put(busbar, index);
                cost += lastIndex == null ? 0 : index - lastIndex;
            }
        }
        return cost;
    }
}
