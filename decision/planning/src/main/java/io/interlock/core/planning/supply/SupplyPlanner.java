package io.interlock.core.planning.supply;

import io.interlock.core.api.PermitState;
import io.interlock.core.api.RejectedException;
import io.interlock.core.api.Risk;
import io.interlock.core.api.schedule.PlanNote;
import io.interlock.core.api.schedule.SupplyPlan;
import io.interlock.core.api.schedule.SupplyPlan.Purpose;
import io.interlock.core.api.schedule.SupplyRequest;
import io.interlock.core.loading.DcLoadFlow;
import io.interlock.core.model.GridModel;
import io.interlock.core.planning.NoteList;
import io.interlock.core.planning.PlanBuilder;
import io.interlock.core.planning.Risks;
import io.interlock.core.planning.SideEffects;
import io.interlock.core.planning.study.DeferredChecks;
import io.interlock.core.planning.study.NodeGraph;
import io.interlock.core.planning.study.Study;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.StateVersion;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Plans the restoration of supply: energizes the cheapest route to each load, separating what must stay dead on the way,
 * then synchronizes islands and closes parallel circuits. See journal/supply-plans.md.
 */
public final class SupplyPlanner {
    /** Each repetition of a stage first joins islands and closes parallel circuits. */
    private static final int MAX_REPETITION_COUNT = 3;

    /** A repetition that restores a smaller share of the remaining loads is the last. */
    private static final double MIN_PROGRESS_SHARE = 0.1;

    private static final int MAX_OPTIMISTIC_LOAD_COUNT = 500;

    private final InterlockState state;
    private final SupplyRequest request;
    private final boolean isPriorityStrict;
    private final IntPredicate isNodeInScope;
    private final PlanBuilder plan;
    private final NodeGraph graph;
    private final GridModel model;
    private final Study study;
    private final Blockers blockers;
    private final PickUpLimiter limiter;
    private final Energizer energizer;
    private final LoadRestorer restorer;
    private final SideEffects sideEffects;
    private final IntList loadNodes;
    private final List<Phase> phases = new ArrayList<>();

    private SupplyPlanner(
            InterlockState state, SupplyRequest request, boolean isPriorityStrict, @Nullable Executor executor) {
        this.state = state;
        this.request = request;
        this.isPriorityStrict = isPriorityStrict;
        isNodeInScope = resolveScope(state.getModel(), request);
        plan = new PlanBuilder(state);
        graph = plan.getGraph();
        model = plan.getModel();
        study = plan.getStudy();
        if (executor != null) {
            study.enableDeferredChecks(executor);
        }
        // The orders outlast a permit that is not in doubt, so a conflict with it is no obstacle.
        study.replacePermitsByUnknownPositions();
        study.enableEstimatedLoading();
        blockers = new Blockers(plan);
        blockers.blockTrippedEquipment();
        limiter = new PickUpLimiter(plan, blockers, request, isPriorityStrict);
        energizer = new Energizer(plan, blockers, limiter);
        restorer = new LoadRestorer(plan, energizer, limiter);
        sideEffects = new SideEffects(plan);
        loadNodes = IntArrayList.toList(graph.getNodes()
                .filter(isNodeInScope)
                .filter(node -> !model.getNodeCustomers(node).isEmpty()));
    }

    /** Returns the plan for {@code request}, or throws {@link RejectedException}. {@code state} is not changed. */
    public static SupplyPlan createPlan(InterlockState state, SupplyRequest request) {
        return planByPriority(state, request, null);
    }

    /** Returns the same plan as the other overload, but may run parts of one for the whole grid on {@code executor}. */
    public static SupplyPlan createPlan(InterlockState state, SupplyRequest request, Executor executor) {
        // An overload or a command in doubt can refuse any close.
        boolean areRefusalsRare = !DcLoadFlow.hasRatings(state.getModel())
                && state.getTables().permits().getPermitsInField().stream()
                        .noneMatch(tracked -> tracked.getPermit().state() == PermitState.IN_DOUBT);
        try {
            return planByPriority(
                    state,
                    request,
                    areRefusalsRare && request.load() == null && request.station() == null ? executor : null);
        } catch (DeferredChecks.RefusedException e) {
            return createPlan(state, request);
        }
    }

