package io.interlock.server.warmup;

import io.interlock.core.model.ModelDefinition;
import io.interlock.core.model.ModelDefinition.Branch;
import io.interlock.core.model.ModelDefinition.Load;
import io.interlock.core.model.ModelDefinition.Node;
import io.interlock.core.model.ModelDefinition.Source;
import io.interlock.core.model.ModelDefinition.Station;
import io.interlock.core.model.ModelDefinition.Switch;
import io.interlock.core.model.ModelDefinition.VoltageSensor;
import io.interlock.core.model.Position;
import io.interlock.core.model.SwitchKind;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A ring of double-busbar stations with sources, loads and spare bays. */
public final class WarmUpGrid {
    private static final int STATION_COUNT = 6;
    private static final int NOMINAL_KV = 132;

    private final List<Station> stations = new ArrayList<>();
    private final List<Node> nodes = new ArrayList<>();
    private final List<Switch> switches = new ArrayList<>();
    private final List<Branch> lines = new ArrayList<>();
    private final List<Source> sources = new ArrayList<>();
    private final List<Load> loads = new ArrayList<>();
    private final List<VoltageSensor> sensors = new ArrayList<>();

    private WarmUpGrid() {}

    public static ModelDefinition createModel() {
        WarmUpGrid grid = new WarmUpGrid();
        for (int index = 0; index < STATION_COUNT; index++) {
            grid.addStation(
                    "S" + index, "S" + (index + 1) % STATION_COUNT, index % 2 == 0 ? Position.CLOSED : Position.OPEN);
        }
        return new ModelDefinition(
                ModelDefinition.FORMAT,
                grid.stations,
                grid.nodes,
                grid.switches,
                grid.lines,
                List.of(),
                grid.sources,
                grid.loads,
                grid.sensors);
    }

    private void addStation(String id, String nextId, Position sourcePosition) {
        stations.add(new Station(id, null));
        addSwitch(id + ".coupler", SwitchKind.BREAKER, addNode(id + ".A"), addNode(id + ".B"), Position.CLOSED);
        addBay(id, "in", Position.CLOSED);
        addBay(id, "spare", Position.OPEN);
        lines.add(new Branch(id + ".line", null, List.of(addBay(id, "out", Position.CLOSED), nextId + ".in.end")));
        loads.add(new Load(id + ".load", null, addBay(id, "feeder", Position.CLOSED)));
        sources.add(new Source(id + ".source", null, addBay(id, "infeed", sourcePosition), null));
        sensors.add(new VoltageSensor(id + ".sensor", null, id + ".A"));
    }

    /** Returns the node at the end of the bay. */
    private String addBay(String station, String name, Position position) {
        String bay = station + "." + name;
        addSwitch(bay + ".Q1", SwitchKind.DISCONNECTOR, station + ".A", addNode(bay + ".1"), position);
        addSwitch(bay + ".Q2", SwitchKind.DISCONNECTOR, station + ".B", bay + ".1", Position.OPEN);
        addSwitch(bay + ".Q0", SwitchKind.BREAKER, bay + ".1", addNode(bay + ".2"), position);
        addSwitch(bay + ".Q9", SwitchKind.DISCONNECTOR, bay + ".2", addNode(bay + ".end"), position);
        addSwitch(bay + ".Q8", SwitchKind.EARTHING_SWITCH, bay + ".end", null, Position.OPEN);
        return bay + ".end";
    }

    private String addNode(String id) {
        nodes.add(new Node(id, null, stations.getLast().id(), NOMINAL_KV));
        return id;
    }

    private void addSwitch(String id, SwitchKind kind, String node1, @Nullable String node2, Position position) {
        switches.add(new Switch(id, null, stations.getLast().id(), kind, node1, node2, position, false));
    }
}
