package io.interlock.gateway.eventexchange;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.interlock.core.api.StationLink;
import io.interlock.core.api.telemetry.CommandStatus;
import io.interlock.core.api.telemetry.FieldCommand;
import io.interlock.core.api.telemetry.StationReport.CommandReport;
import io.interlock.core.model.Action;
import io.interlock.gateway.command.CommandEndDetector;
import io.interlock.gateway.command.CommandTracker;
import io.interlock.gateway.command.CommandedStation;
import io.interlock.gateway.command.ReportCounts;
import io.interlock.gateway.driver.CommandChannel;
import io.interlock.gateway.driver.ObjectListener;
import io.interlock.gateway.driver.PointLayout;
import io.interlock.gateway.driver.StationConnection;
import io.interlock.gateway.driver.StationListener;
import io.interlock.gateway.driver.StationProfile;
import io.interlock.gateway.iec104.Iec104Station;
import io.interlock.gateway.stream.ChangeStream;
import io.interlock.gateway.stream.PointImage;
import io.interlock.gateway.stream.RawValue;
import io.interlock.gateway.stream.StationWatermark;
import io.interlock.iec104.pointlist.PointList;
import io.interlock.iec104.pointlist.PointList.PointAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The readings of one station on one connection, and the stream that reports them. */
final class StationReadings implements StationListener, CommandedStation {
    private static final long MIN_INITIAL_BACKLOG_NS = SECONDS.toNanos(2);

    /** Ends the backlog of a station that is never idle. */
    private static final long MAX_INITIAL_BACKLOG_NS = SECONDS.toNanos(60);

    private final StationMonitor monitor;
    private final StationProfile profile;
    private final StationConnection connection;
    private final CommandTracker commands;
    private final ChangeStream.Header header;
    private final List<Point> points = new ArrayList<>();
    private final Map<String, Point> pointsById = new HashMap<>();
    private final List<MonitoredObject> objects = new ArrayList<>();
    private final Map<String, ValueListener> valueListenersByPoint = new HashMap<>();

    /** The raw values that {@link #getReportedValue} replaces. Such a position is reported when the switch leaves it. */
    private final Map<Integer, Integer> withheldValuesByIndex = new HashMap<>();

    private final List<Integer> commonAddresses;
    private StationWatermark watermark;
    private ChangeStream stream;
    private long lastPollStationClockMs;

    /** By common address, when the last event arrived that preceded the first poll, until the station is idle. */
    private final Map<Integer, Long> earlyEventTimesNs = new HashMap<>();

    /** A switch or sensor with its object; or, for a pair, the closed and the open contact. */
    private record Point(PointAddress addresses, List<MonitoredObject> objects) {
        int getRawValue() {
            int value = objects.getFirst().getRawValue();
            return objects.size() == 1
                    ? value
                    : RawValue.combineContacts(value, objects.getLast().getRawValue());
        }
    }

    StationReadings(StationMonitor monitor, StationConnection connection, CommandTracker commands) {
        this.monitor = monitor;
        this.connection = connection;
        this.commands = commands;
        PointLayout layout = monitor.getStation().createLayout();
        profile = layout.profile();
        header = new ChangeStream.Header(
                layout.station(), connection.getEpoch(), connection.getIncarnation(), true, layout.maxCommandDelayMs());
        commonAddresses = layout.listPollGroups();
        watermark = createWatermark();
        for (PointAddress row : monitor.getStation().points()) {
            if (row.type().isInModel()) {
                Point point = new Point(
                        row,
                        row.listMonitoredAddresses().stream()
                                .map(address -> new MonitoredObject(
                                        this, row, points.size(), monitor.getEvent(row.point(), address)))
                                .toList());
                points.add(point);
                pointsById.put(row.point(), point);
                objects.addAll(point.objects());
            }
        }
        stream = startStream();
        monitor.recordStreamStart(stream);
        monitor.recordTransferStart(this);
    }

    StationMonitor getMonitor() {
        return monitor;
    }

    Iec104Station getSettings() {
        return monitor.getStation().settings();
    }

    @Override
    public StationProfile getProfile() {
        return profile;
    }

    ChangeStream getStream() {
        return stream;
    }

    List<MonitoredObject> getObjects() {
        return objects;
    }

    @Override
    public ObjectListener getObjectListener(int pointIndex, int contactIndex) {
        return points.get(pointIndex).objects().get(contactIndex);
    }

    @Override
    public void onCommand(FieldCommand command, long operatingTimeMs, CommandChannel channel) {
        commands.submitCommand(command, operatingTimeMs, channel, this);
    }

    @Override
    public void onRemoval() {
        stream.endStream();
        monitor.recordTransferEnd();
    }

