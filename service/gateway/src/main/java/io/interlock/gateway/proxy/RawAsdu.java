package io.interlock.gateway.proxy;

import static java.util.Objects.requireNonNull;

import io.interlock.core.InvalidInputException;
import io.interlock.gateway.relay.RelayFrame;
import io.interlock.iec104.asdu.Asdu;
import io.interlock.iec104.asdu.AsduCodec;
import io.interlock.iec104.asdu.Cause;
import io.interlock.iec104.asdu.InformationObject;
import io.interlock.iec104.pointlist.CommandKind;
import java.util.Arrays;

/** The header and first object of an encoded ASDU of any type, which a relay must read without decoding the rest. */
final class RawAsdu implements RelayFrame {
    static final int HEADER_BYTES = 6;
    private static final int ELEMENT_OFFSET = 9;
    private static final int CAUSE_OFFSET = 2;
    private static final int ORIGINATOR_OFFSET = 3;
    private static final int COMMON_ADDRESS_OFFSET = 4;
    private static final int TEST_BIT = 0x80;
    private static final int NEGATIVE_BIT = 0x40;

    private final byte[] bytes;

    /** What a type identification is used for. */
    enum Category {
        MONITORING,
        /** A single or double command. */
        SWITCH_COMMAND,
        /** A regulating step, setpoint or bit string command. */
        REGULATING_COMMAND,
        INTERROGATION,
        /** A counter interrogation, read, clock synchronization or test command. */
        SYSTEM_REQUEST,
        /** A reset, parameter, file transfer or private type. */
        OTHER
    }

    /** What a request has in common with the responses that mirror it. */
    record Key(int type, int commonAddress, int objectAddress) {
        Key toBroadcast() {
            return new Key(type, Asdu.BROADCAST_ADDRESS, objectAddress);
        }
    }

    RawAsdu(byte[] bytes) {
        if (bytes.length < HEADER_BYTES) {
            throw new InvalidInputException(
                    "an ASDU has " + bytes.length + " bytes, expected at least " + HEADER_BYTES);
        }
        this.bytes = bytes;
    }

    @Override
    public byte[] getBytes() {
        return bytes;
    }

    @Override
    public int countObjects() {
        return Math.max(1, getObjectCount());
    }

    int getType() {
        return readNumber(0, 1);
    }

    Category getCategory() {
        CommandKind kind = getType() < 45 ? null : CommandKind.findByTypeId(getType());
        if (kind != null) {
            return kind.isSwitchCommand() ? Category.SWITCH_COMMAND : Category.REGULATING_COMMAND;
        }
        return switch (getType()) {
            case 70 -> Category.MONITORING;
            case 100 -> Category.INTERROGATION;
            case 101, 102, 103, 107 -> Category.SYSTEM_REQUEST;
            default -> getType() < 45 ? Category.MONITORING : Category.OTHER;
        };
    }

    int getObjectCount() {
        return readNumber(1, 1) & 0x7F;
    }

    /** Returns true if only the first object has an address, which the others continue. */
    boolean isSequence() {
        return (bytes[1] & 0x80) != 0;
    }

    /** Decodes a switch command that {@link #hasSingleObject}. */
    Asdu decodeAsdu() {
        return requireNonNull(AsduCodec.decodeAsdu(bytes));
    }

    /** Returns whether this request has exactly one object, in its count and in its length. */
    boolean hasSingleObject() {
        int elementBytes = switch (getType()) {
            case 102 -> 0;
            case 48, 49 -> 3;
            case 51 -> 4;
            case 50 -> 5;
            case 103 -> 7;
            case 58, 59, 60 -> 8;
            case 107 -> 9;
            case 61, 62 -> 10;
            case 64 -> 11;
            case 63 -> 12;
            default -> 1;
        };
        return getObjectCount() == 1 && bytes.length == ELEMENT_OFFSET + elementBytes;
    }

    int getCause() {
        return readNumber(CAUSE_OFFSET, 1) & ~(TEST_BIT | NEGATIVE_BIT);
    }

    boolean isTest() {
        return (bytes[CAUSE_OFFSET] & TEST_BIT) != 0;
    }

    boolean isRejection() {
        return (bytes[CAUSE_OFFSET] & NEGATIVE_BIT) != 0 || Cause.isError(getCause());
    }

    int getCommonAddress() {
        return readNumber(COMMON_ADDRESS_OFFSET, 2);
    }

    boolean isBroadcast() {
        return getCommonAddress() == Asdu.BROADCAST_ADDRESS;
    }

    int getObjectAddress() {
        return readNumber(HEADER_BYTES, ELEMENT_OFFSET - HEADER_BYTES);
    }

    /** Returns the first octet of the first element, such as a command's SCO or an interrogation's QOI. */
    int getQualifier() {
        return readNumber(ELEMENT_OFFSET, 1);
    }

    /** Returns true if this is a command with the S/E bit, which in a setpoint follows the value. */
    boolean isSelect() {
        int qualifier = switch (getType()) {
            case 45, 46, 47, 58, 59, 60 -> getQualifier();
            case 48, 49, 61, 62 -> readNumber(ELEMENT_OFFSET + 2, 1);
            case 50, 63 -> readNumber(ELEMENT_OFFSET + 4, 1);
            default -> 0;
        };
        return (qualifier & InformationObject.SELECT) != 0;
    }

    boolean isLastResponse() {
        return isRejection() || getCause() == Cause.ACTIVATION_TERMINATION;
    }

    boolean hasSameOriginator(RawAsdu other) {
        return bytes[ORIGINATOR_OFFSET] == other.bytes[ORIGINATOR_OFFSET];
    }

    /** Returns true if all octets after the cause equal those of {@code request}. */
    boolean isMirrorOf(RawAsdu request) {
        return Arrays.equals(
                bytes, ORIGINATOR_OFFSET, bytes.length, request.bytes, ORIGINATOR_OFFSET, request.bytes.length);
    }

    int getConfirmationCause() {
        return getCause() == Cause.DEACTIVATION ? Cause.DEACTIVATION_CONFIRMATION : Cause.ACTIVATION_CONFIRMATION;
    }

    Key getKey() {
        return new Key(getType(), getCommonAddress(), getObjectAddress());
    }

    /** Returns this request mirrored with another cause. */
    RawAsdu createReply(int cause, boolean isNegative) {
        byte[] reply = bytes.clone();
        reply[CAUSE_OFFSET] = (byte) ((bytes[CAUSE_OFFSET] & TEST_BIT) | (isNegative ? NEGATIVE_BIT : 0) | cause);
        return new RawAsdu(reply);
    }

    /** Returns the confirmation of this activation or deactivation. */
    RawAsdu createConfirmation(boolean isPositive) {
        return createReply(getConfirmationCause(), !isPositive);
    }

    RawAsdu withCommonAddress(int commonAddress) {
        byte[] copy = bytes.clone();
        copy[COMMON_ADDRESS_OFFSET] = (byte) commonAddress;
        copy[COMMON_ADDRESS_OFFSET + 1] = (byte) (commonAddress >>> Byte.SIZE);
        return new RawAsdu(copy);
    }

    private int readNumber(int offset, int byteCount) {
        return (int) readLong(offset, byteCount);
    }

    /** Octets past the end read as 0. */
    long readLong(int offset, int byteCount) {
        long number = 0;
        for (int index = 0; index < byteCount && offset + index < bytes.length; index++) {
            number |= Byte.toUnsignedLong(bytes[offset + index]) << (Byte.SIZE * index);
        }
        return number;
    }
}
