package io.interlock.gateway.owner;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.interlock.core.api.StationLink;
import io.interlock.core.api.telemetry.CommandStatus;
import io.interlock.core.api.telemetry.FieldCommand;
import io.interlock.core.api.telemetry.PointValue;
import io.interlock.core.api.telemetry.StreamRecord;
import io.interlock.core.model.Position;
import io.interlock.gateway.command.CommandTracker;
import io.interlock.gateway.command.CommandedStation;
import io.interlock.gateway.command.ReportCounts;
import io.interlock.gateway.driver.CommandChannel;
import io.interlock.gateway.driver.DriverContext;
import io.interlock.gateway.driver.ObjectListener;
import io.interlock.gateway.driver.PointLayout;
import io.interlock.gateway.driver.ProblemReporter;
import io.interlock.gateway.driver.StationListener;
import io.interlock.gateway.driver.StationProfile;
import io.interlock.gateway.stream.ClusterView;
import io.interlock.gateway.stream.CommonAddressAlarm;
import io.interlock.gateway.stream.GatewayAlarms;
import io.interlock.gateway.stream.PointImage;
import io.interlock.gateway.stream.RawValue;
import io.interlock.gateway.stream.StationWatermark;
import io.interlock.protocol.gateway.ReplicaToGateway.StationPoints;
import io.interlock.transport.EventLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Turns the data of one station on one connection into the records of a stream. After each gap the station is in
 * <em>quarantine</em>: it has no readings until a poll that was sent at least {@code maxCacheAgeMs} after the gap and the fence.
 */
final class ReadingInterpreter implements StationListener, CommandedStation {
    private final PointLayout layout;
    private final RecordStream stream;
    private final CommandTracker commands;
    private final DriverContext context;
    private final EventLoop loop;
    private final ProblemReporter problems;
    private final long fenceNs;
    private final List<Point> points = new ArrayList<>();
    private final Map<String, Point> pointsById = new HashMap<>();
    private final PointImage image;
    private final SwitchEventReporter events;
    private final CommonAddressAlarm exclusionAlarm;
    private final Map<String, String> pendingDevicesByPermit = new LinkedHashMap<>();
    private StationWatermark watermark;
    private @Nullable StationPoints catalogEntry;
    private long quarantineEndNs;
    private long lastPollStationClockMs;
    private boolean hasReadings;
    private List<String> reportedPendingDevices = List.of();
    private List<String> alarmPoints = List.of();

    /** A switch or sensor. */
    private final class Point implements ContactInterpreter.Owner {
        final int index;
        final PointLayout.Point definition;
        final List<ContactInterpreter> contacts;

        @Nullable
        ValueListener listener;

        Point(int index, PointLayout.Point definition) {
            this.index = index;
            this.definition = definition;
            contacts = Stream.generate(() -> new ContactInterpreter(
                            this, definition.isSensor(), layout.profile().getMaxCacheAgeNs()))
                    .limit(definition.contactCount())
                    .toList();
        }

        int combineContacts(ToIntFunction<ContactInterpreter> getter) {
            int value = getter.applyAsInt(contacts.getFirst());
            return contacts.size() == 1
                    ? value
                    : RawValue.combineContacts(value, getter.applyAsInt(contacts.getLast()));
        }

        @Override
        public PointValue classifyValue(int rawValue) {
            return image.classifyValue(index, rawValue);
        }

        @Override
        public void onValueChange() {
            int value = combineContacts(ContactInterpreter::getRawValue);
            if (watermark.isExcluded(definition.pollGroup())) {
                value = RawValue.withholdValue(definition.isSensor(), value);
            }
            boolean isChange = image.setRawValue(index, value);
            if (hasReadings && listener != null) {
                listener.onValue(value);
            }
            if (hasReadings && isChange) {
                PointValue classified = classifyValue(value);
                if (classified.findPosition() != null) {
                    events.releaseEvent(definition.id());
                }
                stream.appendRecord(new StreamRecord.ChangedReading(definition.id(), classified));
            }
        }

