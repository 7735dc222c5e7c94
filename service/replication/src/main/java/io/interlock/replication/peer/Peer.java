package io.interlock.replication.peer;

import io.interlock.replication.model.MemberId;
import io.interlock.replication.peer.ConsensusMessage.PeerState;
import io.interlock.replication.peer.ConsensusMessage.TakeoverState;
import io.interlock.replication.peer.ConsensusMessage.Timestamps;
import io.interlock.transport.Connection;
import io.interlock.transport.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A session with one process of another replica. It ends when any of its connections closes, after which sending does
 * nothing. So a response never reaches a later process than the one that sent the request.
 *
 * <p>One lost packet stalls a TCP connection for more than a round trip. After a stall, control frames are therefore
 * also sent on the idle bulk connection, and the receiver takes whichever arrives first.
 */
public final class Peer {
    /** The limit on queued bulk payloads, and therefore on a snapshot. */
    static final int MAX_BULK_BYTES = 1 << 30;

    private static final Logger LOGGER = LoggerFactory.getLogger(Peer.class);
    private static final int CHUNK_BYTES = 64 << 10;
    private static final int MAX_ADDRESS_PROBES = 5;

    private record Payload(PayloadKind kind, byte[] bytes) {}

    private final MemberId memberId;
    private final long bootNonce;
    private final boolean replacesHost;
    private final boolean isLogOnly;
    private final EventLoop loop;
    private final List<Connection> connections = new ArrayList<>();
    private final Map<PeerFrame.Channel, Connection> sendConnections = new EnumMap<>(PeerFrame.Channel.class);
    private final Deque<Payload> bulkQueue = new ArrayDeque<>();
    private final SilenceDetector silence;
    /** The peer's own {@code peers} entry, which may name another host. */
    private final String configuredAddress;

    private final Set<String> dialedAddresses = new LinkedHashSet<>();

    private int remainingAddressProbes = MAX_ADDRESS_PROBES;
    private long ageTicks;
    private long bulkQueueBytes;
    private int bulkOffset;
    private boolean isChunkScheduled;
    private PeerState state = PeerState.UNKNOWN;
    private boolean hasState;
    private int roundTripTicks;
    private long silentTicks;
    private long idleFastTicks;
    private long secondedTimeoutFastTicks = Long.MAX_VALUE;
    private long controlIdleTicks;
    private long remainingCopyTicks;
    private long sentSequence;
    private long receivedSequence;
    private long deliveredSequence;

    Peer(String replicaId, PeerFrame.Hello hello, EventLoop loop, SilenceDetector silence) {
        this.silence = silence;
        this.memberId = new MemberId(replicaId, hello.diskId());
        this.configuredAddress = hello.address();
        this.bootNonce = hello.bootNonce();
        this.replacesHost = hello.replacesHost();
        this.isLogOnly = hello.isLogOnly();
        this.loop = loop;
    }

    public MemberId getMemberId() {
        return memberId;
    }

    boolean namesAddress(@Nullable String address) {
        return configuredAddress.equals(address);
    }

    boolean wasDialedAt(@Nullable String address) {
        return dialedAddresses.contains(address);
    }

    public boolean replacesHost() {
        return replacesHost;
    }

    public boolean isLogOnly() {
        return isLogOnly;
    }

    List<String> listDialedAddresses() {
        return List.copyOf(dialedAddresses);
    }

    String getConfiguredAddress() {
        return configuredAddress;
    }

    /** Returns true at most {@link #MAX_ADDRESS_PROBES} times in a session. */
    boolean tryStartProbe() {
        remainingAddressProbes = Math.max(-1, remainingAddressProbes - 1);
        return remainingAddressProbes >= 0;
    }

    long getAgeTicks() {
        return ageTicks;
    }

    public long getBootNonce() {
        return bootNonce;
    }

    public PeerState getState() {
        return state;
    }

    /** Returns whether any heartbeat has arrived. */
    public boolean hasState() {
        return hasState;
    }

    /** Returns whether a heartbeat arrived within the election timeout. */
    public boolean isResponsive() {
        return hasHeartbeatWithin(Ticks.ELECTION_TIMEOUT);
    }

