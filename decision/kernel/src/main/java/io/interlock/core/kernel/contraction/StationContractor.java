package io.interlock.core.kernel.contraction;

import io.interlock.core.kernel.network.Feature;
import io.interlock.core.kernel.network.FeatureIndex;
import io.interlock.core.kernel.network.NetworkState;
import io.interlock.core.kernel.network.Status;
import io.interlock.core.model.Adjacency;
import io.interlock.core.model.EdgeKind;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/** Computes one {@link ContractedStation}. It has no reference to a state, so it cannot read anything but the inputs. */
final class StationContractor {
    private static final int UNASSIGNED = Integer.MAX_VALUE;

    /** The input of a variable point that a coarse record lists. */
    private static final int LISTED = Status.UNKNOWN | Status.PERMITS;

    /** The features that no plain switch gives. */
    private static final int UNCERTAIN_FEATURES =
            Feature.UNKNOWN_DISCONNECTOR | Feature.TRAVELING_DISCONNECTOR | Feature.RECENT_MOVEMENTS;

    private final GridModel model;
    private final Adjacency adjacency;
    private final FeatureIndex featureIndex;
    private final VertexRecord.Builder builder = new VertexRecord.Builder();
    private final IntArrayList words = new IntArrayList(512);
    private final IntArrayList members = new IntArrayList();
    private final int station;
    private final int firstNode;
    private final int[] points;
    private final byte[] inputs;
    private final int[] labels;

    /** {@code points} are those at the nodes of {@code station}, in ascending order. */
    StationContractor(GridModel model, FeatureIndex featureIndex, int station, int[] points, byte[] inputs) {
        this.model = model;
        this.featureIndex = featureIndex;
        this.station = station;
        this.points = points;
        this.inputs = inputs;
        adjacency = model.getAdjacency();
        firstNode = model.getFirstNode(station);
        labels = new int[model.getFirstNode(station + 1) - firstNode];
    }

    /**
     * Returns the status of each of {@code points}, then that of each node of {@code station}, and then 1 if it is mostly unknown.
     * Variable points that no summary distinguishes have one value, so a permit, its dispatch and the movement share a summary.
     */
    static byte[] readInputs(NetworkState state, int station, int[] points, int pinnedPoint) {
        GridModel model = state.getModel();
        int firstKey = state.getNodeKey(model.getFirstNode(station));
        byte[] inputs = new byte[state.getNodeKey(model.getFirstNode(station + 1)) - firstKey + points.length + 1];
        int unknownCount = 0;
        for (int point : points) {
            unknownCount += (state.getStatus(point) & Status.UNKNOWN) == 0 ? 0 : 1;
        }
        boolean isCoarse = 2 * unknownCount > points.length
                && (pinnedPoint == IdIndex.ABSENT || model.getNodeStation(model.getNode1(pinnedPoint)) != station);
        for (int index = 0; index < points.length; index++) {
            int status = state.getStatus(points[index]);
            boolean isListed = isCoarse && (status & ~Status.UNKNOWN) != 0;
            inputs[index] =
                    (byte) (isPlain(state, points[index], pinnedPoint) ? status : isListed ? LISTED : Status.UNKNOWN);
        }
        for (int index = points.length; index < inputs.length - 1; index++) {
            inputs[index] = (byte) state.getStatus(firstKey + index - points.length);
        }
        inputs[inputs.length - 1] = (byte) (isCoarse ? 1 : 0);
        return inputs;
    }

    static boolean isPlain(NetworkState state, int point, int pinnedPoint) {
        return (state.getStatus(point) & ~Status.ACTIVE) == 0
                && point != pinnedPoint
                && !state.hasQualifier(point)
                && !state.getRecentTrips().hasTripAfter(point, Long.MIN_VALUE);
    }

    /** Returns whether {@code edge}, which starts in {@code station}, is a line or transformer to another station. */
    static boolean isBranch(GridModel model, int station, int edge) {
        EdgeKind kind = model.getAdjacency().getKind(edge);
        return (kind == EdgeKind.LINE || kind == EdgeKind.TRANSFORMER)
                && model.getNodeStation(model.getAdjacency().getTarget(edge)) != station;
    }

