package io.interlock.core.kernel.network;

import static io.interlock.core.kernel.network.Feature.EARTH;
import static io.interlock.core.kernel.network.Feature.HELD_LOAD;
import static io.interlock.core.kernel.network.Feature.HELD_SOURCE;
import static io.interlock.core.kernel.network.Feature.HOLD;
import static io.interlock.core.kernel.network.Feature.REPORTED_EARTH;

import io.interlock.core.api.Reading;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.InseparableNodes;
import io.interlock.core.model.SwitchKind;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Everything about the network that a verdict depends on: readings, outstanding commands, tags and sensors out of
 * service. Applying a reading costs O(1).
 *
 * <p>Proofs read it through {@link Facts}, as one status for each <em>key</em>. The key of a point is its index, and its
 * status is a set of {@link Status} flags. The keys of the nodes follow, with the {@link Feature}s of their tags.
 */
public class NetworkState {
    private static final Reading[] READINGS = Reading.values();
    private static final int CHANGE_LOG_CAPACITY = 1 << 13;

    private final GridModel model;
    private final FeatureIndex featureIndex;
    private final byte[] readings;
    private final byte[] statuses;
    private final RetainedReadings retainedReadings;
    private final RecentTrips recentTrips = new RecentTrips(this::updatePoint, this::findOldestDisconnectorDispatch);
    private final BitSet outOfServiceSensors = new BitSet();
    private final BitSet taggedDevices = new BitSet();
    private final BitSet heldSourceNodes = new BitSet();
    private final IntSet travelingDevices = new IntOpenHashSet();

    /** The earthing switches that read CLOSED, now or in any retained readings. */
    private final IntSet closedEarths = new IntOpenHashSet();

    private final Int2ObjectMap<List<OutstandingCommand>> outstandingByDevice = new Int2ObjectOpenHashMap<>();
    private final Int2ObjectMap<List<String>> portableEarthsByNode = new Int2ObjectOpenHashMap<>();
    private final Int2ObjectMap<List<Hold>> holdsBySection = new Int2ObjectOpenHashMap<>();

    /** A ring buffer of the most recently changed keys. */
    private final int[] changedKeys = new int[CHANGE_LOG_CAPACITY];

    private long changeCount;

    /** Creates a state in which no point has reported. */
    public NetworkState(GridModel model) {
        this.model = model;
        featureIndex = new FeatureIndex(model);
        readings = new byte[model.getPoints().size()];
        statuses = new byte[readings.length + model.getNodes().size() + 1];
        retainedReadings = new RetainedReadings(statuses.length, this::updatePoint);
        Arrays.fill(readings, (byte) Reading.NEVER_REPORTED.ordinal());
        Arrays.fill(statuses, 0, readings.length, (byte) Status.UNKNOWN);
    }

    protected NetworkState(NetworkState original) {
        model = original.model;
        featureIndex = original.featureIndex;
        retainedReadings = original.retainedReadings.copyWithListener(this::updatePoint);
        readings = original.readings.clone();
        statuses = original.statuses.clone();
        outOfServiceSensors.or(original.outOfServiceSensors);
        taggedDevices.or(original.taggedDevices);
        recentTrips.copyTrips(original.recentTrips);
        heldSourceNodes.or(original.heldSourceNodes);
        travelingDevices.addAll(original.travelingDevices);
        outstandingByDevice.putAll(original.outstandingByDevice);
        portableEarthsByNode.putAll(original.portableEarthsByNode);
        holdsBySection.putAll(original.holdsBySection);
        closedEarths.addAll(original.closedEarths);
    }

    public final GridModel getModel() {
        return model;
    }

    public final Reading getReading(int point) {
        return READINGS[readings[point]];
    }

    public final void setReading(int point, Reading reading) {
        if (reading.isInTravel() && model.isSwitch(point)) {
            travelingDevices.add(point);
        } else if (getReading(point).isInTravel()) {
            travelingDevices.remove(point);
        }
        readings[point] = (byte) reading.ordinal();
        updatePoint(point);
    }

