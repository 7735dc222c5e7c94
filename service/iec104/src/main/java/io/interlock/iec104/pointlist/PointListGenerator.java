package io.interlock.iec104.pointlist;

import static io.interlock.iec104.pointlist.PointList.NO_ADDRESS;

import io.interlock.core.model.ModelDefinition;
import io.interlock.iec104.pointlist.PointList.PointAddress;
import io.interlock.iec104.pointlist.PointList.StationAddresses;
import io.interlock.protocol.pointlist.ModelPoint;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;

/** Assigns addresses to every point of a valid model: the simulator's addresses, and a template for real stations. */
public final class PointListGenerator {
    private static final int COMMAND_OFFSET = 100_000;
    private static final int SYNCHRONIZE_OFFSET = 200_000;

    private PointListGenerator() {}

    /** Gives a generated {@code station} the point with which it signals lost events. */
    public static void addOverflowPoint(StationAddresses station) {
        List<PointAddress> points = station.points();
        points.add(PointAddress.createMonitored(
                station.station() + " event buffer",
                PointType.OVERFLOW,
                points.getFirst().commonAddress(),
                points.size() + 1,
                0));
    }

    /** Omits the stations that have no point. */
    public static PointList generatePointList(ModelDefinition model) {
        PointList pointList = new PointList(new LinkedHashMap<>());
        ModelPoint.listByStation(model).forEach((station, modelPoints) -> {
            int commonAddress = pointList.stations().size() % PointListCsv.MAX_COMMON_ADDRESS + 1;
            List<PointAddress> points = new ArrayList<>();
            modelPoints.forEach(point -> points.add(createPoint(point, commonAddress, points.size() + 1)));
            pointList.stations().put(station, new StationAddresses(station, points));
        });
        pointList.stations().values().removeIf(station -> station.points().isEmpty());
        return pointList;
    }

    private static PointAddress createPoint(ModelPoint point, int commonAddress, int address) {
        if (point.isPower()) {
            return PointAddress.createPower(point.id(), PointType.FLOAT, commonAddress, address, 1);
        }
        if (point.isSensor()) {
            return PointAddress.createMonitored(point.id(), PointType.FLOAT, commonAddress, address, 1);
        }
        return new PointAddress(
                point.id(),
                PointType.DOUBLE,
                commonAddress,
                address,
                NO_ADDRESS,
                0,
                CommandType.DOUBLE,
                COMMAND_OFFSET + address,
                point.hasSynchroCheck() ? SYNCHRONIZE_OFFSET + address : NO_ADDRESS);
    }
}
