package io.interlock.dnp3.application;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;

/** Unsigned integers of up to seven bytes, the least significant first. */
final class LittleEndian {
    private LittleEndian() {}

    static long readUnsigned(ByteBuffer buffer, int byteCount) {
        long number = 0;
        for (int index = 0; index < byteCount; index++) {
            number |= Byte.toUnsignedLong(buffer.get()) << (Byte.SIZE * index);
        }
        return number;
    }

    /** Rejects a {@code number} that does not fit: a truncated index would name another point. */
    static void writeUnsigned(ByteArrayOutputStream output, long number, int byteCount) {
        if (number >>> (Byte.SIZE * byteCount) != 0) {
            throw new IllegalArgumentException("number " + number + " does not fit into " + byteCount + " byte(s)");
        }
        for (int index = 0; index < byteCount; index++) {
            output.write((int) (number >>> (Byte.SIZE * index)));
        }
    }
}
