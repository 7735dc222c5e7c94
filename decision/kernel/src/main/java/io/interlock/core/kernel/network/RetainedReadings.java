package io.interlock.core.kernel.network;

import io.interlock.core.api.Reading;
import io.interlock.core.kernel.storage.PagedLongArray;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The last known value of each point that turned unknown without evidence of a change. A permit retains the values that
 * were lost after its last check, so one table serves all permits and an update costs O(1).
 */
public final class RetainedReadings {
    private static final Reading[] READINGS = Reading.values();

    /** For each key: its loss version, then 1 plus the ordinal of its reading; or 0. */
    private final PagedLongArray entries;

    private final IntConsumer listener;

    /** {@code point} read {@code reading} until the log entry {@code lossVersion} made it unknown. */
    public record RetainedReading(int point, Reading reading, long lossVersion) {}

    /** {@code listener} gets each point whose value may be added or discarded without a change of its effective reading. */
    RetainedReadings(PagedLongArray entries, IntConsumer listener) {
        this.entries = entries;
        this.listener = listener;
    }

    /** Records that the effective reading of {@code point} changed at {@code version}. */
    void recordChange(int point, Reading previous, Reading reading, long version) {
        if (!reading.isUnknown() || indicatesChange(reading)) {
            entries.set(point, 0);
        } else if (!previous.isUnknown()) {
            entries.set(point, encodeEntry(previous, version));
        }
    }

    /** Discards the value of {@code point} if {@code reported}, however old, contradicts it. */
    public void recordReport(int point, Reading reported) {
        Reading retained = findReading(point, Long.MIN_VALUE);
        if (retained != null && (reported.isUnknown() ? indicatesChange(reported) : reported != retained)) {
            entries.set(point, 0);
            listener.accept(point);
        }
    }

    @SuppressWarnings("EnumOrdinal") // It is never stored.
    private static long encodeEntry(Reading reading, long lossVersion) {
        return (lossVersion << Byte.SIZE) + reading.ordinal() + 1;
    }

    public void addEntry(RetainedReading entry) {
        entries.set(entry.point(), encodeEntry(entry.reading(), entry.lossVersion()));
        listener.accept(entry.point());
    }

    /** Returns the value of the unknown {@code point} for a permit with {@code checkVersion}, or null. */
    public @Nullable Reading findReading(int point, long checkVersion) {
        long entry = entries.get(point);
        return entry != 0 && entry >> Byte.SIZE > checkVersion ? READINGS[(byte) entry - 1] : null;
    }

    /** Lists the entries that a permit with {@code checkVersion} retains, oldest first. */
    public List<RetainedReading> listEntries(long checkVersion) {
        List<RetainedReading> retained = new ArrayList<>();
        entries.forEachNonBlank(point -> {
            Reading reading = findReading(point, checkVersion);
            if (reading != null) {
                retained.add(new RetainedReading(point, reading, entries.get(point) >> Byte.SIZE));
            }
        });
        retained.sort(Comparator.comparingLong(RetainedReading::lossVersion));
        return retained;
    }

    private static boolean indicatesChange(Reading reading) {
        return reading.isInTravel() || reading == Reading.FAULTY || reading == Reading.UNCONFIRMED;
    }
}
