package io.interlock.benchmarks.connectivity;

import io.interlock.core.api.Certainty;
import io.interlock.core.api.Reading;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.prover.topology.TopologyState;
import java.util.function.Function;

/** Three-valued connectivity from two two-valued graphs: the certain and the possible one. */
final class GraphPairConnectivity implements Connectivity {
    private final TwoValuedGraph certain;
    private final TwoValuedGraph possible;
    private final boolean[] certainlyClosed;
    private final boolean[] possiblyClosed;

    GraphPairConnectivity(TopologyState state, Function<GridModel, TwoValuedGraph> graphFactory) {
        GridModel model = state.getModel();
        certain = graphFactory.apply(model);
        possible = graphFactory.apply(model);
        certainlyClosed = new boolean[model.getSwitchCount()];
        possiblyClosed = new boolean[model.getSwitchCount()];
        for (int device = 0; device < model.getSwitchCount(); device++) {
            if (model.getNode2(device) != IdIndex.ABSENT) {
                setReading(device, state.getReading(device));
            }
        }
    }

    @Override
    public void setReading(int device, Reading reading) {
        updateGraph(certain, certainlyClosed, device, reading == Reading.CLOSED);
        updateGraph(possible, possiblyClosed, device, reading != Reading.OPEN);
    }

    @Override
    public boolean isBypassed(int device, Certainty graph) {
        return graph == Certainty.CERTAIN
                ? certain.isBypassed(device, certainlyClosed[device])
                : possible.isBypassed(device, possiblyClosed[device]);
    }

    private static void updateGraph(TwoValuedGraph graph, boolean[] positions, int device, boolean closed) {
        if (positions[device] != closed) {
            positions[device] = closed;
            graph.setClosed(device, closed);
        }
    }
}
