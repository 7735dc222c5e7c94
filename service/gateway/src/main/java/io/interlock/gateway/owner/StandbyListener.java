package io.interlock.gateway.owner;

import io.interlock.core.api.telemetry.FieldCommand;
import io.interlock.core.api.telemetry.StreamRecord;
import io.interlock.core.api.telemetry.StreamRecord.GapCause;
import io.interlock.core.model.Position;
import io.interlock.gateway.driver.CommandChannel;
import io.interlock.gateway.driver.ObjectListener;
import io.interlock.gateway.driver.PointLayout;
import io.interlock.gateway.driver.StationListener;
import io.interlock.gateway.stream.PointImage;
import io.interlock.gateway.stream.RawValue;
import io.interlock.protocol.gateway.ReplicaToGateway.StationPoints;
import io.interlock.transport.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the events that the standby receives from a station with a queue for each connection. Such a station repeats nothing, so
 * these events replace its backlog at a takeover. Until then they are in memory only, and are reported to nobody.
 */
final class StandbyListener implements StationListener {
    private static final int MAX_SWITCH_EVENTS = 1024;

    private final EventLoop loop;
    private final Supplier<@Nullable StationPoints> catalog;
    private final PointImage image;
    private final List<Point> points;
    private final Deque<ReceivedEvent> switchEvents = new ArrayDeque<>();
    private long continuityStartNs;
    private @Nullable StationPoints catalogEntry;

    private record ReceivedEvent(StreamRecord.SwitchEvent event, long arrivalNs) {}

    private final class Point {
        final int index;
        final PointLayout.Point definition;
        final List<Contact> contacts;

        /** The arrival of the last event that may have changed the reading. */
        @Nullable
        Long changeNs;

        @Nullable
        Position position;

        Point(int index, PointLayout.Point definition) {
            this.index = index;
            this.definition = definition;
            contacts = IntStream.range(0, definition.contactCount())
                    .mapToObj(contactIndex -> new Contact(this, contactIndex))
                    .toList();
        }

        void recordPosition(ObjectListener.EventDetails details, long nowNs) {
            Integer first = contacts.getFirst().rawValue;
            Integer last = contacts.getLast().rawValue;
            Position current =
                    first == null || last == null ? null : RawValue.findPosition(RawValue.combineContacts(first, last));
            if (current != null && current != position) {
                position = current;
                if (switchEvents.size() == MAX_SWITCH_EVENTS) {
                    switchEvents.removeFirst();
                }
                switchEvents.add(new ReceivedEvent(
                        new StreamRecord.SwitchEvent(
                                definition.id(), current, details.timeTagMs(), details.isCommanded(), true),
                        nowNs));
            }
        }
    }

    /** No poll is sent, so only events count. */
    private final class Contact implements ObjectListener {
        final Point point;
        final int index;

        @Nullable
        Integer rawValue;

        long arrivalNs;

        Contact(Point point, int index) {
            this.point = point;
            this.index = index;
        }

        @Override
        public boolean onEvent(int eventValue, EventDetails details, long nowNs) {
            if (rawValue == null || isChange(point.index, rawValue, eventValue)) {
                point.changeNs = nowNs;
            }
            rawValue = eventValue;
            arrivalNs = nowNs;
            if (!point.definition.isSensor()) {
                point.recordPosition(details, nowNs);
            }
            return false;
        }

        @Override
        public void onPollStart() {}

        @Override
        public boolean onPollValue(int value, long sendTimeNs, long nowNs) {
            return false;
        }

        @Override
        public void onOmission() {}

        @Override
        public boolean needsEventDetails(int eventValue, long nowNs) {
            return !point.definition.isSensor()
                    && (point.contacts.size() > 1 || RawValue.findPosition(eventValue) != point.position);
        }

        @Override
        public boolean onUndatedValue(int value) {
            return false;
        }

        @Override
        public boolean onUndecodableValue(long nowNs) {
            restartContinuity();
            return false;
        }
    }

    StandbyListener(PointLayout layout, Supplier<@Nullable StationPoints> catalog, EventLoop loop) {
        this.catalog = catalog;
        image = layout.createImage();

        this.loop = loop;
        points = IntStream.range(0, layout.points().size())
                .mapToObj(index -> new Point(index, layout.points().get(index)))
                .toList();
    }

    private boolean isChange(int pointIndex, int previousValue, int rawValue) {
        StationPoints entry = catalog.get();
        if (entry != null && !entry.equals(catalogEntry)) {
            image.applyCatalog(entry);
        }
        catalogEntry = entry;
        return image.classifyValue(pointIndex, previousValue) != image.classifyValue(pointIndex, rawValue);
    }

    List<String> listChangedPoints(long startNs) {
        return points.stream()
                .filter(point -> point.changeNs != null && point.changeNs - startNs >= 0)
                .map(point -> point.definition.id())
                .toList();
    }

    /** Call it when a connection starts. Earlier events remain as history, but say nothing about the current values. */
    void restartContinuity() {
        continuityStartNs = loop.getMonotonicTimeNs();
        for (Point point : points) {
            point.position = null;
            point.contacts.forEach(contact -> contact.rawValue = null);
        }
    }

    /** Returns since when no event is missing, if the connection is still open. */
    long getContinuityStartNs() {
        return continuityStartNs;
    }

    /** Returns the latest event of each contact, if that has arrived since {@code oldestNs}. */
    List<StreamRecord.RetainedEvent> listLatestEvents(long oldestNs) {
        List<StreamRecord.RetainedEvent> events = new ArrayList<>();
        for (Point point : points) {
            for (Contact contact : point.contacts) {
                if (contact.rawValue != null && contact.arrivalNs - oldestNs >= 0) {
                    events.add(new StreamRecord.RetainedEvent(point.definition.id(), contact.index, contact.rawValue));
                }
            }
        }
        return events;
    }

    /** Returns the changes of position that have arrived since {@code startNs}. */
    List<StreamRecord.SwitchEvent> listSwitchEvents(long startNs) {
        return switchEvents.stream()
                .filter(received -> received.arrivalNs() - startNs >= 0)
                .map(ReceivedEvent::event)
                .toList();
    }

    /** Returns true if {@link #listSwitchEvents} lacks no change since {@code startNs}. */
    boolean hasAllEventsSince(long startNs) {
        return startNs - continuityStartNs >= 0
                && (switchEvents.size() < MAX_SWITCH_EVENTS
                        || startNs - switchEvents.getFirst().arrivalNs() > 0);
    }

    @Override
    public ObjectListener getObjectListener(int pointIndex, int contactIndex) {
        return pointIndex < points.size() ? points.get(pointIndex).contacts.get(contactIndex) : ObjectListener.IGNORING;
    }

    @Override
    public void onEventLoss(GapCause cause) {
        restartContinuity();
    }

    @Override
    public void onPollEnd(int pollGroup, long sendTimeNs, boolean wasQueueEmpty) {}

    /** The leader addresses commands only to the stream of an owner. */
    @Override
    public void onCommand(FieldCommand command, long operatingTimeMs, CommandChannel channel) {}

    @Override
    public boolean hasWatermark() {
        return false;
    }

    @Override
    public void onRemoval() {}
}
