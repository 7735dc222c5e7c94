package io.interlock.archive;

import io.interlock.archive.store.KeyValueStore;
import io.interlock.archive.store.KeyValueStore.Order;
import io.interlock.archive.store.KeyValueStore.Row;
import java.time.Duration;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * The committed log entries, telemetry included, with periodic checkpoints of the state. It lets the audit replay past
 * decisions. Retention is measured in log time, so a step of the wall clock deletes nothing. Thread-safe.
 */
public final class History implements AutoCloseable {
    /** The subdirectory of a replica's data directory. */
    public static final String DIRECTORY_NAME = "history";

    private static final Duration CHECKPOINT_INTERVAL = Duration.ofMinutes(15);

    /** The encoded log entry that created {@code networkVersion}, or the encoded state at that version. */
    public record Item(long networkVersion, boolean isCheckpoint, byte[] bytes) {
        public static Item ofEntry(long networkVersion, byte[] bytes) {
            return new Item(networkVersion, false, bytes);
        }
    }

    private final KeyValueStore store;
    private final Duration retention;
    private final NavigableMap<Long, Long> checkpointTimesByVersion = new TreeMap<>();

    public History(KeyValueStore store, Duration retention) {
        this.store = store;
        this.retention = retention;
        StoreFormat.checkVersion(store, DIRECTORY_NAME);
        store.scan(
                Keys.CHECKPOINT_TIME.createKey(0),
                Keys.CHECKPOINT_TIME.createKey(Long.MAX_VALUE),
                Order.ASCENDING,
                row -> {
                    checkpointTimesByVersion.put(Keys.readNumber(row.key(), 0), Keys.readNumber(row.value(), 0));
                    return true;
                });
    }

    /** Stores entries that were applied. Storing one again has no effect. */
    public void append(List<Item> entries) {
        store.write(entries.stream().map(History::createRow).toList());
    }

    /** Keeps {@code state} if the checkpoint interval has passed, and deletes what is older than the retention. */
    public synchronized void offerCheckpoint(long networkVersion, long logTimeMs, byte[] state) {
        var lastCheckpoint = checkpointTimesByVersion.lastEntry();
        if (lastCheckpoint == null || logTimeMs - lastCheckpoint.getValue() >= CHECKPOINT_INTERVAL.toMillis()) {
            addCheckpoint(networkVersion, logTimeMs, state);
        }
    }

    /** Keeps {@code state} unconditionally. Required for an installed snapshot, whose preceding entries are missing. */
    public synchronized void addCheckpoint(long networkVersion, long logTimeMs, byte[] state) {
        store.write(List.of(
                createRow(new Item(networkVersion, true, state)),
                new Row(Keys.CHECKPOINT_TIME.createKey(networkVersion), Keys.encodeNumber(logTimeMs))));
        checkpointTimesByVersion.put(networkVersion, logTimeMs);
        checkpointTimesByVersion.reversed().entrySet().stream()
                .filter(checkpoint -> logTimeMs - checkpoint.getValue() >= retention.toMillis())
                .findFirst()
                .ifPresent(checkpoint -> deleteBeforeCheckpoint(checkpoint.getKey()));
    }

    /** Removes the items at and after {@code networkVersion}, which a forced recovery has replaced. */
    public synchronized void removeItemsFrom(long networkVersion) {
        store.deleteRange(
                Keys.CHECKPOINT_TIME.createKey(networkVersion), Keys.CHECKPOINT_TIME.createKey(Long.MAX_VALUE));
        store.deleteRange(createKey(networkVersion, false), Keys.HISTORY.createKey(Long.MAX_VALUE));
        checkpointTimesByVersion.tailMap(networkVersion).clear();
    }

    private void deleteBeforeCheckpoint(long networkVersion) {
        store.deleteRange(Keys.CHECKPOINT_TIME.createKey(0), Keys.CHECKPOINT_TIME.createKey(networkVersion));
        store.deleteRange(createKey(0, false), createKey(networkVersion, true));
        checkpointTimesByVersion.headMap(networkVersion).clear();
    }

    /** Visits items in order while {@code visitor} returns true, from the last checkpoint up to {@code networkVersion}. */
    public synchronized void scanItems(long networkVersion, Predicate<Item> visitor) {
        Long checkpointVersion = checkpointTimesByVersion.floorKey(networkVersion);
        store.scan(
                createKey(checkpointVersion == null ? 0 : checkpointVersion, true),
                Keys.HISTORY.createKey(Long.MAX_VALUE),
                Order.ASCENDING,
                row -> {
                    long position = Keys.readNumber(row.key(), 0);
                    return visitor.test(new Item(position / 2, position % 2 == 1, row.value()));
                });
    }

    private static Row createRow(Item item) {
        return new Row(createKey(item.networkVersion(), item.isCheckpoint()), item.bytes());
    }

    /** A checkpoint sorts directly after the entry of its version. */
    private static byte[] createKey(long networkVersion, boolean isCheckpoint) {
        return Keys.HISTORY.createKey(2 * networkVersion + (isCheckpoint ? 1 : 0));
    }

    public void sync() {
        store.sync();
    }

    @Override
    public void close() {
        store.close();
    }
}