        @Override
        public void onEvent(ObjectListener.@Nullable EventTime time, long nowNs) {
            Position position = classifyValue(combineContacts(ContactInterpreter::getLatestRawValue))
                    .findPosition();
            if (position != null && image.isInCatalog(index)) {
                events.reportEvent(definition.id(), position, time, nowNs);
            }
        }

        @Override
        public void onContradictionChange(ContactInterpreter contact, @Nullable PointValue value) {
            stream.appendRecord(new StreamRecord.Contradiction(definition.id(), contacts.indexOf(contact), value));
        }
    }

    ReadingInterpreter(
            PointLayout layout,
            RecordStream stream,
            CommandTracker commands,
            DriverContext context,
            EventLoop loop,
            ProblemReporter problems,
            long fenceNs) {
        this.layout = layout;
        this.stream = stream;
        this.commands = commands;
        this.context = context;
        this.loop = loop;
        this.problems = problems;
        this.fenceNs = fenceNs;
        image = new PointImage(layout.points().stream()
                .map(point -> new PointImage.Declaration(
                        point.id(), point.isSensor(), RawValue.getBadQuality(point.isSensor())))
                .toList());
        for (PointLayout.Point definition : layout.points()) {
            points.add(new Point(points.size(), definition));
            pointsById.put(definition.id(), points.getLast());
        }
        events = new SwitchEventReporter(stream, this::notifyPassedPosition);
        exclusionAlarm = new CommonAddressAlarm(layout.station(), context.alarms());
        watermark = createWatermark();
        applyCatalog(context.cluster().get());
    }

    /** {@code retainedEvents} is null after a gap. Otherwise they are those of the previous owner, and replace the quarantine. */
    void startStream(
            List<StreamRecord.Contradiction> contradictions,
            @Nullable List<StreamRecord.RetainedEvent> retainedEvents) {
        long nowNs = loop.getMonotonicTimeNs();
        startQuarantine(retainedEvents == null ? layout.profile().getMaxCacheAgeNs() : 0);
        for (StreamRecord.Contradiction contradiction : contradictions) {
            findContact(contradiction.point(), contradiction.contactIndex())
                    .ifPresent(contact -> contact.inheritContradiction(contradiction.value(), nowNs));
        }
        for (StreamRecord.RetainedEvent event :
                requireNonNullElse(retainedEvents, List.<StreamRecord.RetainedEvent>of())) {
            findContact(event.point(), event.contactIndex())
                    .ifPresent(contact -> contact.retainEvent(event.rawValue(), nowNs));
        }
    }

    boolean holdsEvent(long nowNs) {
        return events.holdsEvent(nowNs);
    }

    boolean isEnded() {
        return stream.isEnded();
    }

    /** Returns true if the station is not in quarantine, and has answered polls that were sent at {@code timeNs} or later. */
    boolean hasReadingsSince(long timeNs) {
        Long freshAtNs = watermark.getTimeNs();
        return hasReadings && freshAtNs != null && freshAtNs - timeNs >= 0;
    }

    void handOver(String successor, long connectionEpoch) {
        List<StreamRecord.RetainedEvent> retainedEvents = new ArrayList<>();
        for (Point point : points) {
            for (int index = 0; index < point.contacts.size(); index++) {
                Integer value = point.contacts.get(index).getRetainedValue();
                if (value != null && image.isInCatalog(point.index)) {
                    retainedEvents.add(new StreamRecord.RetainedEvent(point.definition.id(), index, value));
                }
            }
        }
        endStream(new StreamRecord.Handover(successor, connectionEpoch, retainedEvents));
    }

    @Override
    public ObjectListener getObjectListener(int pointIndex, int contactIndex) {
        return points.get(pointIndex).contacts.get(contactIndex);
    }

