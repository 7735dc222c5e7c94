package io.interlock.gateway.dnp3;

import static java.util.Objects.requireNonNull;

import io.interlock.core.api.telemetry.StreamRecord.GapCause;
import io.interlock.dnp3.application.InputValue;
import io.interlock.dnp3.pointlist.Dnp3Point;
import io.interlock.gateway.driver.ObjectListener;
import io.interlock.gateway.driver.OutstationListener;
import io.interlock.gateway.driver.StationListener;
import io.interlock.gateway.stream.RawValue;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The listed inputs of one outstation address. It passes their values to the listeners of their stations. */
final class ListedInputs {
    private final int outstationAddress;
    private final ZoneId zone;
    private final EventTimeBound eventTimes = new EventTimeBound();
    private final OutstationListener interpreter;
    private final Long2ObjectMap<Contact> contactsByKey = new Long2ObjectOpenHashMap<>();
    private final Map<String, StationInputs> stationsById = new LinkedHashMap<>();

    private static final class StationInputs {
        final String id;
        final List<Contact> contacts = new ArrayList<>();

        /** Null while the station has no stream. */
        @Nullable
        StationListener listener;

        /** True if its stream was there when the latest poll was sent, and no event was lost since. */
        boolean isInPoll;

        StationInputs(String id) {
            this.id = id;
        }
    }

    private static final class Contact {
        final StationInputs station;
        final Dnp3Point point;
        final int pointIndex;
        final int contactIndex;

        @Nullable
        ObjectListener listener;

        boolean isAwaitingReply;
        boolean isMissing;

        Contact(StationInputs station, Dnp3Point point, int pointIndex, int contactIndex) {
            this.station = station;
            this.point = point;
            this.pointIndex = pointIndex;
            this.contactIndex = contactIndex;
        }

        int getInputIndex() {
            return contactIndex == 0 ? point.address() : point.openAddress();
        }
    }

    ListedInputs(Dnp3Outstation outstation, int outstationAddress, OutstationListener interpreter) {
        this.outstationAddress = outstationAddress;
        this.interpreter = interpreter;
        zone = outstation.getAssociationSettings(outstationAddress).getZone();
        for (ConfiguredDnp3Station station : outstation.stations()) {
            List<Dnp3Point> points = station.listModelPoints();
            for (int pointIndex = 0; pointIndex < points.size(); pointIndex++) {
                if (points.get(pointIndex).outstationAddress() == outstationAddress) {
                    addPoint(
                            stationsById.computeIfAbsent(station.getId(), StationInputs::new),
                            points.get(pointIndex),
                            pointIndex);
                }
            }
        }
    }

    EventTimeBound getEventTimes() {
        return eventTimes;
    }

    boolean hasStation(String stationId) {
        return stationsById.containsKey(stationId);
    }

    /** {@code listener} is null if the station's stream has ended. */
    void setListener(String stationId, @Nullable StationListener listener) {
        StationInputs station = stationsById.get(stationId);
        if (station != null) {
            station.listener = listener;
            station.isInPoll = false;
            for (Contact contact : station.contacts) {
                contact.listener =
                        listener == null ? null : listener.getObjectListener(contact.pointIndex, contact.contactIndex);
            }
        }
    }

    void startPoll() {
        for (StationInputs station : stationsById.values()) {
            station.isInPoll = station.listener != null;
            for (Contact contact : station.contacts) {
                contact.isAwaitingReply = true;
                if (contact.listener != null) {
                    contact.listener.onPollStart();
                }
            }
        }
    }

    /** Makes the latest poll prove nothing. */
    void discardPoll() {
        stationsById.values().forEach(station -> station.isInPoll = false);
    }

