package io.interlock.faultharness.grid;

import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.function.Predicate;

/**
 * The rules in their default modes, for one command in one world, by plain graph searches. A rule is reported only if
 * it is violated whatever the UNKNOWN points are. The commanded device counts as open in every search.
 */
public final class SwitchingRules {
    private final Grid grid;
    private final World world;
    private final Grid.Point device;
    private final boolean isClose;

    public SwitchingRules(World world, Grid.Point device, boolean isClose) {
        this.world = world.withValue(device, Value.OFF);
        this.device = device;
        this.isClose = isClose;
        grid = world.grid();
    }

    /** Returns the code of a violated locked rule. */
    public Optional<String> findLockedViolation(boolean isSynchronized) {
        if (device.kind() == Grid.Kind.EARTHING_SWITCH) {
            return isClose ? findEarthingViolation() : Optional.empty();
        }
        if (energizesNode(world::isEarthed)) {
            return Optional.of("ENERGIZE_EARTHED");
        }
        if (isClose && device.kind() != Grid.Kind.BREAKER && exposesEarth()) {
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

    /** Returns the code of a violated overridable rule other than BYPASS_REMOVAL. A locked rule may be violated instead. */
    public Optional<String> findOverridableViolation() {
        if (device.kind() == Grid.Kind.EARTHING_SWITCH) {
            boolean hasInseparableLoad = grid.reachesNode(
                    device.node1(), edge -> edge.device() == null && edge.kind() != Grid.Kind.EXTERNAL, grid::hasLoad);
            return Optional.of("EARTH_BOUNDARY_LOAD").filter(rule -> isClose && hasInseparableLoad);
        }
        if (device.kind() == Grid.Kind.DISCONNECTOR) {
            return Optional.of("DISCONNECTOR_CHARGING").filter(rule -> switchesCurrentOf(grid::hasBranch));
        }
        if (isClose) {
            return Optional.empty();
        }
        return interruptsLoad()
                ? Optional.of("LOAD_INTERRUPTION")
                : Optional.of("NETWORK_SPLIT").filter(rule -> isBetweenIslands());
    }

    /** Returns whether the terminals are connected without the commanded device, whatever the UNKNOWN points are. */
    public boolean hasParallelPath() {
        return connectsTerminals(edge -> world.getValue(edge) == Value.ON);
    }

    /** Returns how the command violates a hold or a portable earth. */
    public Optional<String> findTagViolation() {
        return energizesNode(world.hasPortableEarth())
                ? Optional.of("energizes a portable earth")
                : new HoldOracle(world, device, isClose).findViolation();
    }

    /** Returns whether {@code disconnector} has a bypass while the commanded device is closed, and is under load otherwise. */
    public boolean removesBypassOf(Grid.Point disconnector) {
        SwitchingRules before = new SwitchingRules(world.withValue(device, Value.ON), disconnector, false);
        return before.connectsTerminals(edge -> edge.device() != null && before.world.getValue(edge) == Value.ON)
                && new SwitchingRules(world, disconnector, false).isUnderLoad();
    }

    /** Returns whether {@code disconnector} is under load while the commanded device is closed, and cannot be otherwise. */
    public boolean newlyLoads(Grid.Point disconnector) {
        World before = world.withValue(disconnector, Value.OFF);
        IntPredicate mayBeInfeed = world.mayHaveAddedLoad().or(grid::hasLoad).or(before::mayBeLive);
        return new SwitchingRules(world.withValue(device, Value.ON), disconnector, false).isUnderLoad()
                && !disconnector.testEitherSide((near, far) ->
                        before.reachesPossibly(near, before::mayBeLive) && before.reachesPossibly(far, mayBeInfeed));
    }

    private Optional<String> findEarthingViolation() {
        if (world.reachesCertainly(device.node1(), world::hasLiveSensor)) {
            return Optional.of("VOLTAGE_PRESENT");
        }
        return world.withClosedBreakers().reachesCertainly(device.node1(), world.findSeparableInfeeds(device.node1()))
                ? Optional.of("EARTH_NOT_ISOLATED")
                : Optional.empty();
    }

    private boolean energizesNode(IntPredicate isTarget) {
        return isClose
                && device.testEitherSide((near, far) -> !world.reachesPossibly(far, world::mayBeLive)
                        && world.reachesCertainly(far, isTarget)
                        && world.reachesCertainly(near, grid::hasAnySource));
    }

    private boolean exposesEarth() {
        World zones = world.withClosedBreakers();
        return device.testEitherSide(
                (near, far) -> !zones.reachesPossibly(far, node -> world.mayBeLive(node) || grid.hasLoad(node))
                        && zones.reachesCertainly(far, world::isEarthed)
                        && zones.reachesCertainly(near, world::hasSourceOrLoad));
    }

    private boolean isBetweenIslands() {
        return world.reachesCertainly(device.node1(), grid::hasSource)
                && world.reachesCertainly(device.node2(), grid::hasSource)
                && !connectsTerminals(edge -> edge.kind() == Grid.Kind.EXTERNAL || world.getValue(edge) != Value.OFF);
    }

    private boolean interruptsLoad() {
        return device.testEitherSide((near, far) -> !world.reachesPossibly(far, grid::hasSource)
                && world.reachesCertainly(far, grid::hasLoad)
                && world.reachesCertainly(near, grid::hasSource));
    }

    private boolean isUnderLoad() {
        return switchesCurrentOf(world::hasSourceOrLoad);
    }

    private boolean switchesCurrentOf(IntPredicate drawsCurrent) {
        return !connectsTerminals(edge -> edge.device() != null && world.getValue(edge) != Value.OFF)
                && device.testEitherSide((near, far) ->
                        world.reachesCertainly(far, drawsCurrent) && world.reachesCertainly(near, grid::hasAnySource));
    }

    private boolean connectsTerminals(Predicate<Grid.Edge> isConducting) {
        return grid.reachesNode(device.node1(), isConducting, node -> node == device.node2());
    }
}
