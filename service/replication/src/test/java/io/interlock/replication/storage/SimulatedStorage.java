package io.interlock.replication.storage;

import io.interlock.transport.EventLoop;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.Executor;

/** A seeded in-memory disk that can lose unsynced writes, tear them, corrupt files, roll back, fill up and fail. */
public final class SimulatedStorage implements Storage {
    private static final int SEGMENT_BYTES = 16 << 10;
    /** Much smaller than a real sector, so that small frames tear too. */
    private static final int SECTOR_BYTES = 16;

    private final SplittableRandom random;
    private Map<String, FileContent> files = new TreeMap<>();
    private Map<String, FileContent> durableFiles = new TreeMap<>();
    private long operationsUntilFailure = Long.MAX_VALUE;
    private boolean isFull;
    private boolean isSyncFailing;
    private long maxLatencyNs = 500_000;

    public SimulatedStorage(long seed) {
        random = new SplittableRandom(seed);
    }

    /** Returns an executor on {@code loop} whose tasks take as long as this disk's sync. */
    public Executor createExecutor(EventLoop loop) {
        return task -> loop.schedule(random.nextLong(maxLatencyNs / 2, maxLatencyNs + 1), task);
    }

    public void setMaxLatencyNs(long latencyNs) {
        maxLatencyNs = latencyNs;
    }

    public void fillDisk() {
        isFull = true;
    }

    public void failSyncs() {
        isSyncFailing = true;
    }

    /** Fails every change after the next {@code operationCount}, so that a {@link #crash} falls between any two. */
    public void failAfterOperations(int operationCount) {
        operationsUntilFailure = operationCount;
    }

    public void clearFaults() {
        operationsUntilFailure = Long.MAX_VALUE;
        isFull = false;
        isSyncFailing = false;
    }

    /** Cuts the power: each unsynced sector, creation and deletion survives or not, independently. */
    public void crash() {
        Map<String, FileContent> survivors = new TreeMap<>(durableFiles);
        survivors.keySet().removeIf(name -> !files.containsKey(name) && random.nextBoolean());
        files.forEach((name, content) -> {
            if (random.nextBoolean()) {
                survivors.put(name, content);
            }
        });
        survivors.values().forEach(FileContent::loseUnsyncedSectors);
        files = survivors;
        durableFiles = new TreeMap<>(survivors);
        clearFaults();
    }

    /** Returns the content of all files, for a later {@link #replaceFiles}. */
    public Map<String, byte[]> copyFiles() {
        Map<String, byte[]> copy = new TreeMap<>();
        files.forEach((name, content) -> copy.put(name, content.bytes.clone()));
        return copy;
    }

    /** Rolls the disk back to {@code contents}, or wipes it if that is empty. */
    public void replaceFiles(Map<String, byte[]> contents) {
        files = new TreeMap<>();
        contents.forEach((name, bytes) -> files.put(name, new FileContent(bytes.clone())));
        durableFiles = new TreeMap<>(files);
    }

    /** Flips one bit in the used part of a random file. */
    public void corruptRandomBit() {
        if (files.isEmpty()) {
            return;
        }
        byte[] bytes = List.copyOf(files.values()).get(random.nextInt(files.size())).bytes;
        int usedBytes = bytes.length;
        while (usedBytes > 0 && bytes[usedBytes - 1] == 0) {
            usedBytes--;
        }
        if (usedBytes > 0) {
            bytes[random.nextInt(usedBytes)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
        }
    }

    @Override
    public Closeable acquireLock() {
        return () -> {};
    }

    @Override
    public List<String> listFiles() {
        return List.copyOf(files.keySet());
    }

    @Override
    public byte[] readFile(String name) throws IOException {
        if (!files.containsKey(name)) {
            throw new NoSuchFileException(name);
        }
        return files.get(name).bytes.clone();
    }

    @Override
    public WritableFile openFile(String name) {
        return files.computeIfAbsent(name, key -> new FileContent(new byte[0]));
    }

    @Override
    public void renameFile(String sourceName, String targetName) throws IOException {
        countOperation();
        files.put(targetName, Objects.requireNonNull(files.remove(sourceName), sourceName));
        durableFiles = new TreeMap<>(files);
    }

    @Override
    public void deleteFile(String name) throws IOException {
        countOperation();
        files.remove(name);
    }

    @Override
    public int getSegmentBytes() {
        return SEGMENT_BYTES;
    }

    @Override
    public String toString() {
        return "simulated-disk";
    }

    private void countOperation() throws IOException {
        if (operationsUntilFailure-- <= 0) {
            throw new IOException("Input/output error");
        }
    }

    private record UnsyncedWrite(int offset, byte[] previousBytes) {}

    private final class FileContent implements WritableFile {
        private final List<UnsyncedWrite> unsyncedWrites = new ArrayList<>();
        private byte[] bytes;

        FileContent(byte[] bytes) {
            this.bytes = bytes;
        }

        @Override
        public void write(long position, ByteBuffer source) throws IOException {
            countOperation();
            int end = (int) position + source.remaining();
            if (end > bytes.length) {
                if (isFull) {
                    throw new IOException("No space left on device");
                }
                bytes = Arrays.copyOf(bytes, end);
            }
            unsyncedWrites.add(new UnsyncedWrite((int) position, Arrays.copyOfRange(bytes, (int) position, end)));
            source.get(bytes, (int) position, source.remaining());
        }

        @Override
        public void sync() throws IOException {
            countOperation();
            if (isSyncFailing) {
                throw new IOException("Input/output error");
            }
            unsyncedWrites.clear();
        }

        @Override
        public void close() {}

        void loseUnsyncedSectors() {
            for (UnsyncedWrite write : unsyncedWrites.reversed()) {
                byte[] previous = write.previousBytes();
                for (int offset = 0; offset < previous.length; offset += SECTOR_BYTES) {
                    if (random.nextInt(4) == 0) {
                        System.arraycopy(
                                previous,
                                offset,
                                bytes,
                                write.offset() + offset,
                                Math.min(SECTOR_BYTES, previous.length - offset));
                    }
                }
            }
            unsyncedWrites.clear();
        }
    }
}
