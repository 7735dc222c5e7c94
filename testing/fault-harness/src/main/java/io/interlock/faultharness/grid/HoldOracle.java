package io.interlock.faultharness.grid;

import java.util.Optional;

/** The four ways to violate a hold, for one command. Each is reported only if it holds whatever the UNKNOWN points are. */
public record HoldOracle(World world, Grid.Point device, boolean isClose) {
    /** Returns a description of a violation. */
    public Optional<String> findViolation() {
        if (!isClose) {
            return removesEarth() ? Optional.of("separates a held section from an earth") : Optional.empty();
        }
        if (device.kind() == Grid.Kind.EARTHING_SWITCH) {
            return Optional.empty();
        }
        if (energizesSection()) {
            return Optional.of("energizes a held section");
        }
        return removesIsolation() ? Optional.of("closes at the zone of an isolated, held section") : Optional.empty();
    }

    /** Only a grid-forming source counts as supply of the held side, so that induced voltage cannot defeat a hold. */
    private boolean energizesSection() {
        World before = world.withValue(device, Value.OFF);
        Grid grid = world.grid();
        return device.testEitherSide(
                (near, far) -> !before.reachesPossibly(far, node -> grid.hasSource(node) || node == near)
                        && before.reachesCertainly(far, world.hasHold())
                        && before.reachesCertainly(near, node -> grid.hasAnySource(node) || world.hasLiveSensor(node)));
    }

    private boolean removesIsolation() {
        World zones = world.withValue(device, Value.OFF).withClosedBreakers();
        return device.kind() != Grid.Kind.BREAKER
                && device.testEitherSide((near, far) -> reachesIsolatedHold(near, zones, zones));
    }

    private boolean removesEarth() {
        World after = world.withValue(device, Value.OFF);
        World zones = world.withValue(device, Value.ON).withClosedBreakers();
        if (device.kind() == Grid.Kind.EARTHING_SWITCH) {
            return reachesIsolatedHold(device.node1(), after, zones);
        }
        World before = world.withValue(device, Value.ON);
        return device.testEitherSide((near, far) -> (device.isLoadBreaking()
                        ? after.reachesCertainly(near, world.hasHold())
                                && !before.reachesPossibly(near, world.grid()::hasSource)
                        : reachesIsolatedHold(near, after, zones))
                && after.reachesCertainly(far, after::isEarthed)
                && !after.reachesPossibly(far, node -> node == near));
    }

    private boolean reachesIsolatedHold(int start, World connections, World zones) {
        return !zones.reachesPossibly(start, world.grid()::hasAnySource)
                && connections.reachesCertainly(
                        start,
                        node -> world.hasHold().test(node)
                                && !zones.reachesPossibly(node, world.findPossibleSeparableInfeeds(node)));
    }
}
