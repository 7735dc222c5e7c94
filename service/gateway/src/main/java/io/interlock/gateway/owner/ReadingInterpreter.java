package io.interlock.gateway.owner;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toMap;

import io.interlock.core.api.StationLink;
import io.interlock.core.api.telemetry.CommandStatus;
import io.interlock.core.api.telemetry.FieldCommand;
import io.interlock.core.api.telemetry.PointValue;
import io.interlock.core.api.telemetry.StreamRecord;
import io.interlock.core.api.telemetry.StreamRecord.GapCause;
import io.interlock.core.model.Position;
import io.interlock.gateway.command.CommandTracker;
import io.interlock.gateway.command.CommandedStation;
import io.interlock.gateway.command.ReportCounts;
import io.interlock.gateway.driver.CommandChannel;
import io.interlock.gateway.driver.DriverContext;
import io.interlock.gateway.driver.ObjectListener;
import io.interlock.gateway.driver.PointLayout;
import io.interlock.gateway.driver.StationListener;
import io.interlock.gateway.stream.ClusterView;
import io.interlock.gateway.stream.CommonAddressAlarm;
import io.interlock.gateway.stream.GatewayAlarms;
import io.interlock.gateway.stream.PointImage;
import io.interlock.gateway.stream.RawValue;
import io.interlock.gateway.stream.StationWatermark;
import io.interlock.protocol.gateway.ReplicaToGateway;
import io.interlock.protocol.gateway.ReplicaToGateway.StationPoints;
import io.interlock.transport.EventLoop;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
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
    /** How long a driver needs after a gap to notice a backlog. */
    private static final long BACKLOG_DETECTION_NS = TimeUnit.MILLISECONDS.toNanos(400);

    private final PointLayout layout;
    private final RecordStream stream;
    private final CommandTracker commands;
    private final DriverContext context;
    private final EventLoop loop;
    private final long fenceNs;
    private final List<Point> points = new ArrayList<>();
    private final Map<String, Point> pointsById = new HashMap<>();
    private final PointImage image;
    private final SwitchEventReporter events;
    private final PowerInterpreter power;
    private final List<Integer> pollGroups;
    private final CommonAddressAlarm exclusionAlarm;
    private final Map<String, String> pendingDevicesByPermit = new LinkedHashMap<>();
    private StationWatermark watermark;
    private @Nullable StationPoints catalogEntry;
    private long quarantineEndNs;
    private long lastPollStationClockMs;
    private boolean hasReadings;
    private long earliestCurrentPollNs;
    private boolean hadBacklog;

    /** True while the replicas still use the readings of the previous owner. */
    private boolean isAfterHandover;

    private @Nullable Long eventsCompleteNs;
    private List<String> reportedPendingDevices = List.of();
    private List<String> alarmPoints = List.of();

    /** A switch or sensor. */
    private final class Point implements ContactInterpreter.Owner {
        final int index;
        final PointLayout.Point definition;
        final List<ContactInterpreter> contacts;

        @Nullable
        ValueListener listener;

        /** That of the last reported event, until a gap or a reading shows another. An event that repeats it is no change. */
        @Nullable
        Position eventPosition;

        /** What events have shown between a handover and the first readings. */
        final Set<PointValue> handoverValues = EnumSet.noneOf(PointValue.class);

        Point(int index, PointLayout.Point definition) {
            this.index = index;
            this.definition = definition;
            contacts = Stream.generate(() -> new ContactInterpreter(
                            this, definition.isSensor(), layout.profile().getMaxCacheAgeNs(), fenceNs))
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
        public boolean mayReportPosition(int rawValue) {
            return contacts.size() > 1
                    || eventPosition == null
                    || classifyValue(rawValue).findPosition() != eventPosition;
        }

        @Override
        public void onValueChange() {
            int value = combineContacts(ContactInterpreter::getRawValue);
            if (watermark.isExcluded(definition.pollGroup())) {
                // A late reply is no reading, but its position may be the only sign of a movement.
                reportPosition(
                        classifyValue(value).findPosition(),
                        ObjectListener.EventDetails.NONE,
                        loop.getMonotonicTimeNs());
                value = RawValue.withholdValue(definition.isSensor(), value);
            }
            boolean isChange = image.setRawValue(index, value);
            Position position = classifyValue(value).findPosition();
            if (position != null && position != eventPosition) {
                eventPosition = null;
            }
            if (hasReadings && listener != null) {
                listener.onValue(value);
            }
            if (hasReadings && isChange) {
                if (position != null) {
                    events.releaseEvent(definition.id());
                }
                stream.appendRecord(new StreamRecord.ChangedReading(definition.id(), classifyValue(value)));
            }
        }

        @Override
        public void onEvent(ObjectListener.EventDetails details, long nowNs) {
            PointValue value = classifyValue(combineContacts(ContactInterpreter::getLatestRawValue));
            if (isAfterHandover) {
                handoverValues.add(value);
            }
            reportPosition(value.findPosition(), details, nowNs);
        }

        @Override
        public void onRepeatedEvent(
                ContactInterpreter contact, int rawValue, ObjectListener.EventDetails details, long nowNs) {
            reportPosition(
                    classifyValue(combineContacts(
                                    other -> other.equals(contact) ? rawValue : other.getLatestRawValue()))
                            .findPosition(),
                    details,
                    nowNs);
        }

        private void reportPosition(@Nullable Position position, ObjectListener.EventDetails details, long nowNs) {
            if (position != null && position != eventPosition && image.isInCatalog(index)) {
                eventPosition = position;
                if (listener != null && position == Position.OPEN && details.earliestTimeNs() != null) {
                    listener.onQueuedOpening(stream.getConnection().toStationClockMs(details.earliestTimeNs()));
                }
                events.reportEvent(definition.id(), position, details, nowNs);
            }
        }

        @Override
        public void onContradictionChange(ContactInterpreter contact, @Nullable PointValue value) {
            stream.appendRecord(new StreamRecord.Contradiction(
                    definition.id(), contacts.indexOf(contact), value, contact.isEventInTravel()));
        }
    }

    ReadingInterpreter(
            PointLayout layout,
            RecordStream stream,
            CommandTracker commands,
            DriverContext context,
            EventLoop loop,
            long fenceNs) {
        this.layout = layout;
        this.stream = stream;
        this.commands = commands;
        this.context = context;
        this.loop = loop;
        this.fenceNs = fenceNs;
        image = layout.createImage();
        power = new PowerInterpreter(layout, context);
        pollGroups = layout.listPollGroups();
        for (PointLayout.Point definition : layout.points()) {
            points.add(new Point(points.size(), definition));
            pointsById.put(definition.id(), points.getLast());
        }
        events = new SwitchEventReporter(stream, this::notifyPassedPosition);
        exclusionAlarm = new CommonAddressAlarm(layout.station(), context.alarms());
        watermark = createWatermark();
        applyCatalog(context.cluster().get());
        events.startBacklog(loop.getMonotonicTimeNs());
    }

    /**
     * Call it for each grant of the connection, which may have been started without one.
     *
     * @param retainedEvents the latest events of the past {@code coveredNs}, by which the quarantine is shorter
     */
    void startStream(
            StreamRecord.Started started,
            List<StreamRecord.Contradiction> contradictions,
            List<StreamRecord.RetainedEvent> retainedEvents,
            long coveredNs) {
        stream.startStream(started);
        startQuarantine(GapCause.NEW_CONNECTION, Math.max(0, layout.profile().getMaxCacheAgeNs() - coveredNs));

        isAfterHandover = started.isContinuous();
        inheritContradictions(contradictions);
        retainEvents(retainedEvents);
    }

    /** {@code pointIds} may have changed and changed back since the previous owner's last report. */
    void markChangedPoints(List<String> pointIds) {
        pointIds.forEach(id -> getPoint(id).handoverValues.add(PointValue.UNCONFIRMED));
    }

    void retainEvents(List<StreamRecord.RetainedEvent> retainedEvents) {
        for (StreamRecord.RetainedEvent event : retainedEvents) {
            findContact(event.point(), event.contactIndex())
                    .ifPresent(contact -> contact.retainEvent(event.rawValue(), loop.getMonotonicTimeNs()));
        }
    }

    /** {@code events} have arrived after the previous owner's last report. */
    void endContradictions(List<StreamRecord.RetainedEvent> events) {
        events.forEach(event -> findContact(event.point(), event.contactIndex())
                .ifPresent(contact -> contact.endContradiction(event.rawValue(), loop.getMonotonicTimeNs())));
    }

    /** {@code contradictions} are all that the replicas have stored for the station. */
    void inheritContradictions(List<StreamRecord.Contradiction> contradictions) {
        Map<ContactInterpreter, StreamRecord.Contradiction> storedByContact = new HashMap<>();
        for (StreamRecord.Contradiction contradiction : contradictions) {
            findContact(contradiction.point(), contradiction.contactIndex())
                    .ifPresentOrElse(
                            contact -> storedByContact.put(contact, contradiction),
                            () -> removeContradiction(contradiction));
        }
        long nowNs = loop.getMonotonicTimeNs();
        streamContacts().forEach(contact -> contact.inheritContradiction(storedByContact.get(contact), nowNs));
    }

    /** The replicas do not know which switches have two contacts. */
    private void removeContradiction(StreamRecord.Contradiction contradiction) {
        stream.appendRecord(new StreamRecord.Contradiction(contradiction.point(), contradiction.contactIndex(), null));
    }

    boolean holdsEvent(long nowNs) {
        return events.holdsEvent(nowNs);
    }

    boolean isEnded() {
        return stream.isEnded();
    }

    /** Returns true if the station is not in quarantine, has no backlog, may be believed, and has answered polls that were sent at {@code timeNs} or later. */
    boolean hasReadingsSince(long timeNs) {
        Long freshAtNs = watermark.getTimeNs();
        return hasReadings
                && !hadBacklog
                && freshAtNs != null
                && freshAtNs - timeNs >= 0
                && streamContacts().noneMatch(ContactInterpreter::distrustsReplies);
    }

    void handOver(ReplicaToGateway.Successor successor) {
        List<StreamRecord.RetainedEvent> retainedEvents = new ArrayList<>();
        for (Point point : points) {
            for (int index = 0; index < point.contacts.size(); index++) {
                Integer value = point.contacts.get(index).getRetainedValue();
                if (value != null && image.isInCatalog(point.index)) {
                    retainedEvents.add(new StreamRecord.RetainedEvent(point.definition.id(), index, value));
                }
            }
        }
        endStream(new StreamRecord.Handover(
                successor.gateway(), successor.connectionEpoch(), successor.logTimeMs(), retainedEvents));
    }

    @Override
    public ObjectListener getObjectListener(int pointIndex, int contactIndex) {
        return pointIndex < points.size()
                ? points.get(pointIndex).contacts.get(contactIndex)
                : power.getObjectListener(pointIndex - points.size());
    }

    @Override
    public void onEventBacklog(long completeTimeNs) {
        eventsCompleteNs = completeTimeNs;
    }

    @Override
    public void onPollEnd(int pollGroup, long sendTimeNs, boolean wasQueueEmpty) {
        if (stream.isGranted() && !stream.isEnded()) {
            power.endPoll(pollGroup, sendTimeNs, eventsCompleteNs);
        }
        if (!pollGroups.contains(pollGroup)) {
            // The group has only power.
            eventsCompleteNs = null;
            return;
        }
        long nowNs = loop.getMonotonicTimeNs();
        watermark.recordPoll(pollGroup, sendTimeNs);
        lastPollStationClockMs = stream.getConnection().toStationClockMs(sendTimeNs);

        if (wasQueueEmpty) {
            // Until the fence, the station can still repeat the events of another connection.
            events.endBacklog(nowNs + Math.max(0, fenceNs - nowNs));
            streamContacts().forEach(ContactInterpreter::recordEmptyQueue);
        }
        Long freshAtNs = watermark.getTimeNs();
        if (freshAtNs != null) {
            boolean isOutdated = !hasReadings
                    || !Objects.equals(
                            catalogEntry, context.cluster().get().stations().get(layout.station()))
                    || !pendingDevicesByPermit.values().containsAll(reportedPendingDevices);
            hasReadings |= stream.isGranted() && freshAtNs - quarantineEndNs >= 0;
            if (isOutdated) {
                requestSnapshot();
            }
            stream.setMark(freshAtNs, hasReadings, eventsCompleteNs);
        }
        hadBacklog = eventsCompleteNs != null;
        eventsCompleteNs = null;
        if (!stream.isEnded()) {
            updateAlarms(nowNs);
        }
    }

    @Override
    public void onEventLoss(GapCause cause) {
        stream.appendRecord(new StreamRecord.Gap());
        startQuarantine(cause, layout.profile().getMaxCacheAgeNs());
        watermark = createWatermark();
        points.forEach(point -> point.eventPosition = null);
        streamContacts().forEach(contact -> {
            if (cause == GapCause.OVERFLOW) {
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
    public boolean hasOnlyCurrentEvents() {
        Long pollNs = watermark.getTimeNs();
        return !hadBacklog
                && pollNs != null
                && pollNs - earliestCurrentPollNs >= 0
                && loop.getMonotonicTimeNs() - pollNs <= TimeUnit.MILLISECONDS.toNanos(StationLink.MAX_AGE_MS);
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
            List<Point> changed = isAfterHandover
                    ? points.stream().filter(this::hasChangedInHandover).toList()
                    : List.of();
            isAfterHandover = false;
            stream.appendRecord(new StreamRecord.FullReadings(
                    cluster.catalogId(),
                    image.getReadings(changed.stream()
                            .collect(toMap(point -> point.definition.id(), point -> PointValue.UNCONFIRMED))),
                    reportedPendingDevices));
            changed.forEach(point -> stream.appendRecord(
                    new StreamRecord.ChangedReading(point.definition.id(), image.getValue(point.index))));
        }
    }

    /** The replicas compare the first readings with those of the previous owner, which shows no change and change back. Travel keeps its stricter rules. */
    private boolean hasChangedInHandover(Point point) {
        PointValue value = image.getValue(point.index);
        return value != PointValue.INTERMEDIATE
                && image.isInCatalog(point.index)
                && point.handoverValues.stream().anyMatch(other -> other != value);
    }

    private void applyCatalog(ClusterView cluster) {
        StationPoints entry = cluster.stations().get(layout.station());
        if (entry != null && !entry.equals(catalogEntry)) {
            catalogEntry = entry;
            image.applyCatalog(entry);
        }
    }

    /** Call it after the record of the gap, because its mark would make the earlier readings fresh. */
    private void startQuarantine(GapCause cause, long cacheAgeNs) {
        long gapNs = loop.getMonotonicTimeNs();
        quarantineEndNs = gapNs + Math.max(0, fenceNs - gapNs) + cacheAgeNs;
        earliestCurrentPollNs = gapNs + Math.max(0, fenceNs - gapNs) + BACKLOG_DETECTION_NS;
        power.startQuarantine(gapNs + Math.max(0, fenceNs - gapNs));
        hasReadings = false;
        events.startBacklog(gapNs);
        stream.appendRecord(new StreamRecord.QuarantineStarted(
                cause,
                TimeUnit.NANOSECONDS.toMillis(Math.max(0, fenceNs - gapNs)),
                TimeUnit.NANOSECONDS.toMillis(cacheAgeNs)));
        stream.setMark(gapNs, false, null);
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
                pollGroups,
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
