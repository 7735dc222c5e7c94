package io.interlock.core.model;

import io.interlock.core.model.ModelDefinition.Branch;
import io.interlock.core.model.ModelDefinition.Node;
import io.interlock.core.model.ModelDefinition.Switch;
import io.interlock.core.model.ModelDefinition.VoltageSensor;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A validated, immutable network with dense indices. Equal definitions compile to equal indices.
 *
 * <p>A <em>point</em> is anything that a station reports: the switches in definition order, then the voltage sensors.
 * Nodes are sorted by station. A <em>section</em> is a maximal set of nodes joined by lines alone.
 */
public final class GridModel {
    final Map<ModelMemo<?>, Object> memoSlots = new ConcurrentHashMap<>();

    private final ModelDefinition definition;
    private final IdIndex stations;
    private final IdIndex nodes;
    private final IdIndex points;
    private final IdIndex loads;
    private final IdIndex sources;
    private final List<Node> sortedNodes;
    private final SwitchKind[] switchKinds;
    private final int[] nodeStations;
    private final int[] pointStations;
    /** Two entries for each point: node1 and node2. */
    private final int[] terminals;

    private final int[] nodeSections;
    private final int sectionCount;
    private final Adjacency adjacency;
    private final IndexGroups stationNodes;
    private final IndexGroups stationPoints;
    private final IndexGroups sectionNodes;
    private final IndexGroups shuntPoints;
    private final IndexGroups nodeLoads;
    private final IndexGroups nodeCustomers;
    private final IndexGroups nodeSources;
    private final PowerPoints powerPoints;
    private final BitSet formingSourceNodes = new BitSet();
    private final BitSet followingSourceNodes = new BitSet();

    /** Validates and indexes {@code definition}. Throws InvalidInputException naming each bad element and the cause. */
    public static GridModel compile(ModelDefinition definition) {
        ModelValidator.validateDefinition(definition);
        return new GridModel(definition);
    }

    private GridModel(ModelDefinition definition) {
        this.definition = definition;
        stations = new IdIndex(
                "station", definition.stations(), ModelDefinition.Station::id, ModelDefinition.Station::name);
        loads = new IdIndex("load", definition.loads(), ModelDefinition.Load::id, ModelDefinition.Load::name);
        sources = new IdIndex("source", definition.sources(), ModelDefinition.Source::id, ModelDefinition.Source::name);
        sortedNodes = definition.nodes().stream()
                .sorted(Comparator.comparingInt(node -> stations.findIndex(node.station())))
                .toList();
        nodes = new IdIndex("node", sortedNodes, Node::id, Node::name);
        nodeStations = sortedNodes.stream()
                .mapToInt(node -> stations.findIndex(node.station()))
                .toArray();
        switchKinds = definition.switches().stream().map(Switch::kind).toArray(SwitchKind[]::new);

        int pointCount = switchKinds.length + definition.voltageSensors().size();
        pointStations = new int[pointCount];
        terminals = new int[2 * pointCount];
        points = indexPoints();
        adjacency = new Adjacency(definition, nodes);
        nodeSections = new int[nodes.size()];
        sectionCount = labelSections();

        stationNodes = new IndexGroups(stations.size(), nodes.size(), this::getNodeStation);
        stationPoints = new IndexGroups(stations.size(), pointCount, this::getPointStation);
        sectionNodes = new IndexGroups(sectionCount, nodes.size(), this::getNodeSection);
        shuntPoints = new IndexGroups(
                nodes.size(),
                pointCount,
                point -> getNode2(point) == IdIndex.ABSENT ? getNode1(point) : IdIndex.ABSENT);
        int[] loadNodes = definition.loads().stream()
                .mapToInt(load -> nodes.findIndex(load.node()))
                .toArray();
        nodeLoads = new IndexGroups(nodes.size(), loads.size(), load -> loadNodes[load]);
        nodeCustomers = new IndexGroups(
                nodes.size(), loads.size(), load -> isCustomer(load) ? loadNodes[load] : IdIndex.ABSENT);
        nodeSources = new IndexGroups(nodes.size(), sources.size(), this::getSourceNode);
        definition
                .sources()
                .forEach(source -> (source.gridFollowing() ? followingSourceNodes : formingSourceNodes)
                        .set(nodes.findIndex(source.node())));
        powerPoints = new PowerPoints(this);
    }

