package io.interlock.core.planning.supply;

import static java.util.Objects.requireNonNull;

import io.interlock.core.api.SourceMark;
import io.interlock.core.api.schedule.SupplyPlan.Cause;
import io.interlock.core.api.schedule.SupplyRequest;
import io.interlock.core.kernel.network.Command;
import io.interlock.core.loading.DcLoadFlow;
import io.interlock.core.loading.Scenario;
import io.interlock.core.model.Action;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.planning.PlanBuilder;
import io.interlock.core.planning.PlannedStep;
import io.interlock.core.planning.study.NodeGraph;
import io.interlock.core.planning.study.RouteSearch.Hop;
import io.interlock.core.planning.study.Study;
import io.interlock.core.planning.supply.IslandBalance.Island;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.math.BigDecimal;
import java.util.Locale;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Keeps the load that a close picks up within the limits of a request, by opening breakers in the dead area first. */
final class PickUpLimiter {
    private final PlanBuilder plan;
    private final NodeGraph graph;
    private final GridModel model;
    private final Study study;
    private final Blockers blockers;
    private final SupplyRequest request;
    private final boolean isPriorityStrict;

    /** Null if the model has no capacity, rating or marked source. */
    private final @Nullable IslandBalance balance;

    /** Null if the model has no rating. */
    private final @Nullable RatingLimiter ratings;

    /** The nodes that only unavailable sources energize. One of them may be synchronous with others through its external network. */
    private final Int2ObjectMap<SourceMark> marksByNode = new Int2ObjectOpenHashMap<>();

    private boolean avoidsOverloadedIslands;
    private int priority = LoadPriorities.LAST;
    private @Nullable Blocker exceededLimit;

    /** Unless {@code isPriorityStrict}, a close that is within the limits may also pick up loads of a later priority. */
    PickUpLimiter(PlanBuilder plan, Blockers blockers, SupplyRequest request, boolean isPriorityStrict) {
        this.plan = plan;
        this.blockers = blockers;
        this.request = request;
        this.isPriorityStrict = isPriorityStrict;
        graph = plan.getGraph();
        model = plan.getModel();
        study = plan.getStudy();
        boolean hasLimits = IntStream.range(0, model.getSources().size())
                .anyMatch(source -> model.getDefinition().sources().get(source).maxPowerMw() != null
                        || plan.getRestrictions().findSourceMark(source) != null);
        ratings = DcLoadFlow.hasRatings(model) ? new RatingLimiter(plan) : null;
        balance = hasLimits || ratings != null ? new IslandBalance(plan) : null;
        IntStream.range(0, model.getSources().size()).forEach(this::addMarkedRegion);
    }

    private void addMarkedRegion(int source) {
        SourceMark mark = plan.getRestrictions().findSourceMark(source);
        int start = model.getSourceNode(source);
        if (mark != null
                && study.isEnergized(start)
                && !marksByNode.containsKey(start)
                && !graph.searchRegion(IntStream.of(start), graph::isClosed, plan.getRestrictions()::hasAvailableSource)
                && !model.getDefinition().sources().get(source).gridFollowing()) {
            graph.collectRegion(IntStream.of(start), graph::isClosed).forEach(node -> marksByNode.put(node, mark));
        }
    }

    /**
     * Keeps the following steps away from the islands that have an overload, and returns whether there is one. Once joined to
     * such an island, another one could pick up no load that adds to it.
     */
    boolean avoidOverloadedIslands() {
        if (ratings != null && balance != null) {
            ratings.findOverloadedNodes().filter(study::isEnergized).forEach(node -> {
                balance.findIsland(node).markOverloaded();
                avoidsOverloadedIslands = true;
            });
        }
        return avoidsOverloadedIslands;
    }

    void allowOverloadedIslands() {
        avoidsOverloadedIslands = false;
    }

    /** Returns whether a step may extend or join the island of the energized {@code node}. */
    boolean isAvailable(int node) {
        if (balance == null) {
            return true;
        }
        return !marksByNode.containsKey(node)
                && !(avoidsOverloadedIslands && balance.findIsland(node).isOverloaded());
    }

    /** Returns whether no further step can be checked against the ratings. */
    boolean isExhausted() {
        return ratings != null && ratings.isExhausted();
    }

    boolean hasLimits() {
        return balance != null;
    }

    /** Sets the priority of the load that the following closes are for. */
    void setPriority(int newPriority) {
        priority = newPriority;
    }

    /** Returns the limit at which a close has failed since the last call, or null. */
    @Nullable
    Blocker takeExceededLimit() {
        Blocker limit = exceededLimit;
        exceededLimit = null;
        return limit;
    }

