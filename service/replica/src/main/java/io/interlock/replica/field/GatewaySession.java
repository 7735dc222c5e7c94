package io.interlock.replica.field;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.interlock.core.api.StationLink;
import io.interlock.protocol.gateway.ReplicaToGateway;
import io.interlock.replica.admission.TimeBudget;
import io.interlock.transport.EventLoop;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The state thread's side of one gateway. It takes no message while the gateway has too much uncommitted, or has used more than
 * its share of the state thread, so that a flooding gateway delays only its own telemetry.
 */
final class GatewaySession {
    private static final Logger LOGGER = LoggerFactory.getLogger(GatewaySession.class);
    private static final int MAX_UNCOMMITTED_BATCHES = 32;
    private static final int MAX_RESPONSIVE_INTERVALS = 10;
    private static final long MAX_UNCOMMITTED_BYTES = 8 << 20;

    /** A gateway may use one part in this many of the state thread's time, after a burst. */
    private static final int TIME_SHARE_DIVISOR = 2;

    private static final long TIME_WINDOW_NS = MILLISECONDS.toNanos(10);

    /** Bounds how long a gateway that is catching up delays the next request. */
    private static final long MAX_CREDIT_NS = MILLISECONDS.toNanos(50);

    private static final long SLOW_ROUND_TRIP_MS = StationLink.MAX_AGE_MS / 2;

    /** Keep-alives for 3 s, so that one pause of the leader or the gateway is no slow uplink. */
    private static final int MIN_SLOW_ROUND_TRIPS = 6;

    private final GatewayEndpoint endpoint;
    private final EventLoop loop;
    private final TimeBudget timeBudget;

    private final GatewayConnection connection;
    private final String gatewayId;
    private final AtomicBoolean isScheduled = new AtomicBoolean();
    private boolean isClosed;
    private int uncommittedBatchCount;
    private long uncommittedBytes;
    private long creditNs;
    private boolean isThrottled;

    private boolean isCatalogPending;
    private int silentIntervalCount;
    private long alarmReportId;
    private long lastRoundTripMs;
    private long slowRoundTripCount;

    GatewaySession(GatewayEndpoint endpoint, EventLoop loop, GatewayConnection connection, String gatewayId) {
        this.endpoint = endpoint;
        this.loop = loop;
        this.connection = connection;
        this.gatewayId = gatewayId;
        timeBudget = new TimeBudget(TIME_SHARE_DIVISOR, TIME_WINDOW_NS, loop.getMonotonicTimeNs());
    }

    /** Handles one message in each task, so that requests and other gateways take turns with a backlog. Thread-safe. */
    void scheduleMessages() {
        if (connection.hasMessage() && isScheduled.compareAndSet(false, true)) {
            loop.execute(() -> {
                isScheduled.set(false);
                if (isReading() && handleNextMessage()) {
                    scheduleMessages();
                }
            });
        }
    }

    private boolean handleNextMessage() {
        GatewayConnection.Received received = isClosed ? null : connection.takeMessage();
        if (received == null) {
            return false;
        }
        long startNs = loop.getMonotonicTimeNs();
        silentIntervalCount = 0;
        try {
            endpoint.handleMessage(this, received.message(), received.frameBytes());
        } catch (RuntimeException e) {
            LOGGER.warn("Cannot handle a message of gateway {}", gatewayId, e);
            close(e.toString());
        }
        chargeTime(startNs);
        return true;
    }

    private void chargeTime(long startNs) {
        long endNs = loop.getMonotonicTimeNs();
        long creditedNs = Math.min(creditNs, endNs - startNs);
        creditNs -= creditedNs;
        timeBudget.chargeInterval(startNs + creditedNs, endNs);
        if (!isThrottled && timeBudget.isExhausted(endNs)) {
            isThrottled = true;
            loop.schedule(TIME_WINDOW_NS, () -> endThrottling(endNs + TIME_WINDOW_NS));
        }
    }

