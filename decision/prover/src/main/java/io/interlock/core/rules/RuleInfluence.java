package io.interlock.core.rules;

import static io.interlock.core.topology.Features.LIVE_SENSOR;
import static io.interlock.core.topology.Features.LOAD;
import static io.interlock.core.topology.Features.SOURCE;
import static io.interlock.core.topology.Features.VOLTAGE;

import io.interlock.core.kernel.rules.ReasonCode;
import io.interlock.core.rules.condition.Movement;
import io.interlock.core.topology.Overlay;
import io.interlock.core.topology.View;
import io.interlock.core.topology.search.Avoidance;
import io.interlock.core.topology.search.Block;
import io.interlock.core.topology.search.ContractedGraph;
import io.interlock.core.topology.search.PathSearch;
import io.interlock.core.topology.search.Region;
import io.interlock.core.topology.search.WhatIf;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.EnumMap;
import java.util.Map;
import java.util.function.IntPredicate;

/**
 * Selects the rules of a permit that a movement can make it violate, so that the others need no search.
 *
 * <p>The duty of a disconnector depends only on its bypass and on the infeeds of its sides, and a side with a source has
 * all infeeds. So a movement changes no duty behind a certain source. An opening also cannot make a close <em>newly</em>
 * load a disconnector behind a certain live sensor and load. It can only leave a sensor on the other side unexplained,
 * and that loads the disconnector before the close too.
 */
final class RuleInfluence {
    private static final int MAX_STEPS_WITHOUT_ZONES = 500;
    private static final long MIN_ZONE_STEP_BUDGET = 3_000;
    private static final long MAX_ZONE_STEP_BUDGET = 60_000;
    private static final long SIDE_STEP_BUDGET = 1_000;
    private static final int RETRY_FACTOR = 4;

    private final WhatIf whatIf;
    private final PathSearch pathSearch;
    private final Movement movement;
    private final Map<ZoneKind, Zone> zones = new EnumMap<>(ZoneKind.class);
    /** The steps of the check that were not searches for a conflict. */
    private long explorationSteps;

    /** Names the points for which the movement can change one kind of fact. */
    private enum ZoneKind {
        /** A disconnector may gain or lose its bypass. */
        BYPASS,
        /** A disconnector may no longer be behind a breaker. */
        EXPOSURE,
        /** An opening may separate the terminals of a switch. */
        SYNCHRONISM,
        /** After an opening, an earthed side may be separate and not evidently live. */
        EVIDENT_VOLTAGE,
        /** As {@link #EVIDENT_VOLTAGE}, with all breakers counted as closed. */
        ISOLATION,
        /** A disconnector may come to switch charging current. */
        CHARGING,
        /** A disconnector may come to have an infeed on both sides. */
        LOAD_DUTY,
        /** A close may become the one that gives a disconnector those infeeds. */
        NEW_LOAD_DUTY
    }

    /**
     * A superset of a zone. Exploring a zone may cost as much as the searches so far. If that is too little, the result
     * is coarse, and is replaced at {@code retryStep}, when the searches that it did not spare have cost much more.
     */
    private record Zone(IntPredicate points, long retryStep) {}

    RuleInfluence(WhatIf whatIf, Movement movement) {
        this.whatIf = whatIf;
        this.pathSearch = whatIf.getPathSearch();
        this.movement = movement;
        explorationSteps = pathSearch.getStepCount();
    }

    /** Returns false only if {@code permit} cannot gain a violation of {@code rule}. */
    boolean canCauseViolation(Movement permit, ReasonCode rule) {
        int device = permit.device();
        if (movement.isEarthingSwitch() && !movement.isClose()) {
            // In all other rules, an earth can only cause a violation.
            return rule == ReasonCode.EARTH_SPREAD || rule == ReasonCode.UNDEFINED_AREA;
        }
        return switch (rule) {
            // The hazards of earthing are monotone: each is a path, which an opening cannot create.
            case EARTH_ENERGIZED, VOLTAGE_PRESENT -> movement.isConnecting();
            case EARTH_NOT_ISOLATED ->
                movement.affectsView(View.ISOLATION)
                        && (permit.isEarthing()
                                ? movement.isConnecting()
                                : movement.isClose() || isInZone(device, ZoneKind.ISOLATION));
            case EARTH_BOUNDARY_LOAD -> false;
            case TAGGED ->
                movement.isEarthing()
                        ? !permit.isClose()
                        : whatIf.getState().hasHolds() && changesPaths(View.CONDUCTING);
            case ENERGIZE_EARTHED -> movement.isClose() || isInZone(device, ZoneKind.EVIDENT_VOLTAGE);
            case UNSYNCHRONIZED_PARALLEL ->
                movement.isClose() ? changesPaths(View.CONDUCTING) : isInZone(device, ZoneKind.SYNCHRONISM);
            case DISCONNECTOR_CHARGING -> isInZone(device, ZoneKind.CHARGING);
            case DISCONNECTOR_UNDER_LOAD ->
                isInZone(device, ZoneKind.BYPASS)
                        || ((movement.isClose() || canLeaveSensorUnexplained(permit))
                                && isInZone(device, ZoneKind.LOAD_DUTY));
            case DISCONNECTOR_IN_TRAVEL -> !movement.isEarthingSwitch();
            default -> true;
        };
    }

