package io.interlock.replication.peer;

import io.interlock.replication.model.LogPosition;
import io.interlock.transport.Connection;
import io.interlock.transport.ConnectionHandler;
import io.interlock.transport.EventLoop;
import io.interlock.transport.Identity;
import io.interlock.transport.Network;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;

/** Asks a running replica where its log ends. The replica answers the hello, and then rejects it without any effect. */
public final class LogProbe implements ConnectionHandler {
    private static final long FOREIGN_INCARNATION = -1;

    /** {@code isActive} tells whether the replica knows a leader, or is the only voter. Release 4.0.0 always says so. */
    public record LogEnd(long incarnation, LogPosition position, boolean isActive, boolean isLogOnly) {
        public boolean isAfter(LogEnd other) {
            return position.index() > 0
                    && (incarnation == other.incarnation
                            ? position.isAfter(other.position)
                            : incarnation > other.incarnation);
        }

        public String describePosition() {
            return "incarnation " + incarnation + ", term " + position.term() + ", index " + position.index();
        }
    }

    private final CompletableFuture<LogEnd> result = new CompletableFuture<>();

    private LogProbe() {}

    /** The result fails with an {@link IOException} if the connection does. It has no timeout. */
    public static CompletableFuture<LogEnd> probeReplica(
            Network network, EventLoop loop, String replicaId, String address) {
        LogProbe probe = new LogProbe();
        network.connect(loop, address, new Identity(Identity.Role.REPLICA, replicaId), PeerNetwork.FRAMING, probe);
        return probe.result;
    }

    @Override
    public void onOpen(Connection connection) {
        connection.send(PeerFrame.encodeFrame(new PeerFrame.Hello(
                PeerFrame.Channel.CONTROL, FOREIGN_INCARNATION, 0, 0, LogPosition.ORIGIN, "", false, false, false)));
    }

    @Override
    public void onFrame(byte[] bytes) {
        if (PeerFrame.decodeFrame(bytes) instanceof PeerFrame.Hello hello) {
            result.complete(new LogEnd(hello.incarnation(), hello.lastPosition(), hello.isActive(), hello.isLogOnly()));
        }
    }

    @Override
    public void onClose(String reason) {
        result.completeExceptionally(new IOException(reason));
    }
}
