package io.interlock.replication.storage;

import io.interlock.replication.model.CorruptDataException;
import io.interlock.replication.model.Decoder;
import io.interlock.replication.model.LogPosition;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * The position of a recently committed entry, up to which a starting replica applies its log without a quorum. A log that
 * contains the position has only committed entries before it, so an old or lost hint only costs time. Its methods block and
 * are thread-safe.
 */
public final class CommitHintFile {
    private static final String TEMPORARY_NAME = FileNames.TEMPORARY_PREFIX + FileNames.COMMIT_HINT;

    private final Storage storage;
    private boolean isCreated;
    private boolean isClosed;

    public CommitHintFile(Storage storage) {
        this.storage = storage;
    }

    /** Overwrites the file in place, because a rename would sync the file system's journal, and delay the log. */
    public synchronized void savePosition(long incarnation, LogPosition position) throws IOException {
        byte[] frame = Frames.encodeFrame(
                Frames.startFirstBody()
                        .writeLong(incarnation)
                        .writePosition(position)
                        .toByteArray(),
                0,
                Frames.NO_SALT);
        if (isClosed) {
            return;
        }
        if (isCreated) {
            try (WritableFile file = storage.openFile(FileNames.COMMIT_HINT)) {
                file.write(0, ByteBuffer.wrap(frame));
                file.sync();
            }
        } else {
            storage.replaceFile(TEMPORARY_NAME, FileNames.COMMIT_HINT, frame);
            isCreated = true;
        }
    }

    /** Returns {@link LogPosition#ORIGIN} if the hint is missing, torn or of another {@code incarnation}. */
    public synchronized LogPosition loadPosition(long incarnation) throws IOException {
        if (!storage.listFiles().contains(FileNames.COMMIT_HINT)) {
            return LogPosition.ORIGIN;
        }
        try {
            Decoder body = Frames.openFirstBody(FileNames.COMMIT_HINT, storage.readFile(FileNames.COMMIT_HINT));
            return body.readLong() == incarnation ? body.readPosition() : LogPosition.ORIGIN;
        } catch (CorruptDataException torn) {
            return LogPosition.ORIGIN;
        }
    }

    /** Waits for a save in progress and ignores later ones. */
    synchronized void close() {
        isClosed = true;
    }
}
