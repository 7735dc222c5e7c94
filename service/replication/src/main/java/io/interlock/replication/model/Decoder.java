package io.interlock.replication.model;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;

/** Reads what {@link Encoder} wrote. Malformed input throws {@link CorruptDataException} and nothing else. */
public final class Decoder {
    private final ByteBuffer buffer;

    public Decoder(byte[] bytes) {
        this(bytes, 0, bytes.length);
    }

    public Decoder(byte[] bytes, int offset, int length) {
        buffer = ByteBuffer.wrap(bytes, offset, length);
    }

    public int readByte() {
        return Byte.toUnsignedInt(requireBytes(1).get());
    }

    public boolean readBoolean() {
        return readByte() != 0;
    }

    public <T extends Enum<T>> T readEnum(T[] constants) {
        int ordinal = readByte();
        if (ordinal >= constants.length) {
            throw new CorruptDataException("enum ordinal " + ordinal + " is not below " + constants.length);
        }
        return constants[ordinal];
    }

    /** Reads a term, count or size, which is never negative. */
    public int readInt() {
        return (int) requireNonNegative(requireBytes(Integer.BYTES).getInt());
    }

    public long readLong() {
        return requireBytes(Long.BYTES).getLong();
    }

    public long readIndex() {
        return requireNonNegative(readLong());
    }

    public byte[] readBytes() {
        int length = readInt();
        requireBytes(length);
        byte[] bytes = new byte[length];
        buffer.get(bytes);
        return bytes;
    }

    public String readString() {
        return new String(readBytes(), StandardCharsets.UTF_8);
    }

    public <T> List<T> readList(Supplier<T> elementReader) {
        List<T> elements = new ArrayList<>();
        for (int remaining = readInt(); remaining > 0; remaining--) {
            elements.add(elementReader.get());
        }
        return elements;
    }

    public <T> Map<String, T> readMap(Supplier<T> valueReader) {
        Map<String, T> values = new TreeMap<>();
        for (int remaining = readInt(); remaining > 0; remaining--) {
            values.put(readString(), valueReader.get());
        }
        return values;
    }

    public LogPosition readPosition() {
        return new LogPosition(readInt(), readIndex());
    }

    public MemberId readMemberId() {
        return new MemberId(readString(), readLong());
    }

    public Membership readMembership() {
        List<MemberId> voters = readList(this::readMemberId);
        if (voters.isEmpty()) {
            throw new CorruptDataException("the membership has no voter");
        }
        return new Membership(voters, readList(this::readMemberId));
    }

    /** Returns {@code membership} with the learners that {@link Encoder#writeDemoted} wrote. */
    public Membership readDemoted(Membership membership) {
        return new Membership(membership.voters(), membership.learners(), readList(this::readMemberId));
    }

    public HardState readHardState() {
        return new HardState(readMemberId(), readLong(), readInt(), readBoolean() ? readMemberId() : null);
    }

    public Entry readEntry() {
        return new Entry(readIndex(), readInt(), readOperation());
    }

    public boolean hasRemaining() {
        return buffer.hasRemaining();
    }

    private Operation readOperation() {
        int type = readByte();
        return switch (type) {
            case Encoder.DATA -> new Operation.Data(readBytes(), readBoolean());
            case Encoder.CONFIRM_BOOT -> new Operation.ConfirmBoot(readString(), readLong());
            case Encoder.SET_ADDRESS -> new Operation.SetAddress(readString(), readString());
            case Encoder.MEMBERSHIP -> readMembership();
            case Encoder.MEMBERSHIP_WITH_DEMOTED -> readDemoted(readMembership());
            default -> throw new CorruptDataException("unknown operation type " + type);
        };
    }

    private ByteBuffer requireBytes(int byteCount) {
        if (buffer.remaining() < byteCount) {
            throw new CorruptDataException("expected " + byteCount + " bytes, but " + buffer.remaining() + " remain");
        }
        return buffer;
    }

    private static long requireNonNegative(long value) {
        if (value < 0) {
            throw new CorruptDataException("expected a non-negative number, but found " + value);
        }
        return value;
    }
}
