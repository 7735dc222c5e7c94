package io.interlock.dnp3.application;

import static io.interlock.dnp3.application.LittleEndian.readUnsigned;
import static io.interlock.dnp3.application.LittleEndian.writeUnsigned;

import io.interlock.core.InvalidInputException;
import io.interlock.dnp3.application.ObjectBlock.EncodedObject;
import java.io.ByteArrayOutputStream;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Converts between the objects of a fragment and their blocks. It needs only the sizes of objects, and interprets none. */
public final class ObjectCodec {
    /** An attribute has a type and a length before its value. */
    private static final int ATTRIBUTE_HEADER_BYTES = 2;

    private ObjectCodec() {}

    /**
     * Decodes all blocks or none. A part would be unsafe: the rest can hold an event that outdates one of its values, or a control.
     *
     * @throws InvalidInputException if the fragment is malformed, or has an object of unknown size
     */
    public static List<ObjectBlock> decodeBlocks(ApplicationFragment fragment) {
        ByteBuffer buffer = ByteBuffer.wrap(fragment.objects());
        List<ObjectBlock> blocks = new ArrayList<>();
        while (buffer.hasRemaining()) {
            int headerOffset = buffer.position();
            try {
                blocks.add(readBlock(buffer, fragment.function()));
            } catch (BufferUnderflowException exception) {
                throw new InvalidInputException(
                        "a DNP3 fragment ends inside the block of group " + Byte.toUnsignedInt(buffer.get(headerOffset))
                                + " at byte " + headerOffset + " of its objects");
            }
        }
        return blocks;
    }

    public static byte[] encodeBlocks(int function, List<ObjectBlock> blocks) {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        blocks.forEach(block -> writeBlock(output, function, block));
        return output.toByteArray();
    }

    private static ObjectBlock readBlock(ByteBuffer buffer, int function) {
        ObjectVariation variation =
                new ObjectVariation(Byte.toUnsignedInt(buffer.get()), Byte.toUnsignedInt(buffer.get()));
        ObjectQualifier qualifier = new ObjectQualifier(Byte.toUnsignedInt(buffer.get()));
        boolean hasValues = FunctionCode.carriesValues(function, variation.group());
        if (!qualifier.isSupported() || (hasValues && variation.isPacked() && qualifier.getPrefixBytes() > 0)) {
            throw new InvalidInputException(variation + " has the unsupported " + qualifier);
        }
        long startIndex = qualifier.hasStartAndStop() ? readUnsigned(buffer, qualifier.getRangeFieldBytes()) : 0;
        long count = readUnsigned(buffer, qualifier.getRangeFieldBytes());
        if (qualifier.hasStartAndStop()) {
            if (count < startIndex) {
                throw new InvalidInputException(variation + " has the range " + startIndex + " to " + count);
            }
            count += 1 - startIndex;
        }
        // Each object consumes input, so the size of the fragment limits this list whatever the count is.
        List<EncodedObject> objects = new ArrayList<>();
        byte packedBits = 0;
        for (long position = 0; position < count && (hasValues || qualifier.getPrefixBytes() > 0); position++) {
            long prefix = readUnsigned(buffer, qualifier.getPrefixBytes());
            long index = qualifier.hasIndexPrefix()
                    ? prefix
                    : qualifier.hasStartAndStop() ? startIndex + position : ObjectBlock.NO_INDEX;
            if (hasValues && variation.isPacked()) {
                int shift = (int) (position * variation.getBitCount() % Byte.SIZE);
                packedBits = shift == 0 ? buffer.get() : packedBits;
                byte value = (byte) ((packedBits >> shift) & ((1 << variation.getBitCount()) - 1));
                objects.add(new EncodedObject(index, new byte[] {value}));
            } else {
                long byteCount = qualifier.hasSizePrefix() ? prefix : hasValues ? findByteCount(buffer, variation) : 0;
                objects.add(new EncodedObject(index, readBytes(buffer, byteCount)));
            }
        }
        return new ObjectBlock(variation, qualifier, startIndex, count, objects);
    }

    private static int findByteCount(ByteBuffer buffer, ObjectVariation variation) {
        if (variation.group() == ObjectVariation.ATTRIBUTE_GROUP) {
            return ATTRIBUTE_HEADER_BYTES + Byte.toUnsignedInt(readBytes(buffer.slice(), ATTRIBUTE_HEADER_BYTES)[1]);
        }
        if (variation.getBitCount() == ObjectVariation.UNKNOWN_SIZE) {
            throw new InvalidInputException(variation + " is not supported, so the objects behind it cannot be read");
        }
        return variation.getBitCount() / Byte.SIZE;
    }

    private static byte[] readBytes(ByteBuffer buffer, long byteCount) {
        if (byteCount > buffer.remaining()) {
            throw new BufferUnderflowException();
        }
        byte[] bytes = new byte[(int) byteCount];
        buffer.get(bytes);
        return bytes;
    }

    private static void writeBlock(ByteArrayOutputStream output, int function, ObjectBlock block) {
        ObjectVariation variation = block.variation();
        ObjectQualifier qualifier = block.qualifier();
        output.write(variation.group());
        output.write(variation.variation());
        output.write(qualifier.code());
        if (qualifier.hasStartAndStop()) {
            writeUnsigned(output, block.startIndex(), qualifier.getRangeFieldBytes());
            writeUnsigned(output, block.startIndex() + block.count() - 1, qualifier.getRangeFieldBytes());
        } else {
            writeUnsigned(output, block.count(), qualifier.getRangeFieldBytes());
        }
        if (variation.isPacked() && FunctionCode.carriesValues(function, variation.group())) {
            output.writeBytes(packObjects(block.objects(), variation.getBitCount()));
            return;
        }
        for (EncodedObject object : block.objects()) {
            if (qualifier.getPrefixBytes() > 0) {
                long prefix = qualifier.hasSizePrefix() ? object.bytes().length : object.index();
                writeUnsigned(output, prefix, qualifier.getPrefixBytes());
            }
            output.writeBytes(object.bytes());
        }
    }

    private static byte[] packObjects(List<EncodedObject> objects, int bitCount) {
        byte[] bytes = new byte[Math.ceilDiv(objects.size() * bitCount, Byte.SIZE)];
        for (int position = 0; position < objects.size(); position++) {
            int bitOffset = position * bitCount;
            bytes[bitOffset / Byte.SIZE] |= (byte) (objects.get(position).bytes()[0] << (bitOffset % Byte.SIZE));
        }
        return bytes;
    }
}
