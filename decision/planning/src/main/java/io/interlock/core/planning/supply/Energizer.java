package io.interlock.core.planning.supply;

import io.interlock.core.api.Reading;
import io.interlock.core.api.ReasonCode;
import io.interlock.core.kernel.network.Command;
import io.interlock.core.model.Action;
import io.interlock.core.model.Adjacency;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.planning.PlanBuilder;
import io.interlock.core.planning.PlanMinimizer;
import io.interlock.core.planning.Sequences;
import io.interlock.core.planning.study.NodeGraph;
import io.interlock.core.planning.study.RouteSearch;
import io.interlock.core.planning.study.RouteSearch.Hop;
import io.interlock.core.planning.study.Study;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Finds routes from the energized network through usable dead nodes, and energizes them outward. */
final class Energizer {
    private static final long BREAKER_COST = 10;
    private static final long DISCONNECTOR_COST = 30;
    /** A closed edge next to a blocked node needs extra switching, to open the disconnector between them. */
    private static final long BLOCKED_NEIGHBOR_COST = 40;

    private static final long NORMALLY_OPEN_COST = 1_000;

    private final PlanBuilder plan;
    private final NodeGraph graph;
    private final Study study;
    private final Blockers blockers;
    private final PickUpLimiter limiter;
    private final BitSet routeNodes = new BitSet();
    private final BitSet uncertainNodes = new BitSet();
    private final Sectionalizer sectionalizer;
    private final UnknownSwitchRelief relief;
    private final FollowingSourceRelief sourceRelief;
    /** The nodes of sources that supply no load, now or in the normal state: plants that are off. */
    private final BitSet idleSourceNodes;

    Energizer(PlanBuilder plan, Blockers blockers, PickUpLimiter limiter) {
        this.limiter = limiter;
        this.plan = plan;
        this.blockers = blockers;
        graph = plan.getGraph();
        study = plan.getStudy();
        sectionalizer = new Sectionalizer(plan, blockers, routeNodes::get);
        relief = new UnknownSwitchRelief(plan, blockers, routeNodes::get);
        sourceRelief = new FollowingSourceRelief(plan, blockers, routeNodes::get);
        idleSourceNodes = study.copyEnergizedNodes();
        idleSourceNodes.andNot(graph.markRegion(
                graph.getNodes()
                        .filter(node -> !plan.getModel().getNodeLoads(node).isEmpty()),
                device -> graph.isNormallyClosed(device) || graph.isClosed(device)));
    }

    /** Returns the cost of leading a route through {@code device} if nothing blocks it. */
    long getClosingCost(int device) {
        if (device == IdIndex.ABSENT || graph.isClosed(device)) {
            return 0;
        }
        if (graph.isNormallyClosed(device)) {
            return graph.isLoadBreaking(device) ? BREAKER_COST : DISCONNECTOR_COST;
        }
        // These are ties. Any other normally open disconnector isolates equipment that is out of service.
        return graph.isLoadBreaking(device)
                        || isSecondSelector(device)
                        || graph.getTerminals(device).allMatch(graph::isNormallySupplied)
                ? NORMALLY_OPEN_COST
                : RouteSearch.IMPASSABLE;
    }

    /** Searches all usable routes from the nodes that {@code isStart}, through the switches that are closed or {@code mayClose}. */
    RouteSearch searchUsableRoutes(IntPredicate isStart, IntPredicate mayClose) {
        return searchRoutes(isStart, (device, fromNode, toNode) -> {
            boolean isUsable = !blockers.isBlocked(toNode)
                    && (device == IdIndex.ABSENT
                            || (blockers.isUsableSwitch(device) && (graph.isClosed(device) || mayClose.test(device))));
            long cost = isUsable ? getClosingCost(device) : RouteSearch.IMPASSABLE;
            return cost != RouteSearch.IMPASSABLE && hasBlockedNeighbor(toNode) ? cost + BLOCKED_NEIGHBOR_COST : cost;
        });
    }

