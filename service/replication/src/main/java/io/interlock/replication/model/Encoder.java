package io.interlock.replication.model;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collection;
import java.util.function.Consumer;

/** Writes the big-endian encoding that the log, snapshots and messages share. {@link Decoder} reads it. */
public final class Encoder {
    static final int DATA = 1;
    static final int CONFIRM_BOOT = 2;
    static final int SET_ADDRESS = 3;
    static final int MEMBERSHIP = 4;
    static final int MEMBERSHIP_WITH_DEMOTED = 5;

    private static final int SPARE_BYTES = 128;

    private ByteBuffer buffer;

    public Encoder() {
        this(0);
    }

    public Encoder(int expectedBytes) {
        buffer = ByteBuffer.allocate(expectedBytes + SPARE_BYTES);
    }

    public Encoder writeByte(int value) {
        reserveBytes(1).put((byte) value);
        return this;
    }

    public Encoder writeBoolean(boolean value) {
        return writeByte(value ? 1 : 0);
    }

    public Encoder writeInt(int value) {
        reserveBytes(Integer.BYTES).putInt(value);
        return this;
    }

    public Encoder writeLong(long value) {
        reserveBytes(Long.BYTES).putLong(value);
        return this;
    }

    public Encoder writeBytes(byte[] bytes) {
        reserveBytes(Integer.BYTES + bytes.length).putInt(bytes.length).put(bytes);
        return this;
    }

    public Encoder writeString(String text) {
        return writeBytes(text.getBytes(StandardCharsets.UTF_8));
    }

    public <T> Encoder writeList(Collection<T> elements, Consumer<T> elementWriter) {
        writeInt(elements.size());
        elements.forEach(elementWriter);
        return this;
    }

    public Encoder writePosition(LogPosition position) {
        return writeInt(position.term()).writeLong(position.index());
    }

    public Encoder writeMemberId(MemberId member) {
        return writeString(member.replicaId()).writeLong(member.diskId());
    }

    public Encoder writeDemoted(Membership membership) {
        return writeList(membership.demoted(), this::writeMemberId);
    }

    /** Writes all but the part of {@link #writeDemoted}, which release 4.0.0 lacks. */
    public Encoder writeMembership(Membership membership) {
        return writeList(membership.voters(), this::writeMemberId)
                .writeList(membership.learners(), this::writeMemberId);
    }

    public Encoder writeHardState(HardState state) {
        MemberId votedFor = state.votedFor();
        writeMemberId(state.self()).writeLong(state.incarnation()).writeInt(state.term());
        return votedFor == null ? writeBoolean(false) : writeBoolean(true).writeMemberId(votedFor);
    }

    public Encoder writeEntry(Entry entry) {
        writeLong(entry.index()).writeInt(entry.term());
        return switch (entry.operation()) {
            case Operation.Data data -> writeByte(DATA).writeBytes(data.bytes()).writeBoolean(data.isLastFragment());
            case Operation.ConfirmBoot boot ->
                writeByte(CONFIRM_BOOT).writeString(boot.replicaId()).writeLong(boot.bootNonce());
            case Operation.SetAddress change ->
                writeByte(SET_ADDRESS).writeString(change.replicaId()).writeString(change.address());
            case Membership membership
            when membership.demoted().isEmpty() -> writeByte(MEMBERSHIP).writeMembership(membership);
            case Membership membership ->
                writeByte(MEMBERSHIP_WITH_DEMOTED).writeMembership(membership).writeDemoted(membership);
        };
    }

    public byte[] toByteArray() {
        return Arrays.copyOf(buffer.array(), buffer.position());
    }

    private ByteBuffer reserveBytes(int byteCount) {
        if (buffer.remaining() < byteCount) {
            int capacity = Math.max(2 * buffer.capacity(), Math.addExact(buffer.position() + SPARE_BYTES, byteCount));
            buffer = ByteBuffer.allocate(capacity).put(buffer.flip());
        }
        return buffer;
    }
}