    private static SupplyPlan planByPriority(InterlockState state, SupplyRequest request, @Nullable Executor executor) {
        // Separating the loads of later priorities costs two steps each, so it needs a reason.
        SupplyPlanner planner = new SupplyPlanner(state, request, false, executor);
        if (!planner.restoreLoads()) {
            planner = new SupplyPlanner(state, request, true, executor);
            var unused = planner.restoreLoads();
        }
        return planner.completePlan(executor == null ? Runnable::run : executor);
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

    /** A load that is dead in the normal state is supplied only if the request names it. */
    private boolean isTarget(int node) {
        return request.load() != null || graph.isNormallySupplied(node);
    }

    /** Returns false if the plan must start again with strict priorities. */
    private boolean restoreLoads() {
        // A large restoration nearly always meets a rating, and its first attempt would cost a third more.
        if (!isPriorityStrict
                && DcLoadFlow.hasRatings(model)
                && listStages().stream().mapToInt(List::size).sum() > MAX_OPTIMISTIC_LOAD_COUNT) {
            return false;
        }
        if (limiter.avoidOverloadedIslands() && !restoreStages()) {
            return false;
        }
        limiter.allowOverloadedIslands();
        return restoreStages();
    }

    private boolean restoreStages() {
        return listStages().stream()
                .map(this::restoreStage)
                .allMatch(limited -> isPriorityStrict || !hasPriorityInversion(limited));
    }

    private List<IntList> listStages() {
        return LoadPriorities.splitIntoStages(
                model,
                IntArrayList.toList(loadNodes.intStream().filter(node -> isTarget(node) && !study.isEnergized(node))));
    }

    /** Returns those of {@code targets} that a limit keeps off. */
    private IntList restoreStage(IntList targets) {
        // Circuits and islands are easiest to join while they carry little load.
        if (DcLoadFlow.hasRatings(model) && !phases.isEmpty()) {
            closeConnections();
        }
        IntList limited = energizeLoads(targets, false);
        for (int count = 0; count < MAX_REPETITION_COUNT && !limited.isEmpty(); count++) {
            int limitedCount = limited.size();
            closeConnections();
            limited = energizeLoads(limited, true);
            if (limitedCount - limited.size() < MIN_PROGRESS_SHARE * limitedCount) {
                break;
            }
        }
        return limited;
    }

    /** Returns whether the plan has energized a load whose priority is later than that of one of {@code limitedNodes}. */
    private boolean hasPriorityInversion(IntList limitedNodes) {
        int priority = limitedNodes
                .intStream()
                .map(node -> LoadPriorities.getPriority(model, node))
                .min()
                .orElse(LoadPriorities.LAST);
        return priority != LoadPriorities.LAST
                && plan.getStepsFrom(0).stream()
                        .flatMapToInt(step -> step.changedNodes().intStream())
                        .anyMatch(node -> !model.getNodeCustomers(node).isEmpty()
                                && LoadPriorities.getPriority(model, node) > priority);
    }

    private IntList energizeLoads(IntList targets, boolean triesAlternatives) {
        int firstStep = plan.getStepCount();
        IntList limited = restorer.energizeLoads(targets, triesAlternatives);
        addPhase(firstStep, Purpose.ENERGIZE);
        return limited;
    }

    private Interconnector closeConnections() {
        Interconnector interconnector = new Interconnector(
                plan, blockers, energizer, limiter, request.load() != null ? node -> false : isNodeInScope);
        for (Purpose purpose : List.of(Purpose.SYNCHRONIZE, Purpose.MESH)) {
            int firstStep = plan.getStepCount();
            interconnector.closeConnections(purpose == Purpose.MESH);
            addPhase(firstStep, purpose);
        }
        return interconnector;
    }

    private void addPhase(int firstStep, Purpose purpose) {
        if (firstStep == plan.getStepCount()) {
            return;
        }
        int stage = 0;
        int epoch = 0;
        if (!phases.isEmpty()) {
            Phase previous = phases.getLast();
            boolean followsConnections = purpose == Purpose.ENERGIZE && previous.purpose() != Purpose.ENERGIZE;
            epoch = previous.epoch()
                    + (followsConnections || (DcLoadFlow.hasRatings(model) && previous.purpose() != purpose) ? 1 : 0);
            stage = previous.stage() + (purpose == Purpose.ENERGIZE ? 1 : 0);
        }
        phases.add(new Phase(plan.getStepsFrom(firstStep), purpose, stage, epoch));
    }

    private SupplyPlan completePlan(Executor executor) {
        limiter.setPriority(LoadPriorities.LAST);
        Interconnector interconnector = closeConnections();
        Runnable awaitChecks = study.finishDeferredChecks();
        StateVersion version = state.publishVersion();
        CompletableFuture<List<SupplyPlan.PlannedOrder>> pendingOrders = CompletableFuture.supplyAsync(
                () -> OrderSplitter.splitPhases(version.openState(), phases, limiter::findFlowStep), executor);

        OutageExplainer explainer = new OutageExplainer(plan, blockers, energizer, limiter, restorer);
        for (int node :
                loadNodes.intStream().filter(node -> !study.isEnergized(node)).toArray()) {
            if (isTarget(node)) {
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
        List<Risk> risks = Risks.assessRestoration(state, study, sideEffects.markNewlyEnergized());
        awaitChecks.run();
        List<SupplyPlan.PlannedOrder> orders = pendingOrders.join();
        return new SupplyPlan(
                state.getVersion(),
                orders,
                orders.stream().mapToInt(order -> order.restoredLoads().size()).sum(),
                orders.stream()
                        .mapToDouble(SupplyPlan.PlannedOrder::restoredPowerMw)
                        .sum(),
                explainer.listUnsuppliedLoads(),
                explainer.listReleaseCandidates(),
                Stream.concat(
                                Stream.of(describeChecks()),
                                Stream.concat(effects.stream(), undone.stream()).map(PlanNote::message))
                        .toList(),
                effects,
                undone,
                risks);
    }

    private String describeChecks() {
        String subjects = Stream.of(
                        model.getDefinition().sources().stream().anyMatch(source -> source.maxPowerMw() != null)
                                ? "the capacity of islands"
                                : null,
                        DcLoadFlow.hasRatings(model) ? "the ratings of branches" : null)
                .filter(Objects::nonNull)
                .collect(Collectors.joining(" and "));
        return subjects.isEmpty()
                ? "The plan checks topology only. It does not check loading, generation, voltage or stability."
                : "The plan checks topology and, with each load's usual power, " + subjects
                        + ". It does not check voltage or stability.";
    }

    private IntStream findAbnormallyOpenSwitches(IntPredicate isNodeInScope) {
        return IntStream.range(0, model.getSwitchCount())
                .filter(device ->
                        graph.isOpen(device) && graph.isNormallyClosed(device) && !graph.isEarthingSwitch(device))
                .filter(device -> isNodeInScope.test(model.getNode1(device)));
    }
}
