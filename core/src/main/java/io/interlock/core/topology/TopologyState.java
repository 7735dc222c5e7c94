package io.interlock.core.topology;

import io.interlock.core.model.GridModel;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;

/** Everything about the network that a verdict depends on. Not thread-safe: give each thread its own copy. */
public final class TopologyState {
    private static final Reading[] READINGS = Reading.values();

    private final GridModel model;
    private final byte[] readings;
    private final BitSet outOfServiceSensors;
    private final Int2ObjectOpenHashMap<List<OutstandingCommand>> outstandingByDevice;
    private final Int2ObjectOpenHashMap<List<String>> portableEarthsByNode;

    /** Creates a state in which no point has reported. */
    public TopologyState(GridModel model) {
        this.model = model;
        readings = new byte[model.getPoints().size()];
        Arrays.fill(readings, (byte) Reading.NEVER_REPORTED.ordinal());
        outOfServiceSensors = new BitSet();
        outstandingByDevice = new Int2ObjectOpenHashMap<>();
        portableEarthsByNode = new Int2ObjectOpenHashMap<>();
    }

    private TopologyState(TopologyState original) {
        model = original.model;
        readings = original.readings.clone();
        outOfServiceSensors = (BitSet) original.outOfServiceSensors.clone();
        outstandingByDevice = original.outstandingByDevice.clone();
        portableEarthsByNode = original.portableEarthsByNode.clone();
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
        readings[point] = (byte) reading.ordinal();
    }

    /** Returns the outstanding commands of {@code device}, ordered by permit id. */
    public List<OutstandingCommand> getOutstanding(int device) {
        return outstandingByDevice.getOrDefault(device, List.of());
    }

    /** Adds {@code outstanding}, or replaces the entry with its permit id. */
    public void putOutstanding(OutstandingCommand outstanding) {
        int device = outstanding.command().device();
        removeOutstanding(device, outstanding.permitId());
        List<OutstandingCommand> commands = new ArrayList<>(getOutstanding(device));
        commands.add(outstanding);
        commands.sort(Comparator.comparing(OutstandingCommand::permitId));
        storeList(outstandingByDevice, device, commands);
    }

    public void removeOutstanding(int device, String permitId) {
        List<OutstandingCommand> commands = new ArrayList<>(getOutstanding(device));
        commands.removeIf(outstanding -> outstanding.permitId().equals(permitId));
        storeList(outstandingByDevice, device, commands);
    }

    /** Returns the ids of the portable earths at {@code node}, in ascending order. */
    public List<String> getPortableEarths(int node) {
        return portableEarthsByNode.getOrDefault(node, List.of());
    }

    /** Adds an earth at {@code node} that every rule treats as an earthing switch that reads CLOSED. */
    public void addPortableEarth(int node, String earthId) {
        List<String> earthIds = new ArrayList<>(getPortableEarths(node));
        earthIds.add(earthId);
        storeList(
                portableEarthsByNode,
                node,
                earthIds.stream().distinct().sorted().toList());
    }

    public void removePortableEarth(int node, String earthId) {
        List<String> earthIds = new ArrayList<>(getPortableEarths(node));
        earthIds.remove(earthId);
        storeList(portableEarthsByNode, node, earthIds);
    }

    public boolean isOutOfService(int sensor) {
        return outOfServiceSensors.get(sensor);
    }

    /** Rules and colors ignore a sensor that is out of service, whatever it reads. */
    public void setOutOfService(int sensor, boolean outOfService) {
        outOfServiceSensors.set(sensor, outOfService);
    }

    private static <T> void storeList(Int2ObjectOpenHashMap<List<T>> map, int key, List<T> values) {
        if (values.isEmpty()) {
            map.remove(key);
        } else {
            map.put(key, List.copyOf(values));
        }
    }
}
