package io.interlock.core.kernel.contraction;

import io.interlock.core.kernel.network.Feature;
import io.interlock.core.kernel.network.NetworkState;
import io.interlock.core.kernel.network.Status;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Arrays;

/**
 * Joins the coarse stations that share one of the {@link GridComponents} into <em>areas</em>, each numbered by its lowest station. An
 * area includes those components. One that has a port in another station, or a plain source of voltage, joins none and stays exact.
 */
final class SilentAreas {
    private final NetworkState state;
    private final GridModel model;
    private final StationComponents stations;
    private final GridComponents components;
    private final int[] stationByPort;
    private final boolean[] isExactByRoot;

    /** Only the entries of coarse stations count. */
    private final int[] areaByStation;

    /** A linked list of the stations of each area, which starts at its lowest. */
    private final int[] nextStations;

    private final Int2ObjectMap<int[]> recordsByArea = new Int2ObjectOpenHashMap<>();
    private final VertexRecord.Builder builder = new VertexRecord.Builder();
    private final VertexRecord record = new VertexRecord();

    SilentAreas(NetworkState state, StationComponents stations, GridComponents components) {
        this.state = state;
        this.stations = stations;
        this.components = components;
        model = state.getModel();
        stationByPort =
                Arrays.stream(stations.nodeByPort).map(model::getNodeStation).toArray();
        isExactByRoot = new boolean[stationByPort.length];
        areaByStation = new int[model.getStations().size()];
        nextStations = new int[areaByStation.length];
    }

    /** The grid components must be current. */
    void joinStations() {
        int[] coarseVertices = stations.coarseVertexByStation;
        recordsByArea.clear();
        Arrays.setAll(areaByStation, station -> station);
        Arrays.fill(nextStations, IdIndex.ABSENT);
        for (int port = 0; port < stationByPort.length; port++) {
            // The root is the lowest port, so this resets its entry first.
            isExactByRoot[port] = (components.getPlainFeatures(port) & Feature.VOLTAGE) != 0;
            isExactByRoot[components.getRoot(port)] |= coarseVertices[stationByPort[port]] == IdIndex.ABSENT;
        }
        for (int port = 0; port < stationByPort.length; port++) {
            if (!isExactByRoot[components.getRoot(port)]) {
                ParentArrays.joinSets(areaByStation, stationByPort[port], stationByPort[components.getRoot(port)]);
            }
        }
        for (int station = 0; station < areaByStation.length; station++) {
            int area = areaByStation[areaByStation[station]];
            areaByStation[station] = area;
            if (area != station) {
                nextStations[station] = nextStations[area];
                nextStations[area] = station;
            }
        }
    }

    /** Returns {@link IdIndex#ABSENT} if {@code node} is in no area. */
    int findArea(int node) {
        int label = stations.getLabel(node);
        if (label < 0) {
            return isExactByRoot[components.getRoot(~label)] ? IdIndex.ABSENT : areaByStation[stationByPort[~label]];
        }
        int station = model.getNodeStation(node);
        return stations.coarseVertexByStation[station] == IdIndex.ABSENT ? IdIndex.ABSENT : areaByStation[station];
    }

    /** As a coarse record, it has all features of its points, and lists only the points that have a permit or are in travel. */
    void selectRecord(int area, VertexRecord cursor) {
        cursor.setPosition(recordsByArea.computeIfAbsent(area, this::joinRecords), 0);
    }

    private int[] joinRecords(int area) {
        for (int station = area; station != IdIndex.ABSENT; station = nextStations[station]) {
            stations.selectCoarseRecord(station, record);
            addRecord(area);
            for (int port = stations.firstPortByStation[station];
                    port < stations.firstPortByStation[station + 1];
                    port++) {
                if (stations.leaderByPort[port] == port && !isExactByRoot[components.getRoot(port)]) {
                    stations.selectRecord(stations.nodeByPort[port], record);
                    addRecord(area);
                }
            }
        }
        return builder.removeRecord();
    }

    /** No branch leaves a grid component. */
    private void addRecord(int area) {
        builder.plainFeatures |= record.getPlainFeatures() | record.getPointFeatures();
        for (int index = record.getFirstBreakerIndex(); index < record.getFirstBranchIndex(); index++) {
            if (findArea(model.getAdjacency().getTarget(record.getElement(index))) != area) {
                builder.exits.add(record.getElement(index));
            }
        }
        for (int index = record.getFirstPointIndex(); index < record.getEndIndex(); index++) {
            if ((state.getStatus(record.getElement(index)) & (Status.PERMITS | Status.IN_TRAVEL)) != 0) {
                builder.points.add(record.getElement(index));
            }
        }
    }
}
