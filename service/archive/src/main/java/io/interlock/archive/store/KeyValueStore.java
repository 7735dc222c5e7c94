package io.interlock.archive.store;

import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A thread-safe map in unsigned byte order. A storage failure is an {@link java.io.UncheckedIOException}. */
public interface KeyValueStore extends AutoCloseable {
    /** A key and its value. */
    record Row(byte[] key, byte[] value) {}

    /** The direction of a scan. */
    enum Order {
        ASCENDING,
        DESCENDING
    }

    byte @Nullable [] get(byte[] key);

    /** Writes all {@code rows} atomically. A crash loses a suffix of the writes since the last {@link #sync}. */
    void write(List<Row> rows);

    /** Visits the rows from {@code lowKey} up to but excluding {@code highKey}, while {@code visitor} returns true. */
    void scan(byte[] lowKey, byte[] highKey, Order order, Predicate<Row> visitor);

    /** Deletes the rows from {@code lowKey} up to but excluding {@code highKey}. */
    void deleteRange(byte[] lowKey, byte[] highKey);

    /** As {@link #deleteRange}, but durable, and frees most of the disk space at once. */
    default void purgeRange(byte[] lowKey, byte[] highKey) {
        deleteRange(lowKey, highKey);
        sync();
    }

    /** Returns the approximate stored size of the rows from {@code lowKey} up to but excluding {@code highKey}. */
    long estimateBytes(byte[] lowKey, byte[] highKey);

    void sync();

    @Override
    void close();

    /** Returns the first row that {@link #scan} would visit. */
    default @Nullable Row findFirst(byte[] lowKey, byte[] highKey, Order order) {
        Row[] result = new Row[1];
        scan(lowKey, highKey, order, row -> {
            result[0] = row;
            return false;
        });
        return result[0];
    }
}
