package io.interlock.replication.storage;

import io.interlock.replication.model.Encoder;
import io.interlock.replication.model.Entry;
import io.interlock.replication.model.HardState;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Log records that are written as one frame with one sync, so that a crash keeps all of them or none. They are encoded
 * by the thread that writes them.
 */
public final class WriteBatch {
    static final int ENTRY = 1;
    static final int TRUNCATION = 2;
    static final int HARD_STATE = 3;

    private final List<Consumer<Encoder>> recordWriters = new ArrayList<>();
    private @Nullable HardState hardState;
    private long highestIndex;
    private long entryBytes;

    public void addEntry(Entry entry) {
        recordWriters.add(output -> output.writeByte(ENTRY).writeEntry(entry));
        highestIndex = Math.max(highestIndex, entry.index());
        entryBytes += entry.estimateBytes();
    }

    /** Discards the entries at and after {@code index}. */
    public void addTruncation(long index) {
        recordWriters.add(output -> output.writeByte(TRUNCATION).writeLong(index));
    }

    public void addHardState(HardState state) {
        recordWriters.add(output -> output.writeByte(HARD_STATE).writeHardState(state));
        hardState = state;
    }

    boolean isEmpty() {
        return recordWriters.isEmpty();
    }

    long getEntryBytes() {
        return entryBytes;
    }

    byte[] encodeRecords() {
        Encoder output = new Encoder(Math.toIntExact(entryBytes));
        recordWriters.forEach(recordWriter -> recordWriter.accept(output));
        return output.toByteArray();
    }

    @Nullable
    HardState getHardState() {
        return hardState;
    }

    long getHighestIndex() {
        return highestIndex;
    }
}
