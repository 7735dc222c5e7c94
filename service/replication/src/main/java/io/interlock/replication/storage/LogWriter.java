package io.interlock.replication.storage;

import io.interlock.replication.model.Encoder;
import io.interlock.replication.model.HardState;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Appends synced frames to the current segment. Segments are filled with zeros in advance, so that a sync does not
 * have to update file system metadata. Its methods block and are thread-safe.
 */
public final class LogWriter implements Closeable {
    private static final String SPARE_NAME = FileNames.TEMPORARY_PREFIX + "segment";

    private final Storage storage;
    private final Deque<Segment> segments;
    /** Held during maintenance, which must not block writes. Acquired before the monitor of this object. */
    private final Object maintenanceLock = new Object();

    private HardState hardState;
    private WritableFile currentFile;
    private int currentCapacityBytes;
    private @Nullable WritableFile spareFile;
    private boolean isClosed;

    /** Starts a new segment behind {@code existingSegments}, so that a torn tail is never overwritten. */
    LogWriter(Storage storage, List<Segment> existingSegments, HardState hardState) throws IOException {
        this.storage = storage;
        this.segments = new ArrayDeque<>(existingSegments);
        this.hardState = hardState;
        if (!segments.isEmpty()) {
            // After a process crash, the last frame may exist only in the page cache.
            try (WritableFile lastFile =
                    storage.openFile(Segment.formatName(segments.getLast().number()))) {
                lastFile.sync();
            }
        }
        // A whole segment would delay the start by 16 syncs.
        currentCapacityBytes = Math.min(storage.getSegmentBytes(), WritableFile.BACKGROUND_CHUNK_BYTES);
        currentFile = createSpareFile(currentCapacityBytes);
        startSegment();
    }

    /** Writes and syncs {@code batch}. After a failure the content of the disk is unknown, so never retry. */
    public synchronized void writeBatch(WriteBatch batch) throws IOException {
        if (spareFile != null && segments.getLast().lengthBytes() + batch.getEntryBytes() > currentCapacityBytes) {
            currentFile.close();
            currentFile = spareFile;
            currentCapacityBytes = storage.getSegmentBytes();
            spareFile = null;
            startSegment();
        }
        Segment segment = segments.getLast();
        long offset = segment.lengthBytes();
        byte[] frame =
                Frames.encodeFrame(batch.encodeRecords(), offset, Segment.computeSalt(segment.number(), hardState));
        currentFile.write(offset, ByteBuffer.wrap(frame));
        currentFile.sync();
        hardState = Objects.requireNonNullElse(batch.getHardState(), hardState);
        long highestIndex = Math.max(segment.highestIndex(), batch.getHighestIndex());
        segments.removeLast();
        segments.addLast(new Segment(segment.number(), offset + frame.length, highestIndex));
    }

    /** Returns whether {@link #prepareSpareSegment} should run. Without a spare, the current segment just grows. */
    synchronized boolean needsSpareSegment() {
        return !isClosed && spareFile == null && segments.getLast().lengthBytes() > currentCapacityBytes / 2;
    }

    void prepareSpareSegment() throws IOException {
        synchronized (maintenanceLock) {
            if (needsSpareSegment()) {
                WritableFile file = createSpareFile(storage.getSegmentBytes());
                synchronized (this) {
                    spareFile = file;
                }
            }
        }
    }

    /** Deletes the oldest segments whose entries all precede the durable snapshot at {@code snapshotIndex}. */
    public void deleteSegmentsBefore(long snapshotIndex) throws IOException {
        synchronized (maintenanceLock) {
            for (Segment segment; (segment = pollObsoleteSegment(snapshotIndex)) != null; ) {
                storage.deleteFile(Segment.formatName(segment.number()));
            }
        }
    }

    @Override
    public void close() throws IOException {
        synchronized (maintenanceLock) {
            synchronized (this) {
                isClosed = true;
                currentFile.close();
                if (spareFile != null) {
                    spareFile.close();
                }
            }
        }
    }

    private synchronized @Nullable Segment pollObsoleteSegment(long snapshotIndex) {
        boolean isObsolete =
                !isClosed && segments.size() > 1 && segments.getFirst().highestIndex() < snapshotIndex;
        return isObsolete ? segments.removeFirst() : null;
    }

    private WritableFile createSpareFile(int capacityBytes) throws IOException {
        storage.deleteFile(SPARE_NAME);
        try (WritableFile file = storage.openFile(SPARE_NAME)) {
            file.writeInSyncedChunks(new byte[capacityBytes]);
        }
        return storage.openFile(SPARE_NAME);
    }

    /** Syncs the header before the rename, so that every segment has a valid one. */
    private void startSegment() throws IOException {
        Segment previous = segments.isEmpty() ? new Segment(0, 0, 0) : segments.getLast();
        long number = previous.number() + 1;
        Encoder header = Frames.startFirstBody()
                .writeLong(number)
                .writeLong(previous.lengthBytes())
                .writeHardState(hardState);
        byte[] frame = Frames.encodeFrame(header.toByteArray(), 0, Frames.NO_SALT);
        currentFile.write(0, ByteBuffer.wrap(frame));
        currentFile.sync();
        storage.renameFile(SPARE_NAME, Segment.formatName(number));
        segments.addLast(new Segment(number, frame.length, 0));
    }
}
