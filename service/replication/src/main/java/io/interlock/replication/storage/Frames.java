package io.interlock.replication.storage;

import io.interlock.replication.model.CorruptDataException;
import io.interlock.replication.model.Decoder;
import io.interlock.replication.model.Encoder;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * The checksummed unit of every stored file: a marker, the length of the body, a CRC-32C, and the body. The checksum
 * also covers a salt and the frame's offset, so a misplaced write or a frame inside a payload is not valid.
 */
public final class Frames {
    public static final int HEADER_BYTES = 3 * Integer.BYTES;

    /** The salt of the first frame of a file. */
    static final long NO_SALT = 0;

    private static final int FORMAT_VERSION = 1;
    private static final int MARKER = 0x494C4B46; // "ILKF"

    private Frames() {}

    /** Returns the body of the first frame of a file, which starts with the format version. */
    static Encoder startFirstBody() {
        return new Encoder().writeInt(FORMAT_VERSION);
    }

    /** Returns a decoder for the first frame of {@code file}, positioned behind the format version. */
    static Decoder openFirstBody(String name, byte[] file) throws IOException {
        int length = findBodyLength(file, 0, NO_SALT);
        if (length < 0) {
            throw new CorruptDataException(name + " has an invalid checksum at offset 0");
        }
        Decoder decoder = new Decoder(file, HEADER_BYTES, length);
        int version = decoder.readInt();
        if (version != FORMAT_VERSION) {
            throw new IOException(
                    name + " has format version " + version + ", but this release reads version " + FORMAT_VERSION);
        }
        return decoder;
    }

    public static byte[] encodeFrame(byte[] body, long offset, long salt) {
        byte[] frame = new byte[HEADER_BYTES + body.length];
        int checksum = computeChecksum(ByteBuffer.wrap(body), offset, salt);
        ByteBuffer.wrap(frame)
                .putInt(MARKER)
                .putInt(body.length)
                .putInt(checksum)
                .put(body);
        return frame;
    }

    /** Returns the body length of the frame at {@code offset}, or -1 if no valid frame starts there. */
    public static int findBodyLength(byte[] file, int offset, long salt) {
        if (file.length - offset < HEADER_BYTES || file[offset] != (byte) (MARKER >>> 24)) {
            return -1;
        }
        ByteBuffer buffer = ByteBuffer.wrap(file).position(offset);
        int marker = buffer.getInt();
        int length = buffer.getInt();
        int checksum = buffer.getInt();
        if (marker != MARKER || length < 0 || length > buffer.remaining()) {
            return -1;
        }
        return computeChecksum(buffer.limit(buffer.position() + length), offset, salt) == checksum ? length : -1;
    }

    private static int computeChecksum(ByteBuffer body, long offset, long salt) {
        CRC32C checksum = new CRC32C();
        checksum.update(ByteBuffer.allocate(2 * Long.BYTES)
                .putLong(salt)
                .putLong(offset)
                .flip());
        checksum.update(body);
        return (int) checksum.getValue();
    }
}
