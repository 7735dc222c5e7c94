package io.interlock.replication.peer;

import io.interlock.replication.model.ChunkedPayload;
import io.interlock.replication.model.CorruptDataException;
import io.interlock.replication.peer.ConsensusMessage.PeerState;
import io.interlock.transport.Connection;
import io.interlock.transport.ConnectionHandler;
import io.interlock.transport.Identity;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One connection to another replica: its handshake, its idle timeout and the reassembly of its payloads. */
final class PeerConnection implements ConnectionHandler {

    private final PeerNetwork network;
    private final PeerListener listener;
    /** Null on an accepted connection. */
    private final @Nullable String dialedAddress;
    /** Chosen by the side that dials, so null on an accepted connection until its first frame. */
    private PeerFrame.@Nullable Channel channel;

    private @Nullable Connection connection;
    private @Nullable Peer peer;
    private @Nullable String closeReason;
    private int idleTicks;
    private ChunkedPayload payload = new ChunkedPayload();

    PeerConnection(
            PeerNetwork network,
            PeerListener listener,
            PeerFrame.@Nullable Channel channel,
            @Nullable String dialedAddress) {
        this.dialedAddress = dialedAddress;
        this.network = network;
        this.listener = listener;
        this.channel = channel;
    }

    @Override
    public void onOpen(Connection openedConnection) {
        connection = openedConnection;
        if (closeReason != null) {
            openedConnection.close(closeReason);
        } else {
            sendHello();
        }
    }

    /** A part of a frame counts too, because a large one takes longer than the timeout on a slow link. */
    @Override
    public void onReadable() {
        if (peer != null) {
            peer.recordInput();
        }
    }

    @Override
    public void onFrame(byte[] bytes) {
        idleTicks = 0;
        onReadable();
        PeerFrame frame = PeerFrame.decodeFrame(bytes);
        if (frame instanceof PeerFrame.Hello
                || frame instanceof PeerFrame.Keepalive
                || channel != PeerFrame.Channel.CONTROL
                || requirePeer().acceptOriginal()) {
            handleFrame(frame);
        }
    }

    private void handleFrame(PeerFrame frame) {
        switch (frame) {
            case PeerFrame.Hello hello -> onHello(hello);
            case PeerFrame.Keepalive ignored -> {}
            case PeerFrame.Copy copy -> {
                if (requirePeer().acceptSequence(copy.sequence())) {
                    handleFrame(PeerFrame.decodeFrame(copy.frame()));
                }
            }
            case PeerFrame.Chunk chunk -> onChunk(requirePeer(), chunk);
            case PeerFrame.Consensus consensus -> {
                if (consensus.message() instanceof PeerState state) {
                    requirePeer().setState(state);
                }
                listener.onMessage(requirePeer(), consensus.message());
            }
        }
    }

    @Override
    public void onWritable() {
        if (peer != null) {
            peer.scheduleChunk();
        }
    }

    @Override
    public void onClose(String reason) {
        closeReason = reason;
        if (peer != null) {
            network.closePeer(peer, reason);
        }
    }

    void onTick() {
        if (++idleTicks == Ticks.IDLE_CONNECTION_TIMEOUT) {
            close("idle timeout");
        }
    }

    void sendHello() {
        if (connection != null && channel != null) {
            connection.send(PeerFrame.encodeFrame(network.createHello(channel)));
        }
    }

    boolean isClosed() {
        return closeReason != null;
    }

    /** Returns why the connection closed before it joined a session, or null. */
    @Nullable
    String getHandshakeFailure() {
        return peer == null ? closeReason : null;
    }

    void close(String reason) {
        closeReason = reason;
        if (connection != null) {
            connection.close(reason);
        }
    }

    private void onHello(PeerFrame.Hello hello) {
        Connection openConnection = Objects.requireNonNull(connection);
        Identity identity = openConnection.getPeer();
        if (identity == null || identity.role() != Identity.Role.REPLICA) {
            close("expected the certificate of a replica, but the peer is " + identity);
            return;
        }
        if (channel == null) {
            channel = hello.channel();
            sendHello();
        }
        if (!network.checkIncarnation(identity.id(), hello)) {
            close("the peer belongs to incarnation " + hello.incarnation());
        } else if (peer == null) {
            peer = network.attachConnection(identity.id(), hello, openConnection, dialedAddress);
            if (peer == null) {
                close("another running process has the replica id " + identity.id());
            }
        }
    }

    private void onChunk(Peer sender, PeerFrame.Chunk chunk) {
        payload.addChunk(chunk.bytes());
        if (chunk.totalBytes() > Peer.MAX_BULK_BYTES || payload.getSizeBytes() > chunk.totalBytes()) {
            throw new CorruptDataException("received " + payload.getSizeBytes() + " bytes of a payload of "
                    + chunk.totalBytes() + " bytes; the limit is " + Peer.MAX_BULK_BYTES);
        }
        if (payload.getSizeBytes() == chunk.totalBytes()) {
            ChunkedPayload completePayload = payload;
            payload = new ChunkedPayload();
            listener.onPayload(sender, chunk.kind(), completePayload);
        } else {
            network.countReceivedChunk();
        }
    }

    private Peer requirePeer() {
        if (peer == null) {
            throw new CorruptDataException("the first frame of a connection must be a hello");
        }
        return peer;
    }
}
