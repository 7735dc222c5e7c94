package io.interlock.gateway.stationlink;

import io.interlock.transport.Connection;
import io.interlock.transport.ConnectionHandler;
import io.interlock.transport.Identity;
import java.util.function.Supplier;

/** Passes an accepted connection to {@code stationHandler}, unless its certificate names a gateway. */
final class RoleDispatcher implements ConnectionHandler {
    private final Supplier<ConnectionHandler> gatewayHandlerFactory;
    private ConnectionHandler handler;

    RoleDispatcher(ConnectionHandler stationHandler, Supplier<ConnectionHandler> gatewayHandlerFactory) {
        this.gatewayHandlerFactory = gatewayHandlerFactory;
        handler = stationHandler;
    }

    @Override
    public void onOpen(Connection connection) {
        Identity peer = connection.getPeer();
        if (peer != null && peer.role() == Identity.Role.GATEWAY) {
            handler = gatewayHandlerFactory.get();
        }
        handler.onOpen(connection);
    }

    @Override
    public void onReadable() {
        handler.onReadable();
    }

    @Override
    public void onFrame(byte[] payload) {
        handler.onFrame(payload);
    }

    @Override
    public void onClose(String reason) {
        handler.onClose(reason);
    }

    @Override
    public void onWritable() {
        handler.onWritable();
    }
}
