package io.interlock.archive.store;

import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A store without a disk, for JIT warm-up and deterministic simulation. */
public final class MemoryStore implements KeyValueStore {
    private NavigableMap<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);
    private NavigableMap<byte[], byte[]> syncedRows = new TreeMap<>(rows);

    /** Discards the writes since the last {@link #sync}, as a power cut does. */
    public synchronized void discardUnsyncedWrites() {
        rows = new TreeMap<>(syncedRows);
    }

    @Override
    public synchronized byte @Nullable [] get(byte[] key) {
        return rows.get(key);
    }

    @Override
    public synchronized void write(List<Row> newRows) {
        newRows.forEach(row -> rows.put(row.key(), row.value()));
    }

    @Override
    public synchronized void scan(byte[] lowKey, byte[] highKey, Order order, Predicate<Row> visitor) {
        NavigableMap<byte[], byte[]> range = rows.subMap(lowKey, true, highKey, false);
        for (var row : (order == Order.ASCENDING ? range : range.descendingMap()).entrySet()) {
            if (!visitor.test(new Row(row.getKey(), row.getValue()))) {
                return;
            }
        }
    }

    @Override
    public synchronized void deleteRange(byte[] lowKey, byte[] highKey) {
        rows.subMap(lowKey, highKey).clear();
    }

    @Override
    public synchronized long estimateBytes(byte[] lowKey, byte[] highKey) {
        return rows.subMap(lowKey, highKey).values().stream()
                .mapToLong(value -> value.length)
                .sum();
    }

    @Override
    public synchronized void sync() {
        syncedRows = new TreeMap<>(rows);
    }

    @Override
    public void close() {}
}
