package io.interlock.replication.storage;

import io.interlock.replication.model.Encoder;
import io.interlock.replication.model.Entry;
import io.interlock.replication.model.HardState;
import org.jspecify.annotations.Nullable;

/** Log records that are written as one frame with one sync, so that a crash keeps all of them or none. */
public final class WriteBatch {
    static final int ENTRY = 1;
    static final int TRUNCATION = 2;
    static final int HARD_STATE = 3;

    private final Encoder records = new Encoder();
    private @Nullable HardState hardState;
    private long highestIndex;

    public void addEntry(Entry entry) {
        records.writeByte(ENTRY).writeEntry(entry);
        highestIndex = Math.max(highestIndex, entry.index());
    }

    /** Discards the entries at and after {@code index}. */
    public void addTruncation(long index) {
        records.writeByte(TRUNCATION).writeLong(index);
    }

    public void addHardState(HardState state) {
        records.writeByte(HARD_STATE).writeHardState(state);
        hardState = state;
    }

    int getSizeBytes() {
        return records.getSizeBytes();
    }

    byte[] encodeRecords() {
        return records.toByteArray();
    }

    @Nullable
    HardState getHardState() {
        return hardState;
    }

    long getHighestIndex() {
        return highestIndex;
    }
}
