package io.interlock.core.state;

import io.interlock.core.kernel.network.Reading;
import io.interlock.core.model.GridModel;
import io.interlock.core.topology.Coloring;
import io.interlock.core.topology.TopologyState;
import org.jspecify.annotations.Nullable;

/** Tells from positions and voltage sensors whether a node is live, dead or neither for certain. */
final class Energizations {
    private final Coloring bySources;
    private final Coloring bySourcesAndLiveSensors;
    private final Coloring bySourcesAndDeadSensors;

    Energizations(TopologyState topology) {
        bySources = colorGrid(topology, null);
        bySourcesAndLiveSensors = colorGrid(topology, Reading.LIVE);
        bySourcesAndDeadSensors = colorGrid(topology, Reading.DEAD);
    }

    /** Colors the grid as if the sensors that read {@code liveReading} were live, and all others dead. */
    private static Coloring colorGrid(TopologyState topology, @Nullable Reading liveReading) {
        TopologyState copy = topology.copy();
        GridModel model = topology.getModel();
        for (int sensor = model.getSwitchCount(); sensor < model.getPoints().size(); sensor++) {
            copy.setReading(sensor, topology.getReading(sensor) == liveReading ? Reading.LIVE : Reading.DEAD);
        }
        return Coloring.colorGrid(copy);
    }

    boolean reachesSource(int node) {
        return bySources.isEnergized(node);
    }

    boolean mayReachSource(int node) {
        return bySources.mayBeEnergized(node);
    }

    /** Returns whether {@code node} certainly reaches a source or a live sensor. */
    boolean isLive(int node) {
        return bySourcesAndLiveSensors.isEnergized(node);
    }

    /** Returns whether {@code node} is not live, and either cannot reach a source or certainly reaches a dead sensor. */
    boolean isDead(int node) {
        return !isLive(node) && (!mayReachSource(node) || bySourcesAndDeadSensors.isEnergized(node));
    }
}
