package io.interlock.protocol.pointlist;

import static java.util.Objects.requireNonNull;

import io.interlock.core.model.GridModel;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.model.PowerPoints;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.stream.Collectors;

/** A switch or sensor of a model, for which a point list needs a row, or a power point, which is a sensor with an optional row. */
public record ModelPoint(String id, boolean isSensor, boolean hasSynchroCheck, boolean isPower) {
    /** Returns the switches, sensors and power points of each station of a valid model. One without a switch or sensor has an empty list. */
    public static SequencedMap<String, List<ModelPoint>> listByStation(ModelDefinition model) {
        SequencedMap<String, List<ModelPoint>> pointsByStation = new LinkedHashMap<>();
        model.stations().forEach(station -> pointsByStation.put(station.id(), new ArrayList<>()));
        for (ModelDefinition.Switch device : model.switches()) {
            requireNonNull(pointsByStation.get(device.station()))
                    .add(new ModelPoint(device.id(), false, device.synchroCheck(), false));
        }
        Map<String, String> stationsByNode = model.nodes().stream()
                .collect(Collectors.toMap(ModelDefinition.Node::id, ModelDefinition.Node::station));
        for (ModelDefinition.VoltageSensor sensor : model.voltageSensors()) {
            requireNonNull(pointsByStation.get(stationsByNode.get(sensor.node())))
                    .add(new ModelPoint(sensor.id(), true, false, false));
        }
        if (PowerPoints.hasRating(model)) {
            PowerPoints points = GridModel.compile(model).getPowerPoints();
            for (int point = 0; point < points.size(); point++) {
                List<ModelPoint> stationPoints = requireNonNull(pointsByStation.get(
                        model.stations().get(points.getStation(point)).id()));
                if (!stationPoints.isEmpty()) {
                    stationPoints.add(new ModelPoint(points.getIds().getId(point), true, false, true));
                }
            }
        }
        return pointsByStation;
    }
}
