package io.interlock.replica.warmup;

import io.interlock.transport.Cancellable;
import io.interlock.transport.Connection;
import io.interlock.transport.ConnectionHandler;
import io.interlock.transport.EventLoop;
import io.interlock.transport.Framing;
import io.interlock.transport.Identity;
import io.interlock.transport.Network;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** Connects replicas that share one event loop. {@code listeners} is common to all of them. */
record InMemoryNetwork(Identity identity, Map<String, Function<EventLoop, ConnectionHandler>> listeners)
        implements Network {
    @Override
    public Cancellable listen(
            List<EventLoop> loops,
            String address,
            Framing framing,
            Function<EventLoop, ConnectionHandler> handlerFactory) {
        listeners.put(address, handlerFactory);
        return () -> listeners.remove(address);
    }

    @Override
    public void connect(
            EventLoop loop, String address, Identity expectedPeer, Framing framing, ConnectionHandler handler) {
        loop.execute(() -> {
            Function<EventLoop, ConnectionHandler> handlerFactory = listeners.get(address);
            if (handlerFactory == null) {
                handler.onClose("nothing listens at " + address);
            } else {
                ConnectionHandler acceptor = handlerFactory.apply(loop);
                acceptor.onOpen(new Pipe(loop, identity, handler));
                handler.onOpen(new Pipe(loop, expectedPeer, acceptor));
            }
        });
    }

    /** One direction of a connection. Closing does nothing, because both replicas stop together. */
    private record Pipe(EventLoop loop, Identity peer, ConnectionHandler receiver) implements Connection {
        @Override
        public Identity getPeer() {
            return peer;
        }

        @Override
        public void send(byte[] payload) {
            loop.execute(() -> receiver.onFrame(payload));
        }

        @Override
        public boolean isWritable() {
            return true;
        }

        @Override
        public void setReading(boolean isReading) {}

        @Override
        public void close(String reason) {}
    }
}
