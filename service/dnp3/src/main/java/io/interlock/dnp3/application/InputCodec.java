package io.interlock.dnp3.application;

import static io.interlock.dnp3.application.LittleEndian.readUnsigned;
import static io.interlock.dnp3.application.LittleEndian.writeUnsigned;

import io.interlock.core.InvalidInputException;
import io.interlock.dnp3.application.InputValue.Kind;
import io.interlock.dnp3.application.ObjectBlock.EncodedObject;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Decodes binary, double-bit and analog inputs and their events, in all variations, and the times that belong to them. */
public final class InputCodec {
    private static final int ABSOLUTE_TIME_BYTES = 6;
    private static final int RELATIVE_TIME_BYTES = 2;

    /** What follows the flags and precedes the time. Only the first two are no numbers. */
    private enum Encoding {
        PACKED,
        IN_FLAGS,
        INT16,
        INT32,
        FLOAT32,
        FLOAT64
    }

    private record Layout(Kind kind, boolean isEvent, boolean hasFlags, Encoding encoding) {}

    private InputCodec() {}

    /**
     * Returns the inputs of one response fragment in wire order, and omits all other objects.
     *
     * @throws InvalidInputException if an input has no index
     */
    public static List<InputValue> decodeInputs(List<ObjectBlock> blocks) {
        List<InputValue> inputs = new ArrayList<>();
        OptionalLong commonEpochMs = OptionalLong.empty();
        for (ObjectBlock block : blocks) {
            Layout layout = findLayout(block.variation());
            for (EncodedObject object : block.objects()) {
                if (layout != null) {
                    if (object.index() == ObjectBlock.NO_INDEX) {
                        throw new InvalidInputException(
                                block.variation() + " has " + block.qualifier() + ", which names no point index");
                    }
                    inputs.add(decodeInput(layout, object, commonEpochMs));
                } else if (block.variation().group() == ObjectVariation.COMMON_TIME_GROUP) {
                    commonEpochMs = object.bytes().length == ABSOLUTE_TIME_BYTES
                            ? OptionalLong.of(readUnsigned(ByteBuffer.wrap(object.bytes()), ABSOLUTE_TIME_BYTES))
                            : OptionalLong.empty();
                }
            }
        }
        return inputs;
    }

    public static byte[] encodeTime(long epochMs) {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        writeUnsigned(output, epochMs, ABSOLUTE_TIME_BYTES);
        return output.toByteArray();
    }

    private static @Nullable Layout findLayout(ObjectVariation type) {
        int variation = type.variation();
        return switch (type.group()) {
            case 1, 3 ->
                new Layout(
                        type.group() == 1 ? Kind.BINARY : Kind.DOUBLE_BIT,
                        false,
                        !type.isPacked(),
                        type.isPacked() ? Encoding.PACKED : Encoding.IN_FLAGS);
            case 2, 4 -> new Layout(type.group() == 2 ? Kind.BINARY : Kind.DOUBLE_BIT, true, true, Encoding.IN_FLAGS);
            case 30 -> new Layout(Kind.ANALOG, false, variation != 3 && variation != 4, getAnalogEncoding(variation));
            case 32 -> new Layout(Kind.ANALOG, true, true, getAnalogEncoding(variation));
            default -> null;
        };
    }

    private static Encoding getAnalogEncoding(int variation) {
        if (variation <= 4) {
            return variation % 2 == 1 ? Encoding.INT32 : Encoding.INT16;
        }
        return variation % 2 == 1 ? Encoding.FLOAT32 : Encoding.FLOAT64;
    }

    private static InputValue decodeInput(Layout layout, EncodedObject object, OptionalLong commonEpochMs) {
        ByteBuffer buffer = ByteBuffer.wrap(object.bytes()).order(ByteOrder.LITTLE_ENDIAN);
        // An outstation may omit the flags only while they are normal.
        int flags = layout.hasFlags() ? Byte.toUnsignedInt(buffer.get()) : InputValue.ONLINE;
        int stateShift = switch (layout.kind()) {
            case BINARY -> 7;
            case DOUBLE_BIT -> 6;
            case ANALOG -> Byte.SIZE;
        };
        double value = switch (layout.encoding()) {
            case PACKED -> buffer.get();
            case IN_FLAGS -> flags >>> stateShift;
            case INT16 -> buffer.getShort();
            case INT32 -> buffer.getInt();
            case FLOAT32 -> (double) buffer.getFloat();
            case FLOAT64 -> buffer.getDouble();
        };
        OptionalLong epochMs = OptionalLong.empty();
        if (buffer.remaining() == ABSOLUTE_TIME_BYTES) {
            epochMs = OptionalLong.of(readUnsigned(buffer, ABSOLUTE_TIME_BYTES));
        } else if (buffer.remaining() == RELATIVE_TIME_BYTES && commonEpochMs.isPresent()) {
            epochMs = OptionalLong.of(commonEpochMs.getAsLong() + readUnsigned(buffer, RELATIVE_TIME_BYTES));
        }
        return new InputValue(
                layout.kind(), object.index(), layout.isEvent(), value, flags & ((1 << stateShift) - 1), epochMs);
    }
}
