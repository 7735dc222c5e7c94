package io.interlock.protocol.pointlist;

import static java.util.Objects.requireNonNull;

import io.interlock.core.model.ModelDefinition;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.stream.Collectors;

/** A switch or sensor of a model, for which a point list needs a row. */
public record ModelPoint(String id, boolean isSensor, boolean hasSynchroCheck) {
    /** Returns the switches and then the sensors of each station of a valid model, including the stations that have none. */
    public static SequencedMap<String, List<ModelPoint>> listByStation(ModelDefinition model) {
        SequencedMap<String, List<ModelPoint>> pointsByStation = new LinkedHashMap<>();
        model.stations().forEach(station -> pointsByStation.put(station.id(), new ArrayList<>()));
        for (ModelDefinition.Switch device : model.switches()) {
            requireNonNull(pointsByStation.get(device.station()))
                    .add(new ModelPoint(device.id(), false, device.synchroCheck()));
        }
        Map<String, String> stationsByNode = model.nodes().stream()
                .collect(Collectors.toMap(ModelDefinition.Node::id, ModelDefinition.Node::station));
        for (ModelDefinition.VoltageSensor sensor : model.voltageSensors()) {
            requireNonNull(pointsByStation.get(stationsByNode.get(sensor.node())))
                    .add(new ModelPoint(sensor.id(), true, false));
        }
        return pointsByStation;
    }
}
