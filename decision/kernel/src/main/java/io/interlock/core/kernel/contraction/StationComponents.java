package io.interlock.core.kernel.contraction;

import io.interlock.core.kernel.network.NetworkState;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;

/**
 * For each station, the components of its lines, transformers and closed plain switches: one thread's {@link ContractedStation}s, in
 * flat arrays. The first port of a component is its <em>leader</em>.
 *
 * <p>A station whose points are mostly unknown also has one <em>coarse</em> record for all its components without a port.
 */
final class StationComponents {
    final int[] nodeByPort;
    final int[] firstPortByStation;
    final int[] leaderByPort;

    /** The node that names the coarse record, or {@link IdIndex#ABSENT}. */
    final int[] coarseVertexByStation;

    /** For each port, the features of the component that it leads, and whether that has an exit or a variable point. */
    final int[] plainFeaturesByPort;

    final int[] pointFeaturesByPort;
    final boolean[] hasElementsByPort;
    final boolean[] hasOpenBreakersByPort;

    private final NetworkState state;
    private final GridModel model;
    private final ContractedStationCache summaries;
    private final ContractedStation[] summaryByStation;
    private final int[] labelByNode;
    private final int[] offsetByNode;
    private final VertexRecord record = new VertexRecord();

    /** No station is contracted yet. */
    StationComponents(NetworkState state) {
        this.state = state;
        model = state.getModel();
        summaries = ContractedStationCache.getInstance(state);
        summaryByStation = new ContractedStation[model.getStations().size()];
        nodeByPort = summaries.nodeByPort;
        firstPortByStation = summaries.firstPortByStation;
        coarseVertexByStation = new int[summaryByStation.length];
        leaderByPort = new int[nodeByPort.length];
        plainFeaturesByPort = new int[nodeByPort.length];
        pointFeaturesByPort = new int[nodeByPort.length];
        hasElementsByPort = new boolean[nodeByPort.length];
        hasOpenBreakersByPort = new boolean[nodeByPort.length];
        labelByNode = new int[model.getNodes().size()];
        offsetByNode = new int[labelByNode.length];
    }

    /** Returns the complement of the leader of the component of {@code node}, or else the first node of that component. */
    int getLabel(int node) {
        return labelByNode[node];
    }

    /** Returns the node that names the coarse record of the station of {@code node}, or {@link IdIndex#ABSENT}. */
    int getCoarseVertex(int node) {
        return coarseVertexByStation[model.getNodeStation(node)];
    }

    void selectRecord(int firstNode, VertexRecord cursor) {
        cursor.setPosition(summaryByStation[model.getNodeStation(firstNode)].words(), offsetByNode[firstNode]);
    }

    void selectCoarseRecord(int station, VertexRecord cursor) {
        ContractedStation summary = summaryByStation[station];
        cursor.setPosition(summary.words(), summary.coarseOffset());
    }

    /** Returns whether any component of {@code station} may have changed. */
    @SuppressWarnings("ReferenceEquality") // Another summary with equal inputs only costs time.
    boolean contractStation(int station, int pinnedPoint) {
        ContractedStation summary = summaries.getSummary(state, station, pinnedPoint);
        if (summary == summaryByStation[station]) {
            return false;
        }
        summaryByStation[station] = summary;
        coarseVertexByStation[station] = summary.coarseVertex();
        System.arraycopy(summary.labels(), 0, labelByNode, model.getFirstNode(station), summary.labels().length);
        System.arraycopy(summary.offsets(), 0, offsetByNode, model.getFirstNode(station), summary.labels().length);
        for (int port = firstPortByStation[station]; port < firstPortByStation[station + 1]; port++) {
            leaderByPort[port] = ~labelByNode[nodeByPort[port]];
            boolean isLeader = leaderByPort[port] == port;
            record.setPosition(summary.words(), offsetByNode[nodeByPort[leaderByPort[port]]]);
            plainFeaturesByPort[port] = isLeader ? record.getPlainFeatures() : 0;
            pointFeaturesByPort[port] = isLeader ? record.getPointFeatures() : 0;
            hasElementsByPort[port] = isLeader
                    && (record.getFirstExitIndex() < record.getFirstBranchIndex()
                            || record.getFirstPointIndex() < record.getEndIndex());
            hasOpenBreakersByPort[port] = isLeader && record.getFirstBreakerIndex() < record.getFirstExitIndex();
        }
        return true;
    }
}
