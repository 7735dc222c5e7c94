package io.interlock.core.kernel.network;

import io.interlock.core.api.Reading;
import java.util.ArrayList;
import java.util.Arrays;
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
    private static final int BLOCK_SIZE = 64;

    /** For each point: its loss version, then 1 plus the ordinal of its reading; or 0. Unused blocks are null. */
    private final long[][] blocks;

    private final IntConsumer listener;

    /** {@code point} read {@code reading} until the log entry {@code lossVersion} made it unknown. */
    public record RetainedReading(int point, Reading reading, long lossVersion) {}

    /** {@code listener} gets each point whose value may be added or discarded without a change of its effective reading. */
    RetainedReadings(int keyCount, IntConsumer listener) {
        blocks = new long[Math.ceilDiv(keyCount, BLOCK_SIZE)][];

        this.listener = listener;
    }

    RetainedReadings copyWithListener(IntConsumer newListener) {
        RetainedReadings copy = new RetainedReadings(BLOCK_SIZE * blocks.length, newListener);
        Arrays.setAll(copy.blocks, index -> blocks[index] == null ? null : blocks[index].clone());
        return copy;
    }

    /** Records that the effective reading of {@code point} changed at {@code version}. */
    public void recordChange(int point, Reading previous, Reading reading, long version) {
        if (!reading.isUnknown() || indicatesChange(reading)) {
            removeEntry(point);
        } else if (!previous.isUnknown()) {
            addEntry(new RetainedReading(point, previous, version));
        }
    }

    /** Discards the value of {@code point} if {@code reported}, however old, contradicts it. */
    public void recordReport(int point, Reading reported) {
        Reading retained = findReading(point, Long.MIN_VALUE);
        if (retained != null && (reported.isUnknown() ? indicatesChange(reported) : reported != retained)) {
            removeEntry(point);
            listener.accept(point);
        }
    }

    @SuppressWarnings("EnumOrdinal") // It is never stored.
    public void addEntry(RetainedReading entry) {
        int index = entry.point() / BLOCK_SIZE;
        blocks[index] = blocks[index] == null ? new long[BLOCK_SIZE] : blocks[index];
        blocks[index][entry.point() % BLOCK_SIZE] =
                (entry.lossVersion() << Byte.SIZE) + entry.reading().ordinal() + 1;
        listener.accept(entry.point());
    }

    /** Returns the value of the unknown {@code point} for a permit with {@code checkVersion}, or null. */
    public @Nullable Reading findReading(int point, long checkVersion) {
        long entry = getEntry(point);
        return entry != 0 && entry >> Byte.SIZE > checkVersion ? READINGS[(byte) entry - 1] : null;
    }

    /** Lists the entries that a permit with {@code checkVersion} retains, oldest first. */
    public List<RetainedReading> listEntries(long checkVersion) {
        List<RetainedReading> entries = new ArrayList<>();
        for (int point = 0; point < BLOCK_SIZE * blocks.length; point++) {
            Reading reading = findReading(point, checkVersion);
            if (reading != null) {
                entries.add(new RetainedReading(point, reading, getEntry(point) >> Byte.SIZE));
            }
        }
        entries.sort(Comparator.comparingLong(RetainedReading::lossVersion));
        return entries;
    }

    private long getEntry(int point) {
        return blocks[point / BLOCK_SIZE] == null ? 0 : blocks[point / BLOCK_SIZE][point % BLOCK_SIZE];
    }

    private void removeEntry(int point) {
        if (getEntry(point) != 0) {
            blocks[point / BLOCK_SIZE][point % BLOCK_SIZE] = 0;
        }
    }

    private static boolean indicatesChange(Reading reading) {
        return reading.isInTravel() || reading == Reading.FAULTY || reading == Reading.UNCONFIRMED;
    }
}
