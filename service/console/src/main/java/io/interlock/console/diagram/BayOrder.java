package io.interlock.console.diagram;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;

/** Orders the bays of a switchyard from left to right so that its busbars are short and their sections do not overlap. */
final class BayOrder {
    /** The search is cubic in the group count, so larger switchyards keep the model's order. */
    private static final int MAX_OPTIMIZED_GROUPS = 60;

    /** Sections that form a loop have poor local minima, so the search also starts from shuffled orders. */
    private static final int RESTART_COUNT = 12;

    private static final int MIN_RESTARTED_GROUPS = 6;
    private static final int MAX_RESTARTED_GROUPS = 20;

    private static final int FEEDER_WEIGHT = 4;

    /** The bays that connect to the same busbars. A feeder weighs more than a coupler or a bus section. */
    private static final class Group {
        final List<Bay> bays;
        final int[] busbarIndices;
        final int weight;

        Group(List<Bay> bays, int[] busbarIndices) {
            this.bays = bays;
            this.busbarIndices = busbarIndices;
            weight = 1
                    + FEEDER_WEIGHT
                            * bays.stream()
                                    .mapToInt(bay -> bay.getTerminals().size())
                                    .sum();
        }
    }

    /** For each busbar, the end of its last group so far, or 0. */
    private final int[] endPositions;

    private BayOrder(int busbarCount) {
        endPositions = new int[busbarCount];
    }

    /** Groups {@code bays} by the busbars that they connect to, and minimizes total busbar length by local search. */
    static List<List<Bay>> groupAndSort(List<Bay> bays) {
        Map<Set<Vertex>, List<Bay>> groups = new LinkedHashMap<>();
        bays.forEach(bay -> groups.computeIfAbsent(bay.getRoots(), roots -> new ArrayList<>())
                .add(bay));
        Map<Vertex, Integer> indexByBusbar = new HashMap<>();
        List<Group> order = new ArrayList<>();
        groups.forEach((busbars, members) -> order.add(new Group(
                members,
                busbars.stream()
                        .mapToInt(busbar -> indexByBusbar.computeIfAbsent(busbar, key -> indexByBusbar.size()))
                        .toArray())));
        return new BayOrder(indexByBusbar.size())
                .findBestOrder(order).stream().map(group -> group.bays).toList();
    }

    /** Among orders of equal cost, prefers the one derived from {@code modelOrder}. */
    private List<Group> findBestOrder(List<Group> modelOrder) {
        List<Group> best = findLocalMinimum(modelOrder);
        if (best.size() < MIN_RESTARTED_GROUPS || best.size() > MAX_RESTARTED_GROUPS) {
            return best;
        }
        // The fixed seed makes every replica draw the same diagram.
        SplittableRandom random = new SplittableRandom(1);
        List<Group> shuffled = new ArrayList<>(modelOrder);
        for (int restart = 0; restart < RESTART_COUNT; restart++) {
            Collections.shuffle(shuffled, random);
            List<Group> candidate = findLocalMinimum(shuffled);
            if (computeCost(candidate) < computeCost(best)) {
                best = candidate;
            }
        }
        return best;
    }

    private List<Group> findLocalMinimum(List<Group> initialOrder) {
        List<Group> order = new ArrayList<>(initialOrder);
        boolean hasImproved = order.size() <= MAX_OPTIMIZED_GROUPS;
        while (hasImproved) {
            hasImproved = improveOrder(order);
        }
        return order;
    }

    private boolean improveOrder(List<Group> order) {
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

    private int computeCost(List<Group> order) {
        Arrays.fill(endPositions, 0);
        int cost = 0;
        int position = 0;
        for (Group group : order) {
            for (int busbar : group.busbarIndices) {
                cost += endPositions[busbar] == 0 ? 0 : position - endPositions[busbar];
                endPositions[busbar] = position + group.weight;
            }
            position += group.weight;
        }
        return cost;
    }
}
