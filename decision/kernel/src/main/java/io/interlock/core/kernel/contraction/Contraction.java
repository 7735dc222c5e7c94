package io.interlock.core.kernel.contraction;

import io.interlock.core.kernel.network.NetworkState;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/**
 * The components of one state that lines, transformers and closed <em>plain</em> switches form. A point is plain if it is
 * known, has no permit, recent trip or qualifier, and is not the one <em>pinned</em> point. So it has the same value in every mode,
 * world and view of the facts. All other points are <em>variable</em>, and a search evaluates them itself.
 *
 * <p>It is a cache: {@link #applyChanges} follows the change log of the state, and the other methods describe the state as it
 * was then. Its work is not counted in steps, so that no work limit depends on earlier requests. Not thread-safe.
 */
public final class Contraction {
    /** What one vertex comprises. */
    public enum Level {
        /** A component within one station. */
        STATION,
        /** A whole component. */
        GRID,
        /** As {@link #GRID}, but all components within a mostly unknown station, except those with a branch to another. */
        COARSE,
        /** As {@link #COARSE}, but all neighboring stations of that kind, with the branches between them. */
        AREA
    }

    private final NetworkState state;
    private final GridModel model;
    private final StationComponents stations;
    private final GridComponents components;
    private final SilentAreas areas;
    private final IntArrayList outdatedStations = new IntArrayList();
    private final boolean[] isOutdatedByStation;
    private long changeCount = Integer.MIN_VALUE;
    private int pinnedPoint = IdIndex.ABSENT;
    private boolean isJoined;
    private long generation;
    private long appliedGeneration;
    private boolean areAreasJoined;

    public Contraction(NetworkState state) {
        this.state = state;
        model = state.getModel();
        stations = new StationComponents(state);
        components = new GridComponents(model, stations);
        areas = new SilentAreas(state, stations, components);
        isOutdatedByStation = new boolean[model.getStations().size()];
    }

    public NetworkState getState() {
        return state;
    }

    /** Makes all components current, with {@code point} pinned. With {@link IdIndex#ABSENT}, the pinned point stays. */
    public void applyChanges(int point) {
        if (point != pinnedPoint && point != IdIndex.ABSENT) {
            invalidateKey(pinnedPoint);
            invalidateKey(point);
            pinnedPoint = point;
        }
        contractStations(0, Integer.MAX_VALUE);
        if (!isJoined) {
            components.joinStations();
            isJoined = true;
        }
        areAreasJoined &= appliedGeneration == generation;
        appliedGeneration = generation;
    }

    /** Contracts at most {@code maxCount} changed stations, and only while more than {@code backlogSize} await that. */
    public void contractStations(int backlogSize, int maxCount) {
        if (changeCount != state.getChangeCount() && !state.replayChanges(changeCount, this::invalidateKey)) {
            for (int station = 0; station < isOutdatedByStation.length; station++) {
                invalidateStation(station);
            }
        }
        changeCount = state.getChangeCount();
        for (int count = 0; count < maxCount && outdatedStations.size() > backlogSize; count++) {
            int station = outdatedStations.popInt();
            isJoined &= !stations.contractStation(station, pinnedPoint);
            isOutdatedByStation[station] = false;
        }
    }

    /** Returns whether {@link #applyChanges} with {@code point} would do nothing. */
    public boolean isCurrent(int point) {
        return isJoined
                && outdatedStations.isEmpty()
                && changeCount == state.getChangeCount()
                && (point == pinnedPoint || point == IdIndex.ABSENT);
    }

    /** Returns a number that changes whenever a vertex may change. */
    public long getGeneration() {
        return generation;
    }

    public boolean isPlain(int point) {
        return StationContractor.isPlain(state, point, pinnedPoint);
    }

    /** Returns the node that names the vertex of {@code node}. */
    public int findVertex(Level level, int node) {
        int area = findArea(level, node);
        if (area != IdIndex.ABSENT) {
            return stations.coarseVertexByStation[area];
        }
        int label = stations.getLabel(node);
        if (label < 0) {
            return stations.nodeByPort[level == Level.STATION ? ~label : components.getRoot(~label)];
        }
        return level == Level.COARSE && isCoarse(level, node) ? stations.getCoarseVertex(node) : label;
    }

    /** Returns whether the vertex of {@code node} may have several components. */
    public boolean isCoarse(Level level, int node) {
        return level == Level.COARSE
                ? stations.getLabel(node) >= 0 && stations.getCoarseVertex(node) != IdIndex.ABSENT
                : findArea(level, node) != IdIndex.ABSENT;
    }

    /** Unless {@code needsOpenBreakers}, the record may omit them. */
    public void selectRecord(Level level, int vertex, boolean needsOpenBreakers, VertexRecord cursor) {
        int label = stations.getLabel(vertex);
        int area = findArea(level, vertex);
        if (area != IdIndex.ABSENT) {
            areas.selectRecord(area, cursor);
        } else if (label < 0 && level != Level.STATION) {
            components.selectRecord(~label, needsOpenBreakers, cursor);
        } else if (isCoarse(level, vertex)) {
            stations.selectCoarseRecord(model.getNodeStation(vertex), cursor);
        } else {
            stations.selectRecord(vertex, cursor);
        }
    }

    /** Returns the plain features in the low half and those of the points in the high half, without joining any records. */
    public long getFeatures(Level level, int vertex, VertexRecord cursor) {
        int label = stations.getLabel(vertex);
        if (label < 0 && level != Level.STATION && !isCoarse(level, vertex)) {
            return components.getPlainFeatures(~label) | (long) components.getPointFeatures(~label) << Integer.SIZE;
        }
        selectRecord(level, vertex, false, cursor);
        return cursor.getPlainFeatures() | (long) cursor.getPointFeatures() << Integer.SIZE;
    }

    /** Only a search at {@link Level#AREA} pays for joining the areas. */
    private int findArea(Level level, int node) {
        if (level == Level.AREA && !areAreasJoined) {
            areas.joinStations();
            areAreasJoined = true;
        }
        return level == Level.AREA ? areas.findArea(node) : IdIndex.ABSENT;
    }

    private void invalidateKey(int key) {
        int node = key - state.getNodeKey(0);
        int point = state.findPoint(key);
        if (node >= 0 && node < model.getNodes().size()) {
            invalidateStation(model.getNodeStation(node));
        } else if (point != IdIndex.ABSENT) {
            invalidateStation(model.getNodeStation(model.getNode1(point)));
            if (model.getNode2(point) != IdIndex.ABSENT) {
                invalidateStation(model.getNodeStation(model.getNode2(point)));
            }
        }
    }

    private void invalidateStation(int station) {
        generation++;
        if (!isOutdatedByStation[station]) {
            isOutdatedByStation[station] = true;
            outdatedStations.add(station);
        }
    }
}
