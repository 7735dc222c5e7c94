package io.interlock.core.state.ownership;

import static java.util.Objects.requireNonNull;

import io.interlock.core.api.Reading;
import io.interlock.core.api.telemetry.ObjectEvent;
import io.interlock.core.api.telemetry.PointValue;
import io.interlock.core.api.telemetry.StreamRecord;
import io.interlock.core.api.telemetry.StreamRecord.Contradiction;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.model.Position;
import io.interlock.core.state.log.EntryContent;
import io.interlock.core.state.supervision.Supervision;
import io.interlock.core.state.table.NetworkTables;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Stores the values that an owner must not believe, because they may come from a cache that is older than the
 * station's profile states. They are what replies have shown against an event, and the value before an event that no reply has confirmed.
 */
final class ContradictionRecorder {
    static final int MAX_CONTACTS = 2;

    private final OwnershipTable table;
    private final NetworkTables tables;
    private final GridModel model;
    private final Supervision supervision;

    ContradictionRecorder(OwnershipTable table, NetworkTables tables, Supervision supervision) {
        this.table = table;
        this.tables = tables;
        this.supervision = supervision;
        model = tables.grid().getModel();
    }

    /** Call it before the gap of a grant, for the switches that the previous owner leaves unconfirmed. */
    void recordUnconfirmedSwitches(String station) {
        for (int point : model.getStationPoints(model.getStations().requireIndex(station))) {
            if (tables.stations().getReported(point) == Reading.UNCONFIRMED && model.isSwitch(point)) {
                String device = model.getPoints().getId(point);
                Reading position = supervision.findValueBeforeUnknown(point);
                if (position != null
                        && !requireNonNull(table.findOwner(station)).hasContradiction(device)) {
                    storeForAllContacts(station, device, getOtherPosition(position == Reading.OPEN), false);
                }
            }
        }
    }

    /** Takes over the unconfirmed events that gateways of release 4.0.0 have logged. */
    void convertUnconfirmedEvents(String station) {
        List<ObjectEvent> events = supervision.getEvidence(station).unconfirmedEvents();
        for (ObjectEvent event : events) {
            int point = OwnershipTable.findPoint(model, station, event.point());
            if (point != IdIndex.ABSENT) {
                storeForAllContacts(
                        station,
                        event.point(),
                        findValueBeforeEvent(point, event),
                        model.isSwitch(point) && event.rawValue() == ObjectEvent.INTERMEDIATE_VALUE);
            }
        }
        if (!events.isEmpty()) {
            supervision.storeUnconfirmedEvents(new EntryContent.UnconfirmedEvents(Map.of(station, List.of())));
        }
    }

    /** Receives each record of a stream that is not the current one. An event of a later stream supersedes it. */
    void recordLateContent(StationOwner owner, StreamRecord record) {
        String station = owner.station();
        Predicate<String> isLatest = point -> {
            Long lastStreamId = table.getEvents(point).lastStreamId();
            return lastStreamId == null || !owner.isLaterStream(lastStreamId, record.streamId());
        };
        if (record.content() instanceof StreamRecord.SwitchEvent event && isLatest.test(event.device())) {
            storeForAllContacts(station, event.device(), getOtherPosition(event.position() == Position.OPEN), false);
        } else if (record.content() instanceof StreamRecord.ChangedReading reading
                && reading.value().findPosition() != null
                && isLatest.test(reading.point())) {
            storeForAllContacts(station, reading.point(), null, false);
        } else if (record.content() instanceof Contradiction contradiction && isLatest.test(contradiction.point())) {
            storeContradiction(station, contradiction);
        }
    }

    void storeContradiction(String station, Contradiction contradiction) {
        if (OwnershipTable.findPoint(model, station, contradiction.point()) != IdIndex.ABSENT
                && contradiction.contactIndex() >= 0
                && contradiction.contactIndex() < MAX_CONTACTS) {
            table.storeOwner(requireNonNull(table.findOwner(station)).applyContradiction(contradiction));
        }
    }

    private void storeForAllContacts(
            String station, String point, @Nullable PointValue value, boolean isEventInTravel) {
        for (int index = 0; index < MAX_CONTACTS; index++) {
            storeContradiction(station, new Contradiction(point, index, value, isEventInTravel));
        }
    }

    private @Nullable PointValue findValueBeforeEvent(int point, ObjectEvent event) {
        if (model.isSwitch(point)
                && (event.rawValue() == ObjectEvent.OPEN_VALUE || event.rawValue() == ObjectEvent.CLOSED_VALUE)) {
            return getOtherPosition(event.rawValue() == ObjectEvent.OPEN_VALUE);
        }
        Reading lastKnown = supervision.findValueBeforeUnknown(point);
        return lastKnown == null ? null : PointValue.valueOf(lastKnown.name());
    }

    private static PointValue getOtherPosition(boolean isOpen) {
        return isOpen ? PointValue.CLOSED : PointValue.OPEN;
    }
}
