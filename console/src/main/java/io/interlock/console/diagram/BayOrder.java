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

    private static final int FEEDER_WEIGHT = 4;

    /** The bays that connect to the same {@code busbars}. A feeder weighs more than a coupler or a bus section. */
    private record Group(Set<Vertex> busbars, List<Bay> bays, int weight) {}

    private BayOrder() {}

    /** Groups {@code bays} by the busbars that they connect to, and minimizes total busbar length by local search. */
    static List<List<Bay>> groupAndSort(List<Bay> bays) {
        Map<Set<Vertex>, List<Bay>> groups = new LinkedHashMap<>();
        bays.forEach(bay -> groups.computeIfAbsent(bay.getRoots(), roots -> new ArrayList<>())
                .add(bay));
        List<Group> order = new ArrayList<>();
        groups.forEach((busbars, members) -> order.add(new Group(
                busbars,
                members,
                1
                        + FEEDER_WEIGHT
                                * members.stream()
                                        .mapToInt(bay -> bay.getTerminals().size())
                                        .sum())));
        boolean hasImproved = order.size() <= MAX_OPTIMIZED_GROUPS;
        while (hasImproved) {
            hasImproved = improveOrder(order);
        }
        return order.stream().map(Group::bays).toList();
    }

    private static boolean improveOrder(List<Group> order) {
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

    private static int computeCost(List<Group> order) {
        Map<Vertex, Integer> endPositions = new HashMap<>();
        int cost = 0;
        int position = 0;
        for (Group group : order) {
            for (Vertex busbar : group.busbars()) {
                Integer endPosition = endPositions.put(busbar, position + group.weight());
                cost += endPosition == null ? 0 : position - endPosition;
            }
            position += group.weight();
        }
        return cost;
    }
}
