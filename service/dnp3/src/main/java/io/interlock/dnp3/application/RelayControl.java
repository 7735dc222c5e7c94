package io.interlock.dnp3.application;

import static io.interlock.dnp3.application.LittleEndian.readUnsigned;
import static io.interlock.dnp3.application.LittleEndian.writeUnsigned;

import io.interlock.core.InvalidInputException;
import io.interlock.dnp3.application.ObjectBlock.EncodedObject;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * A control relay output block, which operates one binary output. The response repeats it with a status.
 *
 * @param controlCode an operation, to which {@link #CLOSE} or {@link #TRIP} may be added
 * @param count how often the operation runs
 */
public record RelayControl(long index, int controlCode, int count, long onTimeMs, long offTimeMs, int status) {
    public static final int PULSE_ON = 0x01;
    public static final int PULSE_OFF = 0x02;
    public static final int LATCH_ON = 0x03;
    public static final int LATCH_OFF = 0x04;
    public static final int CLOSE = 0x40;
    public static final int TRIP = 0x80;

    public static final int SUCCESS = 0;
    public static final int TIMEOUT = 1;
    public static final int NO_SELECT = 2;
    public static final int FORMAT_ERROR = 3;
    public static final int NOT_SUPPORTED = 4;
    public static final int ALREADY_ACTIVE = 5;
    public static final int TOO_MANY_OPS = 8;
    public static final int NOT_AUTHORIZED = 9;
    public static final int AUTOMATION_INHIBIT = 10;
    public static final int ALREADY_COMPLETE = 14;
    public static final int BLOCKED = 15;
    public static final int DOWNSTREAM_FAIL = 18;

    private static final int TIME_BYTES = 4;
    private static final int MAX_SHORT_INDEX = 0xFF;
    private static final List<String> STATUS_NAMES = List.of(
            "SUCCESS",
            "TIMEOUT",
            "NO_SELECT",
            "FORMAT_ERROR",
            "NOT_SUPPORTED",
            "ALREADY_ACTIVE",
            "HARDWARE_ERROR",
            "LOCAL",
            "TOO_MANY_OPS",
            "NOT_AUTHORIZED",
            "AUTOMATION_INHIBIT",
            "PROCESSING_LIMITED",
            "OUT_OF_RANGE",
            "DOWNSTREAM_LOCAL",
            "ALREADY_COMPLETE",
            "BLOCKED",
            "CANCELLED",
            "BLOCKED_OTHER_MASTER",
            "DOWNSTREAM_FAIL");

    /** Throws {@link InvalidInputException} unless {@code blocks} holds one control with an index, and nothing else. */
    public static RelayControl decodeOnlyControl(List<ObjectBlock> blocks) {
        if (blocks.size() != 1
                || !blocks.getFirst().variation().equals(ObjectVariation.RELAY_CONTROL)
                || blocks.getFirst().objects().size() != 1
                || blocks.getFirst().objects().getFirst().index() == ObjectBlock.NO_INDEX) {
            throw new InvalidInputException("expected one indexed object of " + ObjectVariation.RELAY_CONTROL
                    + ", found "
                    + blocks.stream()
                            .map(block -> block.count() + " of " + block.variation() + " with " + block.qualifier())
                            .toList());
        }
        EncodedObject object = blocks.getFirst().objects().getFirst();
        ByteBuffer buffer = ByteBuffer.wrap(object.bytes());
        return new RelayControl(
                object.index(),
                Byte.toUnsignedInt(buffer.get()),
                Byte.toUnsignedInt(buffer.get()),
                readUnsigned(buffer, TIME_BYTES),
                readUnsigned(buffer, TIME_BYTES),
                Byte.toUnsignedInt(buffer.get()));
    }

    public ObjectBlock encodeBlock() {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        writeUnsigned(output, controlCode, 1);
        writeUnsigned(output, count, 1);
        writeUnsigned(output, onTimeMs, TIME_BYTES);
        writeUnsigned(output, offTimeMs, TIME_BYTES);
        writeUnsigned(output, status, 1);
        return ObjectBlock.ofObjects(
                ObjectVariation.RELAY_CONTROL,
                index <= MAX_SHORT_INDEX ? ObjectQualifier.INDEXED_8 : ObjectQualifier.INDEXED_16,
                List.of(new EncodedObject(index, output.toByteArray())));
    }

    public RelayControl withStatus(int newStatus) {
        return new RelayControl(index, controlCode, count, onTimeMs, offTimeMs, newStatus);
    }

    public String describeStatus() {
        return "status " + status + (status < STATUS_NAMES.size() ? " (" + STATUS_NAMES.get(status) + ")" : "");
    }
}
