package io.interlock.gateway.proxy;

import io.interlock.iec104.asdu.AsduCodec;
import io.interlock.iec104.asdu.Cause;
import it.unimi.dsi.fastutil.ints.IntList;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;

/** The objects of a monitoring ASDU whose type an interrogation can return. Any other ASDU has none. */
final class ProcessValues {
    private static final int ADDRESS_BYTES = 3;
    private static final int TIME_TAG_BYTES = 7;
    private static final int FIRST_TAGGED_TYPE = 30;

    private final RawAsdu asdu;
    private final int valueBytes;
    private final int elementBytes;
    private final int count;

    ProcessValues(RawAsdu asdu) {
        this.asdu = asdu;
        valueBytes = switch (asdu.getType()) {
            case 1, 3, 30, 31 -> 1;
            case 5, 21, 32 -> 2;
            case 9, 11, 34, 35 -> 3;
            case 7, 13, 20, 33, 36 -> 5;
            default -> 0;
        };
        elementBytes = valueBytes + (asdu.getType() >= FIRST_TAGGED_TYPE ? TIME_TAG_BYTES : 0);
        boolean isValid = valueBytes > 0
                && !asdu.isTest()
                && asdu.getBytes().length == getElementOffset(asdu.getObjectCount() - 1) + elementBytes;
        count = isValid ? asdu.getObjectCount() : 0;
    }

    int getCount() {
        return count;
    }

    boolean isMeasurement() {
        return switch (asdu.getType()) {
            case 9, 11, 13, 21, 34, 35, 36 -> true;
            default -> false;
        };
    }

    /** Returns the common address and the object address together. */
    long readKey(int index) {
        return ((long) asdu.getCommonAddress() << Integer.SIZE) | readAddress(index);
    }

    private int readAddress(int index) {
        return asdu.isSequence()
                ? asdu.getObjectAddress() + index
                : (int) asdu.readLong(getElementOffset(index) - ADDRESS_BYTES, ADDRESS_BYTES);
    }

    /** Returns the value with its quality, and without a time tag. */
    long readValue(int index) {
        return asdu.readLong(getElementOffset(index), valueBytes);
    }

    /** Returns the objects at {@code indices}, with the cause that their type has when nobody has asked for them. */
    List<RawAsdu> createUnsolicitedAsdus(IntList indices) {
        int cause =
                elementBytes > valueBytes ? Cause.SPONTANEOUS : isMeasurement() ? Cause.CYCLIC : Cause.BACKGROUND_SCAN;
        int maxCount = (AsduCodec.MAX_BYTES - RawAsdu.HEADER_BYTES) / (ADDRESS_BYTES + elementBytes);
        List<RawAsdu> asdus = new ArrayList<>();
        for (int start = 0; start < indices.size(); start += maxCount) {
            IntList part = indices.subList(start, Math.min(indices.size(), start + maxCount));
            ByteBuffer buffer = ByteBuffer.allocate(RawAsdu.HEADER_BYTES + part.size() * (ADDRESS_BYTES + elementBytes))
                    .order(ByteOrder.LITTLE_ENDIAN);
            buffer.put((byte) asdu.getType())
                    .put((byte) part.size())
                    .putShort((short) cause)
                    .putShort((short) asdu.getCommonAddress());
            part.forEach(index -> buffer.putShort((short) readAddress(index))
                    .put((byte) (readAddress(index) >>> Short.SIZE))
                    .put(asdu.getBytes(), getElementOffset(index), elementBytes));
            asdus.add(new RawAsdu(buffer.array()));
        }
        return asdus;
    }

    private int getElementOffset(int index) {
        return RawAsdu.HEADER_BYTES + ADDRESS_BYTES + index * (elementBytes + (asdu.isSequence() ? 0 : ADDRESS_BYTES));
    }
}
