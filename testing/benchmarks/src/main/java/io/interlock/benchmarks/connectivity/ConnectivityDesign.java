package io.interlock.benchmarks.connectivity;

import io.interlock.core.prover.topology.TopologyState;

/** The compared designs; see journal/connectivity.md. */
public enum ConnectivityDesign {
    PRODUCTION,
    NODE_SEARCH,
    MAINTAINED_LABELS,
    POWSYBL_DTREE;

    Connectivity createConnectivity(TopologyState state) {
        return switch (this) {
            case PRODUCTION -> new ProductionConnectivity(state);
            case NODE_SEARCH -> new GraphPairConnectivity(state, SearchedGraph::new);
            case MAINTAINED_LABELS -> new GraphPairConnectivity(state, LabeledGraph::new);
            case POWSYBL_DTREE -> new GraphPairConnectivity(state, DTreeGraph::new);
        };
    }
}
