package io.interlock.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.CorruptedFrameException;
import java.util.List;

/** Splits a byte stream into payloads, and rejects a bad header before it buffers the payload. */
final class FrameDecoder extends ByteToMessageDecoder {
    private final Framing framing;
    private final int lengthOffset;

    FrameDecoder(Framing framing) {
        this.framing = framing;
        lengthOffset = framing.startByte() == Framing.NO_START_BYTE ? 0 : 1;
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
        if (framing.isRawStream()) {
            byte[] chunk = new byte[Math.min(input.readableBytes(), framing.maxPayloadBytes())];
            input.readBytes(chunk);
            output.add(chunk);
            return;
        }
        int headerBytes = lengthOffset + framing.lengthFieldBytes();
        if (input.readableBytes() < headerBytes) {
            return;
        }
        int start = input.readerIndex();
        if (lengthOffset == 1 && input.getUnsignedByte(start) != framing.startByte()) {
            throw new CorruptedFrameException("frame starts with 0x%02X, expected 0x%02X"
                    .formatted(input.getUnsignedByte(start), framing.startByte()));
        }
        long length = framing.lengthFieldBytes() == 1
                ? input.getUnsignedByte(start + lengthOffset)
                : input.getUnsignedInt(start + lengthOffset);
        if (length > framing.maxPayloadBytes()) {
            throw new CorruptedFrameException(framing.describeOversizedFrame(length));
        }
        if (input.readableBytes() - headerBytes >= length) {
            byte[] payload = new byte[(int) length];
            input.skipBytes(headerBytes).readBytes(payload);
            output.add(payload);
        }
    }
}
