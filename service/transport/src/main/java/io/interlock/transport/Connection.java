package io.interlock.transport;

import java.net.InetAddress;
import org.jspecify.annotations.Nullable;

/** An open, framed connection. Call its methods on its event loop only. */
public interface Connection {
    /** Returns the identity that the peer's certificate proves, or null on a network without TLS. */
    @Nullable
    Identity getPeer();

    /** Returns the peer's IP address. A connection without a socket is local. */
    default InetAddress getRemoteAddress() {
        return InetAddress.getLoopbackAddress();
    }

    /**
     * Queues {@code payload}, which the caller must not change afterwards. Frames that one task queues are flushed
     * together. Does nothing once closed. A send queue past its limit closes the connection, so no frame is skipped.
     */
    void send(byte[] payload);

    /** Returns false while the send queue is above its high watermark; bulk senders must then wait. */
    boolean isWritable();

    /** Stops or resumes reading from the socket. Frames that were already read are still delivered. */
    void setReading(boolean isReading);

    /** Flushes and closes. No further frame is delivered, and {@link ConnectionHandler#onClose} runs in a later task. */
    void close(String reason);
}
