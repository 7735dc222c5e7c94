package io.interlock.archive;

import io.interlock.archive.store.KeyValueStore;
import io.interlock.archive.store.KeyValueStore.Order;
import io.interlock.archive.store.KeyValueStore.Row;
import io.interlock.core.state.log.LogEntry;
import io.interlock.protocol.codec.BinaryCodec;
import io.interlock.protocol.http.ReplayRange;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The committed log entries, telemetry included, with periodic checkpoints of the state. It lets the audit replay past
 * decisions. Retention is measured in log time, so a step of the wall clock deletes nothing. The oldest part is also deleted
 * when the size nears its limit. Thread-safe.
 */
public final class History implements AutoCloseable {
    /** The subdirectory of a replica's data directory. */
    public static final String DIRECTORY_NAME = "history";

    /** The highest version that has a key. */
    public static final long MAX_VERSION = Long.MAX_VALUE / 2 - 1;

    private static final Logger LOGGER = LoggerFactory.getLogger(History.class);

    private static final Duration CHECKPOINT_INTERVAL = Duration.ofMinutes(15);

    /** A replay decodes and applies about 45 MB of entries a second. Checkpoints are offered every 12 MiB or more. */
    private static final long CHECKPOINT_INTERVAL_BYTES = 16 << 20;

    /** Deletion needs a checkpoint to start from, so one is kept after each such part of the size limit. */
    private static final int MIN_CHECKPOINTS_PER_LIMIT = 16;

    /** The encoded log entry that created {@code networkVersion}, or the encoded state at that version. */
    public record Item(long networkVersion, boolean isCheckpoint, byte[] bytes) {
        public static Item ofEntry(long networkVersion, byte[] bytes) {
            return new Item(networkVersion, false, bytes);
        }
    }

    private final KeyValueStore store;
    private final Duration retention;
    private final long maxBytes;
    private final NavigableMap<Long, Long> checkpointTimesByVersion = new TreeMap<>();
    private final AtomicLong bytesSinceCheckpoint = new AtomicLong();
    private int truncationCount;
    private boolean hasReportedSizeLimit;

    public History(KeyValueStore store, Duration retention, long maxBytes) {
        this.store = store;
        this.maxBytes = maxBytes;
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
        bytesSinceCheckpoint.addAndGet(
                entries.stream().mapToLong(entry -> entry.bytes().length).sum());
    }

    /** Records that the wall time of {@code networkVersion} may be earlier than that of its predecessor. */
    public void addClockStep(long networkVersion) {
        store.write(List.of(new Row(Keys.CLOCK_STEP.createKey(networkVersion), new byte[0])));
    }

    /** Keeps {@code state} if a checkpoint is due, and deletes what exceeds the retention or the size limit. */
    public synchronized void offerCheckpoint(long networkVersion, long logTimeMs, byte[] state) {
        var lastCheckpoint = checkpointTimesByVersion.lastEntry();
        if (lastCheckpoint == null
                || bytesSinceCheckpoint.get() >= CHECKPOINT_INTERVAL_BYTES
                || logTimeMs - lastCheckpoint.getValue() >= CHECKPOINT_INTERVAL.toMillis()
                || estimateBytesFrom(lastCheckpoint.getKey() + 1) >= maxBytes / MIN_CHECKPOINTS_PER_LIMIT) {
            addCheckpoint(networkVersion, logTimeMs, state);
        }
    }

    /** Keeps {@code state} unconditionally. Required for an installed snapshot, whose preceding entries are missing. */
    public synchronized void addCheckpoint(long networkVersion, long logTimeMs, byte[] state) {
        store.write(List.of(
                createRow(new Item(networkVersion, true, state)),
                new Row(Keys.CHECKPOINT_TIME.createKey(networkVersion), Keys.encodeNumber(logTimeMs))));
        checkpointTimesByVersion.put(networkVersion, logTimeMs);
        bytesSinceCheckpoint.set(0);
        checkpointTimesByVersion.reversed().entrySet().stream()
                .filter(checkpoint -> logTimeMs - checkpoint.getValue() >= retention.toMillis())
                .findFirst()
                .ifPresent(checkpoint -> deleteBeforeCheckpoint(checkpoint.getKey()));
        long targetBytes = maxBytes - 2 * (maxBytes / MIN_CHECKPOINTS_PER_LIMIT);
        while (checkpointTimesByVersion.size() > 1
                && estimateBytesFrom(checkpointTimesByVersion.firstKey()) > targetBytes) {
            if (!hasReportedSizeLimit) {
                hasReportedSizeLimit = true;
                LOGGER.warn(
                        "The history has reached its size limit of {} MB, and keeps {} of {} hours. Raise historyMaxMegabytes to keep more.",
                        maxBytes / 1_000_000,
                        Duration.ofMillis(logTimeMs
                                        - checkpointTimesByVersion.firstEntry().getValue())
                                .toHours(),
                        retention.toHours());
            }
            deleteBeforeCheckpoint(
                    Objects.requireNonNull(checkpointTimesByVersion.higherKey(checkpointTimesByVersion.firstKey())));
        }
    }

    private long estimateBytesFrom(long networkVersion) {
        return store.estimateBytes(createKey(networkVersion, true), Keys.HISTORY.createKey(Long.MAX_VALUE));
    }

