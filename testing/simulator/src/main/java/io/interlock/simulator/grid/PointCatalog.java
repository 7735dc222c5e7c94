package io.interlock.simulator.grid;

import io.interlock.core.model.ModelDefinition;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The devices, sensors and lines of a model, by id and by station. */
public final class PointCatalog {
    private final ModelDefinition model;
    private final List<FieldPoint> points = new ArrayList<>();
    private final Map<String, Device> devices = new LinkedHashMap<>();
    private final Map<String, Sensor> sensors = new LinkedHashMap<>();
    private final Map<String, ModelDefinition.Node> nodes = new HashMap<>();
    private final Map<String, ModelDefinition.Branch> lines = new HashMap<>();
    private final Map<String, List<FieldPoint>> pointsByStation = new LinkedHashMap<>();

    /** A device or sensor. */
    sealed interface FieldPoint {
        String id();

        String station();

        /** Returns the index among all points. Devices come first, in the order of the model. */
        int index();

        int indexInStation();
    }

    record Device(String id, String station, int index, int indexInStation, ModelDefinition.Switch definition)
            implements FieldPoint {}

    record Sensor(String id, String station, int index, int indexInStation, String node, int nominalVolts)
            implements FieldPoint {}

    public PointCatalog(ModelDefinition model) {
        this.model = model;
        model.stations().forEach(station -> pointsByStation.put(station.id(), new ArrayList<>()));
        model.nodes().forEach(node -> nodes.put(node.id(), node));
        model.lines().forEach(line -> lines.put(line.id(), line));
        for (ModelDefinition.Switch definition : model.switches()) {
            String station = definition.station();
            Device device = new Device(
                    definition.id(), station, points.size(), getPoints(station).size(), definition);
            devices.put(device.id(), device);
            addPoint(device);
        }
        for (ModelDefinition.VoltageSensor definition : model.voltageSensors()) {
            ModelDefinition.Node node = getElement(nodes, "node", definition.node());
            int indexInStation = getPoints(node.station()).size();
            int nominalVolts = convertToVolts(definition.computeNominalKv(node));
            Sensor sensor =
                    new Sensor(definition.id(), node.station(), points.size(), indexInStation, node.id(), nominalVolts);
            sensors.put(sensor.id(), sensor);
            addPoint(sensor);
        }
    }

    /** Returns the ids of all devices and sensors, in index order. */
    public List<String> getPointIds() {
        return points.stream().map(FieldPoint::id).toList();
    }

    static int convertToVolts(double kv) {
        return (int) Math.rint(kv * 1000);
    }

    ModelDefinition getModel() {
        return model;
    }

    int getPointCount() {
        return points.size();
    }

    List<String> getStationIds() {
        return List.copyOf(pointsByStation.keySet());
    }

    List<Device> getDevices() {
        return List.copyOf(devices.values());
    }

    List<Sensor> getSensors() {
        return List.copyOf(sensors.values());
    }

    List<FieldPoint> getPoints(String stationId) {
        return getElement(pointsByStation, "station", stationId);
    }

    Device getDevice(int index) {
        return (Device) points.get(index);
    }

    Device getDevice(String id) {
        return getElement(devices, "device", id);
    }

    Sensor getSensor(String id) {
        return getElement(sensors, "sensor", id);
    }

    ModelDefinition.Branch getLine(String id) {
        return getElement(lines, "line", id);
    }

    static <T> T getElement(Map<String, T> elements, String kind, String id) {
        T element = elements.get(id);
        if (element == null) {
            throw new UnknownElementException(kind + " \"" + id + "\" is not in the model");
        }
        return element;
    }

    private void addPoint(FieldPoint point) {
        points.add(point);
        getPoints(point.station()).add(point);
    }
}