    @Override
    public void reportStatus(
            FieldCommand command, CommandStatus status, String detail, boolean isPending, boolean explainsMovement) {
        stream.appendCommandStatus(
                new CommandReport(
                        stream.getSequence() + 1, command.permitId(), status, detail, isPending, explainsMovement),
                command.device());
    }

    @Override
    public void requestSnapshot() {
        stream.requestSnapshot();
    }

    @Override
    public int getRawValue(String pointId) {
        return getReportedValue(requireNonNull(pointsById.get(pointId)));
    }

    /** Returns the raw value of {@code point}, but no known one unless the watermark covers its common address. */
    private int getReportedValue(Point point) {
        return watermark.isExcluded(point.addresses().commonAddress())
                ? RawValue.withholdValue(point.addresses().type().isSensor(), point.getRawValue())
                : point.getRawValue();
    }

    @Override
    public boolean hasLatestValue(String pointId, int rawValue) {
        return requireNonNull(pointsById.get(pointId)).objects().stream()
                .allMatch(contact -> contact.getLatestRawValue() == rawValue);
    }

    @Override
    public boolean hasCurrentEvent(String pointId, int rawValue) {
        return requireNonNull(pointsById.get(pointId)).objects().stream()
                .allMatch(contact -> contact.hasCurrentEvent(rawValue));
    }

    @Override
    public List<ReportCounts> listReportCounts(String pointId) {
        return requireNonNull(pointsById.get(pointId)).objects().stream()
                .map(MonitoredObject::getReportCounts)
                .toList();
    }

    /** Makes the object of {@code event} unknown now instead of at the next poll, because the other gateway may have failed. */
    void applyAdoptedEvent(UnconfirmedEvent event, long nowNs) {
        objects.stream().filter(object -> object.hasEvent(event)).forEach(object -> object.applyAdoptedEvent(nowNs));
    }

    @Override
    public boolean isFresh(long stationClockMs) {
        return stationClockMs - lastPollStationClockMs <= StationLink.MAX_AGE_MS;
    }

    @Override
    public void setValueListener(String pointId, ValueListener listener) {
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
        ValueListener listener = valueListenersByPoint.get(point.addresses().point());
        if (listener != null) {
            listener.onValue(reportedValue);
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

    @Override
    public void onPollEnd(int commonAddress, long sendTimeNs, boolean wasQueueEmpty) {
        watermark.recordPoll(commonAddress, sendTimeNs);
        lastPollStationClockMs = connection.toStationClockMs(sendTimeNs);
        RecentCommands recentCommands = monitor.getRecentCommands();
        recentCommands.applyPoll(sendTimeNs, command -> showsEndOfCommand(command, commonAddress));
        stream.setInheritedPendingDevices(listInheritedPendingDevices(recentCommands, sendTimeNs));
        Long freshAtNs = watermark.getTimeNs();
        if (freshAtNs != null) {
            stream.advanceWatermark(freshAtNs, connection.toStationClockMs(freshAtNs));
        }
        if (wasQueueEmpty) {
            objects.forEach(object -> object.recordEmptyQueue(sendTimeNs));
            earlyEventTimesNs.values().removeIf(eventTimeNs -> sendTimeNs - eventTimeNs >= MIN_INITIAL_BACKLOG_NS);
        }
        monitor.recordAnsweredRequest(sendTimeNs);
        monitor.publishEvents();
        monitor.recordExcludedPoints(listExcludedPoints());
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
                                && point.getRawValue() != RawValue.toPosition(true))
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
        Point point = pointsById.get(command.device());
        return point == null
                || (point.addresses().commonAddress() == commonAddress
                        && !CommandEndDetector.canOutlastTarget(
                                command,
                                point.addresses().type().showsTargetDuringTravel(command.action() == Action.CLOSE))
                        && getRawValue(command.device()) == RawValue.toPosition(command.action() == Action.CLOSE));
    }

    @Override
    public boolean hasWatermark() {
        return watermark.getTimeNs() != null;
    }

    /** Makes the station unknown until it has been polled again. The skipped sequence number marks the lost events. */
    @Override
    public void onEventLoss(LossCause cause) {
        if (cause == LossCause.OVERFLOW) {
            monitor.discardEvents();
        }
        objects.forEach(MonitoredObject::resetValue);
        watermark = createWatermark();
        ChangeStream previous = stream;
        stream = startStream();
        monitor.recordStreamStart(stream);
        stream.inheritCommands(previous);
    }

    /** The epoch outlasts a loss of events and a removal from the model, so the sequence numbers continue after a gap. */
    private ChangeStream startStream() {
        ChangeStream previous = connection.getSession().findStream(header.station());
        return connection
                .getSession()
                .startStream(header, previous == null ? 0 : previous.getSequence() + 1, createImage());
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
