package io.interlock.simulator.grid;

import io.interlock.core.api.telemetry.PowerReport;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.model.PowerPoints;
import io.interlock.generator.physics.LoadFlow;
import io.interlock.generator.physics.PhysicalGrid;
import io.interlock.protocol.simulator.ControlMessages.PowerState;
import io.interlock.simulator.link.GridToHost;
import io.interlock.transport.EventLoop;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The active power that the stations measure. In each station, these points follow the switches and sensors. */
final class PowerMeters {
    /** The least time between two load flows grows with the grid, like their cost: 19 ms at 420 stations. They then take a tenth of the time. */
    private static final long INTERVAL_NS_PER_NODE = 500;

    /** A station learns of a change that exceeds this part of the point's deadband. */
    private static final int RESOLUTION_DIVISOR = 4;

    private final EventLoop loop;
    private final PointCatalog catalog;
    private final StationRegistry stations;
    private final PhysicalGrid physics;
    private final IdIndex stationIds;
    private final PowerPoints points;
    private final LoadFlow loadFlow;
    private final long intervalNs;
    private final int[] reportedKw;
    private final Map<Integer, Integer> forcedKwByPoint = new HashMap<>();
    private double[] powersMw;
    private long lastUpdateNs;
    private boolean isUpdateScheduled;

    /** The model of {@code catalog} must have a rating. */
    PowerMeters(EventLoop loop, PointCatalog catalog, StationRegistry stations, PhysicalGrid physics) {
        this.loop = loop;
        this.catalog = catalog;
        this.stations = stations;
        this.physics = physics;
        GridModel model = GridModel.compile(catalog.getModel());
        stationIds = model.getStations();
        points = model.getPowerPoints();
        loadFlow = new LoadFlow(model);
        intervalNs = INTERVAL_NS_PER_NODE * model.getNodes().size();
        powersMw = loadFlow.computePowersMw(physics::isClosed);
        reportedKw = IntStream.range(0, points.size()).map(this::measurePowerKw).toArray();
        lastUpdateNs = loop.getMonotonicTimeNs();
    }

    List<GridToHost.Point> describePoints(String stationId) {
        int station = stationIds.requireIndex(stationId);
        return IntStream.range(points.getFirstPoint(station), points.getFirstPoint(station + 1))
                .mapToObj(point -> new GridToHost.Point(
                        points.getIds().getId(point), true, 0, reportedKw[point], points.getDeadbandKw(point)))
                .toList();
    }

    /** Call it after a contact has moved. */
    void scheduleUpdate() {
        if (!isUpdateScheduled) {
            isUpdateScheduled = true;
            loop.schedule(Math.max(0, lastUpdateNs + intervalNs - loop.getMonotonicTimeNs()), this::updatePowers);
        }
    }

    /** Makes the point report {@code valueKw}, or follow the grid again if that is null. Returns the id of its station. */
    String forceValue(String pointId, @Nullable Integer valueKw) {
        int point = requirePoint(pointId);
        forcedKwByPoint.compute(point, (key, previous) -> valueKw);
        publishValue(point, measurePowerKw(point));
        return stationIds.getId(points.getStation(point));
    }

    void clearForcedValues() {
        forcedKwByPoint.clear();
        scheduleUpdate();
    }

    PowerState getState(String pointId) {
        int point = requirePoint(pointId);
        return new PowerState(
                powersMw[point], PowerReport.isPower(reportedKw[point]) ? reportedKw[point] / 1000.0 : null);
    }

    private int requirePoint(String pointId) {
        int point = points.getIds().findIndex(pointId);
        if (point == IdIndex.ABSENT) {
            throw new UnknownElementException("power point \"" + pointId + "\" is not in the model");
        }
        return point;
    }

    private void updatePowers() {
        isUpdateScheduled = false;
        lastUpdateNs = loop.getMonotonicTimeNs();
        powersMw = loadFlow.computePowersMw(physics::isClosed);
        for (int point = 0; point < reportedKw.length; point++) {
            int valueKw = measurePowerKw(point);
            long changeKw = Math.abs((long) valueKw - reportedKw[point]);
            if (changeKw > (valueKw == 0 ? 0 : points.getDeadbandKw(point) / RESOLUTION_DIVISOR)) {
                publishValue(point, valueKw);
            }
        }
    }

    private int measurePowerKw(int point) {
        Integer forcedKw = forcedKwByPoint.isEmpty() ? null : forcedKwByPoint.get(point);
        return forcedKw == null ? PowerReport.toKilowatts(powersMw[point]) : forcedKw;
    }

    private void publishValue(int point, int valueKw) {
        int station = points.getStation(point);
        String stationId = stationIds.getId(station);
        reportedKw[point] = valueKw;
        stations.publishValue(
                stationId, catalog.getPoints(stationId).size() + point - points.getFirstPoint(station), valueKw);
    }
}