    /** Searches all routes from the energized nodes that {@code isStart}, through dead nodes. */
    RouteSearch searchRoutes(IntPredicate isStart, RouteSearch.EdgeCost costs) {
        GridModel model = plan.getModel();
        IntStream frontier = IntStream.range(0, model.getSwitchCount())
                .filter(device -> !graph.isEarthingSwitch(device)
                        && study.isEnergized(model.getNode1(device)) != study.isEnergized(model.getNode2(device)))
                .flatMap(graph::getTerminals)
                .filter(node -> study.isEnergized(node) && !idleSourceNodes.get(node) && isStart.test(node));
        return new RouteSearch(
                model,
                frontier,
                (device, fromNode, toNode) ->
                        study.isEnergized(toNode) ? RouteSearch.IMPASSABLE : costs.getCost(device, fromNode, toNode),
                node -> false);
    }

    /** Keeps later sectionalizing from cutting {@code route}. */
    void reserveRoute(List<Hop> route) {
        route.forEach(hop -> routeNodes.set(hop.toNode()));
    }

    /**
     * The outcome of a route. Unless {@code limit} is null, the route ends before {@code lastHop}, whose close would exceed it.
     */
    record RouteResult(
            boolean isEnergized,
            @Nullable Blocker limit,
            @Nullable Hop lastHop) {}

    /**
     * Energizes the last node of {@code route}. A refusal adds no step, and may add a blocker. At a limit, the earlier hops
     * stay energized, so that parallel circuits and other islands can be connected to them.
     */
    RouteResult energizeRoute(List<Hop> route) {
        List<Hop> hops = skipEnergizedHops(route).stream().filter(Hop::isSwitch).toList();
        if (!hops.stream()
                .allMatch(hop -> blockers.isUsableSwitch(hop.device()) && !blockers.isBlocked(hop.toNode()))) {
            return new RouteResult(false, null, null);
        }
        int firstStep = plan.getStepCount();
        for (int index = 0; index < hops.size(); index++) {
            Hop hop = hops.get(index);
            int stepCount = plan.getStepCount();
            if (!energizeHop(hop, hops.subList(index + 1, hops.size()))) {
                Blocker limit = limiter.takeExceededLimit();
                plan.truncateSteps(limit == null ? firstStep : stepCount);
                return new RouteResult(false, limit, hop);
            }
        }
        return new RouteResult(true, null, null);
    }

    /** Returns the hops of {@code route} after its last energized node. */
    List<Hop> skipEnergizedHops(List<Hop> route) {
        int firstDeadIndex = route.size();
        while (firstDeadIndex > 0
                && !study.isEnergized(route.get(firstDeadIndex - 1).toNode())) {
            firstDeadIndex--;
        }
        return route.subList(firstDeadIndex, route.size());
    }

    private boolean energizeHop(Hop hop, List<Hop> laterHops) {
        if (study.isEnergized(hop.toNode())) {
            return true;
        }
        // The disconnectors up to the next open breaker close while dead. One that may bring voltage waits its turn.
        boolean isPrepared = sectionalizer.separateArea(hop.toNode())
                && laterHops.stream()
                        .takeWhile(later -> (graph.isDisconnector(later.device()) || graph.isClosed(later.device()))
                                && !mayHaveVoltage(later.toNode()))
                        .allMatch(later -> graph.isClosed(later.device())
                                || (sectionalizer.separateArea(later.toNode()) && closeSwitch(later)))
                && relieveUnknownSwitches(hop.toNode());
        return isPrepared && limiter.closeWithinLimits(hop, () -> closeSwitch(hop)) && study.isEnergized(hop.toNode());
    }

    private boolean mayHaveVoltage(int deadNode) {
        return uncertainNodes.get(deadNode)
                || graph.getSwitches(deadNode)
                        .anyMatch(device -> graph.mayConduct(device)
                                && study.isEnergized(graph.getOtherTerminal(device, deadNode)));
    }

