package io.interlock.core.planning.supply;

import io.interlock.core.api.RejectedException;
import io.interlock.core.api.schedule.PlanNote;
import io.interlock.core.api.schedule.SupplyPlan;
import io.interlock.core.api.schedule.SupplyPlan.Purpose;
import io.interlock.core.api.schedule.SupplyRequest;
import io.interlock.core.model.GridModel;
import io.interlock.core.planning.NoteList;
import io.interlock.core.planning.PlanBuilder;
import io.interlock.core.planning.SideEffects;
import io.interlock.core.planning.study.NodeGraph;
import io.interlock.core.planning.study.RouteSearch;
import io.interlock.core.planning.study.RouteSearch.Hop;
import io.interlock.core.planning.study.Study;
import io.interlock.core.state.InterlockState;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Plans the restoration of supply: energizes the cheapest route to each load, separating what must stay dead on the way,
 * then synchronizes islands and closes parallel circuits. See journal/supply-plans.md.
 */
public final class SupplyPlanner {
    /** Each round searches again without what the checker refused in the previous one. */
    private static final int MAX_ROUND_COUNT = 12;

    private static final String LIMITS =
            "The plan checks topology only. It does not check loading, generation, voltage or stability.";

    private final InterlockState state;
    private final PlanBuilder plan;
    private final NodeGraph graph;
    private final GridModel model;
    private final Study study;
    private final Blockers blockers;
    private final Energizer energizer;

    private SupplyPlanner(InterlockState state) {
        this.state = state;
        plan = new PlanBuilder(state);
        graph = plan.getGraph();
        model = plan.getModel();
        study = plan.getStudy();
        // The orders outlast a permit that is not in doubt, so a conflict with it is no obstacle.
        study.replacePermitsByUnknownPositions();
        blockers = new Blockers(plan);
        blockers.blockTrippedEquipment();
        energizer = new Energizer(plan, blockers);
    }

    /** Returns the plan for {@code request}, or throws {@link RejectedException}. {@code state} is not changed. */
    public static SupplyPlan createPlan(InterlockState state, SupplyRequest request) {
        IntPredicate isNodeInScope = resolveScope(state.getModel(), request);
        return new SupplyPlanner(state).planSupply(isNodeInScope, request.load() != null);
    }

    private static IntPredicate resolveScope(GridModel model, SupplyRequest request) {
        if (request.load() != null && request.station() != null) {
            throw RejectedException.createInvalid(
                    "A supply plan is for one load, one station or the whole grid, but the request names both a load and a station");
        }
        if (request.load() != null) {
            int load = RejectedException.requireIndex(model.getLoads(), "load", request.load());
            return node -> model.getNodeLoads(node).contains(load);
        }
        if (request.station() != null) {
            int station = RejectedException.requireIndex(model.getStations(), "station", request.station());
            return node -> model.getNodeStation(node) == station;
        }
        return node -> true;
    }

    /** A load that is dead in the normal state is supplied only if the request {@code namesLoad}. */
    private SupplyPlan planSupply(IntPredicate isNodeInScope, boolean namesLoad) {
        SideEffects sideEffects = new SideEffects(plan);
        IntPredicate isTarget = node -> namesLoad || energizer.isNormallySupplied(node);
        IntList loadNodes = IntArrayList.toList(graph.getNodes()
                .filter(isNodeInScope)
                .filter(node -> !model.getNodeCustomers(node).isEmpty()));

        energizeLoads(IntArrayList.toList(loadNodes.intStream().filter(isTarget)));
        OrderSplitter splitter = new OrderSplitter(new Study(state), plan.getRestrictions());
        plan.getStepsFrom(0).forEach(step -> splitter.addStep(step, Purpose.ENERGIZE));
        Interconnector interconnector =
                new Interconnector(plan, blockers, energizer, namesLoad ? node -> false : isNodeInScope);
        for (Purpose phase : List.of(Purpose.SYNCHRONIZE, Purpose.MESH)) {
            int firstStep = plan.getStepCount();
            interconnector.closeConnections(phase == Purpose.MESH);
            plan.getStepsFrom(firstStep).forEach(step -> splitter.addStep(step, phase));
        }
        List<SupplyPlan.PlannedOrder> orders = splitter.buildOrders();

        OutageExplainer explainer = new OutageExplainer(plan, blockers, energizer);
        for (int node :
                loadNodes.intStream().filter(node -> !study.isEnergized(node)).toArray()) {
            if (isTarget.test(node)) {
                explainer.addUnreachedLoads(node);
            } else {
                explainer.addNormallyDeadLoads(node);
            }
        }
        List<PlanNote> effects = sideEffects.listForSupply(isNodeInScope);
        List<PlanNote> undone = new NoteList(model)
                .addNodes(
                        PlanNote.Kind.ISLANDS_REMAIN,
                        "Islands that are not certainly connected to the largest one",
                        interconnector.findSeparateIslands(loadNodes.intStream()))
                .addPoints(
                        PlanNote.Kind.STAYS_OPEN,
                        "Normally closed switches that end open",
                        findAbnormallyOpenSwitches(isNodeInScope))
                .getNotes();
        return new SupplyPlan(
                state.getVersion(),
                orders,
                orders.stream().mapToInt(order -> order.restoredLoads().size()).sum(),
                explainer.listUnsuppliedLoads(),
                explainer.listReleaseCandidates(),
                Stream.concat(
                                Stream.of(LIMITS),
                                Stream.concat(effects.stream(), undone.stream()).map(PlanNote::message))
                        .toList(),
                effects,
                undone);
    }

    private void energizeLoads(IntList targets) {
        for (int round = 0; round < MAX_ROUND_COUNT; round++) {
            targets.removeIf(study::isEnergized);
            RouteSearch search = energizer.searchUsableRoutes(device -> true);
            List<List<Hop>> routes = targets.intStream()
                    .filter(search::isReached)
                    .boxed()
                    .sorted(Comparator.comparingLong(search::getCost))
                    .map(search::getRoute)
                    .toList();
            routes.forEach(energizer::reserveRoute);
            boolean isComplete = true;
            for (List<Hop> route : routes) {
                isComplete &= energizer.energizeRoute(route);
            }
            if (isComplete) {
                return;
            }
        }
    }

    private IntStream findAbnormallyOpenSwitches(IntPredicate isNodeInScope) {
        return IntStream.range(0, model.getSwitchCount())
                .filter(device ->
                        graph.isOpen(device) && graph.isNormallyClosed(device) && !graph.isEarthingSwitch(device))
                .filter(device -> isNodeInScope.test(model.getNode1(device)));
    }
}