    /** The station has the ports from {@code firstPort} to before {@code endPort}. Call it once. */
    ContractedStation contractStation(int[] nodeByPort, int firstPort, int endPort) {
        Arrays.fill(labels, UNASSIGNED);
        int[] offsets = new int[labels.length];
        for (int port = firstPort; port < endPort; port++) {
            if (labels[nodeByPort[port] - firstNode] == UNASSIGNED) {
                offsets[nodeByPort[port] - firstNode] = appendComponent(nodeByPort[port], ~port);
            }
        }
        int firstInnerOffset = words.size();
        int innerNode = IdIndex.ABSENT;
        for (int index = 0; index < labels.length; index++) {
            if (labels[index] == UNASSIGNED) {
                innerNode = firstNode + index;
                offsets[index] = appendComponent(innerNode, innerNode);
            }
        }
        int coarseVertex = inputs[inputs.length - 1] == 0 ? IdIndex.ABSENT : innerNode;
        int coarseOffset = coarseVertex == IdIndex.ABSENT ? 0 : appendCoarseRecord(firstInnerOffset);
        return new ContractedStation(inputs, labels, offsets, words.toIntArray(), coarseVertex, coarseOffset);
    }

    /** Throws for a point of another station. */
    private int getInput(int point) {
        return inputs[Arrays.binarySearch(points, point)];
    }

    private int appendComponent(int start, int label) {
        members.clear();
        members.add(start);
        labels[start - firstNode] = label;
        for (int index = 0; index < members.size(); index++) {
            int node = members.getInt(index);
            collectFeatures(node);
            for (int edge = adjacency.getFirstEdge(node), end = adjacency.getFirstEdge(node + 1); edge < end; edge++) {
                EdgeKind kind = adjacency.getKind(edge);
                int neighbor = adjacency.getTarget(edge);
                int status = kind.isSwitch()
                        ? getInput(adjacency.getElement(edge))
                        : kind == EdgeKind.EXTERNAL ? Status.UNKNOWN : Status.ACTIVE;
                if (status == Status.ACTIVE && model.getNodeStation(neighbor) == station) {
                    if (labels[neighbor - firstNode] == UNASSIGNED) {
                        labels[neighbor - firstNode] = label;
                        members.add(neighbor);
                    }
                } else if (isBranch(model, station, edge)) {
                    builder.branches.add(edge);
                } else if (status != 0) {
                    builder.exits.add(edge);
                } else if (kind == EdgeKind.BREAKER) {
                    builder.openBreakers.add(edge);
                }
            }
        }
        return builder.appendRecord(words);
    }

    private void collectFeatures(int node) {
        builder.plainFeatures |=
                Feature.addTagFeatures(featureIndex.getFixedFeatures(node), inputs[points.length + node - firstNode]);
        for (int index = 0, count = featureIndex.getPointCount(node); index < count; index++) {
            int point = featureIndex.getPoint(node, index);
            int status = getInput(point);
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

    /** Joins the records from {@code firstOffset} on. Their points count as features, and are listed only if they move. */
    private int appendCoarseRecord(int firstOffset) {
        VertexRecord record = new VertexRecord();
        for (int offset = firstOffset; offset < words.size(); offset = record.getEndIndex()) {
            record.setPosition(words.elements(), offset);
            builder.plainFeatures |= record.getPlainFeatures() | record.getPointFeatures();
            for (int index = record.getFirstBreakerIndex(); index < record.getFirstBranchIndex(); index++) {
                int neighbor = adjacency.getTarget(record.getElement(index));
                if (model.getNodeStation(neighbor) != station || labels[neighbor - firstNode] < 0) {
                    builder.exits.add(record.getElement(index));
                }
            }
            for (int index = record.getFirstPointIndex(); index < record.getEndIndex(); index++) {
                if (getInput(record.getElement(index)) == LISTED) {
                    builder.points.add(record.getElement(index));
                }
            }
        }
        return builder.appendRecord(words);
    }
}
