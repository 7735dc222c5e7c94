package io.interlock.replication.peer;

import io.interlock.replication.model.CorruptDataException;
import io.interlock.replication.model.Decoder;
import io.interlock.replication.model.Encoder;
import io.interlock.replication.model.LogPosition;

/** A frame on a connection between replicas. */
sealed interface PeerFrame {
    int PROTOCOL_VERSION = 1;
    int HELLO = 1;
    int CONSENSUS = 2;
    int CHUNK = 3;
    int COPY = 4;
    int KEEPALIVE = 5;

    /** The purpose of a connection. Large payloads have their own, so that they never delay a heartbeat. */
    enum Channel {
        CONTROL,
        BULK
    }

    /**
     * Identifies the sending process. It is the first frame in each direction, and is repeated as a keepalive.
     *
     * @param address the sender's address in its own configuration, or empty if unknown
     * @param isActive whether the sender knows a leader, or is the only voter
     * @param replacesHost whether an administrator has declared that the sender replaces the lost host of its id
     * @param isLogOnly whether the sender is a log-only voter
     */
    record Hello(
            Channel channel,
            long incarnation,
            long diskId,
            long bootNonce,
            LogPosition lastPosition,
            String address,
            boolean isActive,
            boolean replacesHost,
            boolean isLogOnly)
            implements PeerFrame {}

    /** Repeats the encoded control frame with the 1-based {@code sequence}, not counting hellos and keepalives, on the bulk channel. */
    record Copy(long sequence, byte[] frame) implements PeerFrame {}

    /** Shows only that the sender runs. Release 4.0.0 closes the connection at this frame. */
    record Keepalive() implements PeerFrame {}

    /** Carries a consensus message. */
    record Consensus(ConsensusMessage message) implements PeerFrame {}

    /** The next part of a payload of {@code totalBytes}. */
    record Chunk(PayloadKind kind, int totalBytes, byte[] bytes) implements PeerFrame {}

    static byte[] encodeFrame(PeerFrame frame) {
        Encoder output = new Encoder();
        switch (frame) {
            case Hello hello ->
                output.writeByte(HELLO)
                        .writeInt(PROTOCOL_VERSION)
                        .writeByte(hello.channel().ordinal())
                        .writeLong(hello.incarnation())
                        .writeLong(hello.diskId())
                        .writeLong(hello.bootNonce())
                        .writeBoolean(true)
                        .writePosition(hello.lastPosition())
                        .writeString(hello.address())
                        .writeBoolean(hello.isActive())
                        .writeBoolean(hello.replacesHost())
                        .writeBoolean(hello.isLogOnly());
            case Keepalive ignored -> output.writeByte(KEEPALIVE);
            case Copy copy -> output.writeByte(COPY).writeLong(copy.sequence()).writeBytes(copy.frame());
            case Consensus consensus ->
                ConsensusMessageCodec.writeMessage(output.writeByte(CONSENSUS), consensus.message());
            case Chunk chunk ->
                output.writeByte(CHUNK)
                        .writeByte(chunk.kind().ordinal())
                        .writeInt(chunk.totalBytes())
                        .writeBytes(chunk.bytes());
        }
        return output.toByteArray();
    }

    static PeerFrame decodeFrame(byte[] bytes) {
        Decoder input = new Decoder(bytes);
        int type = input.readByte();
        return switch (type) {
            case HELLO -> readHello(input);
            case CONSENSUS -> new Consensus(ConsensusMessageCodec.readMessage(input));
            case CHUNK -> new Chunk(input.readEnum(PayloadKind.values()), input.readInt(), input.readBytes());
            case KEEPALIVE -> new Keepalive();
            case COPY -> new Copy(input.readIndex(), input.readBytes());
            default -> throw new CorruptDataException("unknown frame type " + type);
        };
    }

    private static Hello readHello(Decoder input) {
        int version = input.readInt();
        if (version != PROTOCOL_VERSION) {
            throw new CorruptDataException(
                    "the peer uses protocol version " + version + ", expected " + PROTOCOL_VERSION);
        }
        Channel channel = input.readEnum(Channel.values());
        long incarnation = input.readLong();
        long diskId = input.readLong();
        long bootNonce = input.readLong();
        // Every supported release accepts copies, and 4.0.0 still reads the flag that says so.
        if (!input.hasRemaining() || !input.readBoolean() || !input.hasRemaining()) {
            throw new CorruptDataException("the peer runs a release before 4.0.0; upgrade it to 4.0.0 first");
        }
        return new Hello(
                channel,
                incarnation,
                diskId,
                bootNonce,
                input.readPosition(),
                input.readString(),
                // Release 4.0.0 sends none of these flags.
                !input.hasRemaining() || input.readBoolean(),
                input.hasRemaining() && input.readBoolean(),
                input.hasRemaining() && input.readBoolean());
    }
}