    /** Removes the items at and after {@code networkVersion}, which a forced recovery has replaced. */
    public synchronized void removeItemsFrom(long networkVersion) {
        store.deleteRange(
                Keys.CHECKPOINT_TIME.createKey(networkVersion), Keys.CHECKPOINT_TIME.createKey(Long.MAX_VALUE));
        store.deleteRange(createKey(networkVersion, false), Keys.HISTORY.createKey(Long.MAX_VALUE));
        checkpointTimesByVersion.tailMap(networkVersion).clear();
        truncationCount++;
    }

    private void deleteBeforeCheckpoint(long networkVersion) {
        store.deleteRange(Keys.CHECKPOINT_TIME.createKey(0), Keys.CHECKPOINT_TIME.createKey(networkVersion));
        store.deleteRange(Keys.CLOCK_STEP.createKey(0), Keys.CLOCK_STEP.createKey(networkVersion));
        store.purgeRange(createKey(0, false), createKey(networkVersion, true));
        checkpointTimesByVersion.headMap(networkVersion).clear();
    }

    /** Visits items in order while {@code visitor} returns true, from the last checkpoint up to {@code networkVersion}. */
    public void scanItems(long networkVersion, Predicate<Item> visitor) {
        scanFrom(createKey(findCheckpointVersion(networkVersion), true), visitor);
    }

    /** As {@link #scanItems}, from the entry after {@code networkVersion}. */
    public void scanItemsAfter(long networkVersion, Predicate<Item> visitor) {
        scanFrom(createKey(networkVersion + 1, false), visitor);
    }

    /** Takes no lock, so that a replay never delays a snapshot. */
    private void scanFrom(byte[] lowKey, Predicate<Item> visitor) {
        store.scan(lowKey, Keys.HISTORY.createKey(Long.MAX_VALUE), Order.ASCENDING, row -> visitor.test(toItem(row)));
    }

    /** Returns the version of the last checkpoint up to {@code networkVersion}, or 0. */
    public synchronized long findCheckpointVersion(long networkVersion) {
        return Objects.requireNonNullElse(checkpointTimesByVersion.floorKey(networkVersion), 0L);
    }

    /** Returns a number that changes whenever versions are replaced. */
    public synchronized int getTruncationCount() {
        return truncationCount;
    }

    /** Returns the first entry at or after {@code networkVersion}, or null. */
    public ReplayRange.@Nullable Moment findMomentFrom(long networkVersion) {
        return findMoment(createKey(networkVersion, false), Keys.HISTORY.createKey(Long.MAX_VALUE), Order.ASCENDING);
    }

    /** Returns the last entry at or before {@code networkVersion}, or null. */
    public ReplayRange.@Nullable Moment findMomentUntil(long networkVersion) {
        return findMoment(createKey(0, false), createKey(networkVersion, true), Order.DESCENDING);
    }

    /** Returns the last entry in {@code range} at or before {@code wallTimeMs}. If the wall clock stepped back over that time, it is one of several. */
    public ReplayRange.@Nullable Moment findMomentAtTime(long wallTimeMs, ReplayRange range) {
        List<Long> bounds = new ArrayList<>(List.of(range.first().networkVersion()));
        long endVersion = range.last().networkVersion() + 1;
        store.scan(
                Keys.CLOCK_STEP.createKey(bounds.getFirst() + 1),
                Keys.CLOCK_STEP.createKey(endVersion),
                Order.ASCENDING,
                row -> bounds.add(Keys.readNumber(row.key(), 0)));
        bounds.add(endVersion);
        return IntStream.range(1, bounds.size())
                .mapToObj(index -> bisectMoments(wallTimeMs, bounds.get(index - 1), bounds.get(index)))
                .filter(Objects::nonNull)
                .max(Comparator.comparingLong(ReplayRange.Moment::wallTimeMs)
                        .thenComparingLong(ReplayRange.Moment::networkVersion))
                .orElse(null);
    }

    /** Returns the last entry at or before {@code wallTimeMs} among versions with ascending wall times, or null. */
    private ReplayRange.@Nullable Moment bisectMoments(long wallTimeMs, long startVersion, long endVersion) {
        ReplayRange.Moment first = findMomentFrom(startVersion);
        if (first == null || first.wallTimeMs() > wallTimeMs || first.networkVersion() >= endVersion) {
            return null;
        }
        ReplayRange.Moment last = findMomentUntil(endVersion - 1);
        if (last == null || last.wallTimeMs() <= wallTimeMs) {
            return last;
        }
        long laterVersion = Bisection.findFirst(startVersion, endVersion, version -> {
            ReplayRange.Moment moment = findMomentFrom(version);
            return moment == null || moment.wallTimeMs() > wallTimeMs;
        });
        return findMomentUntil(laterVersion - 1);
    }

    private ReplayRange.@Nullable Moment findMoment(byte[] lowKey, byte[] highKey, Order order) {
        List<Item> entries = new ArrayList<>();
        store.scan(lowKey, highKey, order, row -> toItem(row).isCheckpoint() || !entries.add(toItem(row)));
        return entries.isEmpty()
                ? null
                : new ReplayRange.Moment(
                        entries.getFirst().networkVersion(),
                        BinaryCodec.decode(entries.getFirst().bytes(), LogEntry.class)
                                .wallTimeMs());
    }

    private static Item toItem(Row row) {
        long position = Keys.readNumber(row.key(), 0);
        return new Item(position / 2, position % 2 == 1, row.value());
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
