package io.interlock.replication.storage;

import io.interlock.replication.model.CorruptDataException;
import io.interlock.replication.model.Decoder;
import io.interlock.replication.model.Entry;
import io.interlock.replication.model.HardState;
import io.interlock.replication.model.Snapshot;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Replays the segments on top of a snapshot. A frame is written only after its predecessor is synced, so an invalid
 * last frame is a torn write, and any other invalid frame is corruption.
 */
final class LogReader {
    private static final byte[] ZEROS = new byte[4 << 10];

    private final Snapshot snapshot;
    private final List<Segment> segments = new ArrayList<>();
    private final Deque<Entry> entries = new ArrayDeque<>();
    private @Nullable HardState hardState;
    private long highestIndexInSegment;

    LogReader(Snapshot snapshot) {
        this.snapshot = snapshot;
    }

    void readSegments(Storage storage) throws IOException {
        List<Long> numbers = FileNames.listNumbers(storage, FileNames.SEGMENT_PREFIX);
        for (int i = 0; i < numbers.size(); i++) {
            long number = numbers.get(i);
            if (numbers.getLast() - number == numbers.size() - 1 - i) {
                readSegment(number, storage.readFile(Segment.formatName(number)));
            } else {
                // A power loss undid the deletion of this segment, but not that of a later one.
                segments.add(new Segment(number, 0, 0));
            }
        }
    }

    List<Segment> getSegments() {
        return segments;
    }

    @Nullable
    HardState getHardState() {
        return hardState;
    }

    /** Returns the entries after the snapshot, or none if the log belongs to a history that the snapshot replaced. */
    List<Entry> getEntries() {
        Entry first = entries.peekFirst();
        if (first != null && first.index() == snapshot.index() && first.term() != snapshot.term()) {
            return List.of();
        }
        return entries.stream()
                .filter(entry -> entry.index() > snapshot.index())
                .toList();
    }

    private void readSegment(long number, byte[] file) throws IOException {
        long salt = Segment.computeSalt(number, readHeader(number, file));
        highestIndexInSegment = 0;
        int offset = Frames.HEADER_BYTES + Frames.findBodyLength(file, 0, Frames.NO_SALT);
        for (int length; (length = Frames.findBodyLength(file, offset, salt)) >= 0; ) {
            replayRecords(new Decoder(file, offset + Frames.HEADER_BYTES, length));
            offset += Frames.HEADER_BYTES + length;
        }
        for (int laterOffset = skipZeros(file, offset + 1);
                laterOffset < file.length;
                laterOffset = skipZeros(file, laterOffset + 1)) {
            if (Frames.findBodyLength(file, laterOffset, salt) >= 0) {
                throw new CorruptDataException(
                        Segment.formatName(number) + " has an invalid checksum at offset " + offset);
            }
        }
        segments.add(new Segment(number, offset, highestIndexInSegment));
    }

    /** Returns the first offset from {@code startOffset} that can start a frame. Most of a segment is unused. */
    private static int skipZeros(byte[] file, int startOffset) {
        for (int offset = startOffset; offset < file.length; offset += ZEROS.length) {
            int length = Math.min(ZEROS.length, file.length - offset);
            int mismatchIndex = Arrays.mismatch(file, offset, offset + length, ZEROS, 0, length);
            if (mismatchIndex >= 0) {
                return offset + mismatchIndex;
            }
        }
        return file.length;
    }

    private HardState readHeader(long number, byte[] file) throws IOException {
        String name = Segment.formatName(number);
        Decoder header = Frames.openFirstBody(name, file);
        long storedNumber = header.readLong();
        if (storedNumber != number) {
            throw new CorruptDataException(name + " contains segment " + storedNumber);
        }
        long expectedLengthBytes = header.readLong();
        Segment previous = segments.isEmpty() ? null : segments.getLast();
        if (previous != null && previous.number() == number - 1 && previous.lengthBytes() != expectedLengthBytes) {
            throw new CorruptDataException(Segment.formatName(previous.number()) + " has " + previous.lengthBytes()
                    + " valid bytes, expected " + expectedLengthBytes);
        }
        hardState = header.readHardState();
        return hardState;
    }

    private void replayRecords(Decoder records) {
        while (records.hasRemaining()) {
            int type = records.readByte();
            switch (type) {
                case WriteBatch.ENTRY -> replayEntry(records.readEntry());
                case WriteBatch.TRUNCATION -> truncateEntries(records.readIndex());
                case WriteBatch.HARD_STATE -> hardState = records.readHardState();
                default -> throw new CorruptDataException("unknown log record type " + type);
            }
        }
    }

    private void replayEntry(Entry entry) {
        highestIndexInSegment = Math.max(highestIndexInSegment, entry.index());
        truncateEntries(entry.index());
        long lastIndex =
                entries.isEmpty() ? snapshot.index() : entries.getLast().index();
        if (entry.index() > lastIndex + 1) {
            throw new CorruptDataException(
                    "entries " + (lastIndex + 1) + " to " + (entry.index() - 1) + " are missing");
        }
        if (entry.index() >= snapshot.index()) {
            entries.addLast(entry);
        }
    }

    private void truncateEntries(long index) {
        while (!entries.isEmpty() && entries.getLast().index() >= index) {
            entries.removeLast();
        }
    }
}
