package io.interlock.faultharness.grid;

import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Predicate;

/**
 * The rules in their default modes, for one command in one world, by plain graph searches. A rule is reported only if
 * it is violated whatever the UNKNOWN points are: a path must exist over switches that are ON, and the absence of a
 * path must hold over all switches that are not OFF. The commanded device counts as open in every search.
 */
public final class SwitchingRules {
    private final Grid grid;
    private final World world;
    private final Grid.Point device;
    private final boolean isClose;

    private interface SidePredicate {
        boolean test(int near, int far);
    }

    public SwitchingRules(Grid grid, World world, Grid.Point device, boolean isClose) {
        this.grid = grid;
        this.world = world;
        this.device = device;
        this.isClose = isClose;
    }

    /** Returns the code of a violated locked rule. */
    public Optional<String> findLockedViolation(boolean isSynchronized) {
        if (device.kind() == Grid.Kind.EARTHING_SWITCH) {
            return isClose ? findEarthingViolation() : Optional.empty();
        }
        if (isClose && energizesNode(this::isEarthed)) {
            return Optional.of("ENERGIZE_EARTHED");
        }
        if (isClose && device.kind() != Grid.Kind.BREAKER && closeAllBreakers().exposesEarth()) {
            return Optional.of("EARTH_NOT_ISOLATED");
        }
        if (isClose && !isSynchronized && isBetweenIslands()) {
            return Optional.of("UNSYNCHRONIZED_PARALLEL");
        }
        if (device.kind() == Grid.Kind.DISCONNECTOR && isUnderLoad()) {
            return Optional.of("DISCONNECTOR_UNDER_LOAD");
        }
        return Optional.empty();
    }

    public boolean energizesTaggedSection() {
        return isClose
                && energizesNode(node -> world.heldNodes().contains(node)
                        || world.portableEarthNodes().contains(node));
    }

    private Optional<String> findEarthingViolation() {
        if (reachesCertainly(device.node1(), node -> hasPoint(node, Grid.Kind.SENSOR, Value.ON))) {
            return Optional.of("VOLTAGE_PRESENT");
        }
        Set<Integer> inseparableNodes = grid.findReachableNodes(device.node1(), edge -> edge.device() == null);
        return closeAllBreakers()
                        .reachesCertainly(
                                device.node1(),
                                node -> grid.hasSource(node)
                                        || (grid.hasLoad(node) && !inseparableNodes.contains(node)))
                ? Optional.of("EARTH_NOT_ISOLATED")
                : Optional.empty();
    }

    private boolean energizesNode(IntPredicate isTarget) {
        return holdsForEitherSide((near, far) -> !reachesPossibly(far, this::mayBeLive)
                && reachesCertainly(far, isTarget)
                && reachesCertainly(near, grid::hasSource));
    }

    private boolean exposesEarth() {
        return holdsForEitherSide((near, far) -> !reachesPossibly(far, node -> mayBeLive(node) || grid.hasLoad(node))
                && reachesCertainly(far, this::isEarthed)
                && reachesCertainly(near, this::hasSourceOrLoad));
    }

    private boolean isBetweenIslands() {
        return reachesCertainly(device.node1(), grid::hasSource)
                && reachesCertainly(device.node2(), grid::hasSource)
                && !connectsTerminals(edge -> edge.kind() == Grid.Kind.EXTERNAL || getValue(edge) != Value.OFF);
    }

    private boolean isUnderLoad() {
        return !connectsTerminals(edge -> edge.device() != null && getValue(edge) != Value.OFF)
                && holdsForEitherSide((near, far) ->
                        reachesCertainly(far, this::hasSourceOrLoad) && reachesCertainly(near, grid::hasSource));
    }

    private SwitchingRules closeAllBreakers() {
        Function<Grid.Point, Value> values = point ->
                point.kind() == Grid.Kind.BREAKER ? Value.ON : world.values().apply(point);
        return new SwitchingRules(
                grid, new World(values, world.portableEarthNodes(), world.heldNodes()), device, isClose);
    }

    private boolean holdsForEitherSide(SidePredicate predicate) {
        return predicate.test(device.node1(), device.node2()) || predicate.test(device.node2(), device.node1());
    }

    private boolean connectsTerminals(Predicate<Grid.Edge> isConducting) {
        return grid.reachesNode(device.node1(), isConducting, node -> node == device.node2());
    }

    private boolean reachesCertainly(int start, IntPredicate isTarget) {
        return grid.reachesNode(start, edge -> getValue(edge) == Value.ON, isTarget);
    }

    private boolean reachesPossibly(int start, IntPredicate isTarget) {
        return grid.reachesNode(start, edge -> getValue(edge) != Value.OFF, isTarget);
    }

    private Value getValue(Grid.Edge edge) {
        if (edge.device() == null) {
            return Value.fromBoolean(edge.kind() != Grid.Kind.EXTERNAL);
        }
        return edge.device().index() == device.index()
                ? Value.OFF
                : world.values().apply(edge.device());
    }

    private boolean hasSourceOrLoad(int node) {
        return grid.hasSource(node) || grid.hasLoad(node);
    }

    private boolean mayBeLive(int node) {
        return grid.hasSource(node)
                || hasPoint(node, Grid.Kind.SENSOR, Value.ON)
                || hasPoint(node, Grid.Kind.SENSOR, Value.UNKNOWN);
    }

    private boolean isEarthed(int node) {
        return world.portableEarthNodes().contains(node) || hasPoint(node, Grid.Kind.EARTHING_SWITCH, Value.ON);
    }

    private boolean hasPoint(int node, Grid.Kind kind, Value value) {
        return grid.getPointsAt(node).stream()
                .anyMatch(point -> point.kind() == kind && world.values().apply(point) == value);
    }
}
