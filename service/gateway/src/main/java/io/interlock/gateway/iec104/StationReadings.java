package io.interlock.gateway.iec104;

import static io.interlock.protocol.station.SwitchState.SWITCH_STATE_INTERMEDIATE_VALUE;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.interlock.core.api.StationLink;
import io.interlock.core.api.telemetry.FieldCommand;
import io.interlock.core.model.Action;
import io.interlock.gateway.driver.StationProfile;
import io.interlock.gateway.stream.ChangeStream;
import io.interlock.gateway.stream.PointImage;
import io.interlock.gateway.stream.RawValue;
import io.interlock.iec104.pointlist.PointList;
import io.interlock.iec104.pointlist.PointList.PointAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;
import java.util.function.LongUnaryOperator;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The readings of one station on one connection, and the stream that reports them. */
final class StationReadings {
    private static final long MIN_INITIAL_BACKLOG_NS = SECONDS.toNanos(2);

    /** Ends the backlog of a station that is never idle. */
    private static final long MAX_INITIAL_BACKLOG_NS = SECONDS.toNanos(60);

    private final StationMonitor monitor;
    private final StationProfile profile;
    private final IdleDetector idleDetector;
    private final BiFunction<Long, PointImage, ChangeStream> streamFactory;
    private final List<Point> points = new ArrayList<>();
    private final Map<String, Point> pointsById = new HashMap<>();
    private final List<MonitoredObject> objects = new ArrayList<>();
    private final Map<String, IntConsumer> valueListenersByPoint = new HashMap<>();

    /** The raw values that {@link #getReportedValue} replaces. Such a position is reported when the switch leaves it. */
    private final Map<Integer, Integer> withheldValuesByIndex = new HashMap<>();

    private final List<Integer> commonAddresses;
    private StationWatermark watermark;
    private ChangeStream stream;
    private long lastPollStationClockMs;
    private @Nullable String pointProblem;

    /** By common address, when the last event arrived that preceded the first poll, until the station is idle. */
    private final Map<Integer, Long> earlyEventTimesNs = new HashMap<>();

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
        profile = monitor.getStation().settings().getProfile();
        this.idleDetector = idleDetector;
        this.streamFactory = streamFactory;
        commonAddresses = monitor.getStation().listPolledCommonAddresses();
        watermark = createWatermark();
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

    StationProfile getProfile() {
        return profile;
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
        return getReportedValue(requireNonNull(pointsById.get(pointId)));
    }

    /** Returns the raw value of {@code point}, but no known one unless the watermark covers its common address. */
    private int getReportedValue(Point point) {
        int rawValue = point.getRawValue();
        boolean isSensor = point.addresses().type().isSensor();
        boolean isUnknown =
                rawValue == RawValue.UNCONFIRMED || (!isSensor && rawValue == SWITCH_STATE_INTERMEDIATE_VALUE);
        return isUnknown || !watermark.isExcluded(point.addresses().commonAddress())
                ? rawValue
                : RawValue.getBadQuality(isSensor);
    }

    /** Returns true if each contact of {@code pointId} last showed {@code rawValue}, even in an unconfirmed event. */
    boolean hasLatestValue(String pointId, int rawValue) {
        return requireNonNull(pointsById.get(pointId)).objects().stream()
                .allMatch(contact -> contact.getLatestRawValue() == rawValue);
    }

    /** Returns true if {@link MonitoredObject#hasCurrentEvent} holds for each contact of {@code pointId}. */
    boolean hasCurrentEvent(String pointId, int rawValue) {
        return requireNonNull(pointsById.get(pointId)).objects().stream()
                .allMatch(contact -> contact.hasCurrentEvent(rawValue));
    }

    /** Returns a test for whether switch {@code pointId} has reported the position, however briefly, since this call. */
    BooleanSupplier watchPosition(String pointId, boolean isClosed) {
        return watchEachContact(pointId, contact -> contact.getReportCount(isClosed));
    }

