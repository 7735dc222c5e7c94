package io.interlock.faultharness.grid;

import java.util.Set;
import java.util.function.Function;
import java.util.function.IntPredicate;

/**
 * A value for each point, and the tagged nodes. Its searches give answers that hold whatever the UNKNOWN points are: a
 * certain path has only switches that are ON, and a possible path has none that is OFF.
 *
 * @param values returns UNKNOWN where the record cannot tell the value
 * @param mayHaveAddedLoad tests for the nodes at which the service's model may have a load that {@code grid} lacks
 */
public record World(
        Grid grid,
        Function<Grid.Point, Value> values,
        IntPredicate hasPortableEarth,
        IntPredicate hasHold,
        IntPredicate mayHaveAddedLoad) {
    public World withAddedLoads(IntPredicate addedLoadNodes) {
        return new World(grid, values, hasPortableEarth, hasHold, addedLoadNodes);
    }

    public World withValue(Grid.Point device, Value value) {
        return withValues(point -> point.index() == device.index() ? value : values.apply(point));
    }

    World withClosedBreakers() {
        return withValues(point -> point.kind() == Grid.Kind.BREAKER ? Value.ON : values.apply(point));
    }

    private World withValues(Function<Grid.Point, Value> newValues) {
        return new World(grid, newValues, hasPortableEarth, hasHold, mayHaveAddedLoad);
    }

    boolean reachesCertainly(int start, IntPredicate isTarget) {
        return grid.reachesNode(start, edge -> getValue(edge) == Value.ON, isTarget);
    }

    Set<Integer> findCertainNodes(int start) {
        return grid.findReachableNodes(start, edge -> getValue(edge) == Value.ON);
    }

    boolean reachesPossibly(int start, IntPredicate isTarget) {
        return grid.reachesNode(start, edge -> getValue(edge) != Value.OFF, isTarget);
    }

    Value getValue(Grid.Edge edge) {
        return edge.device() == null
                ? Value.fromBoolean(edge.kind() != Grid.Kind.EXTERNAL)
                : values.apply(edge.device());
    }

    /** Returns a test for the sources, and for the loads that a switch could separate from {@code node}. */
    IntPredicate findSeparableInfeeds(int node) {
        return findSeparableInfeeds(node, grid::hasLoad);
    }

    /** As {@link #findSeparableInfeeds(int)}, with the loads that a model update may have added. */
    IntPredicate findPossibleSeparableInfeeds(int node) {
        return findSeparableInfeeds(node, mayHaveAddedLoad.or(grid::hasLoad));
    }

    private IntPredicate findSeparableInfeeds(int node, IntPredicate hasLoad) {
        Set<Integer> inseparableNodes =
                grid.findReachableNodes(node, edge -> edge.device() == null && edge.kind() != Grid.Kind.EXTERNAL);
        return other -> grid.hasAnySource(other) || (hasLoad.test(other) && !inseparableNodes.contains(other));
    }

    boolean hasSourceOrLoad(int node) {
        return grid.hasAnySource(node) || grid.hasLoad(node);
    }

    boolean hasLiveSensor(int node) {
        return hasPoint(node, Grid.Kind.SENSOR, Value.ON);
    }

    boolean mayBeLive(int node) {
        return grid.hasAnySource(node) || hasLiveSensor(node) || hasPoint(node, Grid.Kind.SENSOR, Value.UNKNOWN);
    }

    boolean isEarthed(int node) {
        return hasPortableEarth.test(node) || hasPoint(node, Grid.Kind.EARTHING_SWITCH, Value.ON);
    }

    private boolean hasPoint(int node, Grid.Kind kind, Value value) {
        return grid.getPointsAt(node).stream().anyMatch(point -> point.kind() == kind && values.apply(point) == value);
    }
}
