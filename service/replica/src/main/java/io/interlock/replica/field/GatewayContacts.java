package io.interlock.replica.field;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.interlock.protocol.gateway.GatewayToReplica;
import io.interlock.protocol.gateway.ReplicaToGateway;
import io.interlock.transport.EventLoop;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Contacts the gateways during an election. A successor then knows which of them have outlived its predecessor, and has the
 * requests of their proxies, without two round trips after its election. All else waits for its first commit.
 */
final class GatewayContacts {
    /** After a longer election, the replies prove too little, and the gateways may have stopped sending copies. */
    private static final long MAX_AGE_NS = MILLISECONDS.toNanos(200);

    private static final int MAX_HELD_MESSAGES = 16_384;

    private final EventLoop loop;
    private final Collection<GatewaySession> sessions;
    private final Set<GatewaySession> answeredSessions = new HashSet<>();
    private final List<HeldMessage> heldMessages = new ArrayList<>();
    private @Nullable BiConsumer<GatewaySession, GatewayToReplica> handler;
    private long requestId;
    private long requestTimeNs;
    private boolean isOpen;

    private record HeldMessage(GatewaySession session, GatewayToReplica message) {}

    GatewayContacts(EventLoop loop, Collection<GatewaySession> sessions) {
        this.loop = loop;
        this.sessions = sessions;
    }

    /** Asks every gateway, unless a recent request is open. */
    void requestContact() {
        if (!isOpen || loop.getMonotonicTimeNs() - requestTimeNs > MAX_AGE_NS) {
            close();
            isOpen = true;
            requestTimeNs = loop.getMonotonicTimeNs();
            GatewaySession.broadcastMessages(sessions, List.of(new ReplicaToGateway.ContactRequest(++requestId)));
        }
    }

    /** Passes the replies, and the copies that follow them, to {@code newHandler} in their order until {@link #close}. */
    void startHandling(BiConsumer<GatewaySession, GatewayToReplica> newHandler) {
        requestContact();
        handler = newHandler;
        heldMessages.stream()
                .filter(held -> sessions.contains(held.session()))
                .forEach(held -> newHandler.accept(held.session(), held.message()));
        heldMessages.clear();
    }

    /** Takes a message that has arrived before this replica has announced itself as the leader. */
    void addMessage(GatewaySession session, GatewayToReplica message) {
        boolean isExpected = message instanceof GatewayToReplica.ContactReply reply
                ? isOpen && reply.id() == requestId && answeredSessions.add(session)
                : answeredSessions.contains(session)
                        && (message instanceof GatewayToReplica.ProxyRequest
                                || message instanceof GatewayToReplica.ProxyRelease);
        if (!isExpected) {
            return;
        }
        if (handler != null) {
            handler.accept(session, message);
        } else if (heldMessages.size() < MAX_HELD_MESSAGES) {
            heldMessages.add(new HeldMessage(session, message));
        } else {
            close(); // A request must never outlast its release.
        }
    }

    void close() {
        isOpen = false;
        handler = null;
        answeredSessions.clear();
        heldMessages.clear();
    }
}
