package io.interlock.core.kernel.contraction;

import io.interlock.core.kernel.network.Facts;
import io.interlock.core.kernel.network.Feature;
import io.interlock.core.kernel.network.FeatureIndex;
import io.interlock.core.kernel.network.NetworkState;
import io.interlock.core.kernel.network.RecentTrips;
import io.interlock.core.kernel.network.Status;
import io.interlock.core.model.Adjacency;
import io.interlock.core.model.EdgeKind;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;

/**
 * For each station, the components of its lines, transformers and closed plain switches. A node with a branch to another
 * station is a <em>port</em>. Ports are numbered by station, and the first port of a component is its <em>leader</em>.
 *
 * <p>A station whose points are mostly unknown also has one <em>coarse</em> record for all its components without a port.
 */
final class StationComponents {
    private static final int UNASSIGNED = Integer.MAX_VALUE;
    /** The features that no plain switch gives. */
    private static final int UNCERTAIN_FEATURES =
            Feature.UNKNOWN_DISCONNECTOR | Feature.TRAVELING_DISCONNECTOR | Feature.RECENT_MOVEMENTS;

    final int[] nodeByPort;
    final int[] leaderByPort;

    /** For each port, the features of the component that it leads, and whether that has an exit or a variable point. */
    final int[] plainFeaturesByPort;

    final int[] pointFeaturesByPort;
    final boolean[] hasElementsByPort;
    final boolean[] hasOpenBreakersByPort;

    private final NetworkState state;
    private final RecentTrips trips;
    private final GridModel model;
    private final Adjacency adjacency;
    private final FeatureIndex featureIndex;
    private final int[] firstPortByStation;

    /** For each node, the complement of its component's leader, or else the component's first node. */
    private final int[] labelByNode;

    /** For the first node of each component, the offset of its record. */
    private final int[] offsetByNode;

    private final int[][] wordsByStation;
    private final int[] coarseVertexByStation;
    private final int[] coarseOffsetByStation;
    private final VertexRecord.Builder builder = new VertexRecord.Builder();
    private final VertexRecord record = new VertexRecord();
    private final IntArrayList words = new IntArrayList();
    private final IntArrayList members = new IntArrayList();

    /** No station is contracted yet. */
    StationComponents(NetworkState state) {
        this.state = state;
        trips = state.getRecentTrips();
        model = state.getModel();
        adjacency = model.getAdjacency();
        featureIndex = new Facts(state).getFeatureIndex();
        int stationCount = model.getStations().size();
        firstPortByStation = new int[stationCount + 1];
        IntArrayList ports = new IntArrayList();
        for (int station = 0; station < stationCount; station++) {
            model.getStationNodes(station).forEach(node -> {
                if (isPort(node)) {
                    ports.add(node);
                }
            });
            firstPortByStation[station + 1] = ports.size();
        }
        nodeByPort = ports.toIntArray();
        leaderByPort = new int[ports.size()];
        plainFeaturesByPort = new int[ports.size()];
        pointFeaturesByPort = new int[ports.size()];
        hasElementsByPort = new boolean[ports.size()];
        hasOpenBreakersByPort = new boolean[ports.size()];
        labelByNode = new int[model.getNodes().size()];
        offsetByNode = new int[labelByNode.length];
        wordsByStation = new int[stationCount][];
        coarseVertexByStation = new int[stationCount];
        coarseOffsetByStation = new int[stationCount];
    }

    /** Returns whether {@code edge}, which starts in {@code station}, is a line or transformer to another station. */
    boolean isBranch(int station, int edge) {
        EdgeKind kind = adjacency.getKind(edge);
        return (kind == EdgeKind.LINE || kind == EdgeKind.TRANSFORMER)
                && model.getNodeStation(adjacency.getTarget(edge)) != station;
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
        cursor.setPosition(wordsByStation[model.getNodeStation(firstNode)], offsetByNode[firstNode]);
    }

    void selectCoarseRecord(int node, VertexRecord cursor) {
        int station = model.getNodeStation(node);
        cursor.setPosition(wordsByStation[station], coarseOffsetByStation[station]);
    }

    /**  The station of {@code pinnedPoint} is never coarse. */
    void contractStation(int station, int pinnedPoint) {
        IntList nodes = model.getStationNodes(station);
        for (int index = 0; index < nodes.size(); index++) {
            labelByNode[nodes.getInt(index)] = UNASSIGNED;
        }
        words.clear();
        for (int port = firstPortByStation[station]; port < firstPortByStation[station + 1]; port++) {
            boolean isLeader = labelByNode[nodeByPort[port]] == UNASSIGNED;
            if (isLeader) {
                collectComponent(station, nodeByPort[port], ~port, pinnedPoint);
            }
            leaderByPort[port] = ~labelByNode[nodeByPort[port]];
            plainFeaturesByPort[port] = builder.plainFeatures;
            pointFeaturesByPort[port] = builder.pointFeatures;
            hasElementsByPort[port] = !builder.exits.isEmpty() || !builder.points.isEmpty();
            hasOpenBreakersByPort[port] = !builder.openBreakers.isEmpty();
            if (isLeader) {
                offsetByNode[nodeByPort[port]] = builder.appendRecord(words);
            }
        }
        int firstInnerOffset = words.size();
        int innerNode = IdIndex.ABSENT;
        for (int index = 0; index < nodes.size(); index++) {
            if (labelByNode[nodes.getInt(index)] == UNASSIGNED) {
                innerNode = nodes.getInt(index);
                collectComponent(station, innerNode, innerNode, pinnedPoint);
                offsetByNode[innerNode] = builder.appendRecord(words);
            }
        }
        boolean isCoarse = innerNode != IdIndex.ABSENT && isMostlyUnknown(station, pinnedPoint);
        coarseVertexByStation[station] = isCoarse ? innerNode : IdIndex.ABSENT;
        if (isCoarse) {
            collectCoarseRecord(station, firstInnerOffset);
            coarseOffsetByStation[station] = builder.appendRecord(words);
        }
        wordsByStation[station] = words.toIntArray();
    }

