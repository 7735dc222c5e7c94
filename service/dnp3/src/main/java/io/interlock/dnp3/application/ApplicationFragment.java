package io.interlock.dnp3.application;

import io.interlock.core.InvalidInputException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;

/**
 * A request, or one part of a response. Its objects stay encoded, so that it can be passed on even if {@link ObjectCodec} does not know them.
 *
 * @param control the flags of this class, and a sequence number of four bits
 * @param indications the masks of a response's {@link InternalIndication}s, and 0 in a request
 */
public record ApplicationFragment(int control, int function, int indications, byte[] objects) {
    public static final int FIRST = 0x80;
    public static final int FINAL = 0x40;
    public static final int NEEDS_CONFIRMATION = 0x20;
    public static final int UNSOLICITED = 0x10;
    public static final int SEQUENCE_MASK = 0x0F;

    public static ApplicationFragment createRequest(int sequence, int function, List<ObjectBlock> blocks) {
        return new ApplicationFragment(
                FIRST | FINAL | (sequence & SEQUENCE_MASK), function, 0, ObjectCodec.encodeBlocks(function, blocks));
    }

    public static ApplicationFragment decodeFragment(byte[] bytes) {
        int function = bytes.length < 2 ? FunctionCode.CONFIRM : Byte.toUnsignedInt(bytes[1]);
        int headerBytes = getHeaderBytes(function);
        if (bytes.length < headerBytes) {
            throw new InvalidInputException(
                    "a DNP3 fragment has " + bytes.length + " bytes, expected at least " + headerBytes);
        }
        int indications = FunctionCode.isResponse(function)
                ? Short.toUnsignedInt(
                        ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).getShort(2))
                : 0;
        return new ApplicationFragment(
                Byte.toUnsignedInt(bytes[0]),
                function,
                indications,
                Arrays.copyOfRange(bytes, headerBytes, bytes.length));
    }

    public byte[] encodeFragment() {
        ByteBuffer buffer = ByteBuffer.allocate(getHeaderBytes(function) + objects.length)
                .order(ByteOrder.LITTLE_ENDIAN)
                .put((byte) control)
                .put((byte) function);
        if (FunctionCode.isResponse(function)) {
            buffer.putShort((short) indications);
        }
        return buffer.put(objects).array();
    }

    public ApplicationFragment createConfirmation() {
        return new ApplicationFragment(
                FIRST | FINAL | (control & (UNSOLICITED | SEQUENCE_MASK)), FunctionCode.CONFIRM, 0, new byte[0]);
    }

    public int getSequence() {
        return control & SEQUENCE_MASK;
    }

    public boolean hasFlag(int flag) {
        return (control & flag) != 0;
    }

    public boolean hasIndication(InternalIndication indication) {
        return (indications & indication.getMask()) != 0;
    }

    /** An authentication object is the first of its fragment. */
    public boolean usesSecureAuthentication() {
        return FunctionCode.isAuthentication(function)
                || (objects.length > 0 && objects[0] == ObjectVariation.AUTHENTICATION_GROUP);
    }

    private static int getHeaderBytes(int function) {
        return FunctionCode.isResponse(function) ? 4 : 2;
    }
}
