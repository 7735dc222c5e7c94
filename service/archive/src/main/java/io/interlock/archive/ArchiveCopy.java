package io.interlock.archive;

import io.interlock.archive.store.KeyValueStore.Order;
import io.interlock.archive.store.RocksDbStore;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the intact entries of an archive directory that may be corrupt. It opens on demand, and never writes. */
public final class ArchiveCopy implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(ArchiveCopy.class);

    private final Path directory;
    private @Nullable RocksDbStore store;

    ArchiveCopy(Path directory) {
        this.directory = directory;
    }

    /** Returns null if the entry is absent or unreadable. */
    public @Nullable StoredEntry findEntry(long networkVersion) {
        List<StoredEntry> entries = new ArrayList<>();
        scanEntries(networkVersion, networkVersion, entries::add);
        return entries.isEmpty() ? null : entries.getFirst();
    }

    /** Returns about {@code maxBytes} of the entries up to {@code lastVersion} whose hashes continue {@code predecessor}. */
    public List<StoredEntry> readSuccessors(StoredEntry predecessor, long lastVersion, int maxBytes) {
        List<StoredEntry> entries = new ArrayList<>();
        long[] byteCount = {0};
        scanEntries(predecessor.networkVersion() + 1, lastVersion, entry -> {
            entry.checkPredecessor(entries.isEmpty() ? predecessor : entries.getLast());
            entries.add(entry);
            byteCount[0] += entry.payload().length;
            return byteCount[0] < maxBytes;
        });
        return entries;
    }

    @Override
    public synchronized void close() {
        if (store != null) {
            store.close();
            store = null;
        }
    }

    private synchronized void scanEntries(long firstVersion, long lastVersion, Predicate<StoredEntry> visitor) {
        if (firstVersion > lastVersion || !Files.isDirectory(directory)) {
            return;
        }
        try {
            if (store == null) {
                store = RocksDbStore.openForSalvage(directory);
            }
            store.scan(
                    Keys.ENTRY.createKey(firstVersion),
                    Keys.ENTRY.createKey(lastVersion + 1),
                    Order.ASCENDING,
                    row -> visitor.test(StoredEntry.fromRow(row)));
        } catch (UncheckedIOException e) {
            LOGGER.warn(
                    "Cannot read all entries of {} from network version {}: {}",
                    directory,
                    firstVersion,
                    e.getMessage());
        }
    }
}
