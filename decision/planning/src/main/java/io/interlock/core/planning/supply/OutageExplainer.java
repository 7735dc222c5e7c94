package io.interlock.core.planning.supply;

import io.interlock.core.api.schedule.SupplyPlan;
import io.interlock.core.api.schedule.SupplyPlan.Cause;
import io.interlock.core.model.IdIndex;
import io.interlock.core.planning.PlanBuilder;
import io.interlock.core.planning.study.NodeGraph;
import io.interlock.core.planning.study.RouteSearch;
import io.interlock.core.planning.study.RouteSearch.Hop;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Explains each load that a plan leaves without supply by the hardest blocker on its least blocked route. */
final class OutageExplainer {
    /** Exceeds the cost of any unblocked route. */
    private static final long RELEASE_COST = 1_000_000;

    private static final long OTHER_BLOCKER_COST = 1_000 * RELEASE_COST;
    private static final Blocker OUT_OF_SERVICE = new Blocker(
            Cause.OUT_OF_SERVICE, null, "No equipment that is normally in service connects these loads to a source.");
    private static final Blocker SEARCH_LIMIT = new Blocker(
            Cause.REFUSED, null, "Each route that the plan tried was refused. Plan again after its orders have run.");

    private final PlanBuilder plan;
    private final NodeGraph graph;
    private final Blockers blockers;
    private final PickUpLimiter limiter;
    private final LoadRestorer restorer;
    private final RouteSearch routes;
    private final @Nullable RouteSearch unavailableRoutes;
    private final Map<Blocker, IntList> nodesByBlocker = new LinkedHashMap<>();
    private final IntSet releaseCandidates = new IntLinkedOpenHashSet();
    private final BitSet releasedNodes = new BitSet();

    OutageExplainer(
            PlanBuilder plan, Blockers blockers, Energizer energizer, PickUpLimiter limiter, LoadRestorer restorer) {
        this.limiter = limiter;
        this.restorer = restorer;
        this.plan = plan;
        this.blockers = blockers;
        graph = plan.getGraph();
        unavailableRoutes = limiter.hasLimits()
                ? energizer.searchUsableRoutes(node -> !limiter.isAvailable(node), device -> true)
                : null;
        routes = energizer.searchRoutes(limiter::isAvailable, (device, fromNode, toNode) -> {
            Blocker nodeBlocker = blockers.findNodeBlocker(toNode);
            long cost = device != IdIndex.ABSENT && graph.mayConduct(device) ? 0 : energizer.getClosingCost(device);
            return cost == RouteSearch.IMPASSABLE
                    ? cost
                    : cost
                            + getCost(findSwitchBlocker(device))
                            + (Objects.equals(nodeBlocker, blockers.findNodeBlocker(fromNode))
                                    ? 0
                                    : getCost(nodeBlocker));
        });
    }

    /** Records the loads at {@code node}, which the plan tried to supply. */
    void addUnreachedLoads(int node) {
        List<Hop> route = routes.getRoute(node);
        Blocker hardest = null;
        for (Hop hop : route) {
            hardest = selectHarder(
                    selectHarder(hardest, findSwitchBlocker(hop.device())), blockers.findNodeBlocker(hop.toNode()));
        }
        if (hardest != null && isReleasable(hardest)) {
            route.forEach(this::addReleaseCandidates);
        }
        if (hardest == null && routes.isReached(node)) {
            hardest = Objects.requireNonNullElse(restorer.findLimit(node), SEARCH_LIMIT);
        } else if (unavailableRoutes != null && unavailableRoutes.isReached(node)) {
            hardest = limiter.findUnavailableSource(
                    unavailableRoutes.getRoute(node).getFirst().fromNode());
        }
        addLoads(node, Objects.requireNonNullElse(hardest, OUT_OF_SERVICE));
    }

    /** Records the loads at {@code node}, which have no supply in the normal state. */
    void addNormallyDeadLoads(int node) {
        addLoads(node, OUT_OF_SERVICE);
    }

    /** Returns the groups of loads, the largest first. */
    List<SupplyPlan.UnsuppliedLoads> listUnsuppliedLoads() {
        return nodesByBlocker.entrySet().stream()
                .map(entry -> new SupplyPlan.UnsuppliedLoads(
                        entry.getKey().cause(),
                        entry.getKey().element(),
                        entry.getKey().message(),
                        entry.getValue()
                                .intStream()
                                .flatMap(graph::getCustomerLoads)
                                .mapToObj(plan.getModel().getLoads()::getId)
                                .toList(),
                        entry.getValue()
                                .intStream()
                                .mapToDouble(plan.getModel()::getNodeDemandMw)
                                .sum()))
                .sorted(Comparator.comparingInt(group -> -group.loads().size()))
                .toList();
    }

    List<String> listReleaseCandidates() {
        return releaseCandidates
                .intStream()
                .mapToObj(plan.getModel().getPoints()::getId)
                .toList();
    }

    private void addLoads(int node, Blocker blocker) {
        nodesByBlocker.computeIfAbsent(blocker, key -> new IntArrayList()).add(node);
    }

    private void addReleaseCandidates(Hop hop) {
        if (releasedNodes.get(hop.toNode())) {
            return;
        }
        releasedNodes.set(hop.toNode());
        if (hop.isSwitch() && !blockers.isUsableSwitch(hop.device())) {
            releaseCandidates.add(hop.device());
        }
        if (blockers.isBlocked(hop.toNode())) {
            IntSet equipment = graph.collectRegion(
                    IntStream.of(hop.toNode()),
                    device -> graph.isClosedDisconnector(device)
                            || (graph.mayConduct(device) && !blockers.canOpen(device)));
            graph.getBoundary(equipment)
                    .filter(graph::isOpen)
                    .filter(plan.getRestrictions()::isTripped)
                    .forEach(releaseCandidates::add);
        }
    }

    private @Nullable Blocker findSwitchBlocker(int device) {
        return device == IdIndex.ABSENT ? null : blockers.findSwitchBlocker(device);
    }

    /** Among equals, prefers {@code later}, which is nearer to the load. */
    private static @Nullable Blocker selectHarder(@Nullable Blocker earlier, @Nullable Blocker later) {
        return later == null || (earlier != null && earlier.cause().compareTo(later.cause()) > 0) ? earlier : later;
    }

    private static long getCost(@Nullable Blocker blocker) {
        if (blocker == null) {
            return 0;
        }
        return isReleasable(blocker)
                ? RELEASE_COST
                : OTHER_BLOCKER_COST * blocker.cause().compareTo(Cause.SWITCHED_OFF);
    }

    private static boolean isReleasable(Blocker blocker) {
        return blocker.cause() == Cause.TRIPPED || blocker.cause() == Cause.SWITCHED_OFF;
    }
}