    /**
     * Credits the gateway's share of the time by which other work delayed this call beyond {@code dueNs}. A backlog of
     * telemetry would otherwise advance by only one message for each slow decision.
     */
    private void endThrottling(long dueNs) {
        creditNs = Math.clamp((loop.getMonotonicTimeNs() - dueNs) / TIME_SHARE_DIVISOR, 0, MAX_CREDIT_NS);
        isThrottled = false;
        scheduleMessages();
    }

    /** The last messages may hold changes that no other gateway has. */
    void handleClose() {
        while (!isClosed && connection.hasMessage()) {
            handleNextMessage();
        }
        isClosed = true;
        endpoint.removeSession(this);
    }

    /** Returns the id of the last committed alarm report. */
    long getAlarmReportId() {
        return alarmReportId;
    }

    void setAlarmReportId(long reportId) {
        alarmReportId = reportId;
    }

    String getGatewayId() {
        return gatewayId;
    }

    String toDialAddress(String listenAddress) {
        return connection.toDialAddress(listenAddress);
    }

    /** Returns false after the silence of two keep-alive intervals. */
    boolean isResponsive() {
        return silentIntervalCount <= MAX_RESPONSIVE_INTERVALS;
    }

    void recordRoundTrip(long roundTripMs) {
        lastRoundTripMs = roundTripMs;
        slowRoundTripCount = roundTripMs > SLOW_ROUND_TRIP_MS ? slowRoundTripCount + 1 : 0;
    }

    /** Returns the last round trip that the gateway reported, up to that of a slow uplink, or 0 if it is unknown. */
    long getBoundedRoundTripNs() {
        return MILLISECONDS.toNanos(Math.clamp(lastRoundTripMs, 0, SLOW_ROUND_TRIP_MS));
    }

    /** Returns false if the gateway's keep-alives arrive, but their replies do not, or too late for any command. */
    boolean hearsLeader() {
        return lastRoundTripMs < StationLink.MAX_AGE_MS;
    }

    boolean hasSlowUplink() {
        return slowRoundTripCount >= MIN_SLOW_ROUND_TRIPS;
    }

    boolean hasSlowerUplink(GatewaySession other) {
        return hasSlowUplink() && other.lastRoundTripMs < SLOW_ROUND_TRIP_MS / 2;
    }

    boolean isReading() {
        return !isThrottled
                && uncommittedBatchCount < MAX_UNCOMMITTED_BATCHES
                && uncommittedBytes < MAX_UNCOMMITTED_BYTES;
    }

    /** Counts one more interval, and returns the number of intervals since the last frame. */
    int countSilentInterval() {
        return isReading() ? ++silentIntervalCount : 0;
    }

    /** Returns the format level that the gateway supports; the oldest until its first message. */
    int getGatewayLevel() {
        return connection.getGatewayLevel();
    }

    /** Sends {@code message} at the gateway's format level, or nothing if that level lacks its type. Thread-safe. */
    void sendMessage(ReplicaToGateway message) {
        GatewayConnection.sendMessages(List.of(connection), List.of(message));
    }

    static void broadcastMessages(Collection<GatewaySession> sessions, List<? extends ReplicaToGateway> messages) {
        GatewayConnection.sendMessages(
                sessions.stream().map(session -> session.connection).toList(), messages);
    }

    /** Returns false if an earlier request is still being served. */
    boolean tryStartCatalogTransfer() {
        boolean wasPending = isCatalogPending;
        isCatalogPending = true;
        return !wasPending;
    }

    void finishCatalogTransfer(byte[] frame) {
        isCatalogPending = false;
        connection.sendFrame(frame);
    }

    void addUncommittedBatch(int frameBytes) {
        uncommittedBatchCount++;
        uncommittedBytes += frameBytes;
    }

    void acknowledgeBatch(ReplicaToGateway acknowledgement, int frameBytes) {
        sendMessage(acknowledgement);
        uncommittedBatchCount--;
        uncommittedBytes -= frameBytes;
        scheduleMessages();
    }

    void discardUncommittedBatches() {
        uncommittedBatchCount = 0;
        uncommittedBytes = 0;
        scheduleMessages();
    }

    void close(String reason) {
        isClosed = true;
        connection.close(reason);
    }
}
