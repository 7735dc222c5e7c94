package io.interlock.gateway.uplink;

import io.interlock.core.format.FormatConverter;
import io.interlock.core.format.FormatLevel;
import io.interlock.protocol.codec.BinaryCodec;
import io.interlock.protocol.codec.MessageCodec;
import io.interlock.protocol.gateway.GatewayToReplica;
import io.interlock.protocol.gateway.ReplicaToGateway;
import io.interlock.transport.Cancellable;
import io.interlock.transport.Connection;
import io.interlock.transport.ConnectionHandler;
import io.interlock.transport.EventLoop;
import io.interlock.transport.Framing;
import io.interlock.transport.Identity;
import io.interlock.transport.Network;
import io.interlock.transport.Reconnector;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The connection to one replica. It is open before the replica becomes the leader, so a failover needs no handshake. */
final class ReplicaConnection implements ConnectionHandler {
    private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaConnection.class);
    private static final long RETRY_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long COPY_PERIOD_NS = TimeUnit.SECONDS.toNanos(1);
    private static final int MAX_IDLE_CHECKS = 4;

    private final String id;
    private final Uplink uplink;
    private final EventLoop loop;
    private final Deque<Long> keepAliveSendTimesNs = new ArrayDeque<>();
    private long roundTripMs;
    private @Nullable Long copyDeadlineNs;
    private @Nullable Connection connection;
    private boolean isFailureLogged;
    private int idleCheckCount;
    private int formatLevel = FormatLevel.OLDEST;

    ReplicaConnection(String id, Uplink uplink, EventLoop loop) {
        this.id = id;
        this.uplink = uplink;
        this.loop = loop;
    }

    String getId() {
        return id;
    }

    Cancellable startDialing(Network network, String address) {
        return Reconnector.start(
                network,
                loop,
                address,
                new Identity(Identity.Role.REPLICA, id),
                Framing.ofLengthPrefix(ReplicaToGateway.MAX_FRAME_BYTES),
                RETRY_DELAY_NS,
                this);
    }

    /** Returns the cluster's format level, as this replica last stated it. */
    int getFormatLevel() {
        return formatLevel;
    }

    /** Sends {@code message} at the cluster's format level, or nothing if that level lacks its type. */
    void sendMessage(GatewayToReplica message) {
        if (connection != null && FormatConverter.hasType(message.getClass(), formatLevel)) {
            connection.send(MessageCodec.encodeMessage(
                    FormatConverter.convertToLevel(message, formatLevel), FormatLevel.NEWEST));
        }
    }

    void answerContactRequest(ReplicaToGateway.ContactRequest request) {
        copyDeadlineNs = loop.getMonotonicTimeNs() + COPY_PERIOD_NS;
        sendMessage(new GatewayToReplica.ContactReply(request.id()));
    }

    /** Sends {@code message} if this replica has recently asked for contact. */
    void sendCopy(GatewayToReplica message) {
        if (copyDeadlineNs != null && loop.getMonotonicTimeNs() - copyDeadlineNs < 0) {
            sendMessage(message);
        }
    }

    void sendKeepAlive() {
        if (connection != null) {
            keepAliveSendTimesNs.add(loop.getMonotonicTimeNs());
            long waitMs =
                    TimeUnit.NANOSECONDS.toMillis(keepAliveSendTimesNs.getLast() - keepAliveSendTimesNs.getFirst());
            sendMessage(new GatewayToReplica.KeepAlive(Math.max(roundTripMs, waitMs)));
        }
    }

    /** Replaces a connection whose keep-alives get no reply, before a failover depends on it. */
    void checkIdleTimeout() {
        if (connection != null && ++idleCheckCount > MAX_IDLE_CHECKS) {
            connection.close("no reply to " + MAX_IDLE_CHECKS + " keep-alives");
        }
    }

    void close(String reason) {
        if (connection != null) {
            connection.close(reason);
        }
    }

    @Override
    public void onOpen(Connection openedConnection) {
        connection = openedConnection;
        formatLevel = FormatLevel.OLDEST;
        isFailureLogged = false;
        keepAliveSendTimesNs.clear();
        roundTripMs = 0;
        idleCheckCount = 0;
    }

    @Override
    public void onFrame(byte[] payload) {
        idleCheckCount = 0;
        ReplicaToGateway message = BinaryCodec.decode(payload, ReplicaToGateway.class);
        // A catalog is encoded in advance, and states no level.
        formatLevel = Math.max(formatLevel, MessageCodec.readAcceptedLevel(payload));
        if (message instanceof ReplicaToGateway.KeepAliveReply && !keepAliveSendTimesNs.isEmpty()) {
            roundTripMs = TimeUnit.NANOSECONDS.toMillis(loop.getMonotonicTimeNs() - keepAliveSendTimesNs.removeFirst());
        }
        uplink.onMessage(this, message);
    }

    @Override
    public void onClose(String reason) {
        if (connection == null && !isFailureLogged) {
            LOGGER.warn("Replica {} is unreachable, retrying: {}", id, reason);
            isFailureLogged = true;
        }
        connection = null;
        uplink.onDisconnect(this, reason);
    }
}
