package io.interlock.benchmarks.connectivity;

import io.interlock.core.kernel.network.Reading;
import io.interlock.core.model.GridModel;
import io.interlock.core.topology.Certainty;
import io.interlock.core.topology.Overlay;
import io.interlock.core.topology.TopologyState;
import io.interlock.core.topology.View;
import io.interlock.core.topology.search.Avoidance;
import io.interlock.core.topology.search.PathSearch;
import io.interlock.core.topology.search.WhatIf;

/** The production search, through the same calls as a check. */
record ContractedConnectivity(TopologyState state) implements Connectivity {
    @Override
    public void setReading(int device, Reading reading) {
        state.setReading(device, reading);
    }

    @Override
    public boolean isBypassed(int device, Certainty graph) {
        GridModel model = state.getModel();
        WhatIf whatIf = new WhatIf(state, device);
        Overlay overlay =
                graph == Certainty.CERTAIN ? Overlay.ALL_INACTIVE : Overlay.ALL_ACTIVE.withPosition(device, false);
        return whatIf.getPathSearch()
                        .findConnection(
                                whatIf.getGraph(View.CONDUCTING),
                                overlay,
                                model.getNode1(device),
                                model.getNode2(device),
                                Avoidance.NONE)
                == PathSearch.CONNECTED;
    }
}
