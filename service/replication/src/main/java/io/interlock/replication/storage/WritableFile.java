package io.interlock.replication.storage;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;

/** An open file of a {@link Storage}. */
public interface WritableFile extends Closeable {
    /** The most that a background write leaves unsynced, so that it cannot delay a sync of the log for long. */
    int BACKGROUND_CHUNK_BYTES = 512 << 10;

    /** Writes all remaining {@code bytes} at {@code position}. */
    void write(long position, ByteBuffer bytes) throws IOException;

    /** Makes all earlier writes durable. */
    void sync() throws IOException;

    /** Writes {@code content} from position 0, and syncs after each {@link #BACKGROUND_CHUNK_BYTES}. */
    default void writeInSyncedChunks(byte[] content) throws IOException {
        for (int offset = 0; offset < content.length; offset += BACKGROUND_CHUNK_BYTES) {
            write(offset, ByteBuffer.wrap(content, offset, Math.min(BACKGROUND_CHUNK_BYTES, content.length - offset)));
            sync();
        }
    }
}
