package io.interlock.iec104.pointlist;

import static io.interlock.iec104.pointlist.PointList.NO_ADDRESS;

import io.interlock.core.model.ModelDefinition;
import io.interlock.iec104.pointlist.PointList.PointAddress;
import io.interlock.iec104.pointlist.PointList.StationAddresses;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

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
        Map<String, Integer> commonAddresses = new HashMap<>();
        for (ModelDefinition.Station station : model.stations()) {
            commonAddresses.put(station.id(), commonAddresses.size() % PointListCsv.MAX_COMMON_ADDRESS + 1);
            pointList.stations().put(station.id(), new StationAddresses(station.id(), new ArrayList<>()));
        }
        for (ModelDefinition.Switch device : model.switches()) {
            List<PointAddress> points = pointList.getStation(device.station()).points();
            int address = points.size() + 1;
            points.add(new PointAddress(
                    device.id(),
                    PointType.DOUBLE,
                    Objects.requireNonNull(commonAddresses.get(device.station())),
                    address,
                    NO_ADDRESS,
                    0,
                    CommandType.DOUBLE,
                    COMMAND_OFFSET + address,
                    device.synchroCheck() ? SYNCHRONIZE_OFFSET + address : NO_ADDRESS));
        }
        Map<String, String> stationsByNode = model.nodes().stream()
                .collect(Collectors.toMap(ModelDefinition.Node::id, ModelDefinition.Node::station));
        for (ModelDefinition.VoltageSensor sensor : model.voltageSensors()) {
            String station = Objects.requireNonNull(stationsByNode.get(sensor.node()));
            List<PointAddress> points = pointList.getStation(station).points();
            points.add(PointAddress.createMonitored(
                    sensor.id(),
                    PointType.FLOAT,
                    Objects.requireNonNull(commonAddresses.get(station)),
                    points.size() + 1,
                    1));
        }
        pointList.stations().values().removeIf(station -> station.points().isEmpty());
        return pointList;
    }
}
