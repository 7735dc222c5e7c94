package io.interlock.core.kernel.network;

import static io.interlock.core.kernel.network.Feature.EARTH;
import static io.interlock.core.kernel.network.Feature.HELD_LOAD;
import static io.interlock.core.kernel.network.Feature.HELD_SOURCE;
import static io.interlock.core.kernel.network.Feature.HOLD;
import static io.interlock.core.kernel.network.Feature.REPORTED_EARTH;

import io.interlock.core.api.Reading;
import io.interlock.core.kernel.storage.PagedListMap;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.model.InseparableNodes;
import io.interlock.core.model.SwitchKind;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Arrays;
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
 * status is a set of {@link Status} flags. The keys of the nodes follow, with the {@link Feature}s of their tags. In a model with
 * grid-following sources, each point then has a <em>qualifier</em>: 1 for a switch that has moved recently or a sensor out of service, else 0.
 *
 * <p>An instance belongs to one thread. Threads share values as {@link NetworkVersion}s. An index of the state follows
 * its change log, which covers both setters and {@link #moveToNetwork}.
 */
public class NetworkState {
    private static final Reading[] READINGS = Reading.values();
    private static final int MIN_CHANGE_LOG_CAPACITY = 1 << 13;

    /** An index is rebuilt faster than it follows changes to more than one in this many keys. */
    private static final int KEYS_PER_LOGGED_CHANGE = 4;

    private final GridModel model;
    private final FeatureIndex featureIndex;
    private final NetworkPages pages;
    private final int pointCount;
    private final int firstQualifierKey;

    /** Equals the statuses of {@link #pages}. Searches read little else, and a flat array needs the fewest loads. */
    private final byte[] statuses;

    private final RetainedReadings retainedReadings;
    private final RecentTrips recentTrips;

    /** A ring buffer of the most recently changed keys. Its length is a power of two. */
    private final int[] changedKeys;

    private long changeCount;

    /** Creates a state in which no point has reported. */
    public NetworkState(GridModel model) {
        this(new NetworkVersion(model, new FeatureIndex(model), NetworkPages.createInitial(model)));
    }

    /** Creates a state with the values of {@code version}, which its setters leave unchanged. */
    public NetworkState(NetworkVersion version) {
        model = version.model;
        featureIndex = version.featureIndex;
        pages = version.pages.copy();
        pointCount = model.getPoints().size();
        firstQualifierKey = pointCount + model.getNodes().size();
        statuses = pages.statuses().toArray();
        retainedReadings = new RetainedReadings(pages.retainedReadings(), this::updatePoint);
        recentTrips = new RecentTrips(pages, this::updatePoint);
        changedKeys = new int
                [Math.max(MIN_CHANGE_LOG_CAPACITY, Integer.highestOneBit(statuses.length / KEYS_PER_LOGGED_CHANGE))];
    }

    /** Returns the current values in constant time. */
    public final NetworkVersion publishNetwork() {
        return new NetworkVersion(model, featureIndex, pages.copy());
    }

    /**
     * Takes the values of {@code version}, and logs each key that differs as a change. It compares values, so {@code
     * version} may be older, or on another branch of history. It must have the same model.
     */
    public final void moveToNetwork(NetworkVersion version) {
        if (!model.equals(version.model)) {
            throw new IllegalArgumentException("version belongs to another model than this state");
        }
        IntArrayList keys = new IntArrayList();
        pages.forEachDifferentKey(version.pages, keys::add);
        pages.moveTo(version.pages);
        Arrays.sort(keys.elements(), 0, keys.size());
        for (int index = 0; index < keys.size(); index++) {
            int key = keys.getInt(index);
            if (index == 0 || key != keys.getInt(index - 1)) {
                setStatus(key, pages.statuses().get(key));
            }
        }
    }

    /** Passes to {@code action}, at least once, each key that {@link #moveToNetwork} would log. */
    public final void forEachDifferentKey(NetworkVersion version, IntConsumer action) {
        pages.forEachDifferentKey(version.pages, action);
    }

    /** Gives {@code point} the reading, retained reading and reclose flag of {@code sourcePoint}, which may be in another model. */
    public final void copyReadings(int point, NetworkState source, int sourcePoint) {
        pages.retainedReadings().set(point, source.pages.retainedReadings().get(sourcePoint));
        pages.reclosingBreakers().set(point, source.isReclosing(sourcePoint));
        setReading(point, source.getReading(sourcePoint));
    }

    public final GridModel getModel() {
        return model;
    }

    public final Reading getReading(int point) {
        return READINGS[pages.readings().get(point)];
    }

    public final void setReading(int point, Reading reading) {
        if (reading.isInTravel() || getReading(point).isInTravel()) {
            pages.travelingDevices().set(point, reading.isInTravel() && model.isSwitch(point));
        }
        pages.readings().set(point, (byte) reading.ordinal());
        updatePoint(point);
    }

    /** Sets a {@code reading} that the log entry {@code version} has changed, and updates the {@link RetainedReadings}. */
    public final void changeReading(int point, Reading reading, long version) {
        retainedReadings.recordChange(point, getReading(point), reading, version);
        setReading(point, reading);
    }

    /** Returns the table to which the owner of this state adds each report from the field. */
    public final RetainedReadings getRetainedReadings() {
        return retainedReadings;
    }

    /** Returns the table to which the owner of this state adds each trip. */
    public final RecentTrips getRecentTrips() {
        return recentTrips;
    }

    /** Returns the outstanding commands of {@code device}, ordered by permit id. */
    public final List<OutstandingCommand> getOutstanding(int device) {
        return pages.outstandingByDevice().get(device);
    }

    /** Returns the devices that have an outstanding command, in ascending order. */
    public final int[] listOutstandingDevices() {
        return pages.outstandingByDevice().listKeys().toIntArray();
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
        return pages.portableEarthsByNode().get(node);
    }

    /** Adds an earth at {@code node} that every rule treats as an earthing switch that reads CLOSED. */
    public final void addPortableEarth(int node, String earthId) {
        setPortableEarths(node, Stream.concat(getPortableEarths(node).stream(), Stream.of(earthId)));
    }

    public final void removePortableEarth(int node, String earthId) {
        setPortableEarths(node, getPortableEarths(node).stream().filter(id -> !id.equals(earthId)));
    }

    public final List<Hold> getHolds(int section) {
        return pages.holdsBySection().get(section);
    }

    /** The first node of a held section has the feature {@link Feature#HOLD}. */
    public final void setHolds(int section, List<Hold> holds) {
        PagedListMap<Hold> holdsBySection = pages.holdsBySection();
        holdsBySection.put(section, holds);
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
            pages.heldSourceNodes().set(node, (statuses[getNodeKey(node)] & HELD_SOURCE) != 0);
        });
        setTagFeatures(getGridKey(), HOLD, !holdsBySection.isEmpty());
    }

    /** Returns whether any node has the feature {@link Feature#HELD_SOURCE}. */
    public final boolean hasHeldSources() {
        return !pages.heldSourceNodes().isEmpty();
    }

    /** Returns whether {@code device} has a do-not-operate tag. */
    public final boolean isTagged(int device) {
        return pages.taggedDevices().contains(device);
    }

    public final void setTagged(int device, boolean isTagged) {
        pages.taggedDevices().set(device, isTagged);
    }

    /** Returns whether an auto-reclose can still follow the last trip of {@code breaker}. */
    public final boolean isReclosing(int breaker) {
        return pages.reclosingBreakers().contains(breaker);
    }

    public final void setReclosing(int breaker, boolean isReclosing) {
        pages.reclosingBreakers().set(breaker, isReclosing);
        updatePoint(breaker);
    }

    /** Sets whether {@code device} has read OPEN for only a part of the last 3 s. Only a model with grid-following sources keeps it. */
    public final void setRecentlyMoved(int device, boolean isRecentlyMoved) {
        setQualifier(device, isRecentlyMoved);
    }

    public final boolean hasQualifier(int point) {
        return firstQualifierKey < getGridKey() && statuses[getQualifierKey(point)] != 0;
    }

    /** Returns the point whose status or qualifier has {@code key}, or {@link IdIndex#ABSENT}. */
    public final int findPoint(int key) {
        return key < pointCount
                ? key
                : key >= firstQualifierKey && key < getGridKey() ? key - firstQualifierKey : IdIndex.ABSENT;
    }

    public final boolean isOutOfService(int sensor) {
        return pages.outOfServiceSensors().contains(sensor);
    }

    public final int[] getOutOfServiceSensors() {
        return pages.outOfServiceSensors().listElements().toIntArray();
    }

    /** Rules and colors ignore a sensor that is out of service, whatever it reads. */
    public final void setOutOfService(int sensor, boolean outOfService) {
        pages.outOfServiceSensors().set(sensor, outOfService);
        setQualifier(sensor, outOfService);
        updatePoint(sensor);
    }

    public final long getChangeCount() {
        return changeCount;
    }

    /** Passes the keys of all changes after the first {@code count} to {@code action}, or returns false. */
    public final boolean replayChanges(long count, IntConsumer action) {
        if (changeCount - count >= changedKeys.length) {
            return false;
        }
        for (long change = count; change < changeCount; change++) {
            action.accept(changedKeys[(int) change & (changedKeys.length - 1)]);
        }
        return true;
    }

    final FeatureIndex getFeatureIndex() {
        return featureIndex;
    }

    final IntStream streamTravelingDevices() {
        return pages.travelingDevices().listElements().intStream();
    }

    public final int getNodeKey(int node) {
        return pointCount + node;
    }

    final int getQualifierKey(int point) {
        return firstQualifierKey + point;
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
        return pages.portableEarthsByNode().listKeys();
    }

    final IntStream streamClosedEarths() {
        return pages.closedEarths().listElements().intStream();
    }

    private void setOutstanding(int device, List<OutstandingCommand> commands) {
        List<OutstandingCommand> previous = getOutstanding(device);
        pages.outstandingByDevice().put(device, commands);
        updatePoint(device);
        if (model.getSwitchKind(device) == SwitchKind.DISCONNECTOR) {
            recentTrips.updateDisconnector(device, previous);
        }
    }

    private void setPortableEarths(int node, Stream<String> earthIds) {
        PagedListMap<String> portableEarthsByNode = pages.portableEarthsByNode();
        portableEarthsByNode.put(node, earthIds.distinct().sorted().toList());
        setTagFeatures(getNodeKey(node), EARTH | REPORTED_EARTH, portableEarthsByNode.containsKey(node));
        setTagFeatures(getGridKey(), EARTH, !portableEarthsByNode.isEmpty());
    }

    private void setQualifier(int point, boolean isSet) {
        if (model.hasFollowingSources() && hasQualifier(point) != isSet) {
            setStatus(getQualifierKey(point), isSet ? 1 : 0);
        }
    }

    private void setTagFeatures(int key, int features, boolean isPresent) {
        if (((statuses[key] & features) != 0) != isPresent) {
            setStatus(key, statuses[key] ^ features);
        }
    }

    private void updatePoint(int point) {
        if (featureIndex.getPointFeatures(point) == (EARTH | REPORTED_EARTH)) {
            pages.closedEarths()
                    .set(
                            point,
                            getReading(point) == Reading.CLOSED
                                    || retainedReadings.findReading(point, Long.MIN_VALUE) == Reading.CLOSED);
        }
        int status = Status.of(isOutOfService(point) ? Reading.DEAD : getReading(point), getOutstanding(point));
        setStatus(point, status == 0 && isReclosing(point) ? Status.RECLOSING : status);
    }

    private void setStatus(int key, int status) {
        statuses[key] = (byte) status;
        pages.statuses().set(key, (byte) status);
        changedKeys[(int) changeCount++ & (changedKeys.length - 1)] = key;
    }
}
