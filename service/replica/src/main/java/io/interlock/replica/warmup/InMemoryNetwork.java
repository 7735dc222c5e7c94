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

/** Connects replicas that share one event loop. {@code listeners} and {@code replicaPipes} are common to all of them. */
record InMemoryNetwork(
        Identity identity, Map<String, Function<EventLoop, ConnectionHandler>> listeners, List<Pipe> replicaPipes)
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
                Pipe reverse = new Pipe(loop, expectedPeer, identity, handler);
                Pipe forward = new Pipe(loop, identity, expectedPeer, acceptor);
                if (identity.role() == Identity.Role.REPLICA) {
                    replicaPipes.addAll(List.of(reverse, forward));
                }
                acceptor.onOpen(reverse);
                handler.onOpen(forward);
            }
        });
    }

    /** Closes the connections between this replica and the others, which then dial again. Call it on the event loop. */
    void disconnectPeers() {
        for (Pipe pipe : List.copyOf(replicaPipes)) {
            if (pipe.sender.equals(identity) || pipe.peer.equals(identity)) {
                replicaPipes.remove(pipe);
                pipe.isDisconnected = true;
                pipe.receiver.onClose("disconnected");
            }
        }
    }

    /** One direction of a connection. Only {@link #disconnectPeers} closes it, because all replicas stop together. */
    static final class Pipe implements Connection {
        private final EventLoop loop;
        private final Identity sender;
        private final Identity peer;
        private final ConnectionHandler receiver;
        private boolean isDisconnected;

        Pipe(EventLoop loop, Identity sender, Identity peer, ConnectionHandler receiver) {
            this.loop = loop;
            this.sender = sender;
            this.peer = peer;
            this.receiver = receiver;
        }

        @Override
        public Identity getPeer() {
            return peer;
        }

        @Override
        public void send(byte[] payload) {
            loop.execute(() -> {
                if (!isDisconnected) {
                    receiver.onFrame(payload);
                }
            });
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