    /** Returns why no step may use the island of the energized {@code node}, or null. */
    @Nullable
    Blocker findUnavailableSource(int node) {
        SourceMark mark = marksByNode.get(node);
        return mark == null
                ? null
                : new Blocker(
                        Cause.SOURCE_UNAVAILABLE,
                        mark.source(),
                        "%s has marked source %s as unavailable (%s)."
                                .formatted(
                                        mark.user(),
                                        model.getSources()
                                                .getName(model.getSources().requireIndex(mark.source())),
                                        mark.justification()));
    }

    /** Returns the limit that keeps the island of the energized {@code node} from picking up {@code powerMw} at once, or null. */
    @Nullable
    Blocker findExceededLimit(int node, double powerMw) {
        if (balance == null) {
            return null;
        } else if (isExhausted()) {
            return RatingLimiter.WORK_LIMIT;
        }
        Island island = balance.findIsland(node);
        if (powerMw <= computeAllowanceMw(island)) {
            return null;
        } else if (island.getLargestSource() == IdIndex.ABSENT) {
            return new Blocker(
                    Cause.ISLAND_CAPACITY,
                    null,
                    "No source is certainly connected to the island that could supply these loads, so its capacity is unknown.");
        }
        boolean isFull = powerMw > computeHeadroomMw(island);
        return new Blocker(
                isFull ? Cause.ISLAND_CAPACITY : Cause.STEP_LIMIT,
                model.getSources().getId(island.getLargestSource()),
                String.format(
                        Locale.ROOT,
                        "The island of source %s has a capacity of %.1f MW, and %s %s%% of it.",
                        model.getSources().getName(island.getLargestSource()),
                        island.getCapacityMw(),
                        isFull
                                ? "these loads would take it above"
                                : "each step that supplies these loads would pick up over",
                        BigDecimal.valueOf(isFull ? request.resolveIslandPercent() : request.resolveStepPercent())
                                .stripTrailingZeros()
                                .toPlainString()));
    }

    /** Returns a test for the energized nodes that are in none of the islands of {@code nodes}. */
    IntPredicate excludeIslands(IntStream nodes) {
        IslandBalance islands = requireNonNull(balance);
        Set<Island> excluded = nodes.mapToObj(islands::findIsland).collect(Collectors.toSet());
        return node -> !excluded.contains(islands.findIsland(node));
    }

    /** Returns null if {@code step} changes no flow. */
    @Nullable
    FlowStep findFlowStep(PlannedStep step) {
        return ratings == null ? null : ratings.findFlowStep(step);
    }

    /** Adds {@code close}, which is between two energized nodes, if it is within the ratings. The plan must keep that step. */
    boolean closeConnection(Command close) {
        boolean isClosed = tryWithinRatings(model.getNode1(close.device()), 0, () -> addConnection(close));
        exceededLimit = null;
        if (isClosed && balance != null) {
            balance.joinIslands(model.getNode1(close.device()), model.getNode2(close.device()));
        }
        return isClosed;
    }

    private boolean addConnection(Command close) {
        if (ratings == null || balance == null) {
            return plan.addCommand(close);
        }
        Island island = balance.findIsland(model.getNode1(close.device()));
        Island other = balance.findIsland(model.getNode2(close.device()));
        Scenario shift =
                island.equals(other) ? null : ratings.computeGenerationShift(island.getSources(), other.getSources());
        boolean isClosed = plan.addCommand(close);
        if (isClosed && shift != null) {
            study.addLoads(shift);
        }
        return isClosed;
    }

    /** Runs {@code close}, which closes the switch of {@code hop}, after the openings that the limits require. After a failure, the caller must remove the added steps. */
    boolean closeWithinLimits(Hop hop, BooleanSupplier close) {
        if (balance == null || !study.isEnergized(hop.fromNode())) {
            return close.getAsBoolean();
        }
        Island island = balance.findIsland(hop.fromNode());
        IntSet area = collectArea(hop);
        double allowanceMw = computeAllowanceMw(island);
        if (sumDemandMw(area) > allowanceMw
                || (isPriorityStrict && area.intStream().anyMatch(this::hasLaterPriority))) {
            area = reduceArea(hop, allowanceMw);
        }
        exceededLimit = findExceededLimit(hop.fromNode(), sumDemandMw(area));
        if (exceededLimit != null) {
            return false;
        }
        while (!tryPickUp(hop, sumDemandMw(area), close)) {
            double powerMw = sumDemandMw(area);
            if (exceededLimit == null) {
                return false;
            }
            area = reduceArea(hop, powerMw / 2);
            if (sumDemandMw(area) >= powerMw) {
                return false;
            }
            exceededLimit = null;
        }
        IntSet connected = graph.collectRegion(IntStream.of(hop.toNode()), createAreaFilter(area));
        balance.addPickUp(island, area.intStream(), sumDemandMw(connected));
        return true;
    }