    /** Returns false only if the movement cannot be the reason that {@code close} newly loads {@code disconnector}. */
    boolean canCauseLoading(Movement close, int disconnector) {
        return isInZone(disconnector, ZoneKind.BYPASS)
                || (movement.isClose() && isInZone(disconnector, ZoneKind.EXPOSURE))
                || isInZone(disconnector, ZoneKind.NEW_LOAD_DUTY)
                || isInZone(close.device(), ZoneKind.NEW_LOAD_DUTY);
    }

    /** The only infeed that an opening can add is a sensor that a source explained through the closed disconnector. */
    private boolean canLeaveSensorUnexplained(Movement disconnector) {
        return !disconnector.isClose() && (whatIf.getState().getAvailableFeatures() & LIVE_SENSOR) != 0;
    }

    private boolean changesPaths(View view) {
        return !movement.isEarthingSwitch()
                && movement.affectsView(view)
                && !whatIf.areCertainlyConnected(view, movement.node1(), movement.node2());
    }

    private boolean isInZone(int point, ZoneKind kind) {
        Zone zone = zones.get(kind);
        if (zone == null || countSearchSteps() >= zone.retryStep()) {
            long startStep = pathSearch.getStepCount();
            zone = exploreZone(kind);
            explorationSteps += pathSearch.getStepCount() - startStep;
            zones.put(kind, zone);
        }
        return zone.points().test(point);
    }

    private long countSearchSteps() {
        return pathSearch.getStepCount() - explorationSteps;
    }

    private Zone exploreZone(ZoneKind kind) {
        View view = switch (kind) {
            case BYPASS -> View.SWITCHES_ONLY;
            case EXPOSURE -> View.WITHOUT_BREAKERS;
            case SYNCHRONISM -> View.SYNCHRONOUS;
            case ISOLATION -> View.ISOLATION;
            default -> View.CONDUCTING;
        };
        if (!changesPaths(view)) {
            return new Zone(point -> false, Long.MAX_VALUE);
        }
        // A zone may scan all uncertain points, which costs more than bounding the rules of a few safe permits.
        int firstStep = Math.min(MAX_STEPS_WITHOUT_ZONES, whatIf.getState().estimateUncertainPointScan());
        if (pathSearch.getStepCount() < firstStep) {
            return new Zone(point -> true, 0);
        }
        ContractedGraph graph = whatIf.getGraph(view);
        long stepBudget = Math.clamp(countSearchSteps(), MIN_ZONE_STEP_BUDGET, MAX_ZONE_STEP_BUDGET);
        long retryStep = stepBudget == MAX_ZONE_STEP_BUDGET ? Long.MAX_VALUE : RETRY_FACTOR * stepBudget;
        if (kind == ZoneKind.SYNCHRONISM) {
            // An opening separates the terminals of another switch only if one cycle contains both.
            return new Zone(new Block(graph, stepBudget)::mayContainSwitch, retryStep);
        }
        return pathSearch.runWithin(
                stepBudget,
                () -> {
                    IntSet points = new IntOpenHashSet(listSide(graph, kind, movement.node1(), movement.node2()));
                    points.addAll(listSide(graph, kind, movement.node2(), movement.node1()));
                    return new Zone(points::contains, Long.MAX_VALUE);
                },
                () -> new Zone(point -> true, retryStep));
    }

    /** Lists the zone on the side of {@code near}, up to components that make the side of {@code far} irrelevant. */
    private IntList listSide(ContractedGraph graph, ZoneKind kind, int near, int far) {
        if (!graph.getView().isGridWide()) {
            return Region.listPointsBefore(graph, near);
        }
        if (movement.isClose()) {
            return Region.listPointsBefore(graph, near, SOURCE);
        }
        int passedFeatures = switch (kind) {
            case LOAD_DUTY -> SOURCE;
            case EVIDENT_VOLTAGE -> VOLTAGE;
            default -> VOLTAGE | LOAD;
        };
        if (!mayPassFeature(graph, far, near, passedFeatures)) {
            return IntList.of();
        }
        return switch (kind) {
            case LOAD_DUTY -> Region.listPointsBefore(graph, near, SOURCE);
            case CHARGING -> Region.listPointsBefore(graph, near, SOURCE, LOAD);
            case NEW_LOAD_DUTY ->
                Region.listPointsBefore(
                        graph, near, SOURCE, mayPassFeature(graph, far, near, VOLTAGE) ? LIVE_SENSOR | LOAD : LOAD);
            // A side with a live sensor and a possible source is evidently live, whatever else it reaches.
            default ->
                pathSearch.findFeature(graph, Overlay.EMPTY, near, SOURCE, Avoidance.NONE) == PathSearch.DISCONNECTED
                        ? Region.listPointsBefore(graph, near)
                        : Region.listPointsBefore(graph, near, LIVE_SENSOR);
        };
    }

    /** Returns false only if {@code far} reaches none of {@code features} while it is separate from {@code near}. */
    private boolean mayPassFeature(ContractedGraph graph, int far, int near, int features) {
        return pathSearch.runWithin(
                SIDE_STEP_BUDGET,
                () -> pathSearch.findFeature(graph, Overlay.EMPTY, far, features, Avoidance.ofNode(near))
                        != PathSearch.DISCONNECTED,
                () -> true);
    }
}
