package io.interlock.faultharness.grid;

import java.util.HashSet;
import java.util.Set;

/**
 * Finds nodes beyond the terminals of {@code device} whose sections a command on it affects, whatever the UNKNOWN points are.
 *
 * @param readings the known readings
 * @param certainReadings as {@code readings}, with each device UNKNOWN that may have an outstanding permit
 */
public record AffectedNodes(World readings, World certainReadings, Grid.Point device, boolean isClose) {
    /** Returns the isolated zone for closing an earthing switch, and otherwise the nodes that gain or lose their supply. */
    public Set<Integer> findNodes() {
        if (device.kind() == Grid.Kind.EARTHING_SWITCH) {
            return isClose ? readings.withClosedBreakers().findCertainNodes(device.node1()) : Set.of();
        }
        Set<Integer> nodes = new HashSet<>(findRecoloredNodes(device.node1(), device.node2()));
        nodes.addAll(findRecoloredNodes(device.node2(), device.node1()));
        return nodes;
    }

    /**
     * A close colors whatever a source possibly reaches, so a permit on that path changes nothing. After an opening, a live
     * sensor keeps the color unless a source certainly reached it before.
     */
    private Set<Integer> findRecoloredNodes(int near, int far) {
        World open = certainReadings.withValue(device, Value.OFF);
        World paths = isClose ? readings.withValue(device, Value.OFF) : open;
        if (open.reachesPossibly(far, open.grid()::hasSource)
                || !paths.reachesCertainly(near, open.grid()::hasSource)) {
            return Set.of();
        }
        Set<Integer> nodes = paths.findCertainNodes(far);
        return open.reachesPossibly(far, node -> open.mayBeLive(node) && (isClose || !nodes.contains(node)))
                ? Set.of()
                : nodes;
    }
}
