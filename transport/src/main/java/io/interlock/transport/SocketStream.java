package io.interlock.transport;

import java.io.IOException;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import jdk.net.ExtendedSocketOptions;
import org.jspecify.annotations.Nullable;

/** The bytes of a non-blocking socket. It keeps the remainders that cannot stay in the shared {@link SocketBuffers}. */
final class SocketStream {
    private static final int KEEPALIVE_INTERVAL_SECONDS = 5;

    /** Only a peer that requests TLS control messages without reading them can reach this limit. */
    private static final int MAX_UNWRITTEN_BYTES = 256 << 10;

    private final SocketChannel channel;
    private @Nullable ByteBuffer unconsumedInput;
    private @Nullable ByteBuffer unwrittenOutput;

    SocketStream(SocketChannel channel) {
        this.channel = channel;
    }

    void configureSocket() throws IOException {
        channel.setOption(StandardSocketOptions.TCP_NODELAY, true);
        channel.setOption(StandardSocketOptions.SO_KEEPALIVE, true);
        if (channel.supportedOptions().contains(ExtendedSocketOptions.TCP_KEEPIDLE)) {
            channel.setOption(ExtendedSocketOptions.TCP_KEEPIDLE, KEEPALIVE_INTERVAL_SECONDS);
            channel.setOption(ExtendedSocketOptions.TCP_KEEPINTERVAL, KEEPALIVE_INTERVAL_SECONDS);
        }
    }

    /** Replaces the content of {@code input} by the available bytes, and returns false if no more can follow. */
    boolean readBytes(ByteBuffer input) throws IOException {
        input.clear();
        if (unconsumedInput != null) {
            input.put(unconsumedInput);
            unconsumedInput = null;
        }
        int byteCount = channel.read(input);
        input.flip();
        return byteCount >= 0;
    }

    /** Makes the next read start with the remainder of {@code input}. */
    void unreadBytes(ByteBuffer input) {
        if (input.hasRemaining()) {
            unconsumedInput = copyRemainder(input);
        }
    }

    /** Writes {@code output} behind all earlier bytes, and returns false if a part waits for {@link #flushBytes}. */
    boolean writeBytes(ByteBuffer output) throws IOException {
        if (unwrittenOutput == null) {
            channel.write(output);
            if (!output.hasRemaining()) {
                return true;
            }
            unwrittenOutput = copyRemainder(output);
            return false;
        }
        int byteCount = unwrittenOutput.remaining() + output.remaining();
        if (byteCount > MAX_UNWRITTEN_BYTES) {
            throw new IOException("unwritten output exceeds the limit of " + MAX_UNWRITTEN_BYTES + " bytes");
        }
        unwrittenOutput =
                ByteBuffer.allocate(byteCount).put(unwrittenOutput).put(output).flip();
        return false;
    }

    /** Continues an incomplete write, and returns true if none remains. */
    boolean flushBytes() throws IOException {
        if (unwrittenOutput != null) {
            channel.write(unwrittenOutput);
            if (!unwrittenOutput.hasRemaining()) {
                unwrittenOutput = null;
            }
        }
        return unwrittenOutput == null;
    }

    private static ByteBuffer copyRemainder(ByteBuffer buffer) {
        return ByteBuffer.allocate(buffer.remaining()).put(buffer).flip();
    }
}
