package io.interlock.core.planning.supply;

import io.interlock.core.model.GridModel;
import io.interlock.core.planning.PlanBuilder;
import io.interlock.core.planning.study.RouteSearch;
import io.interlock.core.planning.study.RouteSearch.Hop;
import io.interlock.core.planning.study.Study;
import io.interlock.core.planning.supply.Energizer.RouteResult;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Energizes loads by priority and by the cost of their routes, and records the limit at which each other one stays off. */
final class LoadRestorer {
    /** Each round searches again without what the checker refused in the previous one. */
    private static final int MAX_ROUND_COUNT = 12;

    /** Each alternative avoids the islands and switches at which a limit stopped the earlier ones. */
    private static final int MAX_ALTERNATIVE_COUNT = 3;

    private final GridModel model;
    private final Study study;
    private final Energizer energizer;
    private final PickUpLimiter limiter;
    private final Int2ObjectMap<Blocker> limitsByNode = new Int2ObjectOpenHashMap<>();

    // Where a limit has stopped a route in the present call.
    private final IntSet limitedStartNodes = new IntOpenHashSet();
    private final Int2ObjectMap<Blocker> limitsBySwitch = new Int2ObjectOpenHashMap<>();

    LoadRestorer(PlanBuilder plan, Energizer energizer, PickUpLimiter limiter) {
        this.energizer = energizer;
        this.limiter = limiter;
        model = plan.getModel();
        study = plan.getStudy();
    }

    /** Returns the limit that last kept {@code node} off, or null. */
    @Nullable
    Blocker findLimit(int node) {
        return limitsByNode.get(node);
    }

    /** Returns those of {@code targets} that a limit keeps off. Only {@code triesAlternatives} leads them through other routes. */
    IntList energizeLoads(IntList targets, boolean triesAlternatives) {
        limitedStartNodes.clear();
        limitsBySwitch.clear();
        IntList limited = energizeInRounds(targets, limiter::isAvailable, device -> true);
        IntList pending = limited;
        for (int count = 0; triesAlternatives && count < MAX_ALTERNATIVE_COUNT && !pending.isEmpty(); count++) {
            pending = energizeInRounds(
                    pending,
                    limiter.excludeIslands(limitedStartNodes.intStream()).and(limiter::isAvailable),
                    device -> !limitsBySwitch.containsKey(device));
        }
        return IntArrayList.toList(limited.intStream().filter(node -> !study.isEnergized(node)));
    }

    private IntList energizeInRounds(IntList targets, IntPredicate isStart, IntPredicate mayClose) {
        IntList pending = IntArrayList.toList(targets.intStream().filter(node -> !study.isEnergized(node)));
        IntSet limited = new IntLinkedOpenHashSet();
        boolean hasRefusal = true;
        for (int round = 0; round < MAX_ROUND_COUNT && hasRefusal && !pending.isEmpty(); round++) {
            RouteSearch search = energizer.searchUsableRoutes(isStart, mayClose);
            List<List<Hop>> routes = pending.intStream()
                    .filter(search::isReached)
                    .boxed()
                    .sorted(Comparator.<Integer>comparingInt(node -> LoadPriorities.getPriority(model, node))
                            .thenComparingLong(search::getCost))
                    .map(search::getRoute)
                    .toList();
            routes.forEach(energizer::reserveRoute);
            hasRefusal = false;
            for (List<Hop> route : routes) {
                int target = route.getLast().toNode();
                RouteResult result = energizeTarget(target, route);
                if (result.limit() != null) {
                    limitsByNode.put(target, result.limit());
                    limited.add(target);
                } else {
                    hasRefusal |= !result.isEnergized();
                }
            }
            pending.removeIf(node -> study.isEnergized(node) || limited.contains(node));
        }
        return new IntArrayList(limited);
    }

    private RouteResult energizeTarget(int target, List<Hop> route) {
        List<Hop> deadHops = energizer.skipEnergizedHops(route);
        if (deadHops.isEmpty()) {
            return new RouteResult(true, null, null);
        }
        int startNode = deadHops.getFirst().fromNode();
        Blocker limit = limiter.findExceededLimit(startNode, model.getNodeDemandMw(target));
        if (limit != null) {
            limitedStartNodes.add(startNode);
            return new RouteResult(false, limit, null);
        }
        for (Hop hop : deadHops) {
            if (limitsBySwitch.containsKey(hop.device())) {
                return new RouteResult(false, limitsBySwitch.get(hop.device()), hop);
            }
        }
        limiter.setPriority(LoadPriorities.getPriority(model, target));
        RouteResult result = energizer.energizeRoute(deadHops);
        if (result.limit() != null && result.lastHop() != null) {
            limitsBySwitch.put(result.lastHop().device(), result.limit());
        }
        return result;
    }
}
