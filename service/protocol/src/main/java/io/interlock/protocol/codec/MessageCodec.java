package io.interlock.protocol.codec;

import com.fasterxml.jackson.dataformat.smile.SmileConstants;
import io.interlock.core.format.FormatLevel;
import java.util.Arrays;

/**
 * The encoding of messages between replicas and gateways: {@link BinaryCodec}, Smile's end marker, and the
 * {@link FormatLevel} that the sender accepts. Decoders stop before the marker, so level 1 can read such a message.
 */
public final class MessageCodec {
    private MessageCodec() {}

    public static byte[] encodeMessage(Object message, int acceptedLevel) {
        byte[] document = BinaryCodec.encode(message);
        byte[] frame = Arrays.copyOf(document, document.length + 2);
        frame[document.length] = SmileConstants.BYTE_MARKER_END_OF_CONTENT;
        frame[document.length + 1] = (byte) acceptedLevel;
        return frame;
    }

    /** Returns the level that the sender of {@code frame}, a message that was decoded successfully, accepts. */
    public static int readAcceptedLevel(byte[] frame) {
        byte lastByte = frame[frame.length - 1];
        return lastByte == SmileConstants.TOKEN_LITERAL_END_OBJECT ? FormatLevel.OLDEST : lastByte;
    }
}
