package io.interlock.core.planning.supply;

import static java.util.Objects.requireNonNull;

import io.interlock.core.api.SourceMark;
import io.interlock.core.api.schedule.SupplyPlan.Cause;
import io.interlock.core.api.schedule.SupplyRequest;
import io.interlock.core.model.Action;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.planning.PlanBuilder;
import io.interlock.core.planning.study.NodeGraph;
import io.interlock.core.planning.study.RouteSearch.Hop;
import io.interlock.core.planning.study.Study;
import io.interlock.core.planning.supply.IslandBalance.Island;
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
        balance = hasLimits ? new IslandBalance(plan) : null;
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
        SourceMark mark = balance == null ? null : balance.findIsland(node).findBlockingMark();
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

    /** Follows a close between two energized nodes. */
    void joinIslands(int node1, int node2) {
        if (balance != null) {
            balance.joinIslands(node1, node2);
        }
    }

    /** Runs {@code close}, which closes the switch of {@code hop}, after the openings that the limits require. */
    boolean closeWithinLimits(Hop hop, BooleanSupplier close) {
        if (balance == null || !study.isEnergized(hop.fromNode())) {
            return close.getAsBoolean();
        }
        Island island = balance.findIsland(hop.fromNode());
        IntSet area = collectArea(hop);
        double allowanceMw = computeAllowanceMw(island);
        if (sumDemandMw(area) > allowanceMw
                || (isPriorityStrict && area.intStream().anyMatch(this::hasLaterPriority))) {
            reduceArea(hop, allowanceMw);
            area = collectArea(hop);
        }
        double powerMw = sumDemandMw(area);
        exceededLimit = findExceededLimit(hop.fromNode(), powerMw);
        int firstStep = plan.getStepCount();
        if (exceededLimit != null || !close.getAsBoolean()) {
            return false;
        }
        if (plan.getStepCount() > firstStep) {
            IntSet connected = graph.collectRegion(IntStream.of(hop.toNode()), createAreaFilter(area));
            balance.addPickUp(island, area.intStream(), sumDemandMw(connected));
        }
        return true;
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

    /** Goes outward from {@code hop} by protection zones, and separates each one that is above the rest of {@code allowanceMw}, or has a later priority. */
    private void reduceArea(Hop hop, double allowanceMw) {
        IntSet admitted = collectZone(hop.toNode());
        double remainingMw = allowanceMw - sumDemandMw(admitted);
        if (remainingMw < 0) {
            return;
        }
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
