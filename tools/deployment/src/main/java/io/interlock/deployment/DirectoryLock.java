package io.interlock.deployment;

import io.interlock.core.InvalidInputException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.jspecify.annotations.Nullable;

/** Keeps a second local cluster from rewriting the files of a running one. The lock ends with its process. */
final class DirectoryLock implements AutoCloseable {
    private final Path directory;
    private @Nullable FileChannel channel;

    DirectoryLock(Path directory) {
        this.directory = directory;
    }

    /** Does nothing if the lock is held already, or if the directory does not exist yet. */
    void acquireLock() {
        if (channel != null || !Files.isDirectory(directory)) {
            return;
        }
        try {
            channel =
                    FileChannel.open(directory.resolve("up.lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
            if (channel.tryLock() == null) {
                throw new InvalidInputException("the cluster in " + directory + " is already running");
            }
        } catch (IOException e) {
            throw new UncheckedIOException("cannot lock " + directory + ": " + e.getMessage(), e);
        }
    }

    @Override
    public void close() {
        try {
            if (channel != null) {
                channel.close();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
