package io.interlock.gateway.eventexchange;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.interlock.core.api.AlarmCode;
import io.interlock.core.api.telemetry.ObjectEvent;
import io.interlock.gateway.driver.ProblemReporter;
import io.interlock.gateway.iec104.ConfiguredStation;
import io.interlock.gateway.stream.ChangeStream;
import io.interlock.gateway.stream.CommonAddressAlarm;
import io.interlock.gateway.stream.GatewayAlarms;
import io.interlock.gateway.stream.RawValue;
import io.interlock.gateway.uplink.CommandObservers;
import io.interlock.gateway.uplink.DiagnosisReporter;
import io.interlock.iec104.pointlist.PointList.PointAddress;
import io.interlock.protocol.gateway.ReplicaToGateway;
import io.interlock.transport.EventLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What the gateway knows about one station beyond a single connection: its unconfirmed events, and why it cannot link.
 * It runs on the station's event loop.
 */
final class StationMonitor {

    /** The gateways poll at different times, so another one may have raised the alarm after this long. */
    private static final long EARLIEST_ALARM_DELAY_NS = SECONDS.toNanos(8);

    /** The default t1, after which a station closes a connection whose events the gateway has not read. */
    private static final long MAX_GATEWAY_LAG_NS = SECONDS.toNanos(15);

    /** Replies that overtake the other gateway's report of a later event contradict an adopted one for less than this. */
    private static final long MIN_LASTING_CONTRADICTION_NS = MILLISECONDS.toNanos(500);

    /** Limits the reports that a chattering contact can cause. */
    private static final long MIN_PUBLICATION_INTERVAL_NS = MILLISECONDS.toNanos(20);

    private final ConfiguredStation station;
    private final EventLoop loop;
    private final GatewayAlarms alarms;
    private final DiagnosisReporter reporter;
    private final ProblemReporter problems;
    private final RecentCommands recentCommands;
    private final CommonAddressAlarm commonAddressAlarm;
    private final Map<ObjectKey, UnconfirmedEvent> events = new LinkedHashMap<>();

    /** When each object last changed on the current connection. Another gateway's event of such an object may be older. */
    private final Map<UnconfirmedEvent, Long> changeTimesNs = new HashMap<>();

    /** The events that were adopted from announcements since the last report of the leader or start of a connection. */
    private final Set<UnconfirmedEvent> announcedEvents = new HashSet<>();

    /** The events that were reported again after a withdrawal, since the last connection ended. */
    private final Set<UnconfirmedEvent> repeatedEvents = new HashSet<>();

    private List<ObjectEvent> publishedEvents = List.of();
    private List<ObjectEvent> otherGatewayEvents = List.of();
    private boolean isPublicationSuperseded;
    private boolean isPublicationScheduled;
    private long nextPublicationNs;
    private List<String> alarmPoints = List.of();
    private @Nullable StationReadings readings;
    private @Nullable ChangeStream lastStream;
    private boolean hasUnpolledChange;
    private long activeAtNs;

    private record ObjectKey(String point, int address) {}

    StationMonitor(
            ConfiguredStation station,
            EventLoop loop,
            GatewayAlarms alarms,
            DiagnosisReporter reporter,
            CommandObservers commandObservers) {
        this.station = station;
        this.loop = loop;
        this.alarms = alarms;
        this.reporter = reporter;
        problems = new ProblemReporter(station.getId(), reporter);
        commonAddressAlarm = new CommonAddressAlarm(station.getId(), alarms);
        nextPublicationNs = loop.getMonotonicTimeNs();
        for (PointAddress point : station.points()) {
            point.listMonitoredAddresses()
                    .forEach(address -> events.put(new ObjectKey(point.point(), address), new UnconfirmedEvent()));
        }
        recentCommands = new RecentCommands(station.settings().getMaxCommandDelayMs(), loop.getMonotonicTimeNs());
        commandObservers.setObserver(
                station.getId(),
                message -> loop.execute(() -> recentCommands.applyMessage(message, loop.getMonotonicTimeNs())));
        reporter.addEventListener(station.getId(), received -> loop.execute(() -> adoptEvents(received)));
        reporter.addAnnouncementListener(station.getId(), changes -> loop.execute(() -> adoptAnnouncedEvents(changes)));
        alarms.setClearingListener(
                AlarmCode.REPLY_CONTRADICTS_EVENT,
                station.getId(),
                points -> loop.execute(() -> discardContradictedEvents(points, EARLIEST_ALARM_DELAY_NS)));
    }