    /** Returns a test for whether {@code counter} has advanced for each contact of {@code pointId} since this call. */
    BooleanSupplier watchEachContact(String pointId, ToIntFunction<MonitoredObject> counter) {
        List<MonitoredObject> contacts = requireNonNull(pointsById.get(pointId)).objects();
        int[] counts = contacts.stream().mapToInt(counter).toArray();
        return () -> IntStream.range(0, counts.length)
                .allMatch(index -> counter.applyAsInt(contacts.get(index)) != counts[index]);
    }

    /** Returns a test for whether {@code counter} has advanced for some contact of {@code pointId} since this call. */
    BooleanSupplier watchAnyContact(String pointId, ToIntFunction<MonitoredObject> counter) {
        List<MonitoredObject> contacts = requireNonNull(pointsById.get(pointId)).objects();
        int count = contacts.stream().mapToInt(counter).sum();
        return () -> contacts.stream().mapToInt(counter).sum() != count;
    }

    /** Makes the object of {@code event} unknown now instead of at the next poll, because the other gateway may have failed. */
    void applyAdoptedEvent(UnconfirmedEvent event, long nowNs) {
        objects.stream().filter(object -> object.hasEvent(event)).forEach(object -> object.applyAdoptedEvent(nowNs));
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
        int rawValue = point.getRawValue();
        int reportedValue = getReportedValue(point);
        Integer withheldValue = reportedValue == rawValue
                ? withheldValuesByIndex.remove(index)
                : withheldValuesByIndex.put(index, rawValue);
        if (withheldValue != null && withheldValue != rawValue) {
            stream.appendPassedValue(index, withheldValue, false);
        }
        IntConsumer listener = valueListenersByPoint.get(point.addresses().point());
        if (listener != null) {
            listener.accept(reportedValue);
        }
        stream.appendUpdate(index, reportedValue);
    }

    /**
     * Records an event, and returns true if it may be older than the first reply of the stream. After a connection or
     * an overflow, that reply can overtake any number of queued events, of which the first ones arrive before it.
     */
    boolean recordEvent(int commonAddress, long nowNs) {
        if (!hasWatermark()) {
            commonAddresses.forEach(address -> earlyEventTimesNs.put(address, nowNs));
        } else if (watermark.isExcluded(commonAddress)) {
            earlyEventTimesNs.put(commonAddress, nowNs);
        }
        Long lastEarlyEventNs = earlyEventTimesNs.get(commonAddress);
        return lastEarlyEventNs != null && nowNs - lastEarlyEventNs < MAX_INITIAL_BACKLOG_NS;
    }

    boolean hasBacklog(int commonAddress) {
        return earlyEventTimesNs.containsKey(commonAddress);
    }

    /** Records that the next event of a switch occurred after {@code earliestNs}, which ends an older backlog. */
    void recordEventTime(int commonAddress, long earliestNs) {
        earlyEventTimesNs.computeIfPresent(
                commonAddress, (address, earlyNs) -> earliestNs - earlyNs >= 0 ? null : earlyNs);
    }

    /** Reports that a switch is leaving the unconfirmed {@code rawValue}, unless only one contact of a pair has shown it. */
    void publishPassedValue(int index, int rawValue, boolean isInBacklog) {
        if (points.get(index).objects().stream().allMatch(object -> object.getLatestRawValue() == rawValue)) {
            stream.appendPassedValue(index, rawValue, isInBacklog);
        }
    }