    /**
     * Applies the inputs of one fragment, and returns true if a poll should follow at once.
     *
     * @param pollSendTimeNs null unless the fragment answers the latest poll
     */
    boolean applyInputs(List<InputValue> inputs, @Nullable Long pollSendTimeNs, long nowNs) {
        boolean needsPoll = false;
        for (InputValue input : inputs) {
            Contact contact = contactsByKey.get(createKey(input.kind(), input.index()));
            if (contact == null || contact.listener == null) {
                continue;
            }
            ObjectListener listener = contact.listener;
            int value = InputDecoder.decodeValue(contact.point, input);
            if (input.isEvent()) {
                needsPoll |= listener.onEvent(
                        value,
                        // Every time tag of a switch tightens the bound on event times.
                        contact.point.type().isSwitch() || listener.needsEventDetails(value, nowNs)
                                ? InputDecoder.decodeDetails(input, zone, eventTimes, nowNs)
                                : ObjectListener.EventDetails.NONE,
                        nowNs);
            } else if (pollSendTimeNs != null && contact.station.isInPoll && contact.isAwaitingReply) {
                contact.isAwaitingReply = false;
                needsPoll |= listener.onPollValue(value, pollSendTimeNs, nowNs);
            } else {
                needsPoll |= listener.onUndatedValue(value);
            }
        }
        return needsPoll;
    }

    /** Passes on the events among {@code inputs}, which precede the first catalog. */
    void reportEarlyEvents(List<InputValue> inputs, long nowNs) {
        for (InputValue input : inputs) {
            Contact contact = contactsByKey.get(createKey(input.kind(), input.index()));
            if (contact != null && input.isEvent()) {
                interpreter.onEarlyEvent(
                        contact.station.id,
                        contact.pointIndex,
                        contact.contactIndex,
                        InputDecoder.decodeValue(contact.point, input),
                        InputDecoder.decodeDetails(input, zone, eventTimes, nowNs));
            }
        }
    }

    /** Makes the position of {@code point} unknown until the next poll, because the outstation may hold an event of it. */
    void withholdPosition(Dnp3Point point) {
        for (int index : point.listMonitoredAddresses()) {
            ObjectListener listener = contactsByKey.get(createKey(point.type().getInputKind(), index)).listener;
            if (listener != null) {
                listener.onUndatedValue(RawValue.getBadQuality(false));
            }
        }
    }

    /** Reports the inputs that the response to the latest poll has omitted. */
    void endReply() {
        for (StationInputs station : listPolledStations()) {
            for (Contact contact : station.contacts) {
                contact.isMissing = contact.isAwaitingReply;
                if (contact.isMissing) {
                    requireNonNull(contact.listener).onOmission();
                }
            }
        }
    }

    /** Returns the listeners for which the latest poll counts. */
    List<StationListener> listPolledListeners() {
        return listPolledStations().stream()
                .map(station -> requireNonNull(station.listener))
                .toList();
    }

    /** Returns true if the latest poll counts for every station that has a stream. */
    boolean isPollValid() {
        return stationsById.values().stream().allMatch(station -> station.isInPoll || station.listener == null);
    }

    void reportEventLoss(GapCause cause) {
        discardPoll();
        for (StationInputs station : stationsById.values()) {
            if (station.listener != null) {
                station.listener.onEventLoss(cause);
            }
        }
    }

    @Nullable
    String describeMissingPoint(String stationId) {
        for (Contact contact : requireNonNull(stationsById.get(stationId)).contacts) {
            if (contact.isMissing) {
                return "point '" + contact.point.point() + "' (" + contact.point.describeInput(contact.getInputIndex())
                        + " of outstation address " + outstationAddress
                        + ") is missing from the reply to the poll; check its type and address, and assign it to class 0 or set readRanges";
            }
        }
        return null;
    }

    private List<StationInputs> listPolledStations() {
        return stationsById.values().stream()
                .filter(station -> station.isInPoll)
                .toList();
    }

    private void addPoint(StationInputs station, Dnp3Point point, int pointIndex) {
        for (int contactIndex = 0; contactIndex < point.listMonitoredAddresses().size(); contactIndex++) {
            Contact contact = new Contact(station, point, pointIndex, contactIndex);
            station.contacts.add(contact);
            contactsByKey.put(createKey(point.type().getInputKind(), contact.getInputIndex()), contact);
        }
    }

    @SuppressWarnings("EnumOrdinal") // The key does not leave this object.
    private static long createKey(InputValue.Kind kind, long index) {
        return (long) kind.ordinal() << Integer.SIZE | index;
    }
}