    ConfiguredStation getStation() {
        return station;
    }

    RecentCommands getRecentCommands() {
        return recentCommands;
    }

    void recordExcludedPoints(List<String> points) {
        commonAddressAlarm.updateCondition(points, loop.getMonotonicTimeNs());
    }

    UnconfirmedEvent getEvent(String point, int address) {
        return requireNonNull(events.get(new ObjectKey(point, address)));
    }

    /** Returns true if the events that are read now may be older than other gateways assume, as after a pause. */
    boolean isLagging(long nowNs) {
        return nowNs - activeAtNs >= MAX_GATEWAY_LAG_NS;
    }

    void discardEvents() {
        if (readings != null) {
            readings.getObjects().forEach(MonitoredObject::publishEventPosition);
        }
        events.values().forEach(UnconfirmedEvent::discardEvent);
    }

    /** Call it before anything is appended to {@code stream}. */
    void recordStreamStart(ChangeStream stream) {
        if (lastStream != null) {
            stream.inheritPositions(lastStream);
        }
        lastStream = stream;
    }

    void recordTransferStart(StationReadings connectionReadings) {
        readings = connectionReadings;
        announcedEvents.clear();
        reporter.setUndatedEvents(station.getId(), List.of());
    }

    /** Records that the station has answered a request that was sent at {@code sendTimeNs}. */
    void recordAnsweredRequest(long sendTimeNs) {
        activeAtNs = sendTimeNs;
    }

    void recordTransferEnd() {
        recordExcludedPoints(List.of());
        changeTimesNs.clear();
        events.values().forEach(UnconfirmedEvent::discardUnlessChange);
        if (readings != null) {
            repeatedEvents.clear();
            readings = null;
            publishEvents();
        }
    }

    /** Records an event of a proxied connection that has no catalog yet. Its first poll may be answered from a stale cache. */
    void recordEarlyEvent(int pointIndex, int contactIndex, int rawValue) {
        PointAddress point = station.listModelPoints().get(pointIndex);
        UnconfirmedEvent event =
                getEvent(point.point(), point.listMonitoredAddresses().get(contactIndex));
        event.replaceEvent(rawValue, true, loop.getMonotonicTimeNs());
        changeTimesNs.put(event, loop.getMonotonicTimeNs());
    }

    /** Returns whether an event has changed a point since the last call. */
    boolean pollChange() {
        boolean hasChange = hasUnpolledChange;
        hasUnpolledChange = false;
        return hasChange;
    }

    /** Returns true if the latest reply does not show some change. */
    boolean hasUnconfirmedChange() {
        return events.values().stream()
                .anyMatch(event -> event.isChange() && (event.isContradicted() || !event.hasAgreeingReply()));
    }

    /** Shares {@code event} before the next poll ends, because this gateway may fail by then. */
    void recordChange(UnconfirmedEvent event) {
        changeTimesNs.put(event, loop.getMonotonicTimeNs());
        hasUnpolledChange = true;
        if (!isPublicationScheduled) {
            isPublicationScheduled = true;
            loop.schedule(Math.max(0, nextPublicationNs - loop.getMonotonicTimeNs()), () -> {
                isPublicationScheduled = false;
                nextPublicationNs = loop.getMonotonicTimeNs() + MIN_PUBLICATION_INTERVAL_NS;
                publishEvents();
            });
        }
    }

    /** Shares the unconfirmed changes with the other gateways, and updates the alarm. Call it after each poll. */
    void publishEvents() {
        publishEvents(false);
    }

    /** Has the leader log the unconfirmed changes, if there are any. */
    void logEvents() {
        publishEvents(events.values().stream().anyMatch(UnconfirmedEvent::isChange));
    }

