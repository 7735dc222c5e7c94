package io.interlock.archive;

import io.interlock.archive.store.CorruptStoreException;
import io.interlock.archive.store.RocksDbStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Opens the stores of a starting replica. A corrupt store is renamed and replaced by an empty one, which the replica
 * fills from its snapshot and its peers before it becomes ready.
 */
public final class ReplicaStores {
    private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaStores.class);

    private ReplicaStores() {}

    /** Reads the whole archive, because RocksDB opens a truncated manifest without the older files and without error. */
    public static Archive openArchive(Path dataDirectory) {
        return openOrReplace(dataDirectory.resolve(Archive.DIRECTORY_NAME), store -> {
            store.verifyChecksums();
            Archive archive = new Archive(store);
            archive.verifyHashChain();
            return archive;
        });
    }

    /** Does not read the whole history, which is large and which no answer depends on. */
    public static History openHistory(Path dataDirectory, Duration retention) {
        return openOrReplace(dataDirectory.resolve(History.DIRECTORY_NAME), store -> new History(store, retention));
    }

    private static <T> T openOrReplace(Path directory, Function<RocksDbStore, T> loader) {
        try {
            return loadStore(directory, loader);
        } catch (CorruptStoreException e) {
            LOGGER.error(
                    "Moved {} to {} and will rebuild it: {}",
                    directory,
                    quarantineDirectory(directory),
                    e.getMessage());
            return loadStore(directory, loader);
        }
    }

    private static <T> T loadStore(Path directory, Function<RocksDbStore, T> loader) {
        RocksDbStore store = RocksDbStore.open(directory);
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
                    directory.toAbsolutePath().getParent(), "corrupt-" + directory.getFileName() + "-");
            return Files.move(directory, target, StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot move the corrupt store " + directory + ": " + e.getMessage(), e);
        }
    }
}
