package io.interlock.archive;

import io.interlock.archive.store.CorruptStoreException;
import io.interlock.archive.store.RocksDbStore;
import io.interlock.archive.store.StoreMonitor;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Opens the stores of a starting replica. A corrupt store is renamed and replaced by an empty one, which the replica
 * fills from its snapshot, the intact entries of the renamed archive and its peers before it becomes ready.
 */
public final class ReplicaStores {
    private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaStores.class);

    /** Checksums are verified far faster than hashes. */
    private static final long FOREGROUND_FILE_BYTES = 512 << 20;

    private static final String QUARANTINE_PREFIX = "corrupt-";
    private static final long MIN_FOREGROUND_ENTRY_BYTES = 1 << 20;

    /** If {@code verification} fails, the replica must stop, and its next start replaces {@code archive}. */
    public record OpenedArchive(Archive archive, CompletableFuture<Void> verification) {}

    private ReplicaStores() {}

    /**
     * Verifies a bounded part of the archive before it returns, and the rest in the background. RocksDB opens a truncated
     * manifest without error, which leaves a gap just before the unflushed entries, so that part includes them. It
     * reports any other damage to the read that meets it.
     */
    public static OpenedArchive openArchive(Path dataDirectory) {
        return openArchive(dataDirectory, StoreMonitor.NONE, archive -> {});
    }

    /**
     * As {@link #openArchive(Path)}. {@code monitor} observes the archive once it is open. {@code earlyReader} gets the archive
     * before its verification, and again if that replaces it.
     */
    public static OpenedArchive openArchive(Path dataDirectory, StoreMonitor monitor, Consumer<Archive> earlyReader) {
        return openArchive(
                dataDirectory,
                RocksDbStore.measureUnflushedBytes(dataDirectory.resolve(Archive.DIRECTORY_NAME))
                        + MIN_FOREGROUND_ENTRY_BYTES,
                monitor,
                earlyReader);
    }

    static OpenedArchive openArchive(
            Path dataDirectory, long foregroundEntryBytes, StoreMonitor monitor, Consumer<Archive> earlyReader) {
        return openOrReplace(dataDirectory.resolve(Archive.DIRECTORY_NAME), RocksDbStore.Access.LOOKUPS, store -> {
            Archive archive = new Archive(store, listCorruptArchives(dataDirectory));
            earlyReader.accept(archive);
            ArchiveScrubber scrubber = new ArchiveScrubber(store);
            scrubber.verifyEntries(foregroundEntryBytes);
            scrubber.verifyFiles(FOREGROUND_FILE_BYTES);
            store.setMonitor(monitor);
            return new OpenedArchive(archive, scrubber.finishInBackground());
        });
    }

    /** Does not read the whole history, which is large and which no answer depends on. */
    public static History openHistory(Path dataDirectory, Duration retention, long maxBytes) {
        return openHistory(dataDirectory, retention, maxBytes, StoreMonitor.NONE);
    }

    public static History openHistory(Path dataDirectory, Duration retention, long maxBytes, StoreMonitor monitor) {
        return openOrReplace(dataDirectory.resolve(History.DIRECTORY_NAME), RocksDbStore.Access.SCANS, store -> {
            History history = new History(store, retention, maxBytes);
            store.setMonitor(monitor);
            return history;
        });
    }

    /** Returns the archive in {@code dataDirectory} and its renamed predecessors. */
    public static List<ArchiveCopy> listArchiveCopies(Path dataDirectory) {
        return Stream.concat(
                        Stream.of(new ArchiveCopy(dataDirectory.resolve(Archive.DIRECTORY_NAME))),
                        listCorruptArchives(dataDirectory).stream())
                .toList();
    }

    private static List<ArchiveCopy> listCorruptArchives(Path dataDirectory) {
        try (Stream<Path> paths = Files.list(dataDirectory)) {
            return paths.filter(path -> String.valueOf(path.getFileName())
                            .startsWith(QUARANTINE_PREFIX + Archive.DIRECTORY_NAME + "-"))
                    .sorted()
                    .map(ArchiveCopy::new)
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot list " + dataDirectory + ": " + e.getMessage(), e);
        }
    }

    private static <T> T openOrReplace(Path directory, RocksDbStore.Access access, Function<RocksDbStore, T> loader) {
        try {
            return loadStore(directory, access, loader);
        } catch (CorruptStoreException e) {
            LOGGER.error(
                    "Moved {} to {} and will rebuild it: {}",
                    directory,
                    quarantineDirectory(directory),
                    e.getMessage());
            return loadStore(directory, access, loader);
        }
    }

    private static <T> T loadStore(Path directory, RocksDbStore.Access access, Function<RocksDbStore, T> loader) {
        RocksDbStore store = RocksDbStore.open(directory, access);
        try {
            return loader.apply(store);
        } catch (RuntimeException e) {
            store.close();
            throw e;
        }
    }

    private static Path quarantineDirectory(Path directory) {
        try {
            Path target = Files.createTempDirectory(
                    directory.toAbsolutePath().getParent(), QUARANTINE_PREFIX + directory.getFileName() + "-");
            return Files.move(directory, target, StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot move the corrupt store " + directory + ": " + e.getMessage(), e);
        }
    }
}
