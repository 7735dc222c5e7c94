package io.interlock.core.kernel.network;

import io.interlock.core.api.Reading;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.List;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The last known value of each point that turned unknown without evidence of a change. A permit retains the values that
 * were lost after its last check, so one table serves all permits and an update costs O(1).
 */
public final class RetainedReadings {
    /** In ascending order of {@link RetainedReading#lossVersion}. */
    private final Int2ObjectLinkedOpenHashMap<RetainedReading> entriesByPoint;

    /** For each block of points, a bound on its loss versions. Most silent stations fell silent before a permit's check. */
    private final long[] maxLossVersions;

    private final IntConsumer listener;

    /** {@code point} read {@code reading} until the log entry {@code lossVersion} made it unknown. */
    public record RetainedReading(int point, Reading reading, long lossVersion) {}

    /** {@code listener} gets each point whose value may be added or discarded without a change of its effective reading. */
    RetainedReadings(
            Int2ObjectLinkedOpenHashMap<RetainedReading> entriesByPoint, long[] maxLossVersions, IntConsumer listener) {
        this.maxLossVersions = maxLossVersions;
        this.entriesByPoint = entriesByPoint;
        this.listener = listener;
    }

    RetainedReadings copyWithListener(IntConsumer newListener) {
        return new RetainedReadings(entriesByPoint.clone(), maxLossVersions.clone(), newListener);
    }

    /** Records that the effective reading of {@code point} changed at {@code version}. */
    public void recordChange(int point, Reading previous, Reading reading, long version) {
        if (!reading.isUnknown() || indicatesChange(reading)) {
            entriesByPoint.remove(point);
        } else if (!previous.isUnknown()) {
            addEntry(new RetainedReading(point, previous, version));
        }
    }

    /** Discards the value of {@code point} if {@code reported}, however old, contradicts it. */
    public void recordReport(int point, Reading reported) {
        RetainedReading entry = entriesByPoint.get(point);
        if (entry != null && (reported.isUnknown() ? indicatesChange(reported) : reported != entry.reading())) {
            entriesByPoint.remove(point);
            listener.accept(point);
        }
    }

    /** {@code entry} must not be older than any other. */
    public void addEntry(RetainedReading entry) {
        entriesByPoint.putAndMoveToLast(entry.point(), entry);
        int block = entry.point() / Support.BLOCK_SIZE;
        maxLossVersions[block] = Math.max(maxLossVersions[block], entry.lossVersion());
        listener.accept(entry.point());
    }

    /** Returns the value of the unknown {@code point} for a permit with {@code checkVersion}, or null. */
    public @Nullable Reading findReading(int point, long checkVersion) {
        RetainedReading entry =
                maxLossVersions[point / Support.BLOCK_SIZE] > checkVersion ? entriesByPoint.get(point) : null;
        return entry != null && entry.lossVersion() > checkVersion ? entry.reading() : null;
    }

    /** Lists the entries that a permit with {@code checkVersion} retains, oldest first. */
    public List<RetainedReading> listEntries(long checkVersion) {
        return entriesByPoint.values().stream()
                .filter(entry -> entry.lossVersion() > checkVersion)
                .toList();
    }

    private static boolean indicatesChange(Reading reading) {
        return reading.isInTravel() || reading == Reading.FAULTY || reading == Reading.UNCONFIRMED;
    }
}
