package io.interlock.replica.warmup;

import io.interlock.replication.storage.Storage;
import io.interlock.replication.storage.WritableFile;
import java.io.Closeable;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** A storage that keeps only the first write to each file, which is enough to start from a bootstrap. */
final class DiscardingStorage implements Storage {
    private final Map<String, byte[]> files = new TreeMap<>();

    @Override
    public Closeable acquireLock() {
        return () -> {};
    }

    @Override
    public List<String> listFiles() {
        return List.copyOf(files.keySet());
    }

    @Override
    public byte[] readFile(String name) {
        return Objects.requireNonNull(files.get(name));
    }

    @Override
    public WritableFile openFile(String name) {
        return new WritableFile() {
            @Override
            public void write(long position, ByteBuffer bytes) {
                if (position == 0) {
                    byte[] content = new byte[bytes.remaining()];
                    bytes.get(content);
                    files.put(name, content);
                }
            }

            @Override
            public void sync() {}

            @Override
            public void close() {}
        };
    }

    @Override
    public void renameFile(String sourceName, String targetName) {
        files.put(targetName, Objects.requireNonNull(files.remove(sourceName)));
    }

    @Override
    public void deleteFile(String name) {
        files.remove(name);
    }

    @Override
    public int getSegmentBytes() {
        return WritableFile.BACKGROUND_CHUNK_BYTES;
    }
}
