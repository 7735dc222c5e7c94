package io.interlock.cli.probe;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.interlock.gateway.stream.RawValue;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The changes of listed switches that one connection of a {@link ProfileProbe} has received as events, and how long replies lagged. */
final class EventSamples {

    private final Map<Object, Integer> valuesByContact = new HashMap<>();
    private final Map<Object, Sample> openSamplesByContact = new HashMap<>();
    private final List<SwitchEvent> events = new ArrayList<>();
    private final List<Sample> samples = new ArrayList<>();
    private final int maxSampleCount;
    private boolean hasSkippedChange;

    /**
     * A {@link RawValue} of one contact of a switch.
     *
     * @param contact equal for all values of that contact
     * @param event null in a reply, and otherwise equal for all copies of one event
     */
    record ContactValue(
            Object contact, int rawValue, @Nullable Object event) {}

    record SwitchEvent(ContactValue value, long arrivalNs) {}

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

    EventSamples(int maxSampleCount) {
        this.maxSampleCount = maxSampleCount;
    }

    /** {@code pollSendNs} is the send time of the connection's latest poll. */
    void recordValue(ContactValue value, long pollSendNs, long nowNs) {
        if (value.event() == null) {
            valuesByContact.putIfAbsent(value.contact(), value.rawValue());
            recordReply(value.contact(), value.rawValue(), pollSendNs);
        } else {
            recordEvent(value, nowNs);
        }
    }

    List<SwitchEvent> listEvents() {
        return List.copyOf(events);
    }

    /** Returns true if an equal event arrived within {@code maxOffsetNs} of {@code event}. Without a time tag, only that identifies it. */
    boolean hasCopy(SwitchEvent event, long maxOffsetNs) {
        return events.stream()
                .anyMatch(other -> other.value().equals(event.value())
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
    private void recordEvent(ContactValue event, long nowNs) {
        Object contact = event.contact();
        int value = event.rawValue();
        Integer previousValue = valuesByContact.put(contact, value);
        if (previousValue != null && previousValue == value) {
            return;
        }
        events.add(new SwitchEvent(event, nowNs));
        Sample skipped = openSamplesByContact.remove(contact);
        hasSkippedChange |= skipped != null && skipped.isContradicted;
        boolean isEndPosition = value == RawValue.toPosition(true) || value == RawValue.toPosition(false);
        if (isEndPosition && countConfirmedChanges() < maxSampleCount) {
            samples.add(new Sample(value, nowNs));
            openSamplesByContact.put(contact, samples.getLast());
        }
    }

    private void recordReply(Object contact, int value, long pollSendNs) {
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