    @Override
    public void onPollEnd(int pollGroup, long sendTimeNs, boolean wasQueueEmpty) {
        long nowNs = loop.getMonotonicTimeNs();
        watermark.recordPoll(pollGroup, sendTimeNs);
        lastPollStationClockMs = stream.getConnection().toStationClockMs(sendTimeNs);
        if (wasQueueEmpty) {
            events.endBacklog(nowNs);
            streamContacts().forEach(ContactInterpreter::recordEmptyQueue);
        }
        Long freshAtNs = watermark.getTimeNs();
        if (freshAtNs != null) {
            boolean isOutdated = !hasReadings
                    || !Objects.equals(
                            catalogEntry, context.cluster().get().stations().get(layout.station()))
                    || !pendingDevicesByPermit.values().containsAll(reportedPendingDevices);
            hasReadings |= freshAtNs - quarantineEndNs >= 0;
            if (isOutdated) {
                requestSnapshot();
            }
            stream.setMark(freshAtNs, hasReadings);
        }
        if (!stream.isEnded()) {
            updateAlarms(nowNs);
        }
    }

    @Override
    public void onEventLoss(LossCause cause) {
        stream.appendRecord(new StreamRecord.Gap());
        startQuarantine(layout.profile().getMaxCacheAgeNs());
        watermark = createWatermark();
        streamContacts().forEach(contact -> {
            if (cause == LossCause.OVERFLOW) {
                contact.discardEvent(loop.getMonotonicTimeNs());
            }
            contact.resetValue();
        });
    }

    @Override
    public void onCommand(FieldCommand command, long operatingTimeMs, CommandChannel channel) {
        stream.appendDurably(
                new StreamRecord.CommandAccepted(command.permitId(), command.device()),
                () -> commands.submitCommand(command, operatingTimeMs, channel, this));
    }

    @Override
    public boolean hasWatermark() {
        return hasReadings;
    }

    @Override
    public void onRemoval() {
        endStream(new StreamRecord.Ended());
    }

    @Override
    public StationProfile getProfile() {
        return layout.profile();
    }

    @Override
    public int getRawValue(String device) {
        return hasReadings ? image.getRawValue(getPoint(device).index) : RawValue.UNCONFIRMED;
    }

    @Override
    public boolean hasLatestValue(String device, int rawValue) {
        return getPoint(device).contacts.stream().allMatch(contact -> contact.getLatestRawValue() == rawValue);
    }

    @Override
    public boolean hasCurrentEvent(String device, int rawValue) {
        return getPoint(device).contacts.stream().allMatch(contact -> contact.hasCurrentEvent(rawValue));
    }

    @Override
    public List<ReportCounts> listReportCounts(String device) {
        return getPoint(device).contacts.stream()
                .map(ContactInterpreter::getReportCounts)
                .toList();
    }

    @Override
    public boolean isFresh(long stationClockMs) {
        return hasReadings && stationClockMs - lastPollStationClockMs <= StationLink.MAX_AGE_MS;
    }

    @Override
    public void setValueListener(String device, ValueListener listener) {
        events.awaitExplanation(device);
        getPoint(device).listener = listener;
    }

    @Override
    public void reportStatus(
            FieldCommand command, CommandStatus status, String detail, boolean isPending, boolean explainsMovement) {
        pendingDevicesByPermit.compute(command.permitId(), (permitId, device) -> isPending ? command.device() : null);
        stream.appendRecord(
                new StreamRecord.CommandResult(command.permitId(), status, detail, isPending, explainsMovement));
        if (explainsMovement || !isPending) {
            events.endWait(command.device());
        }
    }

    @Override
    public void requestSnapshot() {
        ClusterView cluster = context.cluster().get();
        applyCatalog(cluster);
        if (hasReadings) {
            reportedPendingDevices =
                    pendingDevicesByPermit.values().stream().distinct().sorted().toList();
            stream.appendRecord(new StreamRecord.FullReadings(
                    cluster.catalogId(), image.getReadings(Map.of()), reportedPendingDevices));
        }
    }