    /** Runs {@code close}, which picks up {@code powerMw} at {@code node} or else connects it, and removes its steps after a failure. */
    private boolean tryWithinRatings(int node, double powerMw, BooleanSupplier close) {
        if (ratings == null) {
            return close.getAsBoolean();
        }
        int stepCount = plan.getStepCount();
        exceededLimit = ratings.findExceededLimit(node, powerMw, () -> plan.trySequence(close));
        if (exceededLimit != null) {
            plan.truncateSteps(stepCount);
        }
        return plan.getStepCount() > stepCount;
    }

    /** A close that picks up no load changes no flow, but an unknown switch can make the rule refuse it. */
    private boolean tryPickUp(Hop hop, double powerMw, BooleanSupplier close) {
        if (powerMw > 0) {
            return tryWithinRatings(hop.fromNode(), powerMw, close);
        }
        boolean isClosed = close.getAsBoolean();
        exceededLimit = isClosed ? null : RatingLimiter.explainRefusal(plan.getObstacle());
        return isClosed;
    }

    /** The close may have opened further breakers in {@code area}. */
    private IntPredicate createAreaFilter(IntSet area) {
        return device -> graph.mayConduct(device)
                && area.contains(model.getNode1(device))
                && area.contains(model.getNode2(device));
    }

    private double computeHeadroomMw(Island island) {
        return island.getCapacityMw() * request.resolveIslandPercent() / 100 - island.getLoadMw();
    }

    private double computeAllowanceMw(Island island) {
        return Math.max(
                0, Math.min(computeHeadroomMw(island), island.getCapacityMw() * request.resolveStepPercent() / 100));
    }

    /** Goes outward from {@code hop} by protection zones, and separates each one that is above the rest of {@code allowanceMw}, or has a later priority. Returns the nodes that remain. */
    private IntSet reduceArea(Hop hop, double allowanceMw) {
        IntSet admitted = collectZone(hop.toNode());
        double remainingMw = allowanceMw - sumDemandMw(admitted);
        IntList boundary = IntArrayList.toList(listZoneBreakers(admitted));
        for (int index = 0; index < boundary.size(); index++) {
            int breaker = boundary.getInt(index);
            int outerNode = graph.getOuterTerminal(breaker, admitted);
            if (admitted.contains(outerNode) || !graph.mayConduct(breaker)) {
                continue;
            }
            IntSet zone = collectZone(outerNode);
            double zoneMw = sumDemandMw(zone);
            boolean isExcluded = zoneMw > Math.max(0, remainingMw) || hasOnlyLaterPriorities(zone);
            if (!isExcluded || !plan.moveDevice(breaker, Action.OPEN)) {
                remainingMw -= zoneMw;
                admitted.addAll(zone);
                listZoneBreakers(zone).forEach(boundary::add);
            }
        }
        return admitted;
    }

    private boolean hasOnlyLaterPriorities(IntSet zone) {
        return zone.intStream().anyMatch(this::hasLaterPriority)
                && zone.intStream()
                        .allMatch(node -> model.getNodeCustomers(node).isEmpty() || hasLaterPriority(node));
    }

    private boolean hasLaterPriority(int node) {
        return !model.getNodeCustomers(node).isEmpty() && LoadPriorities.getPriority(model, node) > priority;
    }

    /** Returns the dead nodes that the close of {@code hop} may energize. */
    private IntSet collectArea(Hop hop) {
        return graph.collectRegion(IntStream.of(hop.toNode()), this::mayConductWhileDead);
    }

    private IntSet collectZone(int node) {
        return graph.collectRegion(
                IntStream.of(node),
                device -> mayConductWhileDead(device) && !(graph.isLoadBreaking(device) && blockers.canOpen(device)));
    }

    private IntStream listZoneBreakers(IntSet zone) {
        return graph.getBoundary(zone).filter(this::mayConductWhileDead);
    }

    private boolean mayConductWhileDead(int device) {
        return graph.mayConduct(device)
                && !study.isEnergized(model.getNode1(device))
                && !study.isEnergized(model.getNode2(device));
    }

    private double sumDemandMw(IntSet nodes) {
        return nodes.intStream().mapToDouble(model::getNodeDemandMw).sum();
    }
}
