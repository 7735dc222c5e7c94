package io.interlock.core.model;

import io.interlock.core.model.ModelDefinition.Branch;
import io.interlock.core.model.ModelDefinition.Load;
import io.interlock.core.model.ModelDefinition.Node;
import io.interlock.core.model.ModelDefinition.Source;
import io.interlock.core.model.ModelDefinition.Station;
import io.interlock.core.model.ModelDefinition.Switch;
import io.interlock.core.model.ModelDefinition.VoltageSensor;
import java.util.ArrayList;
import java.util.List;

/** Collects the elements of a generated or imported model, in insertion order and without validation. */
public final class ModelBuilder {
    private final List<Station> stations = new ArrayList<>();
    private final List<Node> nodes = new ArrayList<>();
    private final List<Switch> switches = new ArrayList<>();
    private final List<Branch> lines = new ArrayList<>();
    private final List<Branch> transformers = new ArrayList<>();
    private final List<Source> sources = new ArrayList<>();
    private final List<Load> loads = new ArrayList<>();
    private final List<VoltageSensor> sensors = new ArrayList<>();

    public void addStation(Station station) {
        stations.add(station);
    }

    public void addNode(Node node) {
        nodes.add(node);
    }

    public void addSwitch(Switch device) {
        switches.add(device);
    }

    public void addLine(Branch line) {
        lines.add(line);
    }

    public void addTransformer(Branch transformer) {
        transformers.add(transformer);
    }

    public void addSource(Source source) {
        sources.add(source);
    }

    public void addLoad(Load load) {
        loads.add(load);
    }

    public void addSensor(VoltageSensor sensor) {
        sensors.add(sensor);
    }

    public ModelDefinition build() {
        return new ModelDefinition(
                ModelDefinition.FORMAT,
                List.copyOf(stations),
                List.copyOf(nodes),
                List.copyOf(switches),
                List.copyOf(lines),
                List.copyOf(transformers),
                List.copyOf(sources),
                List.copyOf(loads),
                List.copyOf(sensors));
    }
}
