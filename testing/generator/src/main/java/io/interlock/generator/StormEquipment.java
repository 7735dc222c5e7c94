package io.interlock.generator;

import io.interlock.core.model.GridModel;
import io.interlock.core.model.LineEndBreakers;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.model.ModelDefinition.Node;
import io.interlock.core.model.ModelDefinition.Source;
import io.interlock.core.model.ModelDefinition.Station;
import io.interlock.core.model.ModelDefinition.Switch;
import io.interlock.core.model.Position;
import io.interlock.core.model.SwitchKind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/** The equipment of a generated grid that acts by itself in a storm. */
public final class StormEquipment {
    /** As in the French grid, about a quarter of the stations have a wind or solar farm. */
    private static final int STATIONS_PER_FARM = 4;

    private StormEquipment() {}

    /** Returns {@code model} with an auto-reclose on each breaker at a line end, and with grid-following sources. */
    public static ModelDefinition addToModel(ModelDefinition model) {
        Set<String> breakers = LineEndBreakers.findBreakers(GridModel.compile(model), node -> false);
        return addFarms(model.replaceSwitches(device ->
                breakers.contains(device.id()) ? device.withAutoReclose(Switch.DEFAULT_AUTO_RECLOSE_MS) : device));
    }

    /** Adds a bay with a farm to the last busbar, which has the lowest voltage, of every fourth station. */
    private static ModelDefinition addFarms(ModelDefinition model) {
        Map<String, Node> nodesById = model.nodes().stream().collect(Collectors.toMap(Node::id, node -> node));
        Map<String, Node> busbarsByStation = new HashMap<>();
        model.voltageSensors().stream()
                .map(sensor -> Objects.requireNonNull(nodesById.get(sensor.node())))
                .filter(node -> node.id().contains(".BB"))
                .forEach(node -> busbarsByStation.put(node.station(), node));
        List<Node> nodes = new ArrayList<>(model.nodes());
        List<Switch> switches = new ArrayList<>(model.switches());
        List<Source> sources = new ArrayList<>(model.sources());
        for (int index = STATIONS_PER_FARM - 1; index < model.stations().size(); index += STATIONS_PER_FARM) {
            Station station = model.stations().get(index);
            Node busbar = busbarsByStation.get(station.id());
            if (busbar == null) {
                continue;
            }
            String previous = busbar.id();
            for (String device : List.of("Q1", "Q0", "Q9")) {
                String id = station.id() + ".W1." + device;
                nodes.add(new Node(id + ".n", null, station.id(), busbar.nominalKv()));
                switches.add(new Switch(
                        id,
                        "W1-" + device,
                        station.id(),
                        device.equals("Q0") ? SwitchKind.BREAKER : SwitchKind.DISCONNECTOR,
                        previous,
                        id + ".n",
                        Position.CLOSED,
                        false));
                previous = id + ".n";
            }
            sources.add(new Source(station.id() + ".W1", station.name() + " wind farm", previous, null, true));
        }
        return new ModelDefinition(
                model.format(),
                model.stations(),
                nodes,
                switches,
                model.lines(),
                model.transformers(),
                sources,
                model.loads(),
                model.voltageSensors());
    }
}
