package io.interlock.transport;

/** Receives the events of one connection on its event loop. */
public interface ConnectionHandler {
    /** Called after the TLS handshake. */
    void onOpen(Connection connection);

    /**
     * Called on an open connection before arrived input is read. Frames sent here leave first, and so carry
     * the TCP acknowledgement that would otherwise need a packet of its own.
     */
    default void onReadable() {}

    /** Called for each frame, in order. An exception closes the connection with its message as the reason. */
    void onFrame(byte[] payload);

    /** Called once, after {@link #onOpen} or after a failed outgoing attempt. */
    void onClose(String reason);

    /** Called when {@link Connection#isWritable} becomes true again. */
    default void onWritable() {}
}
