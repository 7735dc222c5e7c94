package io.interlock.gateway.activation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.interlock.gateway.owner.ContradictionExchange;
import io.interlock.gateway.uplink.LeaderChannel;
import io.interlock.protocol.codec.BinaryCodec;
import io.interlock.protocol.gateway.GatewayToReplica;
import io.interlock.protocol.gateway.PeerStatus;
import io.interlock.protocol.gateway.ReplicaToGateway;
import io.interlock.protocol.station.StationProtocol;
import io.interlock.transport.Cancellable;
import io.interlock.transport.Connection;
import io.interlock.transport.ConnectionHandler;
import io.interlock.transport.EventLoop;
import io.interlock.transport.Framing;
import io.interlock.transport.Identity;
import io.interlock.transport.Network;
import io.interlock.transport.Reconnector;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Exchanges {@link PeerStatus} with the other gateways, so that a gateway without a leader can tell its own partition from a
 * lost quorum. Each gateway dials the station address of every other, and one of the two connections suffices. The status is advisory:
 * it decides whether a gateway without a leader serves the SCADA, and its {@link ContradictionExchange} can only make points unknown.
 */
public final class PeerGateways implements LeaderChannel.Listener, Cancellable {
    private static final Logger LOGGER = LoggerFactory.getLogger(PeerGateways.class);
    private static final long RETRY_DELAY_NS = SECONDS.toNanos(1);
    private static final long STATUS_INTERVAL_NS = MILLISECONDS.toNanos(250);
    private static final int MAX_SILENT_INTERVALS = 6;

    /** When a quorum returns, the other gateway gets this long to reach the leader too. */
    private static final int MIN_INTERVALS_WITH_LEADER = 12;

    private final String gatewayId;
    private final String stationAddress;
    private final LeaderChannel leader;
    private final Network network;
    private final @Nullable ContradictionExchange contradictions;

    /** Confined to the event loop of {@link #leader}. An entry outlasts the leader that sent its address. */
    private final Map<String, Dialer> dialersByGateway = new TreeMap<>();

    private final Set<String> activeStations = ConcurrentHashMap.newKeySet();
    private final Map<PeerConnection, Set<String>> activeStationsByPeer = new ConcurrentHashMap<>();
    private volatile boolean isCancelled;

    private record Dialer(String address, Cancellable reconnector) {}

    public PeerGateways(
            String gatewayId,
            String stationAddress,
            LeaderChannel leader,
            Network network,
            @Nullable ContradictionExchange contradictions) {
        this.contradictions = contradictions;
        this.gatewayId = gatewayId;
        this.stationAddress = stationAddress;
        this.leader = leader;
        this.network = network;
    }

    /** Returns the handler for a connection that another gateway has opened. Thread-safe. */
    public ConnectionHandler createHandler(EventLoop loop) {
        return new PeerConnection(loop);
    }

    /** Sets whether this gateway receives data on the single active connection of {@code station}. Thread-safe. */
    void setActive(String station, boolean isActive) {
        if (isActive) {
            activeStations.add(station);
        } else {
            activeStations.remove(station);
        }
    }

    /** Returns whether another gateway has both a leader and the active connection of {@code station}. Thread-safe. */
    boolean isActiveAtPeer(String station) {
        return activeStationsByPeer.values().stream().anyMatch(stations -> stations.contains(station));
    }

    @Override
    public void onNewLeader() {
        leader.sendToLeader(new GatewayToReplica.AddressReport(stationAddress));
    }

    @Override
    public void onMessage(ReplicaToGateway message) {
        if (message instanceof ReplicaToGateway.PeerAddresses peers && !isCancelled) {
            new TreeMap<>(peers.addressesByGateway()).forEach(this::startDialing);
        }
    }

    @Override
    public void cancel() {
        isCancelled = true;
        leader.getLoop()
                .execute(() -> dialersByGateway
                        .values()
                        .forEach(dialer -> dialer.reconnector().cancel()));
    }

    private void startDialing(String peerId, String address) {
        Dialer previous = dialersByGateway.get(peerId);
        if (peerId.equals(gatewayId) || (previous != null && previous.address().equals(address))) {
            return;
        }
        if (previous != null) {
            previous.reconnector().cancel();
        }
        Cancellable reconnector = Reconnector.start(
                network,
                leader.getLoop(),
                address,
                new Identity(Identity.Role.GATEWAY, peerId),
                Framing.ofLengthPrefix(StationProtocol.MAX_FRAME_BYTES),
                RETRY_DELAY_NS,
                new PeerConnection(leader.getLoop()));
        dialersByGateway.put(peerId, new Dialer(address, reconnector));
    }

    private final class PeerConnection implements ConnectionHandler {
        private final EventLoop loop;
        private Cancellable timer = () -> {};
        private @Nullable Connection connection;
        private boolean isFailureLogged;
        private int silentIntervalCount;
        private long intervalsWithLeader;

        PeerConnection(EventLoop loop) {
            this.loop = loop;
        }

        @Override
        public void onOpen(Connection openedConnection) {
            connection = openedConnection;
            isFailureLogged = false;
            silentIntervalCount = 0;
            intervalsWithLeader = 0;
            timer = loop.schedulePeriodically(STATUS_INTERVAL_NS, () -> sendStatus(openedConnection));
        }

        @Override
        public void onFrame(byte[] payload) {
            silentIntervalCount = 0;
            PeerStatus status = BinaryCodec.decode(payload, PeerStatus.class);
            activeStationsByPeer.put(this, Set.copyOf(status.activeStations()));
            if (contradictions != null) {
                contradictions.applyAnnouncement(status.contradictions(), loop.getMonotonicTimeNs());
            }
        }

        @Override
        public void onClose(String reason) {
            if (connection == null && !isFailureLogged) {
                LOGGER.warn("Another gateway is unreachable, retrying: {}", reason);
                isFailureLogged = true;
            }
            connection = null;
            timer.cancel();
            activeStationsByPeer.remove(this);
        }

        private void sendStatus(Connection openConnection) {
            intervalsWithLeader = leader.isLeaderless() ? 0 : intervalsWithLeader + 1;
            if (isCancelled || ++silentIntervalCount > MAX_SILENT_INTERVALS) {
                activeStationsByPeer.remove(this);
                openConnection.close(
                        isCancelled
                                ? "the gateway is stopping"
                                : "no status for " + MAX_SILENT_INTERVALS + " intervals");
            } else {
                openConnection.send(BinaryCodec.encode(new PeerStatus(
                        intervalsWithLeader < MIN_INTERVALS_WITH_LEADER ? List.of() : List.copyOf(activeStations),
                        contradictions == null ? null : contradictions.createAnnouncement())));
            }
        }
    }
}
