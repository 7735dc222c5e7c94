package io.interlock.replication.peer;

import io.interlock.replication.ReplicationEnvironment;
import io.interlock.replication.ReplicationSettings;
import io.interlock.replication.model.HardState;
import io.interlock.replication.model.LogPosition;
import io.interlock.replication.model.MemberId;
import io.interlock.replication.model.MemberLocation;
import io.interlock.replication.model.Membership;
import io.interlock.replication.peer.ConsensusMessage.PeerState;
import io.interlock.transport.Cancellable;
import io.interlock.transport.Connection;
import io.interlock.transport.EventLoop;
import io.interlock.transport.Framing;
import io.interlock.transport.Identity;
import io.interlock.transport.Network;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a {@link Peer} session with every reachable replica of the same incarnation. */
public final class PeerNetwork {
    private static final Logger LOGGER = LoggerFactory.getLogger(PeerNetwork.class);
    static final Framing FRAMING = Framing.ofLengthPrefix(4 << 20);
    private static final int UNREGISTERED_HOST_DIAL_COUNT = 5;

    private record ObservedProcess(long bootNonce, SilenceDetector detector) {}

    private record DialTarget(String replicaId, String address, PeerFrame.Channel channel) {}

    private final ReplicationSettings settings;
    private final EventLoop loop;
    private final Network network;
    private final Supplier<HardState> hardState;
    private final Supplier<LogPosition> lastPosition;
    private final long bootNonce;
    private final PeerListener listener;
    private final IncarnationFilter incarnations;
    private final Map<String, Peer> peers = new TreeMap<>();

    /** By replica id. What is known about the pauses of a process outlasts its session. */
    private final Map<String, ObservedProcess> observedProcesses = new HashMap<>();

    private final List<PeerConnection> connections = new ArrayList<>();
    private final Map<DialTarget, PeerConnection> dialedConnections = new HashMap<>();
    private final Map<String, String> loggedFailures = new HashMap<>();
    private final MemberLocations locations = new MemberLocations();

    private final Map<String, Boolean> isLogOnlyByReplica = new HashMap<>();
    private final AtomicLong receivedChunkCount = new AtomicLong();

    private Map<String, String> addresses;
    private Map<String, String> removedAddresses = Map.of();
    private Membership membership = new Membership(List.of(), List.of());
    private Cancellable acceptor = () -> {};
    private long tickCount;

    public PeerNetwork(
            ReplicationSettings settings,
            ReplicationEnvironment environment,
            Supplier<HardState> hardState,
            Supplier<LogPosition> lastPosition,
            long bootNonce,
            PeerListener listener) {
        this.settings = settings;
        this.loop = environment.consensusLoop();
        this.network = environment.network();
        this.hardState = hardState;
        this.lastPosition = lastPosition;
        this.bootNonce = bootNonce;
        this.listener = listener;
        this.incarnations = new IncarnationFilter(hardState);
        this.addresses = settings.seedAddresses();
        isLogOnlyByReplica.put(settings.replicaId(), settings.isLogOnly());
    }

    public void start() {
        acceptor = network.listen(loop, settings.listenAddress(), FRAMING, () -> createConnection(null, null));
        dialMissingPeers();
    }

    public void stop() {
        acceptor.cancel();
        peers.clear();
        connections.forEach(connection -> connection.close("the replica is stopping"));
    }

    /** Sets the replicas to dial. Until some are registered, the seed addresses are used. {@code newRemovedAddresses} are those of removed replicas that still vote. */
    public void setAddresses(Map<String, String> registeredAddresses, Map<String, String> newRemovedAddresses) {
        addresses = registeredAddresses.isEmpty() ? settings.seedAddresses() : registeredAddresses;
        removedAddresses = newRemovedAddresses;
    }

    public MemberLocations getLocations() {
        return locations;
    }

    /** Sets the latest configuration in this replica's log. */
    public void setMembership(Membership newMembership) {
        membership = newMembership;
    }

    /** Returns the open session with {@code replicaId}, whichever disk it has. */
    public @Nullable Peer findReplica(String replicaId) {
        Peer peer = peers.get(replicaId);
        return peer != null && peer.isOpen() ? peer : null;
    }

