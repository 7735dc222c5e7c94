package io.interlock.faultharness.cluster;

import io.interlock.protocol.codec.FileAccess;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Damages the data directory of a replica that is not running. */
public record ReplicaDisk(Path dataDirectory) {
    private static final String FILES_WITHOUT_DATA = "(OPTIONS|LOG|IDENTITY|corrupt-).*";

    public void eraseData() {
        FileAccess.deleteRecursively(dataDirectory);
    }

    /** Copies the data for {@link #restoreCopy}. The copy of a paused replica is what a crash would have left. */
    public void saveCopy() {
        if (Files.exists(getCopyDirectory())) {
            FileAccess.deleteRecursively(getCopyDirectory());
        }

        try {
            for (Path path : listPaths(dataDirectory)) {
                Files.copy(path, getCopyDirectory().resolve(dataDirectory.relativize(path)));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public void restoreCopy() {
        eraseData();
        try {
            Files.move(getCopyDirectory(), dataDirectory);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Inverts a byte of a random file of {@code store}, or truncates the file there. Returns a description. */
    public String corruptFile(String store, RandomGenerator random) {
        try {
            List<Path> files = listPaths(dataDirectory.resolve(store)).stream()
                    .filter(path -> Files.isRegularFile(path) && path.toFile().length() > 0)
                    .filter(path -> !path.getFileName().toString().matches(FILES_WITHOUT_DATA))
                    .toList();
            Path file = files.get(random.nextInt(files.size()));
            byte[] bytes = Files.readAllBytes(file);
            // The zeros at the end of a preallocated file hold no data.
            int usedLength = bytes.length;
            while (usedLength > 1 && bytes[usedLength - 1] == 0) {
                usedLength--;
            }
            int offset = random.nextInt(usedLength);
            boolean isTruncated = random.nextBoolean();
            bytes[offset] = (byte) ~bytes[offset];
            Files.write(file, isTruncated ? Arrays.copyOf(bytes, offset) : bytes);
            return "%s %s at byte %d"
                    .formatted(dataDirectory.relativize(file), isTruncated ? "truncated" : "inverted", offset);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Path getCopyDirectory() {
        return dataDirectory.resolveSibling("data-copy");
    }

    private static List<Path> listPaths(Path directory) throws IOException {
        try (Stream<Path> paths = Files.walk(directory)) {
            return paths.sorted().toList();
        }
    }
}