    /** Records a complete poll. */
    void advanceWatermark(int commonAddress, long sendTimeNs, LongUnaryOperator toStationClockMs) {
        watermark.recordPoll(commonAddress, sendTimeNs);
        lastPollStationClockMs = toStationClockMs.applyAsLong(sendTimeNs);
        RecentCommands recentCommands = monitor.getRecentCommands();
        recentCommands.applyPoll(sendTimeNs, command -> showsEndOfCommand(command, commonAddress));
        stream.setInheritedPendingDevices(listInheritedPendingDevices(recentCommands, sendTimeNs));
        Long freshAtNs = watermark.getTimeNs();
        if (freshAtNs != null) {
            stream.advanceWatermark(freshAtNs, toStationClockMs.applyAsLong(freshAtNs));
        }
        if (idleDetector.wasIdleAt(sendTimeNs)) {
            objects.forEach(object -> object.recordEmptyQueue(sendTimeNs));
            earlyEventTimesNs.values().removeIf(eventTimeNs -> sendTimeNs - eventTimeNs >= MIN_INITIAL_BACKLOG_NS);
        }
        monitor.recordAnsweredRequest(sendTimeNs);
        monitor.publishEvents();
        monitor.recordExcludedPoints(listExcludedPoints());
        pointProblem = null;
        for (int index = 0; index < objects.size() && pointProblem == null; index++) {
            pointProblem = objects.get(index).describeProblem();
        }
    }

    private List<String> listInheritedPendingDevices(RecentCommands recentCommands, long sendTimeNs) {
        List<String> devices =
                recentCommands.listDevicesBefore(stream.getHeader().incarnation());
        if (!recentCommands.mayHaveUnknownCommand(/* synchronize= */ true, sendTimeNs)
                || getSettings().isShadow()) {
            return devices;
        }
        boolean mayAnyDriveRun = recentCommands.mayHaveUnknownCommand(/* synchronize= */ false, sendTimeNs);
        Stream<String> commandableDevices = points.stream()
                .filter(point -> mayAnyDriveRun
                        ? !point.addresses().listCommandAddresses().isEmpty()
                        : point.addresses().synchronizeAddress() != PointList.NO_ADDRESS
                                && point.getRawValue() != ValueDecoder.toPosition(true))
                .map(point -> point.addresses().point());
        return Stream.concat(devices.stream(), commandableDevices).distinct().toList();
    }

    private List<String> listExcludedPoints() {
        return commonAddresses.stream()
                .filter(watermark::isExcluded)
                .flatMapToInt(this::findPointIndexes)
                .filter(stream::isInCatalog)
                .mapToObj(index -> points.get(index).addresses().point())
                .toList();
    }

    private boolean showsEndOfCommand(FieldCommand command, int commonAddress) {
        PointAddress point = findAddresses(command.device());
        return point == null
                || (point.commonAddress() == commonAddress
                        && !CommandEndDetector.canOutlastTarget(command, point)
                        && getRawValue(command.device()) == ValueDecoder.toPosition(command.action() == Action.CLOSE));
    }

    boolean hasWatermark() {
        return watermark.getTimeNs() != null;
    }

    /** Makes the station unknown until it has been polled again. The skipped sequence number marks the lost events. */
    void discardReadings() {
        objects.forEach(MonitoredObject::resetValue);
        watermark = createWatermark();
        ChangeStream previous = stream;
        stream = streamFactory.apply(previous.getSequence() + 1, createImage());
        monitor.recordStreamStart(stream);
        stream.inheritCommands(previous);
    }

    private StationWatermark createWatermark() {
        return new StationWatermark(
                commonAddresses,
                this::hasCatalogPoint,
                address -> findPointIndexes(address).forEach(this::publishPoint));
    }

    private boolean hasCatalogPoint(int commonAddress) {
        return findPointIndexes(commonAddress).anyMatch(stream::isInCatalog);
    }

    private IntStream findPointIndexes(int commonAddress) {
        return IntStream.range(0, points.size())
                .filter(index -> points.get(index).addresses().commonAddress() == commonAddress);
    }

    private PointImage createImage() {
        return new PointImage(points.stream()
                .map(point -> new PointImage.Declaration(
                        point.addresses().point(), point.addresses().type().isSensor(), point.getRawValue()))
                .toList());
    }
}