    public @Nullable Peer findMember(MemberId member) {
        Peer peer = findReplica(member.replicaId());
        return peer != null && peer.getMemberId().equals(member) ? peer : null;
    }

    /** Returns whether {@code replicaId}, which may be this replica, was a log-only voter in its last session. */
    public boolean isLogOnly(String replicaId) {
        return isLogOnlyByReplica.getOrDefault(replicaId, false);
    }

    public boolean isAtSeedAddress(Peer peer) {
        return peer.wasDialedAt(settings.seedAddresses().get(peer.getMemberId().replicaId()));
    }

    public boolean isAtRegisteredAddress(Peer peer) {
        return isAtAddress(peer, addresses.get(peer.getMemberId().replicaId()));
    }

    /** Only a member is believed when it names {@code address}. A replaced host can have its successor's configuration. */
    public boolean isAtAddress(Peer peer, @Nullable String address) {
        return peer.wasDialedAt(address)
                || (membership.contains(peer.getMemberId()) && peer.namesAddress(address))
                || (address != null && peer.replacesHost());
    }

    /** Returns the last location of the member with the id of {@code peer}, if a dial has now reached {@code peer} there. */
    public Optional<MemberLocation> findSharedLocation(Peer peer) {
        return findLocation(peer.getMemberId().replicaId())
                .filter(location -> location.dialedAddresses().stream().anyMatch(peer::wasDialedAt));
    }

    private Optional<MemberLocation> findLocation(String replicaId) {
        return locations.findLocation(replicaId, findLastRegisteredAddress(replicaId), membership);
    }

    private @Nullable String findLastRegisteredAddress(String replicaId) {
        return addresses.getOrDefault(replicaId, removedAddresses.get(replicaId));
    }

    /** Returns whether {@code peer} is no member, and has not been reached at the registered address of its id. */
    public boolean isUnregisteredHost(Peer peer) {
        return !membership.contains(peer.getMemberId()) && !isAtRegisteredAddress(peer);
    }

    /** Returns how many chunks have arrived that did not complete their payload. Thread-safe. */
    public long getReceivedChunkCount() {
        return receivedChunkCount.get();
    }

    void countReceivedChunk() {
        receivedChunkCount.incrementAndGet();
    }

    public List<Peer> listPeers() {
        return peers.values().stream().filter(Peer::isOpen).toList();
    }

    public void onTick() {
        incarnations.onTick();
        connections.removeIf(PeerConnection::isClosed);
        connections.forEach(PeerConnection::onTick);
        peers.values().forEach(Peer::onTick);
        peers.values().forEach(this::recordLocation);
        if (peers.values().stream().anyMatch(Peer::hasJustStalled)) {
            peers.values().forEach(Peer::startSendingCopies);
        }
        if (++tickCount % Ticks.RECONNECT_INTERVAL == 0) {
            sendHellos();
            dialMissingPeers();
        }
    }

    /** Sends keepalives, and returns whether any peer is silent. */
    public boolean onFastTick(boolean isWarmingUp) {
        boolean hasSilentPeer = false;
        for (Peer peer : peers.values()) {
            peer.onFastTick(isWarmingUp);
            hasSilentPeer |= peer.isSilent();
        }
        return hasSilentPeer;
    }

    PeerFrame.Hello createHello(PeerFrame.Channel channel) {
        HardState state = hardState.get();
        return new PeerFrame.Hello(
                channel,
                state.incarnation(),
                state.self().diskId(),
                bootNonce,
                lastPosition.get(),
                settings.getOwnAddress(),
                listener.isIncarnationActive(),
                settings.replacesHost() && lastPosition.get().index() == 0,
                settings.isLogOnly());
    }

    /** Returns whether this replica may exchange messages with the sender of {@code hello}. */
    boolean checkIncarnation(String replicaId, PeerFrame.Hello hello) {
        if (incarnations.isReplacedBy(hello)) {
            listener.onIncarnationReplaced(replicaId, hello.incarnation());
            // The open sessions were checked against the previous incarnation.
            List.copyOf(peers.values()).forEach(peer -> closePeer(peer, "the incarnation changed"));
        }
        return incarnations.acceptHello(replicaId, hello);
    }

    /** Names the replicas that were recently rejected for their incarnation, or returns an empty text. */
    public String describeIncarnationMismatches() {
        return incarnations.describeMismatches();
    }

