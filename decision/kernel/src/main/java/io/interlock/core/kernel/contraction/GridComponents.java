package io.interlock.core.kernel.contraction;

import io.interlock.core.model.Adjacency;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Arrays;

/**
 * The {@link StationComponents} that have a port, joined by their branches. A union-find over the ports computes them anew
 * after any change. The <em>root</em> of a component is its lowest port, which is therefore a leader.
 */
final class GridComponents {
    private final StationComponents stations;
    private final Adjacency adjacency;

    /** For each port, the lowest one that branches alone join to it. */
    private final int[] branchRoots;

    private final int[] roots;
    private final int[] plainFeaturesByRoot;
    private final int[] pointFeaturesByRoot;

    /** Linked lists of the leaders that have an open breaker, an exit or a variable point. */
    private final int[] firstLeaderByRoot;

    private final int[] nextLeaders;

    /** The records that have been requested since the last {@link #joinStations}: by root, or its complement with open breakers. */
    private final Int2ObjectMap<int[]> records = new Int2ObjectOpenHashMap<>();

    private final VertexRecord.Builder builder = new VertexRecord.Builder();
    private final VertexRecord record = new VertexRecord();

    GridComponents(GridModel model, StationComponents stations) {
        this.stations = stations;
        adjacency = model.getAdjacency();
        int portCount = stations.nodeByPort.length;
        roots = new int[portCount];
        plainFeaturesByRoot = new int[portCount];
        pointFeaturesByRoot = new int[portCount];
        firstLeaderByRoot = new int[portCount];
        nextLeaders = new int[portCount];

        Int2IntMap portByNode = new Int2IntOpenHashMap(portCount);
        for (int port = 0; port < portCount; port++) {
            portByNode.put(stations.nodeByPort[port], port);
            roots[port] = port;
        }
        for (int port = 0; port < portCount; port++) {
            int node = stations.nodeByPort[port];
            for (int edge = adjacency.getFirstEdge(node); edge < adjacency.getFirstEdge(node + 1); edge++) {
                if (StationContractor.isBranch(model, model.getNodeStation(node), edge)) {
                    ParentArrays.joinSets(roots, port, portByNode.get(adjacency.getTarget(edge)));
                }
            }
        }
        branchRoots = roots.clone();
    }

    /** All stations must be contracted. */
    void joinStations() {
        System.arraycopy(branchRoots, 0, roots, 0, roots.length);
        Arrays.fill(plainFeaturesByRoot, 0);
        Arrays.fill(pointFeaturesByRoot, 0);
        Arrays.fill(firstLeaderByRoot, IdIndex.ABSENT);
        records.clear();
        for (int port = 0; port < roots.length; port++) {
            if (stations.leaderByPort[port] != port) {
                ParentArrays.joinSets(roots, port, stations.leaderByPort[port]);
            }
        }
        for (int port = 0; port < roots.length; port++) {
            // The parent of a port is never higher, so its root is final.
            int root = roots[roots[port]];
            roots[port] = root;
            plainFeaturesByRoot[root] |= stations.plainFeaturesByPort[port];
            pointFeaturesByRoot[root] |= stations.pointFeaturesByPort[port];
            if (stations.hasElementsByPort[port] || stations.hasOpenBreakersByPort[port]) {
                nextLeaders[port] = firstLeaderByRoot[root];
                firstLeaderByRoot[root] = port;
            }
        }
    }

    int getRoot(int port) {
        return roots[port];
    }

    int getPlainFeatures(int root) {
        return plainFeaturesByRoot[root];
    }

    int getPointFeatures(int root) {
        return pointFeaturesByRoot[root];
    }

    /** The record has no branch, and no exit that ends in the same component. Its open breakers are exits, or omitted. */
    void selectRecord(int root, boolean hasOpenBreakers, VertexRecord cursor) {
        int key = hasOpenBreakers ? ~root : root;
        int[] words = records.get(key);
        if (words == null) {
            words = joinRecords(root, hasOpenBreakers);
            records.put(key, words);
        }
        cursor.setPosition(words, 0);
    }

    private int[] joinRecords(int root, boolean hasOpenBreakers) {
        for (int leader = firstLeaderByRoot[root]; leader != IdIndex.ABSENT; leader = nextLeaders[leader]) {
            if (!hasOpenBreakers && !stations.hasElementsByPort[leader]) {
                continue;
            }
            stations.selectRecord(stations.nodeByPort[leader], record);
            for (int index = hasOpenBreakers ? record.getFirstBreakerIndex() : record.getFirstExitIndex();
                    index < record.getFirstBranchIndex();
                    index++) {
                int label = stations.getLabel(adjacency.getTarget(record.getElement(index)));
                if (label >= 0 || roots[~label] != root) {
                    builder.exits.add(record.getElement(index));
                }
            }
            for (int index = record.getFirstPointIndex(); index < record.getEndIndex(); index++) {
                builder.points.add(record.getElement(index));
            }
        }
        builder.plainFeatures = plainFeaturesByRoot[root];
        builder.pointFeatures = pointFeaturesByRoot[root];
        return builder.removeRecord();
    }
}
