package io.interlock.transport;

import java.net.InetSocketAddress;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reports an accepted connection to the {@link HandshakeLimiter}, and hides it from its handler unless it opens. */
final class AcceptedHandler implements ConnectionHandler {
    private static final Logger LOGGER = LoggerFactory.getLogger(AcceptedHandler.class);

    private final ConnectionHandler delegate;
    private final HandshakeLimiter limiter;
    private final InetSocketAddress remoteAddress;
    private final boolean hasTls;
    private final long acceptedNs = System.nanoTime();
    private boolean wasOpened;

    AcceptedHandler(
            ConnectionHandler delegate, HandshakeLimiter limiter, InetSocketAddress remoteAddress, boolean hasTls) {
        this.delegate = delegate;
        this.limiter = limiter;
        this.remoteAddress = remoteAddress;
        this.hasTls = hasTls;
    }

    @Override
    public void onOpen(Connection connection) {
        wasOpened = true;
        limiter.finishHandshake(remoteAddress.getAddress());
        delegate.onOpen(connection);
    }

    @Override
    public void onReadable() {
        delegate.onReadable();
    }

    @Override
    public void onFrame(byte[] payload) {
        delegate.onFrame(payload);
    }

    @Override
    public void onWritable() {
        delegate.onWritable();
    }

    @Override
    public void onClose(String reason) {
        if (hasTls) {
            limiter.recordClose(remoteAddress.getAddress(), acceptedNs, System.nanoTime());
        }
        if (wasOpened) {
            delegate.onClose(reason);
        } else {
            limiter.finishHandshake(remoteAddress.getAddress());
            LOGGER.warn("Rejected a connection from {}: {}", remoteAddress, reason);
        }
    }
}
