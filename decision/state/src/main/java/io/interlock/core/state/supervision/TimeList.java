package io.interlock.core.state.supervision;

import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An immutable list of times that shares all but its last chunk with the list that it extends. The state
 * extends one for each movement of a storm, so whole copies or boxed elements would lengthen the collector's pauses.
 */
final class TimeList extends AbstractList<Long> {
    private static final int CHUNK_LENGTH = 16;

    /** The elements before {@link #lastChunk}, in full chunks. */
    private final @Nullable TimeList prefix;

    private final long[] lastChunk;
    private final int size;

    private TimeList(@Nullable TimeList prefix, long[] lastChunk) {
        this.prefix = prefix;
        this.lastChunk = lastChunk;
        size = (prefix == null ? 0 : prefix.size) + lastChunk.length;
    }

    /** Returns {@code timesMs} followed by {@code timeMs}. */
    static TimeList appendTime(List<Long> timesMs, long timeMs) {
        if (timesMs instanceof TimeList list) {
            return list.appendTime(timeMs);
        }
        TimeList list = new TimeList(null, new long[0]);
        for (long earlierMs : timesMs) {
            list = list.appendTime(earlierMs);
        }
        return list.appendTime(timeMs);
    }

    private TimeList appendTime(long timeMs) {
        if (lastChunk.length == CHUNK_LENGTH) {
            return new TimeList(this, new long[] {timeMs});
        }
        long[] chunk = Arrays.copyOf(lastChunk, lastChunk.length + 1);
        chunk[lastChunk.length] = timeMs;
        return new TimeList(prefix, chunk);
    }

    @Override
    public Long get(int index) {
        int chunkIndex = Objects.checkIndex(index, size) - (size - lastChunk.length);
        return chunkIndex >= 0
                ? Long.valueOf(lastChunk[chunkIndex])
                : Objects.requireNonNull(prefix).get(index);
    }

    @Override
    public int size() {
        return size;
    }
}
