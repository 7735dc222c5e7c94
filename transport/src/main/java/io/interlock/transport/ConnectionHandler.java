package io.interlock.transport;

/** Receives the events of one connection on its event loop. */
public interface ConnectionHandler {
    /** Called after the TLS handshake. */
    void onOpen(Connection connection);

    /** Called for each frame, in order. An exception closes the connection with its message as the reason. */
    void onFrame(byte[] payload);

    /** Called once, after {@link #onOpen} or after a failed outgoing attempt. */
    void onClose(String reason);

    /** Called when {@link Connection#isWritable} becomes true again. */
    default void onWritable() {}
}