    private boolean isPort(int node) {
        boolean isPort = false;
        for (int edge = adjacency.getFirstEdge(node); edge < adjacency.getFirstEdge(node + 1); edge++) {
            isPort |= isBranch(model.getNodeStation(node), edge);
        }
        return isPort;
    }

    private boolean isMostlyUnknown(int station, int pinnedPoint) {
        IntList points = model.getStationPoints(station);
        int unknownCount = 0;
        for (int index = 0; index < points.size(); index++) {
            unknownCount += (state.getStatus(points.getInt(index)) & Status.UNKNOWN) == 0 ? 0 : 1;
        }
        return 2 * unknownCount > points.size()
                && (pinnedPoint == IdIndex.ABSENT || model.getNodeStation(model.getNode1(pinnedPoint)) != station);
    }

    private void collectComponent(int station, int start, int label, int pinnedPoint) {
        members.clear();
        members.add(start);
        labelByNode[start] = label;
        for (int index = 0; index < members.size(); index++) {
            int node = members.getInt(index);
            collectFeatures(node, pinnedPoint);
            for (int edge = adjacency.getFirstEdge(node), end = adjacency.getFirstEdge(node + 1); edge < end; edge++) {
                EdgeKind kind = adjacency.getKind(edge);
                int neighbor = adjacency.getTarget(edge);
                int status = kind.isSwitch()
                        ? getStatus(adjacency.getElement(edge), pinnedPoint)
                        : kind == EdgeKind.EXTERNAL ? Status.UNKNOWN : Status.ACTIVE;
                if (status == Status.ACTIVE && model.getNodeStation(neighbor) == station) {
                    if (labelByNode[neighbor] == UNASSIGNED) {
                        labelByNode[neighbor] = label;
                        members.add(neighbor);
                    }
                } else if (isBranch(station, edge)) {
                    builder.branches.add(edge);
                } else if (status != 0) {
                    builder.exits.add(edge);
                } else if (kind == EdgeKind.BREAKER) {
                    builder.openBreakers.add(edge);
                }
            }
        }
    }

    private void collectFeatures(int node, int pinnedPoint) {
        builder.plainFeatures |=
                Feature.addTagFeatures(featureIndex.getFixedFeatures(node), state.getStatus(state.getNodeKey(node)));
        for (int index = 0, count = featureIndex.getPointCount(node); index < count; index++) {
            int point = featureIndex.getPoint(node, index);
            int status = getStatus(point, pinnedPoint);
            if (status == Status.ACTIVE) {
                builder.plainFeatures |= featureIndex.getPointFeatures(point) & ~UNCERTAIN_FEATURES;
            } else if (status == 0) {
                builder.plainFeatures |= featureIndex.getPointFeatures(point) & Feature.SENSOR;
            } else {
                builder.points.add(point);
                builder.pointFeatures |= featureIndex.getPointFeatures(point);
            }
        }
    }

    /** Returns 0 or ACTIVE only if {@code point} is plain. */
    int getStatus(int point, int pinnedPoint) {
        int status = state.getStatus(point);
        return (status & ~Status.ACTIVE) == 0
                        && (point == pinnedPoint
                                || state.hasQualifier(point)
                                || trips.hasTripAfter(point, Long.MIN_VALUE))
                ? Status.UNKNOWN
                : status;
    }

    /** Joins the records from {@code firstOffset} on. Their points count as features, and are listed only if they move. */
    private void collectCoarseRecord(int station, int firstOffset) {
        for (int offset = firstOffset; offset < words.size(); offset = record.getEndIndex()) {
            record.setPosition(words.elements(), offset);
            builder.plainFeatures |= record.getPlainFeatures() | record.getPointFeatures();
            for (int index = record.getFirstBreakerIndex(); index < record.getFirstBranchIndex(); index++) {
                int neighbor = adjacency.getTarget(record.getElement(index));
                if (model.getNodeStation(neighbor) != station || labelByNode[neighbor] < 0) {
                    builder.exits.add(record.getElement(index));
                }
            }
            for (int index = record.getFirstPointIndex(); index < record.getEndIndex(); index++) {
                if ((state.getStatus(record.getElement(index)) & ~Status.UNKNOWN) != 0) {
                    builder.points.add(record.getElement(index));
                }
            }
        }
    }
}
