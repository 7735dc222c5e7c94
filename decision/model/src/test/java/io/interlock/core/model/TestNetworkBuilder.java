package io.interlock.core.model;

import io.interlock.core.model.ModelDefinition.Branch;
import io.interlock.core.model.ModelDefinition.Load;
import io.interlock.core.model.ModelDefinition.Node;
import io.interlock.core.model.ModelDefinition.Source;
import io.interlock.core.model.ModelDefinition.Station;
import io.interlock.core.model.ModelDefinition.Switch;
import io.interlock.core.model.ModelDefinition.VoltageSensor;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Builds small models for tests. A node is created in the current station when an element first names it. The current
 * station is "A" until {@link #selectStation} is called.
 */
public final class TestNetworkBuilder {
    private static final double NOMINAL_KV = 132;

    private final ModelBuilder builder = new ModelBuilder();
    private final Set<String> stationIds = new HashSet<>();
    private final Set<String> nodeIds = new HashSet<>();
    private String currentStation = "A";

    public TestNetworkBuilder selectStation(String id) {
        return selectStation(id, null);
    }

    /** Makes {@code id} the current station, and creates it on first use. */
    public TestNetworkBuilder selectStation(String id, String name) {
        if (stationIds.add(id)) {
            builder.addStation(new Station(id, name));
        }
        currentStation = id;
        return this;
    }

    public TestNetworkBuilder addNodes(String... ids) {
        Stream.of(ids).forEach(this::registerNode);
        return this;
    }

    public TestNetworkBuilder addBreaker(String id, String node1, String node2, Position position) {
        return addSwitch(id, SwitchKind.BREAKER, node1, node2, position, false);
    }

    public TestNetworkBuilder addSynchroCheckBreaker(String id, String node1, String node2, Position position) {
        return addSwitch(id, SwitchKind.BREAKER, node1, node2, position, true);
    }

    public TestNetworkBuilder addAutoReclosingBreaker(
            String id, String node1, String node2, Position position, Integer autoRecloseMs) {
        addNodes(node1, node2);
        builder.addSwitch(new Switch(
                id, null, currentStation, SwitchKind.BREAKER, node1, node2, position, false, false, autoRecloseMs));
        return this;
    }

    public TestNetworkBuilder addLoadBreakSwitch(String id, String node1, String node2, Position position) {
        return addSwitch(id, SwitchKind.LOAD_BREAK_SWITCH, node1, node2, position, false);
    }

    public TestNetworkBuilder addDisconnector(String id, String node1, String node2, Position position) {
        return addSwitch(id, SwitchKind.DISCONNECTOR, node1, node2, position, false);
    }

    public TestNetworkBuilder addEarthingSwitch(String id, String node, Position position) {
        return addSwitch(id, SwitchKind.EARTHING_SWITCH, node, null, position, false);
    }

    public TestNetworkBuilder addLine(String id, String... ends) {
        builder.addLine(new Branch(id, null, List.of(ends)));
        return addNodes(ends);
    }

    public TestNetworkBuilder addTransformer(String id, String... ends) {
        builder.addTransformer(new Branch(id, null, List.of(ends)));
        return addNodes(ends);
    }

    public TestNetworkBuilder addSource(String id, String node) {
        return addSource(id, node, null);
    }

    public TestNetworkBuilder addSource(String id, String node, String externalNetwork) {
        builder.addSource(new Source(id, null, node, externalNetwork));
        return addNodes(node);
    }

    public TestNetworkBuilder addSource(String id, String node, double maxPowerMw) {
        builder.addSource(new Source(id, null, node, null, false, maxPowerMw));
        return addNodes(node);
    }

    public TestNetworkBuilder addLoad(String id, String node, double activePowerMw, Integer priority) {
        builder.addLoad(new Load(id, null, node, false, activePowerMw, priority));
        return addNodes(node);
    }

    public TestNetworkBuilder addFollowingSource(String id, String node) {
        builder.addSource(new Source(id, null, node, null, true));
        return addNodes(node);
    }

    public TestNetworkBuilder addLoad(String id, String node) {
        return addLoad(id, node, false);
    }

    public TestNetworkBuilder addLoad(String id, String node, boolean isShunt) {
        builder.addLoad(new Load(id, null, node, isShunt));
        return addNodes(node);
    }

    public TestNetworkBuilder addRatedLine(
            String id, String node1, String node2, double reactanceOhm, double ratingMw) {
        builder.addLine(new Branch(id, null, List.of(node1, node2), reactanceOhm, ratingMw, null));
        return addNodes(node1, node2);
    }

    public TestNetworkBuilder addRatedTransformer(String id, List<String> ends, List<ModelDefinition.BranchEnd> legs) {
        builder.addTransformer(new Branch(id, null, ends, null, null, legs));
        return addNodes(ends.toArray(String[]::new));
    }

    public TestNetworkBuilder addRatedSource(String id, String node, double maxPowerMw) {
        builder.addSource(new Source(id, null, node, null, false, maxPowerMw));
        return addNodes(node);
    }

    public TestNetworkBuilder addRatedLoad(String id, String node, double activePowerMw) {
        builder.addLoad(new Load(id, null, node, false, activePowerMw, null));
        return addNodes(node);
    }

    public TestNetworkBuilder addSensor(String id, String node) {
        builder.addSensor(new VoltageSensor(id, null, node));
        return addNodes(node);
    }

    public ModelDefinition buildDefinition() {
        return builder.build();
    }

    public GridModel buildModel() {
        return GridModel.compile(buildDefinition());
    }

    private TestNetworkBuilder addSwitch(
            String id, SwitchKind kind, String node1, String node2, Position position, boolean synchroCheck) {
        builder.addSwitch(new Switch(id, null, currentStation, kind, node1, node2, position, synchroCheck));
        return node2 == null ? addNodes(node1) : addNodes(node1, node2);
    }

    private void registerNode(String id) {
        selectStation(currentStation);
        if (nodeIds.add(id)) {
            builder.addNode(new Node(id, null, currentStation, NOMINAL_KV));
        }
    }
}
