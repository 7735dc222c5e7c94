package io.interlock.gateway.iec104;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.interlock.core.api.StationLink;
import io.interlock.core.api.telemetry.FieldCommand;
import io.interlock.core.model.Action;
import io.interlock.gateway.stream.ChangeStream;
import io.interlock.gateway.stream.PointImage;
import io.interlock.iec104.pointlist.PointList.PointAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The readings of one station on one connection, and the stream that reports them. */
final class StationReadings {
    private static final long MIN_INITIAL_BACKLOG_NS = SECONDS.toNanos(2);

    /** Ends the backlog of a station that is never idle. */
    private static final long MAX_INITIAL_BACKLOG_NS = SECONDS.toNanos(60);

    private final StationMonitor monitor;
    private final IdleDetector idleDetector;
    private final BiFunction<Long, PointImage, ChangeStream> streamFactory;
    private final List<Point> points = new ArrayList<>();
    private final Map<String, Point> pointsById = new HashMap<>();
    private final List<MonitoredObject> objects = new ArrayList<>();
    private final Map<Integer, Long> pollTimesNsByCommonAddress = new HashMap<>();
    private final Map<String, IntConsumer> valueListenersByPoint = new HashMap<>();
    private final int commonAddressCount;
    private ChangeStream stream;
    private long lastPollStationClockMs;
    private @Nullable String pointProblem;

    /** When the last event arrived that preceded the first poll of a stream, until the station is idle. */
    private @Nullable Long lastEarlyEventNs;

    /** A switch or sensor with its object; or, for a pair, the closed and the open contact. */
    private record Point(PointAddress addresses, List<MonitoredObject> objects) {
        int getRawValue() {
            int value = objects.getFirst().getRawValue();
            return objects.size() == 1
                    ? value
                    : ValueDecoder.combineContacts(value, objects.getLast().getRawValue());
        }
    }

    /** {@code streamFactory} takes the sequence number and the image from which a stream starts. */
    StationReadings(
            StationMonitor monitor,
            IdleDetector idleDetector,
            BiFunction<Long, PointImage, ChangeStream> streamFactory) {
        this.monitor = monitor;
        this.idleDetector = idleDetector;
        this.streamFactory = streamFactory;
        commonAddressCount = monitor.getStation().listPolledCommonAddresses().size();
        for (PointAddress row : monitor.getStation().points()) {
            if (row.type().isInModel()) {
                Point point = new Point(
                        row,
                        row.listMonitoredAddresses().stream()
                                .map(address -> new MonitoredObject(
                                        this, row, points.size(), address, monitor.getEvent(row.point(), address)))
                                .toList());
                points.add(point);
                pointsById.put(row.point(), point);
                objects.addAll(point.objects());
            }
        }
        stream = streamFactory.apply(0L, createImage());
        monitor.recordStreamStart(stream);
        monitor.recordTransferStart(this);
    }

    StationMonitor getMonitor() {
        return monitor;
    }

    Iec104Station getSettings() {
        return monitor.getStation().settings();
    }

    ChangeStream getStream() {
        return stream;
    }

    List<MonitoredObject> getObjects() {
        return objects;
    }

    /** Returns a mismatch between the point list and the last poll, if there is one. */
    @Nullable
    String getPointProblem() {
        return pointProblem;
    }

    @Nullable
    PointAddress findAddresses(String pointId) {
        Point point = pointsById.get(pointId);
        return point == null ? null : point.addresses();
    }

    int getRawValue(String pointId) {
        return requireNonNull(pointsById.get(pointId)).getRawValue();
    }

    /** Returns a test for whether switch {@code pointId} has reported the position, however briefly, since this call. */
    BooleanSupplier watchPosition(String pointId, boolean isClosed) {
        List<MonitoredObject> contacts = requireNonNull(pointsById.get(pointId)).objects();
        int[] counts = contacts.stream()
                .mapToInt(contact -> contact.getReportCount(isClosed))
                .toArray();
        return () -> IntStream.range(0, counts.length)
                .allMatch(index -> contacts.get(index).getReportCount(isClosed) != counts[index]);
    }

    /** Makes the object of {@code event} unknown now instead of at the next poll, because the other gateway may have failed. */
    void applyAdoptedEvent(UnconfirmedEvent event) {
        objects.stream().filter(object -> object.hasEvent(event)).forEach(MonitoredObject::applyAdoptedEvent);
    }