    /** Each bypass extends the area of {@code node}, which must then be separated again. */
    private boolean relieveUnknownSwitches(int node) {
        IntSet relieved = new IntOpenHashSet();
        int[] devices;
        do {
            devices = sectionalizer
                    .collectArea(node)
                    .intStream()
                    .filter(other -> !uncertainNodes.get(other) && graph.hasSwitch(other, graph::isUnknown))
                    .flatMap(graph::getSwitches)
                    .filter(graph::isUnknown)
                    .filter(relieved::add)
                    .toArray();
            int stepCount = plan.getStepCount();
            IntStream.of(devices).forEach(relief::relieveSwitch);
            if (plan.getStepsFrom(stepCount).stream()
                    .anyMatch(step -> step.command().isClose())) {
                markUncertainNodes(IntStream.of(node));
            }
        } while (devices.length > 0 && sectionalizer.separateArea(node));
        return devices.length == 0;
    }

    /** Voltage may pass an unknown switch, so later steps must hold whatever the sensors behind it will read. */
    private void markUncertainNodes(IntStream connectedNodes) {
        IntSet area = graph.collectRegion(
                connectedNodes,
                device ->
                        graph.mayConduct(device) && !graph.getTerminals(device).allMatch(study::isEnergized));
        if (area.intStream().anyMatch(study::isEnergized)) {
            area.intStream().filter(node -> !study.isEnergized(node)).forEach(node -> {
                uncertainNodes.set(node);
                study.invalidateSensors(node);
            });
        }
    }

    private boolean closeSwitch(Hop hop) {
        int firstStep = plan.getStepCount();
        if (isRoutine(hop) && plan.tryDeferredClose(new Command(hop.device(), Action.CLOSE, false))) {
            return true;
        }
        if (!closeWithoutFollowingSources(hop)) {
            PlanBuilder.Obstacle refusal = plan.getObstacle();
            if (RatingLimiter.isOverload(refusal)) {
                // The limiter tries a smaller pick-up, and a later pass may have more circuits.
                return false;
            }
            // Opening breakers only moves a conflict with a command in doubt to their closing, at a high search cost.
            boolean isConflict =
                    refusal.reasons().stream().anyMatch(reason -> reason.code() == ReasonCode.PERMIT_CONFLICT);
            if (isConflict
                    || !plan.tryWithOverrides(
                            Set.of(ReasonCode.DISCONNECTOR_CHARGING), () -> closeSeparately(hop, refusal))) {
                recordRefusal(hop, refusal);
                return false;
            }
        }
        markUncertainNodes(IntStream.concat(
                IntStream.of(hop.toNode()),
                plan.getStepsFrom(firstStep).stream()
                        .flatMapToInt(step -> step.changedNodes().intStream())));
        return true;
    }

    /** Returns whether a breaker would energize a separated area in which nothing is unknown, and which has no source. */
    private boolean isRoutine(Hop hop) {
        int device = hop.device();
        return study.isEnergized(hop.fromNode())
                && graph.isLoadBreaking(device)
                && graph.isOpen(device)
                && !plan.getModel().getSwitch(device).kindUnconfirmed()
                && !graph.searchRegion(
                        IntStream.of(hop.toNode()),
                        graph::mayConduct,
                        node -> !blockers.isUsableDeadNode(node)
                                || uncertainNodes.get(node)
                                || plan.getModel().hasFollowingSource(node)
                                || graph.hasSensorWith(node, Reading.LIVE)
                                || graph.hasSwitch(node, graph::isUnknown));
    }

