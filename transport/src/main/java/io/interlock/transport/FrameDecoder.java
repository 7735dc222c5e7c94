package io.interlock.transport;

import java.net.ProtocolException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Splits a byte stream into payloads, and rejects a bad header before it allocates the payload. */
final class FrameDecoder {
    private final Framing framing;
    private int headerOffset;
    private long payloadLength;
    private byte @Nullable [] partialPayload;
    private int payloadOffset;

    FrameDecoder(Framing framing) {
        this.framing = framing;
    }

    /** Returns the next payload, or consumes all of {@code input} and returns null if the frame is incomplete. */
    byte @Nullable [] decodeFrame(ByteBuffer input) throws ProtocolException {
        byte[] payload = partialPayload;
        if (payload == null) {
            if (!readHeader(input)) {
                return null;
            }
            payload = new byte[(int) payloadLength];
        }
        int byteCount = Math.min(input.remaining(), payload.length - payloadOffset);
        input.get(payload, payloadOffset, byteCount);
        payloadOffset += byteCount;
        if (payloadOffset < payload.length) {
            partialPayload = payload;
            return null;
        }
        partialPayload = null;
        headerOffset = 0;
        payloadLength = 0;
        payloadOffset = 0;
        return payload;
    }

    /** Returns true once the header is complete. */
    private boolean readHeader(ByteBuffer input) throws ProtocolException {
        for (; headerOffset < framing.getHeaderBytes(); headerOffset++) {
            if (!input.hasRemaining()) {
                return false;
            }
            int value = Byte.toUnsignedInt(input.get());
            if (headerOffset > 0 || !framing.hasStartByte()) {
                payloadLength = (payloadLength << Byte.SIZE) | value;
            } else if (value != framing.startByte()) {
                throw new ProtocolException(
                        "frame starts with 0x%02X, expected 0x%02X".formatted(value, framing.startByte()));
            }
        }
        if (payloadLength > framing.maxPayloadBytes()) {
            throw new ProtocolException(framing.describeOversizedFrame(payloadLength));
        }
        return true;
    }
}