    private IdIndex indexPoints() {
        record Point(String id, @Nullable String name) {}
        List<Point> elements = new ArrayList<>();
        Arrays.fill(terminals, IdIndex.ABSENT);
        for (Switch device : definition.switches()) {
            int point = elements.size();
            elements.add(new Point(device.id(), device.name()));
            pointStations[point] = stations.findIndex(device.station());
            terminals[2 * point] = nodes.findIndex(device.node1());
            if (device.node2() != null) {
                terminals[2 * point + 1] = nodes.findIndex(device.node2());
            }
        }
        for (VoltageSensor sensor : definition.voltageSensors()) {
            int point = elements.size();
            elements.add(new Point(sensor.id(), sensor.name()));
            terminals[2 * point] = nodes.findIndex(sensor.node());
            pointStations[point] = nodeStations[terminals[2 * point]];
        }
        return new IdIndex("device", elements, Point::id, Point::name);
    }

    private int labelSections() {
        Arrays.fill(nodeSections, IdIndex.ABSENT);
        IntArrayList stack = new IntArrayList();
        int count = 0;
        for (int start = 0; start < nodeSections.length; start++) {
            if (nodeSections[start] == IdIndex.ABSENT) {
                nodeSections[start] = count++;
                stack.push(start);
            }
            while (!stack.isEmpty()) {
                int node = stack.popInt();
                for (int edge = adjacency.getFirstEdge(node); edge < adjacency.getFirstEdge(node + 1); edge++) {
                    int target = adjacency.getTarget(edge);
                    if (adjacency.getKind(edge) == EdgeKind.LINE && nodeSections[target] == IdIndex.ABSENT) {
                        nodeSections[target] = nodeSections[start];
                        stack.push(target);
                    }
                }
            }
        }
        return count;
    }

    public ModelDefinition getDefinition() {
        return definition;
    }

    /** Computes the findings that an engineer should review. */
    public List<ModelWarning> findWarnings() {
        return ModelLinter.findWarnings(this);
    }

    public Adjacency getAdjacency() {
        return adjacency;
    }

    public IdIndex getStations() {
        return stations;
    }

    public IdIndex getNodes() {
        return nodes;
    }

    public IdIndex getPoints() {
        return points;
    }

    public PowerPoints getPowerPoints() {
        return powerPoints;
    }

    public IdIndex getLoads() {
        return loads;
    }

    public IdIndex getSources() {
        return sources;
    }

    public IntList getStationNodes(int station) {
        return stationNodes.getMembers(station);
    }

    /** Returns the first node of {@code station}. Its nodes end before {@code getFirstNode(station + 1)}. */
    public int getFirstNode(int station) {
        return stationNodes.getOffset(station);
    }

    /** Returns the switches and sensors that {@code station} reports. */
    public IntList getStationPoints(int station) {
        return stationPoints.getMembers(station);
    }

    public int getSwitchCount() {
        return switchKinds.length;
    }

    /** Returns true for a switch and false for a voltage sensor. */
    public boolean isSwitch(int point) {
        return point < switchKinds.length;
    }

    public Switch getSwitch(int point) {
        return definition.switches().get(point);
    }

    public SwitchKind getSwitchKind(int point) {
        return switchKinds[point];
    }

    public int getPointStation(int point) {
        return pointStations[point];
    }

    /** Returns the first terminal of a switch, or the node of a sensor. */
    public int getNode1(int point) {
        return terminals[2 * point];
    }

    /** Returns the second terminal, or {@link IdIndex#ABSENT} for an earthing switch or sensor. */
    public int getNode2(int point) {
        return terminals[2 * point + 1];
    }

    public Node getNode(int node) {
        return sortedNodes.get(node);
    }

    public int getNodeStation(int node) {
        return nodeStations[node];
    }

