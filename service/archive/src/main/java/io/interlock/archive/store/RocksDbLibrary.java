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
public final class RocksDbLibrary {
    private static boolean isLoaded;

    private RocksDbLibrary() {}

    /** Saves the first store 0.2 s. A failure recurs in {@link #loadLibrary}, which handles it. */
    public static void startLoading() {
        Thread.ofPlatform()
                .name("start-up")
                .daemon()
                .start(() -> tryLoading(getTemporaryDirectory(), new ArrayList<>()));
    }

    /** Uses the temporary directory or, since hardened hosts mount that with noexec, the parent of {@code storeDirectory}. */
    static void loadLibrary(Path storeDirectory) {
        List<String> errors = new ArrayList<>();
        if (!tryLoading(getTemporaryDirectory(), errors)
                && !tryLoading(storeDirectory.toAbsolutePath().resolveSibling(""), errors)) {
            throw new InvalidInputException(
                    "cannot load the RocksDB library; set -Djava.io.tmpdir to a writable directory that is not mounted with noexec: "
                            + errors);
        }
    }

    private static Path getTemporaryDirectory() {
        return Path.of(System.getProperty("java.io.tmpdir"));
    }

    private static synchronized boolean tryLoading(Path parent, List<String> errors) {
        try {
            if (!isLoaded) {
                loadFromDirectory(Files.createTempDirectory(Files.createDirectories(parent), "interlock-rocksdb"));
            }
        } catch (IOException | UnsatisfiedLinkError e) {
            errors.add(e.toString());
        }
        return isLoaded;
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
