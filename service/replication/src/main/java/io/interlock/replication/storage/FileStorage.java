package io.interlock.replication.storage;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.Stream;

/** A {@link Storage} in a directory of a POSIX file system. */
public final class FileStorage implements Storage {
    private static final String LOCK_FILE = "lock";
    private static final int SEGMENT_BYTES = 8 << 20;

    private final Path directory;

    public FileStorage(Path directory) {
        this.directory = directory.toAbsolutePath();
    }

    @Override
    public Closeable acquireLock() throws IOException {
        createDirectoryDurably(directory);
        FileChannel channel = openChannel(LOCK_FILE);
        if (!tryLock(channel)) {
            channel.close();
            throw new DirectoryInUseException(directory);
        }
        return channel;
    }

    @Override
    public List<String> listFiles() throws IOException {
        try (Stream<Path> paths = Files.list(directory)) {
            return paths.map(path -> String.valueOf(path.getFileName()))
                    .sorted()
                    .toList();
        }
    }

    @Override
    public byte[] readFile(String name) throws IOException {
        return Files.readAllBytes(directory.resolve(name));
    }

    @Override
    public WritableFile openFile(String name) throws IOException {
        return new ChannelFile(openChannel(name));
    }

    @Override
    public void renameFile(String sourceName, String targetName) throws IOException {
        Files.move(directory.resolve(sourceName), directory.resolve(targetName), StandardCopyOption.ATOMIC_MOVE);
        syncDirectory(directory);
    }

    @Override
    public void deleteFile(String name) throws IOException {
        Files.deleteIfExists(directory.resolve(name));
    }

    @Override
    public int getSegmentBytes() {
        return SEGMENT_BYTES;
    }

    @Override
    public String toString() {
        return directory.toString();
    }

    private FileChannel openChannel(String name) throws IOException {
        return FileChannel.open(directory.resolve(name), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    }

    private static boolean tryLock(FileChannel channel) throws IOException {
        try {
            return channel.tryLock() != null;
        } catch (OverlappingFileLockException heldByThisProcess) {
            return false;
        }
    }

    private static void createDirectoryDurably(Path path) throws IOException {
        Path parent = path.getParent();
        if (parent != null && !Files.isDirectory(path)) {
            createDirectoryDurably(parent);
            Files.createDirectories(path);
            syncDirectory(parent);
        }
    }

    private static void syncDirectory(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ)) {
            channel.force(true);
        }
    }

    private record ChannelFile(FileChannel channel) implements WritableFile {
        @Override
        public void write(long position, ByteBuffer bytes) throws IOException {
            long nextPosition = position;
            while (bytes.hasRemaining()) {
                nextPosition += channel.write(bytes, nextPosition);
            }
        }

        @Override
        public void sync() throws IOException {
            channel.force(false);
        }

        @Override
        public void close() throws IOException {
            channel.close();
        }
    }
}