    /** Returns the table that the owner of this state updates with each {@link #setReading} from the field. */
    public final RetainedReadings getRetainedReadings() {
        return retainedReadings;
    }

    /** Returns the table to which the owner of this state adds each trip. */
    public final RecentTrips getRecentTrips() {
        return recentTrips;
    }

    /** Returns the outstanding commands of {@code device}, ordered by permit id. */
    public final List<OutstandingCommand> getOutstanding(int device) {
        return outstandingByDevice.getOrDefault(device, List.of());
    }

    /** Returns the devices that have an outstanding command, in ascending order. */
    public final int[] listOutstandingDevices() {
        return outstandingByDevice.keySet().intStream().sorted().toArray();
    }

    /** Adds {@code outstanding}, or replaces the entry with its permit id. */
    public final void putOutstanding(OutstandingCommand outstanding) {
        int device = outstanding.command().device();
        List<OutstandingCommand> commands = listOtherCommands(device, outstanding.permitId());
        commands.add(outstanding);
        commands.sort(Comparator.comparing(OutstandingCommand::permitId));
        setOutstanding(device, commands);
    }

    public final void removeOutstanding(int device, String permitId) {
        setOutstanding(device, listOtherCommands(device, permitId));
    }

    /** Returns a new list of the outstanding commands of {@code device}, without the one with {@code permitId}. */
    public final List<OutstandingCommand> listOtherCommands(int device, @Nullable String permitId) {
        List<OutstandingCommand> commands = new ArrayList<>(getOutstanding(device));
        commands.removeIf(outstanding -> outstanding.permitId().equals(permitId));
        return commands;
    }

    /** Returns the ids of the portable earths at {@code node}, in ascending order. */
    public final List<String> getPortableEarths(int node) {
        return portableEarthsByNode.getOrDefault(node, List.of());
    }

    /** Adds an earth at {@code node} that every rule treats as an earthing switch that reads CLOSED. */
    public final void addPortableEarth(int node, String earthId) {
        setPortableEarths(node, Stream.concat(getPortableEarths(node).stream(), Stream.of(earthId)));
    }

    public final void removePortableEarth(int node, String earthId) {
        setPortableEarths(node, getPortableEarths(node).stream().filter(id -> !id.equals(earthId)));
    }

    public final List<Hold> getHolds(int section) {
        return holdsBySection.getOrDefault(section, List.of());
    }

    /** The first node of a held section has the feature {@link Feature#HOLD}. */
    public final void setHolds(int section, List<Hold> holds) {
        storeList(holdsBySection, section, holds);
        int firstNode = model.getSectionNodes(section).getInt(0);
        setTagFeatures(getNodeKey(firstNode), HOLD, !holds.isEmpty());
        IntSet nodes = InseparableNodes.findAround(model, firstNode);
        boolean isHeld = nodes.intStream().anyMatch(node -> holdsBySection.containsKey(model.getNodeSection(node)));
        nodes.forEach(node -> {
            setTagFeatures(
                    getNodeKey(node),
                    HELD_LOAD,
                    isHeld && !model.getNodeLoads(node).isEmpty());
            setTagFeatures(
                    getNodeKey(node),
                    HELD_SOURCE,
                    isHeld && !model.getNodeSources(node).isEmpty());
            heldSourceNodes.set(node, (statuses[getNodeKey(node)] & HELD_SOURCE) != 0);
        });
        setTagFeatures(getGridKey(), HOLD, !holdsBySection.isEmpty());
    }

    /** Returns whether any node has the feature {@link Feature#HELD_SOURCE}. */
    public final boolean hasHeldSources() {
        return !heldSourceNodes.isEmpty();
    }

    /** Returns whether {@code device} has a do-not-operate tag. */
    public final boolean isTagged(int device) {
        return taggedDevices.get(device);
    }

    public final void setTagged(int device, boolean isTagged) {
        taggedDevices.set(device, isTagged);
    }

    public final boolean isOutOfService(int sensor) {
        return outOfServiceSensors.get(sensor);
    }

    public final int[] getOutOfServiceSensors() {
        return outOfServiceSensors.isEmpty()
                ? new int[0]
                : outOfServiceSensors.stream().toArray();
    }