    public boolean hasHeartbeatWithin(int tickCount) {
        return silentTicks < tickCount;
    }

    /** Returns whether the keepalives of the peer have stopped, or this replica seconds a suspicion of it. */
    public boolean isSilent() {
        return silence.isSilent() || idleFastTicks >= secondedTimeoutFastTicks;
    }

    /**
     * Records that another replica has lost this peer as its leader. Until this one has a timeout of its own, it then waits
     * only a little longer. Afterwards it does not, because one follower on a busy host would cause elections.
     */
    public void recordSuspicion() {
        TakeoverState takeover = state.takeover();
        if (silence.isObserving()
                && takeover != null
                && !takeover.isWarmingUp()
                && idleFastTicks >= Ticks.MIN_SILENCE_FAST_TICKS / 2) {
            secondedTimeoutFastTicks = Math.min(
                    secondedTimeoutFastTicks,
                    Math.max(Ticks.MIN_SECONDED_SILENCE_FAST_TICKS, idleFastTicks + Ticks.SECONDING_DELAY_FAST_TICKS));
        }
    }

    /** Returns whether the peer has recently sent keepalives for only a small part of the time. */
    public boolean isMostlySilent() {
        return silence.isMostlySilent();
    }

    public long getIdleFastTicks() {
        return idleFastTicks;
    }

    /** Returns whether the peer can be expected to answer within a round trip. */
    public boolean hasRecentInput() {
        return hasHeartbeatWithin(Ticks.LEADER_RECEIVE_TIMEOUT) && !isSilent();
    }

    public boolean isOpen() {
        return hasChannel(PeerFrame.Channel.CONTROL);
    }

    public void sendMessage(ConsensusMessage message) {
        sendControlFrame(new PeerFrame.Consensus(message));
    }

    /** Sends {@code bytes} at most once; a payload larger than one chunk uses the bulk connection. */
    public void sendPayload(PayloadKind kind, byte[] bytes) {
        if (bytes.length <= CHUNK_BYTES) {
            sendControlFrame(new PeerFrame.Chunk(kind, bytes.length, bytes));
        } else if (bulkQueueBytes + bytes.length > MAX_BULK_BYTES) {
            LOGGER.warn(
                    "Dropping {} of {} bytes for {}: the send queue is limited to {} bytes",
                    kind,
                    bytes.length,
                    memberId,
                    MAX_BULK_BYTES);
        } else if (isOpen()) {
            bulkQueue.addLast(new Payload(kind, bytes));
            bulkQueueBytes += bytes.length;
            scheduleChunk();
        }
    }

    public boolean isSendingSnapshot() {
        return bulkQueue.stream().anyMatch(payload -> payload.kind() == PayloadKind.SNAPSHOT);
    }

    /** Both replicas may dial at once. Each then sends on its first connection of a channel, and reads from all. */
    void addConnection(PeerFrame.Channel channel, Connection connection) {
        connections.add(connection);
        sendConnections.putIfAbsent(channel, connection);
        scheduleChunk();
    }

    /** Of two disks of one replica, leaders have sent later entries only to the successor. */
    boolean isSupersededBy(PeerFrame.Hello hello) {
        return hello.diskId() != memberId.diskId()
                && state.hasBeenVoter()
                && hello.lastPosition().isAfter(state.log().lastPosition());
    }

    /** Records that dialing {@code dialedAddress} has reached this process. */
    void confirmAddress(String dialedAddress) {
        dialedAddresses.add(dialedAddress);
    }

    boolean hasChannel(PeerFrame.Channel channel) {
        return sendConnections.containsKey(channel);
    }

    void setState(PeerState newState) {
        state = newState;
        hasState = true;
        silentTicks = 0;
        TakeoverState takeover = newState.takeover();
        roundTripTicks = takeover == null
                ? 0
                : Math.clamp(ageTicks - takeover.timestamps().echoedTick(), 0, Integer.MAX_VALUE);
    }

    /** Returns the last round trip on the control connection, plus up to one heartbeat interval. 0 for release 4.0.0. */
    public int getRoundTripTicks() {
        return roundTripTicks;
    }