    public int getNodeSection(int node) {
        return nodeSections[node];
    }

    /** Returns the one-terminal points at {@code node}: earthing switches and sensors. */
    public IntList getShuntPoints(int node) {
        return shuntPoints.getMembers(node);
    }

    public IntList getNodeLoads(int node) {
        return nodeLoads.getMembers(node);
    }

    /** Returns whether de-energizing {@code load} interrupts a customer. Every load counts for the hazard rules. */
    public boolean isCustomer(int load) {
        return !definition.loads().get(load).shunt();
    }

    /** Returns the sum of the positive {@code activePowerMw} of the loads at {@code node}. */
    public double getNodeDemandMw(int node) {
        double sumMw = 0;
        IntList members = getNodeLoads(node);
        for (int index = 0; index < members.size(); index++) {
            Double powerMw = definition.loads().get(members.getInt(index)).activePowerMw();
            sumMw += powerMw == null ? 0 : Math.max(0, powerMw);
        }
        return sumMw;
    }

    /** Returns the loads at {@code node} that are customers. */
    public IntList getNodeCustomers(int node) {
        return nodeCustomers.getMembers(node);
    }

    /** Returns what the sensor {@code point} reads at nominal voltage. */
    public double getSensorNominalKv(int point) {
        return definition.voltageSensors().get(point - getSwitchCount()).computeNominalKv(getNode(getNode1(point)));
    }

    public int getSourceNode(int source) {
        return nodes.findIndex(definition.sources().get(source).node());
    }

    /** Returns the sources at {@code node}, whether grid-forming or grid-following. */
    public IntList getNodeSources(int node) {
        return nodeSources.getMembers(node);
    }

    /** Returns whether {@code node} has a source that always counts as live. */
    public boolean hasFormingSource(int node) {
        return formingSourceNodes.get(node);
    }

    public IntStream streamFormingSourceNodes() {
        return formingSourceNodes.stream();
    }

    /** Returns whether {@code node} has a source that may run or not, and that supplies no load by itself. */
    public boolean hasFollowingSource(int node) {
        return followingSourceNodes.get(node);
    }

    public boolean hasFollowingSources() {
        return !followingSourceNodes.isEmpty();
    }

    public int getSectionCount() {
        return sectionCount;
    }

    public IntList getSectionNodes(int section) {
        return sectionNodes.getMembers(section);
    }

    /** Returns the external id of {@code section}: the id of its first node. */
    public String getSectionId(int section) {
        return nodes.getId(getSectionNodes(section).getInt(0));
    }

    /** Returns an operator's name for {@code section}, such as "line L-17" or "Bus 1 (132 kV) at Ashby". */
    public String describeSection(int section) {
        int node = getSectionNodes(section).getInt(0);
        for (int edge = adjacency.getFirstEdge(node); edge < adjacency.getFirstEdge(node + 1); edge++) {
            if (adjacency.getKind(edge) == EdgeKind.LINE) {
                Branch line = definition.lines().get(adjacency.getElement(edge));
                return "line " + IdIndex.getDisplayName(line.id(), line.name());
            }
        }
        double nominalKv = getNode(node).nominalKv();
        String voltage =
                nominalKv == Math.rint(nominalKv) ? Long.toString((long) nominalKv) : Double.toString(nominalKv);
        return nodes.getName(node) + " (" + voltage + " kV) at " + stations.getName(nodeStations[node]);
    }

    /** Returns an operator's name for {@code point}, such as "disconnector Q9 at Ashby". */
    public String describePoint(int point) {
        return describePointType(point) + " " + points.getName(point) + " at " + stations.getName(pointStations[point]);
    }

    /** Returns the start of {@link #describePoint}, such as "disconnector". */
    public String describePointType(int point) {
        return !isSwitch(point)
                ? "voltage sensor"
                : switch (switchKinds[point]) {
                    case BREAKER -> "breaker";
                    case LOAD_BREAK_SWITCH -> "load-break switch";
                    case DISCONNECTOR -> "disconnector";
                    case EARTHING_SWITCH -> "earthing switch";
                };
    }
}
