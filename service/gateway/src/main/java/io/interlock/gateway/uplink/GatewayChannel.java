package io.interlock.gateway.uplink;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.interlock.core.api.telemetry.ObjectEvent;
import io.interlock.protocol.gateway.GatewayToGateway;
import io.interlock.protocol.gateway.GatewayToGateway.Announcement;
import io.interlock.transport.Cancellable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Exchanges events with the other gateways, independently of the replicas. Use it on the uplink's event loop. */
public final class GatewayChannel {
    private static final long ANNOUNCEMENT_INTERVAL_NS = MILLISECONDS.toNanos(200);

    private final LeaderChannel leader;
    private final long instanceId;
    private final Set<Consumer<GatewayToGateway>> connections = new LinkedHashSet<>();
    private final List<Listener> listeners = new ArrayList<>();
    private final Map<String, Route> routesByGateway = new HashMap<>();
    private Supplier<Map<String, List<ObjectEvent>>> eventSupplier = Map::of;
    private Cancellable timer = () -> {};
    private long lastSequence;

    /** Gets the announcements of one instance in order, and each at most once. */
    public interface Listener {
        void onPeerMessage(String gateway, GatewayToGateway message);
    }

    /** {@code connection} was the first to deliver the gateway's latest announcement. */
    private record Route(Consumer<GatewayToGateway> connection, long instanceId, long sequence) {}

    public GatewayChannel(LeaderChannel leader, long instanceId) {
        this.leader = leader;
        this.instanceId = instanceId;
    }

    public long getInstanceId() {
        return instanceId;
    }

    public void addListener(Listener listener) {
        listeners.add(listener);
    }

    /** Sets the source of {@link Announcement#eventsByStation}. */
    void setEventSupplier(Supplier<Map<String, List<ObjectEvent>>> supplier) {
        eventSupplier = supplier;
    }

    /** Adds an open connection to another gateway, as the function that sends a message on it. */
    public void addConnection(Consumer<GatewayToGateway> connection) {
        if (connections.isEmpty()) {
            timer = leader.getLoop().schedulePeriodically(ANNOUNCEMENT_INTERVAL_NS, this::sendAnnouncement);
        }
        connections.add(connection);
        sendAnnouncement();
    }

    public void removeConnection(Consumer<GatewayToGateway> connection) {
        if (connections.remove(connection) && connections.isEmpty()) {
            timer.cancel();
        }
    }

    /** {@code message} can be lost. */
    public void sendMessage(String gateway, GatewayToGateway message) {
        Route route = routesByGateway.get(gateway);
        if (route != null) {
            route.connection().accept(message);
        }
    }

    public void receiveMessage(String gateway, Consumer<GatewayToGateway> connection, GatewayToGateway message) {
        if (message instanceof Announcement announcement) {
            Route route = routesByGateway.get(gateway);
            if (route != null
                    && route.instanceId() == announcement.instanceId()
                    && route.sequence() >= announcement.sequence()) {
                return;
            }
            routesByGateway.put(gateway, new Route(connection, announcement.instanceId(), announcement.sequence()));
        }
        listeners.forEach(listener -> listener.onPeerMessage(gateway, message));
    }

    private void sendAnnouncement() {

        Announcement announcement =
                new Announcement(instanceId, ++lastSequence, leader.isLeaderless(), eventSupplier.get());
        connections.forEach(connection -> connection.accept(announcement));
    }
}
