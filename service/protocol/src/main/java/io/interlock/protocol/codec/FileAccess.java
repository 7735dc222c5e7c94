package io.interlock.protocol.codec;

import io.interlock.core.InvalidInputException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Objects;

/** Whole-file reads with a size limit, and durable writes that never leave a partial file. */
public final class FileAccess {
    public static final String DEFAULT_PERMISSIONS = "rw-r--r--";
    public static final String SECRET_PERMISSIONS = "rw-------";

    private FileAccess() {}

    public static byte[] readBytes(Path file, int maxBytes) {
        try (var input = Files.newInputStream(file)) {
            if (Files.size(file) <= maxBytes) {
                byte[] content = input.readNBytes(maxBytes);
                if (input.read() < 0) {
                    return content;
                }
            }
            throw new InvalidInputException(file + ": the file exceeds the limit of " + maxBytes + " bytes");
        } catch (IOException e) {
            throw new InvalidInputException("cannot read " + file + ": " + describeError(e), e);
        }
    }

    /** Replaces {@code file}, creating its directory if needed. */
    public static void writeAtomically(Path file, byte[] content) {
        replaceFile(file, content, DEFAULT_PERMISSIONS, true);
    }

    /** As {@link #writeAtomically}, for a file that only its owner may read. */
    public static void writeSecret(Path file, byte[] content) {
        replaceFile(file, content, SECRET_PERMISSIONS, true);
    }

    /** Replaces {@code file} without waiting for the disk, for content that can be created again. */
    public static void writeUnsynced(Path file, byte[] content, String permissions) {
        replaceFile(file, content, permissions, false);
    }

    /** Flushes a file or a directory to its device. */
    public static void syncPath(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path)) {
            channel.force(true);
        }
    }

    private static void replaceFile(Path file, byte[] content, String permissions, boolean isDurable) {
        try {
            Path directory = Objects.requireNonNullElse(file.toAbsolutePath().getParent(), file);
            Files.createDirectories(directory);
            Path temporaryFile = Files.createTempFile(
                    directory,
                    ".interlock",
                    ".tmp",
                    PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(permissions)));
            try {
                Files.write(temporaryFile, content);
                if (isDurable) {
                    syncPath(temporaryFile);
                }
                Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
                if (isDurable) {
                    syncPath(directory);
                }
            } finally {
                Files.deleteIfExists(temporaryFile);
            }
        } catch (IOException e) {
            throw new InvalidInputException("cannot write " + file + ": " + describeError(e), e);
        }
    }

    /** Deletes {@code directory} with its content. Symbolic links are not followed. */
    public static void deleteRecursively(Path directory) {
        try (var paths = Files.walk(directory)) {
            for (Path path : paths.toList().reversed()) {
                Files.delete(path);
            }
        } catch (IOException e) {
            throw new InvalidInputException("cannot delete " + directory + ": " + describeError(e), e);
        }
    }

    public static String describeError(IOException error) {
        return switch (error) {
            case NoSuchFileException e -> "no such file or directory";
            case AccessDeniedException e -> "permission denied";
            case FileAlreadyExistsException e -> e.getFile() + " is not a directory";
            default -> String.valueOf(error.getMessage());
        };
    }
}
