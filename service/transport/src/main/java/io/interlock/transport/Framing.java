package io.interlock.transport;

/**
 * The header that delimits frames: an optional start byte, then the big-endian length of the payload. The transport
 * adds and removes it.
 *
 * @param startByte the first byte of each frame, or {@link #NO_START_BYTE}
 * @param lengthFieldBytes 1 or 4, or 0 for a {@linkplain #ofRawStream raw stream}
 */
public record Framing(int startByte, int lengthFieldBytes, int maxPayloadBytes) {
    public static final int NO_START_BYTE = -1;

    /** Returns the framing with a 4-byte length and no start byte. */
    public static Framing ofLengthPrefix(int maxPayloadBytes) {
        return new Framing(NO_START_BYTE, 4, maxPayloadBytes);
    }

    /**
     * Returns the framing without a header, for a protocol that delimits its own frames. The receiver gets the bytes in order, in
     * chunks of 1 to {@code maxChunkBytes} bytes whose boundaries have no meaning. One send is limited to {@code maxChunkBytes} too.
     */
    public static Framing ofRawStream(int maxChunkBytes) {
        return new Framing(NO_START_BYTE, 0, maxChunkBytes);
    }

    public boolean isRawStream() {
        return lengthFieldBytes == 0;
    }

    String describeOversizedFrame(long length) {
        return "frame of " + length + " bytes exceeds the limit of " + maxPayloadBytes + " bytes";
    }
}
