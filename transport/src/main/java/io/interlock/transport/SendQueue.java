package io.interlock.transport;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;

/** The unsent payloads of one connection, which it turns into a stream of frames. The connection bounds its size. */
final class SendQueue {
    private static final int HEADER_UNSENT = -1;

    /** Approximates the memory of an entry besides its payload, so that the bound also holds for tiny frames. */
    private static final int ENTRY_OVERHEAD_BYTES = 32;

    private final Framing framing;
    private final Deque<byte[]> payloads = new ArrayDeque<>(4);
    private int payloadOffset = HEADER_UNSENT;
    private long sizeBytes;

    SendQueue(Framing framing) {
        this.framing = framing;
    }

    void addPayload(byte[] payload) {
        payloads.add(payload);
        sizeBytes += ENTRY_OVERHEAD_BYTES + (long) payload.length;
    }

    boolean isEmpty() {
        return sizeBytes == 0;
    }

    long getSizeBytes() {
        return sizeBytes;
    }

    void clear() {
        payloads.clear();
        payloadOffset = HEADER_UNSENT;
        sizeBytes = 0;
    }

    /** Moves as many bytes as fit to {@code output}. */
    void drainTo(ByteBuffer output) {
        while (!isEmpty() && output.remaining() >= framing.getHeaderBytes()) {
            byte[] payload = payloads.getFirst();
            if (payloadOffset == HEADER_UNSENT) {
                writeHeader(payload.length, output);
                payloadOffset = 0;
            }
            int byteCount = Math.min(output.remaining(), payload.length - payloadOffset);
            output.put(payload, payloadOffset, byteCount);
            payloadOffset += byteCount;
            sizeBytes -= byteCount;
            if (payloadOffset == payload.length) {
                payloads.removeFirst();
                payloadOffset = HEADER_UNSENT;
                sizeBytes -= ENTRY_OVERHEAD_BYTES;
            }
        }
    }

    private void writeHeader(int payloadLength, ByteBuffer output) {
        if (framing.hasStartByte()) {
            output.put((byte) framing.startByte());
        }
        if (framing.lengthFieldBytes() == 1) {
            output.put((byte) payloadLength);
        } else {
            output.putInt(payloadLength);
        }
    }
}