    private void applyCatalog(ClusterView cluster) {
        StationPoints entry = cluster.stations().get(layout.station());
        if (entry != null && !entry.equals(catalogEntry)) {
            catalogEntry = entry;
            image.applyCatalog(entry);
        }
    }

    /** Call it after the record of the gap, because its mark would make the earlier readings fresh. */
    private void startQuarantine(long cacheAgeNs) {
        long gapNs = loop.getMonotonicTimeNs();
        quarantineEndNs = gapNs + Math.max(0, fenceNs - gapNs) + cacheAgeNs;
        hasReadings = false;
        events.startBacklog(gapNs);
        stream.setMark(gapNs, false);
        long durationMs = TimeUnit.NANOSECONDS.toMillis(quarantineEndNs - gapNs);
        if (durationMs > 0) {
            problems.setProblem("events may have been missed, so no reply counts for " + Math.ceilDiv(durationMs, 1_000)
                    + " s; a lower maxCacheAgeMs"
                    + (fenceNs - gapNs > 0 ? ", or an eventQueue other than 'shared'," : "")
                    + " would shorten that, if the station has it");
        }
    }

    private void endStream(StreamRecord.Content lastRecord) {
        if (!stream.isEnded()) {
            events.startBacklog(loop.getMonotonicTimeNs());
            stream.endStream(lastRecord);
            exclusionAlarm.updateCondition(List.of(), loop.getMonotonicTimeNs());
            setAlarmPoints(List.of());
        }
    }

    private Optional<ContactInterpreter> findContact(String pointId, int contactIndex) {
        return Optional.ofNullable(pointsById.get(pointId))
                .filter(point -> contactIndex >= 0 && contactIndex < point.contacts.size())
                .map(point -> point.contacts.get(contactIndex));
    }

    private void notifyPassedPosition(String device, Position position) {
        ValueListener listener = getPoint(device).listener;
        if (listener != null) {
            listener.onReportedEvent(RawValue.toPosition(position == Position.CLOSED));
        }
    }

    private void updateAlarms(long nowNs) {
        exclusionAlarm.updateCondition(listPoints(point -> watermark.isExcluded(point.definition.pollGroup())), nowNs);
        setAlarmPoints(listPoints(point -> point.contacts.stream().anyMatch(contact -> isAlarmDue(contact, nowNs))));
    }

    private void setAlarmPoints(List<String> newPoints) {
        if (!newPoints.equals(alarmPoints)) {
            alarmPoints = newPoints;
            context.alarms()
                    .setContradictedPoints(
                            layout.station(),
                            newPoints,
                            () -> stream.getConnection().executeIfOpen(() -> discardClearedEvents(newPoints)));
        }
    }

    private void discardClearedEvents(List<String> clearedPoints) {
        long nowNs = loop.getMonotonicTimeNs();
        alarmPoints = List.of();
        clearedPoints.stream()
                .flatMap(point -> getPoint(point).contacts.stream())
                .filter(contact -> isAlarmDue(contact, nowNs))
                .forEach(contact -> contact.discardEvent(nowNs));
    }

    private static boolean isAlarmDue(ContactInterpreter contact, long nowNs) {
        return contact.getContradictionDurationNs(nowNs) >= GatewayAlarms.CONTRADICTION_DELAY_NS;
    }

    private List<String> listPoints(Predicate<Point> condition) {
        return points.stream()
                .filter(point -> image.isInCatalog(point.index) && condition.test(point))
                .map(point -> point.definition.id())
                .toList();
    }

    private StationWatermark createWatermark() {
        return new StationWatermark(
                layout.listPollGroups(),
                pollGroup -> !listPoints(point -> point.definition.pollGroup() == pollGroup)
                        .isEmpty(),
                pollGroup -> points.stream()
                        .filter(point -> point.definition.pollGroup() == pollGroup)
                        .forEach(Point::onValueChange));
    }

    private Stream<ContactInterpreter> streamContacts() {
        return points.stream().flatMap(point -> point.contacts.stream());
    }

    private Point getPoint(String id) {
        return requireNonNull(pointsById.get(id));
    }
}
