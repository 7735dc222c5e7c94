package io.interlock.replication.storage;

import io.interlock.replication.model.Decoder;
import io.interlock.replication.model.Encoder;
import io.interlock.replication.model.EntryRange;
import java.io.IOException;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The committed entries that a log-only voter has compacted, in immutable files that are named by their last index. Files
 * overlap after a crash, and have a gap where the voter has installed a snapshot. Its methods block and are thread-safe.
 */
public final class RetainedEntryStore {
    /** A file is read and sent as a whole. */
    private static final int FILE_BYTES = 1 << 20;

    private static final String TEMPORARY_NAME = FileNames.TEMPORARY_PREFIX + "retained";

    private final Storage storage;
    private final NavigableSet<Long> lastIndexes;
    private boolean isClosed;

    public RetainedEntryStore(Storage storage) throws IOException {
        this.storage = storage;
        lastIndexes = new TreeSet<>(FileNames.listNumbers(storage, FileNames.RETAINED_PREFIX));
    }

    public synchronized void saveEntries(EntryRange range) throws IOException {
        if (isClosed) {
            throw new IOException("the store of retained entries is closed");
        }
        for (EntryRange part : range.splitBySize(FILE_BYTES)) {
            Encoder body = Frames.startFirstBody().writePosition(part.previous());
            body.writeList(part.entries(), body::writeEntry);
            long lastIndex = part.getLastPosition().index();
            storage.replaceFile(
                    TEMPORARY_NAME, formatName(lastIndex), Frames.encodeFrame(body.toByteArray(), 0, Frames.NO_SALT));
            lastIndexes.add(lastIndex);
        }
    }

    /** Returns the entries after {@code index} in the first file that has any, or null. They may start behind a gap. */
    public synchronized @Nullable EntryRange loadEntriesAfter(long index) throws IOException {
        Long lastIndex = lastIndexes.higher(index);
        if (lastIndex == null) {
            return null;
        }
        String name = formatName(lastIndex);
        Decoder body = Frames.openFirstBody(name, storage.readFile(name));
        return new EntryRange(body.readPosition(), body.readList(body::readEntry)).selectAfter(index);
    }

    /** Deletes the oldest file if it has no entry after {@code index}, and returns whether it did. */
    public synchronized boolean deleteOldestFile(long index) throws IOException {
        if (isClosed || lastIndexes.isEmpty() || lastIndexes.first() > index) {
            return false;
        }
        storage.deleteFile(formatName(lastIndexes.removeFirst()));
        return true;
    }

    /** Waits for a change in progress and refuses later ones. */
    synchronized void close() {
        isClosed = true;
    }

    private static String formatName(long lastIndex) {
        return FileNames.formatName(FileNames.RETAINED_PREFIX, lastIndex);
    }
}
