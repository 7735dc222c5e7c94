package io.interlock.gateway.command;

import io.interlock.gateway.stream.RawValue;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;

/** Counts what one contact has reported, so that a command can tell whether something has arrived since one of its steps. */
public final class ReportCounts {
    private int openCount;
    private int closedCount;
    private int unorderedOpenCount;
    private int unorderedClosedCount;
    private int eventCount;
    private int changeCount;
    private int pollCount;
    private int lastValue;

    /** Returns a test for whether {@code counter} has advanced for each of {@code contacts} since this call. */
    static BooleanSupplier watchEachContact(List<ReportCounts> contacts, ToIntFunction<ReportCounts> counter) {
        int[] counts = contacts.stream().mapToInt(counter).toArray();
        return () -> IntStream.range(0, counts.length)
                .allMatch(index -> counter.applyAsInt(contacts.get(index)) != counts[index]);
    }

    /** Returns a test for whether {@code counter} has advanced for one of {@code contacts} since this call. */
    static BooleanSupplier watchAnyContact(List<ReportCounts> contacts, ToIntFunction<ReportCounts> counter) {
        int count = contacts.stream().mapToInt(counter).sum();
        return () -> contacts.stream().mapToInt(counter).sum() != count;
    }

    /** Records a value outside a reply. */
    public void recordUndatedValue(int rawValue) {
        openCount += rawValue == RawValue.toPosition(false) ? 1 : 0;
        closedCount += rawValue == RawValue.toPosition(true) ? 1 : 0;
        recordValue(rawValue);
    }

    /** Records the event of another polling gateway, which can overtake any frame of this connection. */
    public void recordUnorderedValue(int rawValue) {
        unorderedOpenCount += rawValue == RawValue.toPosition(false) ? 1 : 0;
        unorderedClosedCount += rawValue == RawValue.toPosition(true) ? 1 : 0;
    }

    public void recordValue(int rawValue) {
        changeCount += rawValue == lastValue ? 0 : 1;
        lastValue = rawValue;
    }

    public void recordEvent() {
        eventCount++;
    }

    public void recordPollStart() {
        pollCount++;
    }

    /** Returns how often the position was reported outside a reply, whether or not a reply confirmed it. */
    int getPositionCount(boolean isClosed) {
        return getOrderedPositionCount(isClosed) + (isClosed ? unorderedClosedCount : unorderedOpenCount);
    }

    int getOrderedPositionCount(boolean isClosed) {
        return isClosed ? closedCount : openCount;
    }

    int getEventCount() {
        return eventCount;
    }

    int getChangeCount() {
        return changeCount;
    }

    int getPollCount() {
        return pollCount;
    }
}