    /** Closes the switch of {@code hop}, after disconnecting the grid-following sources beside it that are unobserved or cause a refusal. */
    private boolean closeWithoutFollowingSources(Hop hop) {
        BooleanSupplier close = () -> plan.moveDevice(hop.device(), Action.CLOSE);
        if (!plan.getModel().hasFollowingSources() || graph.isClosed(hop.device())) {
            return close.getAsBoolean();
        }
        IntSet area = sectionalizer.collectArea(hop.toNode());
        if (!study.isEnergized(hop.fromNode())) {
            area.addAll(sectionalizer.collectArea(hop.fromNode()));
        }
        sourceRelief.disconnectUnobservedSources(area);
        return close.getAsBoolean()
                || plan.trySequence(() -> sourceRelief.disconnectSources(area.intStream()) && close.getAsBoolean());
    }

    /** Opens the next breakers first, so that the close energizes one protection zone only, and any isolator that it needs. */
    private boolean closeSeparately(Hop hop, PlanBuilder.Obstacle refusal) {
        int device = hop.device();
        BooleanSupplier sequence = () -> {
            if (refusal.reasons().stream().anyMatch(reason -> reason.code() == ReasonCode.EARTH_NOT_ISOLATED)) {
                sectionalizer.isolateArea(hop.toNode());
            }
            IntStream breakers = Sequences.findOperableBreakers(plan, IntStream.of(hop.toNode()), device)
                    .filter(this::isDead);
            IntStream otherSelectors = graph.getSwitches(hop.toNode())
                    .filter(other -> graph.isDisconnector(device)
                            && !graph.isJunction(hop.toNode())
                            && graph.isClosedDisconnector(other));
            Sequences.moveInAnyOrder(plan, IntStream.concat(breakers, otherSelectors), Action.OPEN);
            return plan.moveDevice(device, Action.CLOSE);
        };
        return PlanMinimizer.tryMinimized(plan, sequence, other -> other == device);
    }

    private void recordRefusal(Hop hop, PlanBuilder.Obstacle refusal) {
        IntSet area = sectionalizer.collectArea(hop.toNode());
        boolean maySupplyLoads = area.intStream()
                .filter(uncertainNodes::get)
                .flatMap(graph::getCustomerLoads)
                .findAny()
                .isPresent();
        if (!maySupplyLoads) {
            // The next round first avoids the unknown switches of the area, and only then the refused one.
            IntStream suspects =
                    area.intStream().filter(node -> graph.getSwitches(node).anyMatch(graph::isUnknown));
            if (!(uncertainNodes.get(hop.toNode()) && blockers.blockNodes(suspects, refusal.message()))) {
                blockers.refuseSwitch(hop.device(), refusal.message());
            }
            return;
        }
        graph.getBoundary(graph.collectRegion(IntStream.of(hop.toNode()), graph::isClosed))
                .forEach(
                        device -> blockers.refuseSwitch(
                                device,
                                "This plan may energize the area through a switch with an unknown position. Plan again after its orders have run."));
    }

    private boolean isDead(int device) {
        return graph.getTerminals(device).noneMatch(node -> study.isEnergized(node) || uncertainNodes.get(node));
    }

    private boolean isSecondSelector(int device) {
        return graph.getTerminals(device)
                .anyMatch(node -> !graph.isJunction(node)
                        && graph.getSwitches(node).anyMatch(graph::isLoadBreaking)
                        && graph.getSwitches(node)
                                .anyMatch(other -> graph.isDisconnector(other) && graph.isNormallyClosed(other)));
    }

    /** Returns whether energizing {@code node} needs a disconnector opened. */
    boolean hasBlockedNeighbor(int node) {
        Adjacency adjacency = plan.getModel().getAdjacency();
        for (int edge = adjacency.getFirstEdge(node); edge < adjacency.getFirstEdge(node + 1); edge++) {
            if (blockers.isBlocked(adjacency.getTarget(edge))
                    && adjacency.getKind(edge).isSwitch()
                    && graph.isClosedDisconnector(adjacency.getElement(edge))) {
                return true;
            }
        }
        return false;
    }
}
