package io.interlock.replication.model;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** The parts of a payload. Joining megabytes takes milliseconds, so that is left to the thread that needs the bytes. */
public final class ChunkedPayload {
    private final List<byte[]> chunks = new ArrayList<>(1);
    private int sizeBytes;

    public void addChunk(byte[] chunk) {
        chunks.add(chunk);
        sizeBytes = Math.addExact(sizeBytes, chunk.length);
    }

    public int getSizeBytes() {
        return sizeBytes;
    }

    /** Returns the concatenation of the chunks. A single chunk is not copied. */
    public byte[] joinChunks() {
        if (chunks.size() == 1) {
            return chunks.getFirst();
        }
        ByteBuffer joined = ByteBuffer.allocate(sizeBytes);
        chunks.forEach(joined::put);
        return joined.array();
    }
}