    /** Rules and colors ignore a sensor that is out of service, whatever it reads. */
    public final void setOutOfService(int sensor, boolean outOfService) {
        outOfServiceSensors.set(sensor, outOfService);
        updatePoint(sensor);
    }

    public final long getChangeCount() {
        return changeCount;
    }

    /** Passes the keys of all changes after the first {@code count} to {@code action}, or returns false. */
    public final boolean replayChanges(long count, IntConsumer action) {
        if (changeCount - count >= CHANGE_LOG_CAPACITY) {
            return false;
        }
        for (long change = count; change < changeCount; change++) {
            action.accept(changedKeys[(int) (change % CHANGE_LOG_CAPACITY)]);
        }
        return true;
    }

    final FeatureIndex getFeatureIndex() {
        return featureIndex;
    }

    final IntStream streamTravelingDevices() {
        return travelingDevices.intStream().sorted();
    }

    public final int getNodeKey(int node) {
        return readings.length + node;
    }

    /** Returns the key whose status says whether any hold or portable earth exists. */
    final int getGridKey() {
        return statuses.length - 1;
    }

    /** Only an untrusted search may read this. A proof reads through {@link Facts}. */
    public final int getStatus(int key) {
        return statuses[key];
    }

    /** Returns the nodes with a portable earth. */
    public final IntList getEarthedNodes() {
        return IntList.of(portableEarthsByNode.keySet().toIntArray());
    }

    final IntStream streamClosedEarths() {
        return closedEarths.intStream();
    }

    private void setOutstanding(int device, List<OutstandingCommand> commands) {
        boolean mayOutdateTrips =
                !recentTrips.isEmpty() && getOutstanding(device).stream().anyMatch(this::isDisconnectorInWindow);
        storeList(outstandingByDevice, device, commands);
        updatePoint(device);
        if (mayOutdateTrips) {
            recentTrips.removeOutdatedTrips();
        }
    }

    /** Returns the oldest check version of a disconnector within its operating window, or {@link Long#MAX_VALUE}. */
    private long findOldestDisconnectorDispatch() {
        return outstandingByDevice.values().stream()
                .flatMap(List::stream)
                .filter(this::isDisconnectorInWindow)
                .mapToLong(OutstandingCommand::checkVersion)
                .min()
                .orElse(Long.MAX_VALUE);
    }

    private boolean isDisconnectorInWindow(OutstandingCommand permit) {
        return permit.phase() == OutstandingCommand.Phase.DISPATCHED
                && model.getSwitchKind(permit.command().device()) == SwitchKind.DISCONNECTOR;
    }

    private void setPortableEarths(int node, Stream<String> earthIds) {
        storeList(portableEarthsByNode, node, earthIds.distinct().sorted().toList());
        setTagFeatures(getNodeKey(node), EARTH | REPORTED_EARTH, portableEarthsByNode.containsKey(node));
        setTagFeatures(getGridKey(), EARTH, !portableEarthsByNode.isEmpty());
    }

    private void setTagFeatures(int key, int features, boolean isPresent) {
        if (((statuses[key] & features) != 0) != isPresent) {
            setStatus(key, statuses[key] ^ features);
        }
    }

    private void updatePoint(int point) {
        if (featureIndex.getPointFeatures(point) == (EARTH | REPORTED_EARTH)) {
            closedEarths.remove(point);
            if (getReading(point) == Reading.CLOSED
                    || retainedReadings.findReading(point, Long.MIN_VALUE) == Reading.CLOSED) {
                closedEarths.add(point);
            }
        }
        setStatus(point, Status.of(isOutOfService(point) ? Reading.DEAD : getReading(point), getOutstanding(point)));
    }

    private void setStatus(int key, int status) {
        statuses[key] = (byte) status;
        changedKeys[(int) (changeCount++ % CHANGE_LOG_CAPACITY)] = key;
    }

    private static <T> void storeList(Int2ObjectMap<List<T>> map, int key, List<T> values) {
        if (values.isEmpty()) {
            map.remove(key);
        } else {
            map.put(key, List.copyOf(values));
        }
    }
}