    private void publishEvents(boolean mustBeLogged) {
        List<ObjectEvent> changes = new ArrayList<>();
        events.forEach((key, event) -> {
            if (event.isChange()) {
                changes.add(new ObjectEvent(
                        key.point(),
                        key.address(),
                        event.getRawValue(),
                        event.isDelayed() && !station.settings().usesSingleActiveConnection()));
            }
        });
        // The report of another gateway may have removed acknowledged events from the log.
        boolean isRepeated = isPublicationSuperseded && !Set.copyOf(changes).equals(Set.copyOf(otherGatewayEvents));
        if (mustBeLogged || isRepeated || !changes.equals(publishedEvents)) {
            publishedEvents = changes;
            isPublicationSuperseded = false;
            boolean isOnlyReceiver = station.settings().usesSingleActiveConnection();
            reporter.reportUnconfirmedEvents(
                    station.getId(),
                    changes,
                    mustBeLogged || (isRepeated && isOnlyReceiver),
                    isOnlyReceiver ? activeAtNs : null);
        }
        updateAlarm();
    }

    void setProblem(@Nullable String newProblem) {
        problems.setProblem(newProblem);
    }

    private void adoptEvents(ReplicaToGateway.UnconfirmedEvents received) {
        List<ObjectEvent> previous = otherGatewayEvents;
        otherGatewayEvents = received.events().stream()
                .filter(event -> events.containsKey(new ObjectKey(event.point(), event.address())))
                .toList();
        // The leader retains only the latest report for gateways that connect later.
        isPublicationSuperseded = true;
        if (!received.isReplay()) {
            announcedEvents.clear();
        }
        Map<UnconfirmedEvent, Integer> values = indexValues(otherGatewayEvents);
        Map<UnconfirmedEvent, Integer> previousValues = indexValues(previous);
        boolean isOnlyReceiver = station.settings().usesSingleActiveConnection();
        Map<UnconfirmedEvent, Integer> delayedValues = indexValues(
                otherGatewayEvents.stream().filter(ObjectEvent::mayBeOutdated).toList());
        boolean mustRepeatEvents = false;
        for (UnconfirmedEvent event : events.values()) {
            Integer value = values.get(event);
            if (value != null && !received.isReplay()) {
                event.recordOtherEvent(value);
            }
            if (value == null && !isOnlyReceiver && survivesWithdrawal(event)) {
                // No poll repeats it. Each repetition that the other gateway confirms causes another withdrawal.
                mustRepeatEvents |= readings == null && !received.isReplay() && repeatedEvents.add(event);
                continue;
            }
            boolean wasReported = Objects.equals(previousValues.get(event), event.getRawValue());
            // For a single active connection the leader orders the reports, so only its replay can lack an event.
            // Otherwise a withdrawal proves nothing: a resumed gateway reports from the old messages that it reads.
            boolean mayBeUnknownToLeader = isOnlyReceiver
                    ? received.isReplay() && !event.isAdopted()
                    : !wasReported || (value == null && !event.isAdopted());
            boolean hasOwnEvent = (event.isChange() && mayBeUnknownToLeader)
                    || mayHaveNewerEvent(
                            event, value, isOnlyReceiver || received.isReplay() || delayedValues.containsKey(event));
            if (readings == null
                    ? !changeTimesNs.containsKey(event) && (value != null || !received.isReplay())
                    : !hasOwnEvent && (value != null || wasReported)) {
                event.adoptChange(value, loop.getMonotonicTimeNs());
                if (received.isReplay()) {
                    event.markReplayed();
                }
                if (readings != null && value != null) {
                    readings.applyAdoptedEvent(event, loop.getMonotonicTimeNs());
                }
            }
        }
        if (mustRepeatEvents) {
            logEvents();
        }
        updateAlarm();
    }

    /** Returns true if {@code event} stands although another polling gateway, which may have been paused, reports without it. */
    private boolean survivesWithdrawal(UnconfirmedEvent event) {
        return event.isChange()
                && ((event.isAdopted() ? event.isReplayed() : !event.isDelayed())
                        || event.getContradictionDurationNs(loop.getMonotonicTimeNs()) >= MIN_LASTING_CONTRADICTION_NS);
    }

