package io.interlock.iec104.asdu;

import io.interlock.core.InvalidInputException;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Encodes and decodes ASDUs with the field sizes of IEC 60870-5-104: cause 2, common address 2, object address 3. */
public final class AsduCodec {
    public static final int MAX_BYTES = 249;
    public static final int MAX_OBJECT_ADDRESS = 0xFF_FFFF;
    static final int HEADER_BYTES = 6;
    static final int ADDRESS_BYTES = 3;

    private static final int SEQUENCE_BIT = 0x80;
    private static final int TEST_BIT = 0x80;
    private static final int NEGATIVE_BIT = 0x40;

    private AsduCodec() {}

    public static byte[] encodeAsdu(Asdu asdu) {
        AsduType type = asdu.type();
        int objectCount = asdu.objects().size();
        if (objectCount < 1 || objectCount > type.getMaxObjectCount()) {
            throw new IllegalArgumentException(
                    type + " has " + objectCount + " objects, expected 1 to " + type.getMaxObjectCount());
        }
        ByteBuffer buffer = ByteBuffer.allocate(computeLength(type, objectCount, false));
        writeNumber(buffer, type.getId(), 1);
        writeNumber(buffer, objectCount, 1);
        writeNumber(buffer, asdu.cause() | (asdu.isNegative() ? NEGATIVE_BIT : 0) | (asdu.isTest() ? TEST_BIT : 0), 1);
        writeNumber(buffer, asdu.originatorAddress(), 1);
        writeNumber(buffer, asdu.commonAddress(), 2);
        for (InformationObject object : asdu.objects()) {
            writeNumber(buffer, object.address(), ADDRESS_BYTES);
            writeNumber(buffer, object.value(), type.valueBytes);
            writeNumber(buffer, object.quality(), type.hasQualityOctet ? 1 : 0);
            writeNumber(buffer, object.timeTag(), type.hasTimeTag ? TimeTag.BYTES : 0);
        }
        return buffer.array();
    }

    /** Returns null for what a station is free to send: a type that is not supported, such as a counter, or no object. */
    public static @Nullable Asdu decodeAsdu(byte[] bytes) {
        if (bytes.length < HEADER_BYTES) {
            throw new InvalidInputException(
                    "an ASDU has " + bytes.length + " bytes, expected at least " + HEADER_BYTES);
        }
        ByteBuffer buffer = ByteBuffer.wrap(bytes);
        AsduType type = AsduType.findById(readInt(buffer, 1));
        if (type == null) {
            return null;
        }
        int structure = readInt(buffer, 1);
        int objectCount = structure & ~SEQUENCE_BIT;
        boolean isSequence = (structure & SEQUENCE_BIT) != 0;
        if (objectCount == 0 && bytes.length <= HEADER_BYTES + ADDRESS_BYTES) {
            return null;
        }
        int expectedLength = computeLength(type, objectCount, isSequence);
        if (bytes.length != expectedLength) {
            throw new InvalidInputException("an ASDU of type " + type + " with " + objectCount + " object(s) has "
                    + bytes.length + " bytes, expected " + expectedLength);
        }
        int causeOctet = readInt(buffer, 1);
        int originatorAddress = readInt(buffer, 1);
        int commonAddress = readInt(buffer, 2);
        return new Asdu(
                type,
                readCause(bytes),
                (causeOctet & NEGATIVE_BIT) != 0,
                (causeOctet & TEST_BIT) != 0,
                originatorAddress,
                commonAddress,
                readObjects(buffer, type, objectCount, isSequence));
    }

    /**
     * Returns the object addresses of process data of any type, whose header must be complete. The list is empty for test data, for
     * other ASDUs, and if the length fits no element size.
     */
    public static IntList readMonitoredAddresses(byte[] bytes) {
        int objectCount = Byte.toUnsignedInt(bytes[1]) & ~SEQUENCE_BIT;
        boolean isSequence = (bytes[1] & SEQUENCE_BIT) != 0;
        int bodyBytes = bytes.length - HEADER_BYTES;
        IntList addresses = new IntArrayList();
        if (readTypeId(bytes) >= AsduType.C_SC_NA_1.getId()
                || (bytes[2] & TEST_BIT) != 0
                || objectCount == 0
                || bodyBytes < ADDRESS_BYTES * (isSequence ? 1 : objectCount)
                || (!isSequence && bodyBytes % objectCount != 0)) {
            return addresses;
        }
        for (int index = 0; index < objectCount; index++) {
            int offset = HEADER_BYTES + (isSequence ? 0 : index * (bodyBytes / objectCount));
            addresses.add(
                    readInt(ByteBuffer.wrap(bytes, offset, ADDRESS_BYTES), ADDRESS_BYTES) + (isSequence ? index : 0));
        }
        return addresses;
    }

    public static int readTypeId(byte[] bytes) {
        return Byte.toUnsignedInt(bytes[0]);
    }

    /** Returns the cause of transmission of an ASDU of any type, whose header must be complete. */
    public static int readCause(byte[] bytes) {
        return Byte.toUnsignedInt(bytes[2]) & ~(TEST_BIT | NEGATIVE_BIT);
    }

    /** Returns the common address of an ASDU of any type, whose header must be complete. */
    public static int readCommonAddress(byte[] bytes) {
        return readInt(ByteBuffer.wrap(bytes, HEADER_BYTES - 2, 2), 2);
    }

    private static List<InformationObject> readObjects(
            ByteBuffer buffer, AsduType type, int objectCount, boolean isSequence) {
        List<InformationObject> objects = new ArrayList<>(objectCount);
        int address = 0;
        for (int index = 0; index < objectCount; index++) {
            address = isSequence && index > 0 ? address + 1 : readInt(buffer, ADDRESS_BYTES);
            if (address > MAX_OBJECT_ADDRESS) {
                throw new InvalidInputException(
                        "a sequence of type " + type + " exceeds the object address " + MAX_OBJECT_ADDRESS);
            }
            int value = readInt(buffer, type.valueBytes);
            int quality = type.hasQualityOctet ? readInt(buffer, 1) : 0;
            long timeTag = type.hasTimeTag ? readLong(buffer, TimeTag.BYTES) : 0;
            objects.add(new InformationObject(address, value, quality, timeTag));
        }
        return objects;
    }

    private static int computeLength(AsduType type, int objectCount, boolean isSequence) {
        return HEADER_BYTES + ADDRESS_BYTES * (isSequence ? 1 : objectCount) + type.getElementBytes() * objectCount;
    }

    private static void writeNumber(ByteBuffer buffer, long number, int byteCount) {
        for (int index = 0; index < byteCount; index++) {
            buffer.put((byte) (number >>> (Byte.SIZE * index)));
        }
    }

    private static int readInt(ByteBuffer buffer, int byteCount) {
        return (int) readLong(buffer, byteCount);
    }

    private static long readLong(ByteBuffer buffer, int byteCount) {
        long number = 0;
        for (int index = 0; index < byteCount; index++) {
            number |= Byte.toUnsignedLong(buffer.get()) << (Byte.SIZE * index);
        }
        return number;
    }
}
