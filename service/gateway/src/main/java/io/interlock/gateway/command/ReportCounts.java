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
    private int pollCount;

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
    }

    public void recordPollStart() {
        pollCount++;
    }

    /** Returns how often the position was reported outside a reply, whether or not a reply confirmed it. */
    int getPositionCount(boolean isClosed) {
        return isClosed ? closedCount : openCount;
    }

    int getPollCount() {
        return pollCount;
    }
}