    public Timestamps createTimestamps() {
        TakeoverState takeover = state.takeover();
        return new Timestamps(
                ageTicks, takeover == null ? 0 : takeover.timestamps().sentTick());
    }

    void onTick() {
        ageTicks++;
        silentTicks++;
        controlIdleTicks++;
        remainingCopyTicks--;
    }

    void recordInput() {
        silence.onInput();
        idleFastTicks = 0;
        secondedTimeoutFastTicks = Long.MAX_VALUE;
    }

    /** The pauses of a process that warms up say nothing about its later ones, so neither side observes them. */
    void onFastTick(boolean isWarmingUp) {
        idleFastTicks++;
        if (!hasState) {
            return;
        }
        TakeoverState takeover = state.takeover();
        if (takeover == null || takeover.isWarmingUp() || isWarmingUp) {
            silence.restartObservation();
        } else {
            silence.onFastTick();
            sendKeepalive();
        }
    }

    /** On the control connection, every lost keepalive would stall the entries and votes behind it. */
    private void sendKeepalive() {
        Connection connection =
                sendConnections.getOrDefault(PeerFrame.Channel.BULK, sendConnections.get(PeerFrame.Channel.CONTROL));
        if (connection != null && connection.isWritable()) {
            connection.send(PeerFrame.encodeFrame(new PeerFrame.Keepalive()));
        }
    }

    boolean hasJustStalled() {
        return controlIdleTicks == Ticks.STALL_THRESHOLD;
    }

    void startSendingCopies() {
        remainingCopyTicks = Ticks.COPY_PERIOD;
    }

    /** Counts a frame of the control connection, and returns false if its copy was delivered already. */
    boolean acceptOriginal() {
        controlIdleTicks = 0;
        return acceptSequence(++receivedSequence);
    }

    /** Returns whether the control frame with {@code sequence} is the next one to deliver. */
    boolean acceptSequence(long sequence) {
        if (!isOpen() || sequence != deliveredSequence + 1) {
            return false;
        }
        deliveredSequence = sequence;
        return true;
    }

    void close(String reason) {
        connections.forEach(connection -> connection.close(reason));
        connections.clear();
        sendConnections.clear();
        bulkQueue.clear();
    }

    /** Sends one chunk for each timer task, so that the loop handles consensus messages between chunks. */
    void scheduleChunk() {
        if (!isChunkScheduled && !bulkQueue.isEmpty()) {
            isChunkScheduled = true;
            loop.schedule(1, this::sendChunk);
        }
    }

    private void sendChunk() {
        isChunkScheduled = false;
        Connection connection = sendConnections.get(PeerFrame.Channel.BULK);
        Payload payload = bulkQueue.peekFirst();
        if (connection == null || payload == null || !connection.isWritable()) {
            return;
        }
        byte[] bytes = payload.bytes();
        byte[] chunk = Arrays.copyOfRange(bytes, bulkOffset, Math.min(bytes.length, bulkOffset + CHUNK_BYTES));
        connection.send(PeerFrame.encodeFrame(new PeerFrame.Chunk(payload.kind(), bytes.length, chunk)));
        bulkOffset += chunk.length;
        if (bulkOffset == bytes.length) {
            bulkQueue.pollFirst();
            bulkQueueBytes -= bytes.length;
            bulkOffset = 0;
        }
        scheduleChunk();
    }

    private void sendControlFrame(PeerFrame frame) {
        Connection connection = sendConnections.get(PeerFrame.Channel.CONTROL);
        if (connection == null) {
            return;
        }
        byte[] bytes = PeerFrame.encodeFrame(frame);
        connection.send(bytes);
        sentSequence++;
        Connection bulk = sendConnections.get(PeerFrame.Channel.BULK);
        if (remainingCopyTicks > 0
                && bytes.length <= CHUNK_BYTES
                && bulk != null
                && bulkQueue.isEmpty()
                && bulk.isWritable()) {
            bulk.send(PeerFrame.encodeFrame(new PeerFrame.Copy(sentSequence, bytes)));
        }
    }
}
