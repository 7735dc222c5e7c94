package io.interlock.archive.store;

import io.interlock.core.InvalidInputException;
import io.interlock.protocol.codec.FileAccess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.RocksDB;

/** Unpacks and loads the native library of RocksDB, once in each process. */
final class RocksDbLibrary {
    private static boolean isLoaded;

    private RocksDbLibrary() {}

    /** Uses the temporary directory or, since hardened hosts mount that with noexec, the parent of {@code storeDirectory}. */
    static synchronized void loadLibrary(Path storeDirectory) {
        List<String> errors = new ArrayList<>();
        for (Path parent : List.of(
                Path.of(System.getProperty("java.io.tmpdir")),
                storeDirectory.toAbsolutePath().resolveSibling(""))) {
            try {
                if (!isLoaded) {
                    loadFromDirectory(Files.createTempDirectory(Files.createDirectories(parent), "interlock-rocksdb"));
                }
                return;
            } catch (IOException | UnsatisfiedLinkError e) {
                errors.add(e.toString());
            }
        }
        throw new InvalidInputException(
                "cannot load the RocksDB library; set -Djava.io.tmpdir to a writable directory that is not mounted with noexec: "
                        + errors);
    }

    /** RocksDB deletes its unpacked library only on a normal exit, so each crash would leave a copy behind. */
    private static void loadFromDirectory(Path directory) throws IOException {
        try {
            NativeLibraryLoader.getInstance().loadLibrary(directory.toString());
            RocksDB.loadLibrary();
            isLoaded = true;
        } finally {
            FileAccess.deleteRecursively(directory);
        }
    }
}
