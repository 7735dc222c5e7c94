package io.interlock.gateway.owner;

import io.interlock.core.api.telemetry.StreamRecord.RetainedEvent;
import io.interlock.core.model.Position;
import io.interlock.gateway.driver.PointLayout;
import io.interlock.gateway.stream.RawValue;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The latest event of each contact on a connection that a proxy has started before the gateway had a catalog. */
final class EarlyEvents {
    private final Map<Contact, Integer> rawValuesByContact = new LinkedHashMap<>();

    private record Contact(String station, String point, int index) {}

    /** Returns the end position that the events of all contacts of {@code point} show, or null. */
    @Nullable
    Position addEvent(String station, PointLayout.Point point, int contactIndex, int rawValue) {
        rawValuesByContact.put(new Contact(station, point.id(), contactIndex), rawValue);
        Integer first = rawValuesByContact.get(new Contact(station, point.id(), 0));
        Integer last = rawValuesByContact.get(new Contact(station, point.id(), point.contactCount() - 1));
        return point.isSensor() || first == null || last == null
                ? null
                : RawValue.findPosition(RawValue.combineContacts(first, last));
    }

    /** Removes and returns the events of {@code station}. */
    List<RetainedEvent> drainEvents(String station) {
        List<RetainedEvent> events = rawValuesByContact.entrySet().stream()
                .filter(entry -> entry.getKey().station().equals(station))
                .map(entry ->
                        new RetainedEvent(entry.getKey().point(), entry.getKey().index(), entry.getValue()))
                .toList();
        rawValuesByContact.keySet().removeIf(contact -> contact.station().equals(station));
        return events;
    }

    void clear() {
        rawValuesByContact.clear();
    }
}
