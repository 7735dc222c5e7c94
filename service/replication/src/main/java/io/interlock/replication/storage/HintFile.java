package io.interlock.replication.storage;

import io.interlock.replication.model.CorruptDataException;
import io.interlock.replication.model.Decoder;
import io.interlock.replication.model.Encoder;
import io.interlock.replication.model.Hints;
import io.interlock.replication.model.MemberLocation;
import java.io.IOException;
import java.nio.ByteBuffer;

/** Keeps the {@link Hints} in one file. Its methods block and are thread-safe. */
public final class HintFile {
    private static final String TEMPORARY_NAME = FileNames.TEMPORARY_PREFIX + FileNames.HINTS;

    private final Storage storage;
    private boolean isCreated;
    private boolean isClosed;

    public HintFile(Storage storage) {
        this.storage = storage;
    }

    /** Overwrites the file in place, because a rename would sync the file system's journal, and delay the log. */
    public synchronized void saveHints(long incarnation, Hints hints) throws IOException {
        if (isClosed) {
            return;
        }
        Encoder body = Frames.startFirstBody().writeLong(incarnation).writePosition(hints.committedPosition());
        body.writeList(
                hints.locations(),
                location -> body.writeMemberId(location.member())
                        .writeLong(location.bootNonce())
                        .writeString(location.registeredAddress())
                        .writeList(location.dialedAddresses(), body::writeString));
        byte[] frame = Frames.encodeFrame(body.toByteArray(), 0, Frames.NO_SALT);
        if (isCreated) {
            try (WritableFile file = storage.openFile(FileNames.HINTS)) {
                file.write(0, ByteBuffer.wrap(frame));
                file.sync();
            }
        } else {
            storage.replaceFile(TEMPORARY_NAME, FileNames.HINTS, frame);
            isCreated = true;
        }
    }

    /** Returns {@link Hints#NONE} if the file is missing, torn or of another {@code incarnation}. */
    public synchronized Hints loadHints(long incarnation) throws IOException {
        if (!storage.listFiles().contains(FileNames.HINTS)) {
            return Hints.NONE;
        }
        try {
            Decoder body = Frames.openFirstBody(FileNames.HINTS, storage.readFile(FileNames.HINTS));
            return body.readLong() != incarnation
                    ? Hints.NONE
                    : new Hints(
                            body.readPosition(),
                            body.readList(() -> new MemberLocation(
                                    body.readMemberId(),
                                    body.readLong(),
                                    body.readString(),
                                    body.readList(body::readString))));
        } catch (CorruptDataException torn) {
            return Hints.NONE;
        }
    }

    /** Waits for a save in progress and ignores later ones. */
    synchronized void close() {
        isClosed = true;
    }
}