    /** Adds {@code connection} to its session, or returns null if a different live process has {@code replicaId}. */
    @Nullable
    Peer attachConnection(
            String replicaId, PeerFrame.Hello hello, Connection connection, @Nullable String dialedAddress) {
        Peer previous = peers.get(replicaId);
        if (replicaId.equals(settings.replicaId())) {
            return null;
        }
        if (previous != null && previous.getBootNonce() != hello.bootNonce()) {
            if (previous.isResponsive()
                    && !previous.isSupersededBy(hello)
                    && !isReplacedInLog(previous, hello)
                    && !isReplacedByAddress(previous, hello, dialedAddress)
                    && !isRotationDue(previous, hello)) {
                return null;
            }
            closePeer(previous, "the peer has restarted or was replaced");
        }
        Peer peer = peers.computeIfAbsent(
                replicaId, id -> new Peer(id, hello, loop, acquireDetector(id, hello.bootNonce())));
        if (dialedAddress != null) {
            peer.confirmAddress(dialedAddress);
        }
        isLogOnlyByReplica.put(replicaId, peer.isLogOnly());
        boolean wasOpen = peer.isOpen();
        peer.addConnection(hello.channel(), connection);
        if (!wasOpen && peer.isOpen()) {
            LOGGER.info("{} is connected to {}", settings.replicaId(), peer.getMemberId());
            listener.onPeerOpen(peer);
        }
        return peer;
    }

    private SilenceDetector acquireDetector(String replicaId, long peerBootNonce) {
        return observedProcesses
                .merge(
                        replicaId,
                        new ObservedProcess(peerBootNonce, new SilenceDetector()),
                        (known, other) -> known.bootNonce() == peerBootNonce ? known : other)
                .detector();
    }

    private void recordLocation(Peer peer) {
        String address = findLastRegisteredAddress(peer.getMemberId().replicaId());
        if (address != null && membership.listConfiguredMembers().contains(peer.getMemberId())) {
            locations.recordSession(peer, address);
        }
    }

    /**
     * If one of two disks is empty or has never voted, their logs cannot be compared, so this replica's configuration decides.
     * That may be rolled back, in which case the actual voter has later entries than this replica.
     */
    private boolean isReplacedInLog(Peer previous, PeerFrame.Hello hello) {
        PeerState state = previous.getState();
        return hello.lastPosition().equals(LogPosition.ORIGIN) == state.hasBeenVoter()
                && isOutdatedNonMember(previous)
                && membership
                        .listConfiguredMembers()
                        .contains(new MemberId(previous.getMemberId().replicaId(), hello.diskId()));
    }

    /** Logs do not order two disks of which one is new, so only the registered address identifies the successor. */
    private boolean isReplacedByAddress(Peer previous, PeerFrame.Hello hello, @Nullable String dialedAddress) {
        String address = addresses.get(previous.getMemberId().replicaId());
        return address != null
                && lastPosition.get().index() > 0
                && (hello.replacesHost() || address.equals(dialedAddress))
                && !isAtAddress(previous, address)
                && isOutdatedNonMember(previous);
    }

    /**
     * An empty replica has no configuration, and its seed addresses may name a replaced host. An election may need its
     * session with the successor, so two disks of one id alternate until one of them has a leader. Another empty disk gets
     * no turn, because it cannot be elected.
     */
    private boolean isRotationDue(Peer previous, PeerFrame.Hello hello) {
        return lastPosition.get().index() == 0
                && hello.lastPosition().index() > 0
                && hello.diskId() != previous.getMemberId().diskId()
                && !previous.getState().isLeader()
                && !previous.getState().hasLeader()
                && previous.getAgeTicks() >= Ticks.SESSION_ROTATION_INTERVAL;
    }

    /** Returns false if {@code peer} may be ahead of this log, whose configuration may then be rolled back. */
    private boolean isOutdatedNonMember(Peer peer) {
        return peer.hasState()
                && !peer.getState().isAheadOf(lastPosition.get())
                && !membership.contains(peer.getMemberId());
    }

