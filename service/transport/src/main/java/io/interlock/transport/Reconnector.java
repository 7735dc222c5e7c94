package io.interlock.transport;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Keeps one outgoing connection open. The handler sees every connection and every failed attempt. */
public final class Reconnector implements ConnectionHandler {
    private final EventLoop loop;
    private final long retryDelayNs;
    private final Consumer<ConnectionHandler> dialer;
    private final ConnectionHandler handler;

    private @Nullable Connection connection;
    private volatile boolean isCancelled;

    private Reconnector(
            EventLoop loop, long retryDelayNs, Consumer<ConnectionHandler> dialer, ConnectionHandler handler) {
        this.loop = loop;
        this.retryDelayNs = retryDelayNs;
        this.dialer = dialer;
        this.handler = handler;
    }

    /** Connects now, and again {@code retryDelayNs} after each close, until cancelled. Cancelling closes the connection. */
    public static Cancellable start(
            Network network,
            EventLoop loop,
            String address,
            Identity expectedPeer,
            Framing framing,
            long retryDelayNs,
            ConnectionHandler handler) {
        Reconnector reconnector = new Reconnector(
                loop, retryDelayNs, attempt -> network.connect(loop, address, expectedPeer, framing, attempt), handler);
        reconnector.connect();
        return reconnector::cancel;
    }

    private void connect() {
        if (!isCancelled) {
            dialer.accept(this);
        }
    }

    private void cancel() {
        isCancelled = true;
        loop.execute(() -> {
            if (connection != null) {
                connection.close("cancelled");
            }
        });
    }

    @Override
    public void onOpen(Connection openedConnection) {
        connection = openedConnection;
        if (isCancelled) {
            openedConnection.close("cancelled");
        } else {
            handler.onOpen(openedConnection);
        }
    }

    @Override
    public void onFrame(byte[] payload) {
        handler.onFrame(payload);
    }

    @Override
    public void onWritable() {
        handler.onWritable();
    }

    @Override
    public void onClose(String reason) {
        connection = null;
        handler.onClose(reason);
        loop.schedule(retryDelayNs, this::connect);
    }
}
