package io.interlock.benchmarks.connectivity;

import io.interlock.core.api.Certainty;
import io.interlock.core.api.Reading;
import io.interlock.core.kernel.logic.Atom;
import io.interlock.core.kernel.logic.Frame;
import io.interlock.core.kernel.logic.Truth;
import io.interlock.core.kernel.logic.WorldSet;
import io.interlock.core.kernel.network.Facts;
import io.interlock.core.kernel.network.Feature;
import io.interlock.core.model.GridModel;
import io.interlock.core.prover.topology.TopologyState;

/** The production search, through the same calls as a check. */
record ProductionConnectivity(TopologyState state) implements Connectivity {
    @Override
    public void setReading(int device, Reading reading) {
        state.setReading(device, reading);
    }

    @Override
    public boolean isBypassed(int device, Certainty graph) {
        GridModel model = state.getModel();
        Atom bypass = new Atom(
                Frame.CONDUCTING.withPosition(device, false),
                model.getNode1(device),
                Feature.NONE,
                model.getNode2(device),
                null);
        return state.getWorkspace()
                .pathFinder()
                .findPath(
                        new WorldSet(new Facts(state)),
                        bypass,
                        graph == Certainty.CERTAIN ? Truth.TRUE : Truth.UNCERTAIN,
                        Long.MAX_VALUE)
                .isFound();
    }
}