    void closePeer(Peer peer, String reason) {
        if (peers.remove(peer.getMemberId().replicaId(), peer)) {
            peer.close(reason);
            listener.onPeerClose(peer);
            LOGGER.info("{} is disconnected from {}: {}", settings.replicaId(), peer.getMemberId(), reason);
        }
    }

    private void sendHellos() {
        connections.forEach(PeerConnection::sendHello);
    }

    /** Also dials a seed address that differs from the registered one, so that a whole cluster can change hosts. */
    private void dialMissingPeers() {
        dialedConnections.forEach(this::logNewFailure);
        dialedConnections.values().removeIf(PeerConnection::isClosed);
        addresses.forEach((replicaId, address) -> {
            Peer peer = peers.get(replicaId);
            for (PeerFrame.Channel channel : PeerFrame.Channel.values()) {
                if (!replicaId.equals(settings.replicaId()) && (peer == null || !peer.hasChannel(channel))) {
                    dialTarget(new DialTarget(replicaId, address, channel));
                    dialTarget(new DialTarget(
                            replicaId, settings.seedAddresses().getOrDefault(replicaId, address), channel));
                }
            }
            if (peer != null && isUnregisteredHost(peer)) {
                // This reaches either the same process, which confirms its address, or its successor.
                dialTarget(new DialTarget(replicaId, address, PeerFrame.Channel.CONTROL));
                logUnregisteredHost(peer, address);
            }
        });
        List.copyOf(peers.values()).forEach(this::probeAddresses);
    }

    /** Finds out where {@code peer} runs, if it has dialed this replica and may be elsewhere than at a registered address. */
    private void probeAddresses(Peer peer) {
        String replicaId = peer.getMemberId().replicaId();
        String address = findLastRegisteredAddress(replicaId);
        if (address == null || peer.wasDialedAt(address)) {
            return;
        }
        Set<String> targets = new TreeSet<>(
                List.of(peer.getConfiguredAddress(), settings.seedAddresses().getOrDefault(replicaId, address)));
        targets.remove(address);
        if (!membership.contains(peer.getMemberId())) {
            findLocation(replicaId).ifPresent(location -> targets.addAll(location.dialedAddresses()));
            if (removedAddresses.containsKey(replicaId)) {
                targets.add(address);
            }
        }
        targets.removeIf(target -> target.isEmpty() || peer.wasDialedAt(target));
        if (!targets.isEmpty() && peer.tryStartProbe()) {
            targets.forEach(target -> dialTarget(new DialTarget(replicaId, target, PeerFrame.Channel.CONTROL)));
        }
    }

    /** Logs once per session, after several dials of {@code registeredAddress}. An empty replica knows no members. */
    private void logUnregisteredHost(Peer peer, String registeredAddress) {
        if (lastPosition.get().index() > 0
                && findSharedLocation(peer).isEmpty()
                && peer.getAgeTicks() / Ticks.RECONNECT_INTERVAL == UNREGISTERED_HOST_DIAL_COUNT) {
            LOGGER.warn(
                    "{} ignores {}, which is not at its registered address {}. If it is a replaced host, stop it."
                            + " Otherwise run `interlock cluster add`; without a leader, first run"
                            + " `interlock recover --replace-host` there, and restart it",
                    settings.replicaId(),
                    peer.getMemberId(),
                    registeredAddress);
        }
    }

    private void logNewFailure(DialTarget target, PeerConnection connection) {
        String failure = connection.getHandshakeFailure();
        if (failure != null
                && target.channel() == PeerFrame.Channel.CONTROL
                && !failure.equals(loggedFailures.put(target.address(), failure))) {
            LOGGER.warn("{} cannot reach {}: {}", settings.replicaId(), target.replicaId(), failure);
        }
    }

    private void dialTarget(DialTarget target) {
        if (!dialedConnections.containsKey(target)) {
            PeerConnection connection = createConnection(target.channel(), target.address());
            dialedConnections.put(target, connection);
            Identity expectedPeer = new Identity(Identity.Role.REPLICA, target.replicaId());
            network.connect(loop, target.address(), expectedPeer, FRAMING, connection);
        }
    }

    private PeerConnection createConnection(PeerFrame.@Nullable Channel channel, @Nullable String dialedAddress) {
        PeerConnection connection = new PeerConnection(this, listener, channel, dialedAddress);
        connections.add(connection);
        return connection;
    }
}
