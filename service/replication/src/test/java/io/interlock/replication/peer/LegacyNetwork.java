package io.interlock.replication.peer;

import io.interlock.replication.peer.ConsensusMessage.EarlyVote;
import io.interlock.replication.peer.ConsensusMessage.PeerState;
import io.interlock.transport.Cancellable;
import io.interlock.transport.Connection;
import io.interlock.transport.ConnectionHandler;
import io.interlock.transport.EventLoop;
import io.interlock.transport.Framing;
import io.interlock.transport.Identity;
import io.interlock.transport.Network;
import java.util.List;
import java.util.function.Function;

/**
 * Makes one replica and its peers see each other as release 4.0.0, by removing the later fields of their heartbeats. Fails
 * at a frame that 4.0.0 cannot decode.
 */
public record LegacyNetwork(Network delegate) implements Network {
    @Override
    public Cancellable listen(
            List<EventLoop> loops,
            String address,
            Framing framing,
            Function<EventLoop, ConnectionHandler> handlerFactory) {
        return delegate.listen(loops, address, framing, handlerFactory.andThen(LegacyHandler::new));
    }

    @Override
    public void connect(
            EventLoop loop, String address, Identity expectedPeer, Framing framing, ConnectionHandler handler) {
        delegate.connect(loop, address, expectedPeer, framing, new LegacyHandler(handler));
    }

    private static byte[] downgradeFrame(byte[] bytes) {
        PeerFrame frame = PeerFrame.decodeFrame(bytes);
        return PeerFrame.encodeFrame(
                switch (frame) {
                    case PeerFrame.Keepalive keepalive -> throw new AssertionError("4.0.0 rejects " + keepalive);
                    case PeerFrame.Consensus(EarlyVote vote) -> throw new AssertionError("4.0.0 rejects " + vote);
                    case PeerFrame.Copy copy -> new PeerFrame.Copy(copy.sequence(), downgradeFrame(copy.frame()));
                    case PeerFrame.Consensus(PeerState state) ->
                        new PeerFrame.Consensus(new PeerState(
                                state.term(),
                                state.isLeader(),
                                state.hasLeader(),
                                state.isSuspect(),
                                state.isReady(),
                                state.commitIndex(),
                                state.log(),
                                null));
                    default -> frame;
                });
    }

    private record LegacyHandler(ConnectionHandler delegate) implements ConnectionHandler {
        @Override
        public void onOpen(Connection connection) {
            delegate.onOpen(new LegacyConnection(connection));
        }

        @Override
        public void onReadable() {
            delegate.onReadable();
        }

        @Override
        public void onFrame(byte[] payload) {
            delegate.onFrame(downgradeFrame(payload));
        }

        @Override
        public void onClose(String reason) {
            delegate.onClose(reason);
        }

        @Override
        public void onWritable() {
            delegate.onWritable();
        }
    }

    private record LegacyConnection(Connection delegate) implements Connection {
        @Override
        public Identity getPeer() {
            return delegate.getPeer();
        }

        @Override
        public void send(byte[] payload) {
            delegate.send(downgradeFrame(payload));
        }

        @Override
        public boolean isWritable() {
            return delegate.isWritable();
        }

        @Override
        public void setReading(boolean isReading) {
            delegate.setReading(isReading);
        }

        @Override
        public void close(String reason) {
            delegate.close(reason);
        }
    }
}