    /** Returns a test for whether a poll of {@code pointId} has started since this call. */
    BooleanSupplier watchPolls(String pointId) {
        MonitoredObject object =
                requireNonNull(pointsById.get(pointId)).objects().getFirst();
        int pollCount = object.getPollCount();
        return () -> object.getPollCount() != pollCount;
    }

    boolean isFresh(long stationClockMs) {
        return stationClockMs - lastPollStationClockMs <= StationLink.MAX_AGE_MS;
    }

    /** Replaces the listener that gets each new raw value of {@code pointId} before the stream does. */
    void setValueListener(String pointId, IntConsumer listener) {
        valueListenersByPoint.put(pointId, listener);
    }

    void publishPoint(int index) {
        Point point = points.get(index);
        IntConsumer listener = valueListenersByPoint.get(point.addresses().point());
        if (listener != null) {
            listener.accept(point.getRawValue());
        }
        stream.appendUpdate(index, point.getRawValue());
    }

    /**
     * Records an event, and returns true if it may be older than the first reply of the stream. After a connection or
     * an overflow, that reply can overtake any number of queued events, of which the first ones arrive before it.
     */
    boolean recordEvent(long nowNs) {
        if (!hasWatermark()) {
            lastEarlyEventNs = nowNs;
        }
        return lastEarlyEventNs != null && nowNs - lastEarlyEventNs < MAX_INITIAL_BACKLOG_NS;
    }

    /** Reports that a switch is leaving the unconfirmed {@code rawValue}, unless only one contact of a pair has shown it. */
    void publishPassedValue(int index, int rawValue, boolean isInBacklog) {
        if (points.get(index).objects().stream().allMatch(object -> object.getLatestRawValue() == rawValue)) {
            stream.appendPassedValue(index, rawValue, isInBacklog);
        }
    }

    /** Records a complete poll. The station is as fresh as the oldest poll of its common addresses. */
    void advanceWatermark(int commonAddress, long sendTimeNs, LongUnaryOperator toStationClockMs) {
        pollTimesNsByCommonAddress.put(commonAddress, sendTimeNs);
        lastPollStationClockMs = toStationClockMs.applyAsLong(sendTimeNs);
        RecentCommands recentCommands = monitor.getRecentCommands();
        recentCommands.applyPoll(sendTimeNs, command -> showsEndOfCommand(command, commonAddress));
        stream.setInheritedPendingDevices(
                recentCommands.listDevicesBefore(stream.getHeader().incarnation()));
        if (hasWatermark()) {
            long freshAtNs = Collections.min(pollTimesNsByCommonAddress.values());
            stream.advanceWatermark(freshAtNs, toStationClockMs.applyAsLong(freshAtNs));
        }
        if (idleDetector.wasIdleAt(sendTimeNs)) {
            objects.forEach(object -> object.recordEmptyQueue(sendTimeNs));
            if (lastEarlyEventNs != null && sendTimeNs - lastEarlyEventNs >= MIN_INITIAL_BACKLOG_NS) {
                lastEarlyEventNs = null;
            }
        }
        monitor.recordAnsweredRequest(sendTimeNs);
        monitor.publishEvents();
        pointProblem = null;
        for (int index = 0; index < objects.size() && pointProblem == null; index++) {
            pointProblem = objects.get(index).describeProblem();
        }
    }

    private boolean showsEndOfCommand(FieldCommand command, int commonAddress) {
        PointAddress point = findAddresses(command.device());
        return point == null
                || (point.commonAddress() == commonAddress
                        && !CommandEndDetector.canOutlastTarget(command, point)
                        && getRawValue(command.device()) == ValueDecoder.toPosition(command.action() == Action.CLOSE));
    }

    boolean hasWatermark() {
        return pollTimesNsByCommonAddress.size() == commonAddressCount;
    }

    /** Makes the station unknown until it has been polled again. The skipped sequence number marks the lost events. */
    void discardReadings() {
        objects.forEach(MonitoredObject::resetValue);
        pollTimesNsByCommonAddress.clear();
        ChangeStream previous = stream;
        stream = streamFactory.apply(previous.getSequence() + 1, createImage());
        monitor.recordStreamStart(stream);
        stream.inheritCommands(previous);
    }

    private PointImage createImage() {
        return new PointImage(points.stream()
                .map(point -> new PointImage.Declaration(
                        point.addresses().point(), point.addresses().type().isSensor(), point.getRawValue()))
                .toList());
    }
}
