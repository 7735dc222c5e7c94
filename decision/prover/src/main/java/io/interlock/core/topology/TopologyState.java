package io.interlock.core.topology;

import io.interlock.core.kernel.Kernel;
import io.interlock.core.kernel.network.Hold;
import io.interlock.core.kernel.network.NetworkState;
import io.interlock.core.kernel.network.OutstandingCommand;
import io.interlock.core.kernel.network.Reading;
import io.interlock.core.kernel.network.RetainedReadings;
import io.interlock.core.model.Adjacency;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.model.SwitchKind;
import io.interlock.core.prover.Workspace;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Everything about the network that a verdict depends on: readings, outstanding commands, holds, portable earths and
 * sensors out of service.
 *
 * <p>An update costs O(1): it only invalidates caches, which reads refill and on which no result
 * depends. An instance is therefore not thread-safe even for reading; give each thread its own {@link #copy}.
 */
public final class TopologyState {
    private static final Reading[] READINGS = Reading.values();
    private static final PointState[] POINT_STATES = PointState.values();
    private static final int CLOSED_EARTH = Features.EARTH | Features.REPORTED_EARTH;

    private final GridModel model;
    private final Adjacency adjacency;
    private final byte[] readings;
    private final BitSet outOfServiceSensors;
    private final Int2ObjectOpenHashMap<List<OutstandingCommand>> outstandingByDevice;
    private final Int2ObjectOpenHashMap<List<String>> portableEarthsByNode;

    private final Int2ObjectOpenHashMap<List<Hold>> holdsBySection;
    private final Mirror mirror;
    private final Kernel kernel;
    private @Nullable Workspace workspace;

    private final byte[] pointStates;
    private final BitSet travelingDevices;
    private final byte[] nodeFeatures;
    private final int modelFeatures;
    private final SearchGuide searchGuide;
    private final BitSet uncertainPoints;
    private final ChangeLog changes = new ChangeLog();
    private final @Nullable ViewCache[] viewCaches = new ViewCache[View.values().length];
    private final EarthedNodes certainlyEarthed;
    private final EarthedNodes possiblyEarthed;
    /** The number of earthing switches that read CLOSED. */
    private int reportedEarthCount;

    private int uncertainPointCount;
    private @Nullable NodeMap nodeMap;

    /** Creates a state in which no point has reported. */
    public TopologyState(GridModel model) {
        this.model = model;
        adjacency = model.getAdjacency();
        readings = new byte[model.getPoints().size()];
        Arrays.fill(readings, (byte) Reading.NEVER_REPORTED.ordinal());
        outOfServiceSensors = new BitSet();
        travelingDevices = new BitSet();
        outstandingByDevice = new Int2ObjectOpenHashMap<>();
        portableEarthsByNode = new Int2ObjectOpenHashMap<>();
        holdsBySection = new Int2ObjectOpenHashMap<>();
        mirror = new Mirror(model);
        kernel = new Kernel(mirror);
        pointStates = new byte[readings.length];
        Arrays.fill(pointStates, (byte) PointState.UNCERTAIN.ordinal());
        nodeFeatures = Features.computeStaticFeatures(model);
        boolean hasEarthingSwitch = model.getDefinition().switches().stream()
                .anyMatch(device -> device.kind() == SwitchKind.EARTHING_SWITCH);
        boolean hasSensor = readings.length > model.getSwitchCount();
        modelFeatures = ~((hasEarthingSwitch ? 0 : CLOSED_EARTH) | (hasSensor ? 0 : Features.LIVE_SENSOR));
        searchGuide = new SearchGuide(model);
        uncertainPointCount = readings.length;
        uncertainPoints = new BitSet();
        uncertainPoints.set(0, uncertainPointCount);
        certainlyEarthed = new EarthedNodes(Certainty.CERTAIN);
        possiblyEarthed = new EarthedNodes(Certainty.POSSIBLE);
        for (int node = 0; node < nodeFeatures.length; node++) {
            updateNodeFeatures(node);
        }
    }

    private TopologyState(TopologyState original) {
        model = original.model;
        adjacency = original.adjacency;
        readings = original.readings.clone();
        outOfServiceSensors = (BitSet) original.outOfServiceSensors.clone();
        outstandingByDevice = original.outstandingByDevice.clone();
        portableEarthsByNode = original.portableEarthsByNode.clone();
        holdsBySection = original.holdsBySection.clone();
        mirror = new Mirror(original.mirror);
        kernel = original.kernel.copyFor(mirror);
        pointStates = original.pointStates.clone();
        travelingDevices = (BitSet) original.travelingDevices.clone();
        reportedEarthCount = original.reportedEarthCount;
        nodeFeatures = original.nodeFeatures.clone();
        modelFeatures = original.modelFeatures;
        searchGuide = original.searchGuide;
        uncertainPointCount = original.uncertainPointCount;
        uncertainPoints = (BitSet) original.uncertainPoints.clone();
        certainlyEarthed = original.certainlyEarthed.copy();
        possiblyEarthed = original.possiblyEarthed.copy();
    }

    public TopologyState copy() {
        return new TopologyState(this);
    }

    public GridModel getModel() {
        return model;
    }

    public Reading getReading(int point) {
        return READINGS[readings[point]];
    }

    public void setReading(int point, Reading reading) {
        mirror.setReading(point, reading);
        Reading previous = getReading(point);
        readings[point] = (byte) reading.ordinal();
        if (reading.isInTravel() != previous.isInTravel()) {
            travelingDevices.flip(point);
        }
        if ((reading == Reading.CLOSED) != (previous == Reading.CLOSED) && model.getNode2(point) == IdIndex.ABSENT) {
            reportedEarthCount += reading == Reading.CLOSED ? 1 : -1;
        }
        updatePointState(point);
    }

    /** Returns the table that the owner of this state updates with each {@link #setReading} from the field. */
    public RetainedReadings getRetainedReadings() {
        return mirror.getRetainedReadings();
    }

    public boolean isUnknownDisconnector(int point) {
        return getReading(point).isUnknown()
                && model.isSwitch(point)
                && model.getSwitchKind(point) == SwitchKind.DISCONNECTOR;
    }

    public boolean hasTravelingDevices() {
        return !travelingDevices.isEmpty();
    }

    /** Returns the switches whose reading is {@link Reading#isInTravel}, in ascending order. */
    public IntList listTravelingDevices() {
        return IntArrayList.toList(travelingDevices.stream());
    }

    /** Returns the outstanding commands of {@code device}, ordered by permit id. */
    public List<OutstandingCommand> getOutstanding(int device) {
        return outstandingByDevice.getOrDefault(device, List.of());
    }

    public int getOutstandingDeviceCount() {
        return outstandingByDevice.size();
    }

    /** Returns the devices that have an outstanding command, in ascending order. */
    public int[] listOutstandingDevices() {
        return outstandingByDevice.keySet().intStream().sorted().toArray();
    }

    /** Returns all outstanding commands, ordered by device and permit id. */
    public List<OutstandingCommand> listOutstanding() {
        List<OutstandingCommand> commands = new ArrayList<>();
        for (int device : listOutstandingDevices()) {
            commands.addAll(getOutstanding(device));
        }
        return commands;
    }

    /** Adds {@code outstanding}, or replaces the entry with its permit id. */
    public void putOutstanding(OutstandingCommand outstanding) {
        mirror.putOutstanding(outstanding);
        int device = outstanding.command().device();
        List<OutstandingCommand> commands = copyOtherCommands(device, outstanding.permitId());
        commands.add(outstanding);
        commands.sort(Comparator.comparing(OutstandingCommand::permitId));
        storeList(outstandingByDevice, device, commands);
        updatePointState(device);
    }

    public void removeOutstanding(int device, String permitId) {
        mirror.removeOutstanding(device, permitId);
        storeList(outstandingByDevice, device, copyOtherCommands(device, permitId));
        updatePointState(device);
    }

    /** Returns the ids of the portable earths at {@code node}, in ascending order. */
    public List<String> getPortableEarths(int node) {
        return portableEarthsByNode.getOrDefault(node, List.of());
    }

    /** Adds an earth at {@code node} that every rule treats as an earthing switch that reads CLOSED. */
    public void addPortableEarth(int node, String earthId) {
        mirror.addPortableEarth(node, earthId);
        List<String> earthIds = new ArrayList<>(getPortableEarths(node));
        earthIds.add(earthId);
        storeList(
                portableEarthsByNode,
                node,
                earthIds.stream().distinct().sorted().toList());
        updateNodeFeatures(node);
    }

    public void removePortableEarth(int node, String earthId) {
        mirror.removePortableEarth(node, earthId);
        List<String> earthIds = new ArrayList<>(getPortableEarths(node));
        earthIds.remove(earthId);
        storeList(portableEarthsByNode, node, earthIds);
        updateNodeFeatures(node);
    }

    public boolean hasHolds() {
        return !holdsBySection.isEmpty();
    }

    public List<Hold> getHolds(int section) {
        return holdsBySection.getOrDefault(section, List.of());
    }

    public void setHolds(int section, List<Hold> holds) {
        mirror.setHolds(section, holds);
        storeList(holdsBySection, section, holds);
    }

    public boolean isOutOfService(int sensor) {
        return outOfServiceSensors.get(sensor);
    }

    public int[] getOutOfServiceSensors() {
        return outOfServiceSensors.isEmpty()
                ? new int[0]
                : outOfServiceSensors.stream().toArray();
    }

    /** Rules and colors ignore a sensor that is out of service, whatever it reads. */
    public void setOutOfService(int sensor, boolean outOfService) {
        mirror.setOutOfService(sensor, outOfService);
        outOfServiceSensors.set(sensor, outOfService);
        updatePointState(sensor);
    }

    public PointState getPointState(int point) {
        return POINT_STATES[pointStates[point]];
    }

    /** Returns whether {@code edge} conducts in {@code view}, with {@code uncertainDevice} counted as uncertain. */
    public PointState getEdgeState(int edge, View view, int uncertainDevice) {
        PointState fixedState = view.getFixedState(adjacency.getKindOrdinal(edge));
        int element = adjacency.getElement(edge);
        return fixedState != PointState.UNCERTAIN || element == uncertainDevice ? fixedState : getPointState(element);
    }

    /** Returns whether {@link #getEdgeState} is ACTIVE. */
    public boolean isEdgeActive(int edge, View view, int uncertainDevice) {
        return getEdgeState(edge, view, uncertainDevice) == PointState.ACTIVE;
    }

    /** Returns the {@link Features} that {@code node} has in every world. */
    public int getNodeFeatures(int node) {
        return Byte.toUnsignedInt(nodeFeatures[node]);
    }

    /** As {@link #getNodeFeatures(int)}, with {@code uncertainDevice} counted as uncertain. */
    public int getNodeFeatures(int node, int uncertainDevice) {
        return uncertainDevice != IdIndex.ABSENT && node == model.getNode1(uncertainDevice)
                ? computeNodeFeatures(node, uncertainDevice)
                : getNodeFeatures(node);
    }

    private int computeNodeFeatures(int node, int uncertainDevice) {
        int features = getNodeFeatures(node) & ~(CLOSED_EARTH | Features.LIVE_SENSOR | Features.UNCERTAIN_SHUNT);
        IntList points = model.getShuntPoints(node);
        for (int index = 0; index < points.size(); index++) {
            int point = points.getInt(index);
            if (point == uncertainDevice || getPointState(point) == PointState.UNCERTAIN) {
                features |= Features.UNCERTAIN_SHUNT;
            } else if (getPointState(point) == PointState.ACTIVE) {
                features |= getShuntFeatures(point);
            }
        }
        return portableEarthsByNode.containsKey(node) ? features | CLOSED_EARTH : features;
    }

    /** Returns the {@link Features} that {@code node} has in some world. */
    int computePossibleFeatures(int node) {
        int features = getNodeFeatures(node);
        if ((features & Features.UNCERTAIN_SHUNT) != 0) {
            for (int point : model.getShuntPoints(node).toIntArray()) {
                features |= getPointState(point) == PointState.UNCERTAIN ? getShuntFeatures(point) : Features.NONE;
            }
        }
        return features;
    }

    /** Returns the {@link Features} that an earthing switch or sensor gives its node in a world where it is active. */
    public int getShuntFeatures(int point) {
        if (!model.isSwitch(point)) {
            return Features.LIVE_SENSOR;
        }
        return getReading(point) == Reading.CLOSED ? CLOSED_EARTH : Features.EARTH;
    }

    /** Returns a superset of the {@link Features} that exist anywhere, so that a search for others can be skipped. */
    public int getAvailableFeatures() {
        if (!portableEarthsByNode.isEmpty()) {
            return modelFeatures | CLOSED_EARTH;
        }
        return reportedEarthCount == 0 ? modelFeatures & ~Features.REPORTED_EARTH : modelFeatures;
    }

    public void forEachUncertainPoint(IntConsumer action) {
        for (int point = uncertainPoints.nextSetBit(0); point >= 0; point = uncertainPoints.nextSetBit(point + 1)) {
            action.accept(point);
        }
    }

    /** Returns the cost of {@link #forEachUncertainPoint}, in visited points. */
    public int estimateUncertainPointScan() {
        return uncertainPointCount + readings.length / Long.SIZE;
    }

    public SearchGuide getSearchGuide() {
        return searchGuide;
    }

    public ViewCache getViewCache(View view) {
        ViewCache cache = viewCaches[view.ordinal()];
        if (cache == null) {
            cache = new ViewCache(this, view, changes);
            viewCaches[view.ordinal()] = cache;
        }
        return cache;
    }

    /** Returns an empty map that is valid until the next call. */
    public NodeMap getClearedNodeMap() {
        nodeMap = nodeMap == null ? new NodeMap(nodeFeatures.length) : nodeMap;
        nodeMap.clearValues();
        return nodeMap;
    }

    /** Returns false only if {@code node} reaches no earth in {@code graph} without crossing a transformer. */
    public boolean mayReachEarth(int node, Certainty graph) {
        return (graph == Certainty.CERTAIN ? certainlyEarthed : possiblyEarthed).containsNode(this, node);
    }

    private void updatePointState(int point) {
        Reading reading = isOutOfService(point) ? Reading.DEAD : getReading(point);
        PointState state = reading.isUnknown() || outstandingByDevice.containsKey(point)
                ? PointState.UNCERTAIN
                : PointState.of(reading.isActive());
        if (state == getPointState(point)) {
            return;
        }
        if (state == PointState.UNCERTAIN || getPointState(point) == PointState.UNCERTAIN) {
            uncertainPoints.flip(point);
            uncertainPointCount += state == PointState.UNCERTAIN ? 1 : -1;
        }
        pointStates[point] = (byte) state.ordinal();
        int node1 = model.getNode1(point);
        int node2 = model.getNode2(point);
        if (node2 == IdIndex.ABSENT) {
            updateNodeFeatures(node1);
        } else {
            changes.addNode(node1);
            certainlyEarthed.invalidateEdge(node1, node2);
            possiblyEarthed.invalidateEdge(node1, node2);
        }
    }

    private void updateNodeFeatures(int node) {
        int features = computeNodeFeatures(node, IdIndex.ABSENT);
        if (((features | getNodeFeatures(node)) & (Features.EARTH | Features.UNCERTAIN_SHUNT)) != 0) {
            certainlyEarthed.invalidateNode(node);
            possiblyEarthed.invalidateNode(node);
        }
        nodeFeatures[node] = (byte) features;
        changes.addNode(node);
    }

    private List<OutstandingCommand> copyOtherCommands(int device, String permitId) {
        List<OutstandingCommand> commands = new ArrayList<>(getOutstanding(device));
        commands.removeIf(outstanding -> outstanding.permitId().equals(permitId));
        return commands;
    }

    private static <T> void storeList(Int2ObjectOpenHashMap<List<T>> map, int key, List<T> values) {
        if (values.isEmpty()) {
            map.remove(key);
        } else {
            map.put(key, List.copyOf(values));
        }
    }

    public Kernel getKernel() {
        return kernel;
    }

    public Workspace getWorkspace() {
        workspace = workspace == null ? new Workspace(model, searchGuide) : workspace;
        return workspace;
    }

    /** The kernel's copy of this state. */
    private static final class Mirror extends NetworkState {
        Mirror(GridModel model) {
            super(model);
        }

        Mirror(Mirror original) {
            super(original);
        }
    }
}