    /** Without a leader, nothing orders the gateways' events. This gateway therefore keeps its own. */
    private void adoptAnnouncedEvents(DiagnosisReporter.EventChanges changes) {
        if (readings != null && station.settings().usesSingleActiveConnection()) {
            return;
        }
        for (ObjectEvent removed : changes.removedEvents()) {
            UnconfirmedEvent event = events.get(new ObjectKey(removed.point(), removed.address()));
            if (event != null
                    && event.isAdopted()
                    && (event.getRawValue() == removed.rawValue() || event.getRawValue() == RawValue.UNCONFIRMED)) {
                event.discardEvent();
            }
        }

        for (ObjectEvent added : changes.addedEvents()) {
            UnconfirmedEvent event = events.get(new ObjectKey(added.point(), added.address()));
            if (event == null) {
                continue;
            }
            event.recordOtherEvent(added.rawValue());
            if ((event.isChange() && !event.isAdopted())
                    || mayHaveNewerEvent(
                            event,
                            added.rawValue(),
                            added.mayBeOutdated() || station.settings().usesSingleActiveConnection())) {
                continue;
            }
            boolean hasUnorderedEvent = event.isChange() && event.getRawValue() != added.rawValue();
            event.adoptChange(hasUnorderedEvent ? RawValue.UNCONFIRMED : added.rawValue(), loop.getMonotonicTimeNs());
            announcedEvents.add(event);
            if (readings != null) {
                readings.applyAdoptedEvent(event, loop.getMonotonicTimeNs());
            }
        }
        if (readings == null) {
            List<ObjectEvent> adopted = new ArrayList<>();
            events.forEach((key, event) -> {
                if (event.isChange() && event.isAdopted() && announcedEvents.contains(event)) {
                    adopted.add(new ObjectEvent(key.point(), key.address(), event.getRawValue()));
                }
            });
            reporter.setUndatedEvents(station.getId(), adopted);
        }
    }

    /** Some stations send each event to only one of their connections, so an old change on this one proves nothing. */
    private boolean mayHaveNewerEvent(UnconfirmedEvent event, @Nullable Integer otherValue, boolean isOtherValueOld) {
        Long changeTimeNs = changeTimesNs.get(event);
        return changeTimeNs != null
                && (isOtherValueOld
                        || (otherValue == null && !event.isAdopted())
                        || loop.getMonotonicTimeNs() - changeTimeNs < MAX_GATEWAY_LAG_NS);
    }

    private Map<UnconfirmedEvent, Integer> indexValues(List<ObjectEvent> objectEvents) {
        Map<UnconfirmedEvent, Integer> values = new HashMap<>();
        objectEvents.forEach(event -> values.put(getEvent(event.point(), event.address()), event.rawValue()));
        return values;
    }

    private void updateAlarm() {
        List<String> points = publishedEvents.stream()
                .filter(event -> isAlarmDue(getEvent(event.point(), event.address())))
                .map(ObjectEvent::point)
                .distinct()
                .toList();
        if (!points.equals(alarmPoints)) {
            alarmPoints = points;
            alarms.setContradictedPoints(
                    station.getId(), points, () -> loop.execute(() -> discardClearedEvents(points)));
        }
    }

    private void discardClearedEvents(List<String> points) {
        alarmPoints = List.of();
        discardContradictedEvents(points, GatewayAlarms.CONTRADICTION_DELAY_NS);
    }

    /** An event that replies have contradicted for less than {@code minDurationNs} is later than the cleared alarm. */
    private void discardContradictedEvents(List<String> points, long minDurationNs) {
        events.forEach((key, event) -> {
            if (points.contains(key.point())
                    && event.getContradictionDurationNs(loop.getMonotonicTimeNs()) >= minDurationNs) {
                event.discardEvent();
            }
        });
        publishEvents();
    }

    private boolean isAlarmDue(UnconfirmedEvent event) {
        return event.getContradictionDurationNs(loop.getMonotonicTimeNs()) >= GatewayAlarms.CONTRADICTION_DELAY_NS;
    }
}
