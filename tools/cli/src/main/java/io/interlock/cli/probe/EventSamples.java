package io.interlock.cli.probe;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.interlock.gateway.iec104.ConfiguredStation;
import io.interlock.gateway.iec104.ValueDecoder;
import io.interlock.gateway.stream.RawValue;
import io.interlock.iec104.asdu.Asdu;
import io.interlock.iec104.asdu.Cause;
import io.interlock.iec104.asdu.InformationObject;
import io.interlock.iec104.pointlist.PointList.PointAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The changes of listed switches that one connection of a {@link ProfileProbe} has received as events, and how long replies lagged. */
final class EventSamples {
    private final Map<Contact, PointAddress> pointsByContact = new HashMap<>();
    private final Map<Contact, Integer> valuesByContact = new HashMap<>();
    private final Map<Contact, Sample> openSamplesByContact = new HashMap<>();
    private final List<SwitchEvent> events = new ArrayList<>();
    private final List<Sample> samples = new ArrayList<>();
    private final int maxSampleCount;
    private boolean hasSkippedChange;

    private record Contact(int commonAddress, int address) {}

    record SwitchEvent(int commonAddress, InformationObject object, long arrivalNs) {}

    private static final class Sample {
        final int value;
        final long arrivalNs;
        boolean isContradicted;
        boolean isConfirmed;
        long lagNs;

        Sample(int value, long arrivalNs) {
            this.value = value;
            this.arrivalNs = arrivalNs;
        }
    }

    EventSamples(ConfiguredStation station, int maxSampleCount) {
        this.maxSampleCount = maxSampleCount;
        for (PointAddress point : station.points()) {
            if (point.type().isSwitch()) {
                point.listMonitoredAddresses()
                        .forEach(address -> pointsByContact.put(new Contact(point.commonAddress(), address), point));
            }
        }
    }

    /** {@code pollSendNs} is the send time of the connection's latest poll. */
    void recordAsdu(Asdu asdu, long pollSendNs, long nowNs) {
        for (InformationObject object : asdu.objects()) {
            Contact contact = new Contact(asdu.commonAddress(), object.address());
            PointAddress point = pointsByContact.get(contact);
            if (point == null || !point.type().isReportedAs(asdu.type())) {
                continue;
            }
            int value = ValueDecoder.decodeValue(point, asdu.type(), object);
            if (Cause.isInterrogated(asdu.cause())) {
                valuesByContact.putIfAbsent(contact, value);
                recordReply(contact, value, pollSendNs);
            } else if (Cause.isEvent(asdu.cause()) && asdu.cause() != Cause.CYCLIC) {
                recordEvent(contact, object, value, nowNs);
            }
        }
    }

    List<SwitchEvent> listEvents() {
        return List.copyOf(events);
    }

    /** Returns true if an equal event arrived within {@code maxOffsetNs} of {@code event}. Without a time tag, only that identifies it. */
    boolean hasCopy(SwitchEvent event, long maxOffsetNs) {
        return events.stream()
                .anyMatch(other -> other.commonAddress() == event.commonAddress()
                        && other.object().equals(event.object())
                        && Math.abs(other.arrivalNs() - event.arrivalNs()) <= maxOffsetNs);
    }

    /** Returns the number of changes that a later poll has returned. */
    int countConfirmedChanges() {
        return (int) samples.stream().filter(sample -> sample.isConfirmed).count();
    }

    /** Returns true if replies contradicted an end position until the next event, which a frozen cache then agrees with by chance. */
    boolean hasSkippedChange() {
        return hasSkippedChange;
    }

    boolean hasOpenChange() {
        return !openSamplesByContact.isEmpty();
    }

    /** Returns for how long polls that followed an event have at most returned another value; 0 if none has. */
    long getMaxLagMs() {
        return samples.stream()
                .filter(sample -> sample.isContradicted)
                .mapToLong(sample -> NANOSECONDS.toMillis(sample.lagNs) + 1)
                .max()
                .orElse(0);
    }

    /** An event that repeats the value says nothing about the cache. */
    private void recordEvent(Contact contact, InformationObject object, int value, long nowNs) {
        Integer previousValue = valuesByContact.put(contact, value);
        if (previousValue != null && previousValue == value) {
            return;
        }
        events.add(new SwitchEvent(contact.commonAddress(), object, nowNs));
        Sample skipped = openSamplesByContact.remove(contact);
        hasSkippedChange |= skipped != null && skipped.isContradicted;
        boolean isEndPosition = value == RawValue.toPosition(true) || value == RawValue.toPosition(false);
        if (isEndPosition && countConfirmedChanges() < maxSampleCount) {
            samples.add(new Sample(value, nowNs));
            openSamplesByContact.put(contact, samples.getLast());
        }
    }

    private void recordReply(Contact contact, int value, long pollSendNs) {
        Sample sample = openSamplesByContact.get(contact);
        if (sample != null && pollSendNs - sample.arrivalNs >= 0) {
            sample.lagNs = pollSendNs - sample.arrivalNs;
            sample.isConfirmed = value == sample.value;
            sample.isContradicted |= !sample.isConfirmed;
            if (sample.isConfirmed) {
                openSamplesByContact.remove(contact);
            }
        }
    }
}
