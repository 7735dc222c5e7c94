package io.interlock.replica.field;

import io.interlock.core.format.FormatConverter;
import io.interlock.core.format.FormatLevel;
import io.interlock.protocol.codec.BinaryCodec;
import io.interlock.protocol.codec.MessageCodec;
import io.interlock.protocol.gateway.GatewayToReplica;
import io.interlock.protocol.gateway.ReplicaToGateway;
import io.interlock.transport.Addresses;
import io.interlock.transport.Connection;
import io.interlock.transport.ConnectionHandler;
import io.interlock.transport.EventLoop;
import io.interlock.transport.Identity;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The socket of one {@link GatewaySession}. TLS, decoding and encoding run on the gateway loop, and reading stops while
 * the session has not taken the decoded messages. Any thread may call the package-private methods.
 */
final class GatewayConnection implements ConnectionHandler {
    private static final Logger LOGGER = LoggerFactory.getLogger(GatewayConnection.class);
    private static final long MAX_QUEUED_BYTES = 1 << 20;

    /** Each message counts for at least this, so that the limit in bytes also bounds their number. */
    private static final int MIN_MESSAGE_BYTES = 16 << 10;

    private final GatewayEndpoint endpoint;
    private final EventLoop gatewayLoop;
    private final EventLoop stateLoop;
    private final Queue<Received> receivedMessages = new ConcurrentLinkedQueue<>();
    private final AtomicLong queuedBytes = new AtomicLong();
    private @Nullable Connection connection;
    private @Nullable GatewaySession session;
    private volatile int gatewayLevel = FormatLevel.OLDEST;
    private volatile InetAddress remoteAddress = InetAddress.getLoopbackAddress();

    record Received(GatewayToReplica message, int frameBytes) {
        int getChargedBytes() {
            return Math.max(frameBytes, MIN_MESSAGE_BYTES);
        }
    }

    GatewayConnection(GatewayEndpoint endpoint, EventLoop gatewayLoop, EventLoop stateLoop) {
        this.endpoint = endpoint;
        this.gatewayLoop = gatewayLoop;
        this.stateLoop = stateLoop;
    }

    @Override
    public void onOpen(Connection newConnection) {
        Identity peer = newConnection.getPeer();
        if (peer == null || peer.role() != Identity.Role.GATEWAY) {
            LOGGER.warn("Refused {} at the gateway address, expected a gateway certificate", peer);
            newConnection.close("the peer is not a gateway");
            return;
        }
        connection = newConnection;
        remoteAddress = newConnection.getRemoteAddress();
        LOGGER.info("Gateway {} connected", peer.id());
        GatewaySession newSession = new GatewaySession(endpoint, stateLoop, this, peer.id());
        session = newSession;
        stateLoop.execute(() -> endpoint.addSession(newSession));
    }

    @Override
    public void onFrame(byte[] payload) {
        Received received = new Received(BinaryCodec.decode(payload, GatewayToReplica.class), payload.length);
        gatewayLevel = MessageCodec.readAcceptedLevel(payload);
        receivedMessages.add(received);
        if (queuedBytes.addAndGet(received.getChargedBytes()) >= MAX_QUEUED_BYTES) {
            updateReading();
        }
        if (session != null) {
            session.scheduleMessages();
        }
    }

    @Override
    public void onClose(String reason) {
        GatewaySession closed = session;
        connection = null;
        if (closed != null) {
            LOGGER.info("Gateway {} disconnected: {}", closed.getGatewayId(), reason);
            stateLoop.execute(closed::handleClose);
        }
    }

    /** Returns the format level that the gateway supports; the oldest until its first message. */
    int getGatewayLevel() {
        return gatewayLevel;
    }

    /** Returns {@code listenAddress} of the gateway, with its remote address in place of a wildcard host. */
    String toDialAddress(String listenAddress) {
        InetSocketAddress parsed = Addresses.parse(listenAddress);
        boolean isWildcard = Addresses.parseIpLiteral(parsed.getHostString())
                .filter(InetAddress::isAnyLocalAddress)
                .isPresent();
        String host = remoteAddress.getHostAddress();
        return isWildcard ? (host.contains(":") ? "[" + host + "]" : host) + ":" + parsed.getPort() : listenAddress;
    }

    boolean hasMessage() {
        return !receivedMessages.isEmpty();
    }

    @Nullable
    Received takeMessage() {
        Received received = receivedMessages.poll();
        if (received != null) {
            long previousBytes = queuedBytes.getAndAdd(-received.getChargedBytes());
            if (previousBytes >= MAX_QUEUED_BYTES && previousBytes - received.getChargedBytes() < MAX_QUEUED_BYTES) {
                gatewayLoop.execute(this::updateReading);
            }
        }
        return received;
    }

    /** Sends each message at each gateway's format level, unless that lacks its type. It is encoded once for a level. */
    static void sendMessages(List<GatewayConnection> receivers, List<? extends ReplicaToGateway> messages) {
        if (receivers.isEmpty() || messages.isEmpty()) {
            return;
        }
        receivers.getFirst().gatewayLoop.execute(() -> {
            Map<Integer, List<byte[]>> framesByLevel = new HashMap<>();
            for (GatewayConnection receiver : receivers) {
                framesByLevel
                        .computeIfAbsent(receiver.gatewayLevel, level -> receiver.encodeMessages(messages))
                        .forEach(receiver::writeFrame);
            }
        });
    }

    void sendFrame(byte[] frame) {
        gatewayLoop.execute(() -> writeFrame(frame));
    }

    void close(String reason) {
        gatewayLoop.execute(() -> {
            if (connection != null) {
                connection.close(reason);
            }
        });
    }

    private List<byte[]> encodeMessages(List<? extends ReplicaToGateway> messages) {
        return messages.stream()
                .filter(message -> FormatConverter.hasType(message.getClass(), gatewayLevel))
                .map(message -> MessageCodec.encodeMessage(
                        FormatConverter.convertToLevel(message, gatewayLevel), endpoint.getFormatLevel()))
                .toList();
    }

    private void writeFrame(byte[] frame) {
        if (connection != null) {
            connection.send(frame);
        }
    }

    private void updateReading() {
        if (connection != null) {
            connection.setReading(queuedBytes.get() < MAX_QUEUED_BYTES);
        }
    }
}
