package io.interlock.dnp3.link;

import io.interlock.core.InvalidInputException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.function.Consumer;

/**
 * Encodes frames, and decodes those of one connection from its bytes, however they are split. A frame has a header of 8 bytes and up to
 * 16 blocks of 16 bytes, each followed by its CRC.
 */
public final class DataLinkCodec {
    private static final short START_BYTES = 0x6405;
    private static final int LENGTH_OFFSET = 2;
    private static final int HEADER_BYTES = 8;
    private static final int BLOCK_BYTES = 16;
    private static final int CRC_BYTES = 2;

    /** The length field counts the control octet and both addresses. */
    private static final int MIN_LENGTH = 5;

    /** x^16 + x^13 + x^12 + x^11 + x^10 + x^8 + x^6 + x^5 + x^2 + 1, with the least significant bit first. */
    private static final int CRC_POLYNOMIAL = 0xA6BC;

    private static final int[] CRC_TABLE = createCrcTable();

    private final byte[] pendingBytes = new byte[computeFrameBytes(DataLinkFrame.MAX_USER_DATA_BYTES)];
    private final ByteBuffer pending =
            ByteBuffer.wrap(pendingBytes, 0, HEADER_BYTES + CRC_BYTES).order(ByteOrder.LITTLE_ENDIAN);

    public static byte[] encodeFrame(DataLinkFrame frame) {
        byte[] userData = frame.userData();
        if (userData.length > DataLinkFrame.MAX_USER_DATA_BYTES) {
            throw new IllegalArgumentException("userData has " + userData.length + " bytes, expected at most "
                    + DataLinkFrame.MAX_USER_DATA_BYTES);
        }
        byte[] bytes = new byte[computeFrameBytes(userData.length)];
        ByteBuffer buffer = ByteBuffer.wrap(bytes)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putShort(START_BYTES)
                .put((byte) (MIN_LENGTH + userData.length))
                .put((byte) frame.control())
                .putShort((short) frame.destination())
                .putShort((short) frame.source());
        buffer.putShort(computeCrc(bytes, 0, HEADER_BYTES));
        for (int offset = 0; offset < userData.length; offset += BLOCK_BYTES) {
            int blockBytes = Math.min(BLOCK_BYTES, userData.length - offset);
            buffer.put(userData, offset, blockBytes).putShort(computeCrc(userData, offset, blockBytes));
        }
        return bytes;
    }

    /**
     * Passes on each frame that {@code bytes} completes, and keeps the rest.
     *
     * @throws InvalidInputException for a wrong header or CRC, after which the caller must close the connection
     */
    public void decodeBytes(byte[] bytes, Consumer<DataLinkFrame> frameConsumer) {
        decodeBytes(bytes, frameConsumer, error -> {
            throw error;
        });
    }

    /** Passes each wrong header or CRC to {@code errorConsumer} instead, and continues with the next valid header. */
    public void decodeBytes(
            byte[] bytes, Consumer<DataLinkFrame> frameConsumer, Consumer<InvalidInputException> errorConsumer) {
        int offset = 0;
        while (offset < bytes.length) {
            int copiedBytes = Math.min(pending.remaining(), bytes.length - offset);
            pending.put(bytes, offset, copiedBytes);
            offset += copiedBytes;
            DataLinkFrame frame = null;
            try {
                if (pending.position() == HEADER_BYTES + CRC_BYTES) {
                    checkHeader();
                    pending.limit(computeFrameBytes(readUserDataBytes()));
                }
                if (!pending.hasRemaining()) {
                    frame = readFrame();
                    pending.clear().limit(HEADER_BYTES + CRC_BYTES);
                }
            } catch (InvalidInputException exception) {
                discardInvalidBytes();
                errorConsumer.accept(exception);
            }
            if (frame != null) {
                frameConsumer.accept(frame);
            }
        }
    }

    /** Discards a frame with a valid header, and otherwise the bytes before the next possible start. */
    private void discardInvalidBytes() {
        int headerEnd = HEADER_BYTES + CRC_BYTES;
        int start = pending.limit() == headerEnd ? 1 : headerEnd;
        while (start < headerEnd && pendingBytes[start] != (byte) START_BYTES) {
            start++;
        }
        System.arraycopy(pendingBytes, start, pendingBytes, 0, headerEnd - start);
        pending.limit(headerEnd).position(headerEnd - start);
    }

    private void checkHeader() {
        if (pending.getShort(0) != START_BYTES) {
            throw new InvalidInputException(
                    "a DNP3 frame starts with 0x%02X%02X, expected 0x0564".formatted(pending.get(0), pending.get(1)));
        }
        checkCrc(0, HEADER_BYTES);
        if (readUserDataBytes() < 0) {
            throw new InvalidInputException(
                    "a DNP3 frame has the length " + pending.get(LENGTH_OFFSET) + ", expected at least " + MIN_LENGTH);
        }
    }

    private int readUserDataBytes() {
        return Byte.toUnsignedInt(pending.get(LENGTH_OFFSET)) - MIN_LENGTH;
    }

    private DataLinkFrame readFrame() {
        byte[] userData = new byte[readUserDataBytes()];
        for (int offset = 0; offset < userData.length; offset += BLOCK_BYTES) {
            int blockBytes = Math.min(BLOCK_BYTES, userData.length - offset);
            checkCrc(computeFrameBytes(offset), blockBytes);
            pending.get(computeFrameBytes(offset), userData, offset, blockBytes);
        }
        pending.position(LENGTH_OFFSET + 1);
        return new DataLinkFrame(
                Byte.toUnsignedInt(pending.get()),
                Short.toUnsignedInt(pending.getShort()),
                Short.toUnsignedInt(pending.getShort()),
                userData);
    }

    private void checkCrc(int offset, int byteCount) {
        short actual = pending.getShort(offset + byteCount);
        short expected = computeCrc(pendingBytes, offset, byteCount);
        if (actual != expected) {
            throw new InvalidInputException("the block at byte %d of a DNP3 frame has the CRC 0x%04X, expected 0x%04X"
                    .formatted(offset, actual, expected));
        }
    }

    private static int computeFrameBytes(int userDataBytes) {
        return HEADER_BYTES + userDataBytes + CRC_BYTES * (1 + Math.ceilDiv(userDataBytes, BLOCK_BYTES));
    }

    static short computeCrc(byte[] bytes, int offset, int byteCount) {
        int crc = 0;
        for (int index = offset; index < offset + byteCount; index++) {
            crc = (crc >>> Byte.SIZE) ^ CRC_TABLE[(crc ^ bytes[index]) & 0xFF];
        }
        return (short) ~crc;
    }

    private static int[] createCrcTable() {
        int[] table = new int[1 << Byte.SIZE];
        for (int index = 0; index < table.length; index++) {
            int crc = index;
            for (int bitIndex = 0; bitIndex < Byte.SIZE; bitIndex++) {
                crc = (crc >>> 1) ^ ((crc & 1) * CRC_POLYNOMIAL);
            }
            table[index] = crc;
        }
        return table;
    }
}
