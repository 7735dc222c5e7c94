package io.interlock.replica.field;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.interlock.core.format.FormatConverter;
import io.interlock.core.format.FormatLevel;
import io.interlock.protocol.codec.BinaryCodec;
import io.interlock.protocol.codec.MessageCodec;
import io.interlock.protocol.gateway.GatewayToReplica;
import io.interlock.protocol.gateway.ReplicaToGateway;
import io.interlock.replica.admission.TimeBudget;
import io.interlock.transport.Connection;
import io.interlock.transport.ConnectionHandler;
import io.interlock.transport.EventLoop;
import io.interlock.transport.Identity;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The connection of one gateway. It stops reading while the gateway has too much uncommitted, or has used more than
 * its share of the state thread, so that a flooding gateway delays only its own telemetry.
 */
final class GatewaySession implements ConnectionHandler {
    private static final Logger LOGGER = LoggerFactory.getLogger(GatewaySession.class);
    private static final int MAX_UNCOMMITTED_BATCHES = 32;
    private static final int MAX_RESPONSIVE_INTERVALS = 10;
    private static final long MAX_UNCOMMITTED_BYTES = 8 << 20;

    /** A gateway may use one part in this many of the state thread's time, after a burst. */
    private static final int TIME_SHARE_DIVISOR = 2;

    /** Bounds how long a gateway that is catching up delays the next request. */
    private static final long MAX_CREDIT_NS = MILLISECONDS.toNanos(50);

    private final GatewayEndpoint endpoint;
    private final EventLoop loop;
    private final TimeBudget timeBudget;

    private @Nullable Connection connection;
    private String gatewayId = "";
    private int gatewayLevel = FormatLevel.OLDEST;
    private int uncommittedBatchCount;
    private long uncommittedBytes;
    private long creditNs;
    private boolean isThrottled;
    private boolean isReading = true;
    private boolean isCatalogPending;
    private int silentIntervalCount;
    private long alarmReportId;

    GatewaySession(GatewayEndpoint endpoint, EventLoop loop) {
        this.endpoint = endpoint;
        this.loop = loop;
        timeBudget = new TimeBudget(TIME_SHARE_DIVISOR, loop.getMonotonicTimeNs());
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
        gatewayId = peer.id();
        LOGGER.info("Gateway {} connected", gatewayId);
        endpoint.addSession(this);
    }

    @Override
    public void onFrame(byte[] payload) {
        long startNs = loop.getMonotonicTimeNs();
        silentIntervalCount = 0;
        GatewayToReplica message = BinaryCodec.decode(payload, GatewayToReplica.class);
        gatewayLevel = MessageCodec.readAcceptedLevel(payload);
        endpoint.handleMessage(this, message, payload.length);
        long endNs = loop.getMonotonicTimeNs();
        long creditedNs = Math.min(creditNs, endNs - startNs);
        creditNs -= creditedNs;
        timeBudget.chargeInterval(startNs + creditedNs, endNs);
        if (!isThrottled && timeBudget.isExhausted(endNs)) {
            setThrottled(true);
            loop.schedule(TimeBudget.WINDOW_NS, () -> endThrottling(endNs + TimeBudget.WINDOW_NS));
        }
    }

    /**
     * Credits the gateway's share of the time by which other work delayed this call beyond {@code dueNs}. A backlog of
     * telemetry would otherwise advance by only one socket read for each slow decision.
     */
    private void endThrottling(long dueNs) {
        creditNs = Math.clamp((loop.getMonotonicTimeNs() - dueNs) / TIME_SHARE_DIVISOR, 0, MAX_CREDIT_NS);
        setThrottled(false);
    }

    @Override
    public void onClose(String reason) {
        if (connection != null) {
            connection = null;
            LOGGER.info("Gateway {} disconnected: {}", gatewayId, reason);
            endpoint.removeSession(this);
        }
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

    /** Returns false after the silence of two keep-alive intervals. */
    boolean isResponsive() {
        return silentIntervalCount <= MAX_RESPONSIVE_INTERVALS;
    }

    boolean isReading() {
        return isReading;
    }

    /** Counts one more interval, and returns the number of intervals since the last frame. */
    int countSilentInterval() {
        return isReading ? ++silentIntervalCount : 0;
    }

    /** Returns the format level that the gateway supports; the oldest until its first message. */
    int getGatewayLevel() {
        return gatewayLevel;
    }

    /** Sends {@code message} at the gateway's format level, or nothing if that level lacks its type. */
    void sendMessage(ReplicaToGateway message) {
        if (FormatConverter.hasType(message.getClass(), gatewayLevel)) {
            sendFrame(MessageCodec.encodeMessage(
                    FormatConverter.convertToLevel(message, gatewayLevel), endpoint.getFormatLevel()));
        }
    }

    private void sendFrame(byte[] frame) {
        if (connection != null) {
            connection.send(frame);
        }
    }

    /** Returns false if an earlier request is still being served. */
    boolean tryStartCatalogTransfer() {
        boolean wasPending = isCatalogPending;
        isCatalogPending = true;
        return !wasPending;
    }

    void finishCatalogTransfer(byte[] frame) {
        isCatalogPending = false;
        sendFrame(frame);
    }

    void addUncommittedBatch(int frameBytes) {
        uncommittedBatchCount++;
        uncommittedBytes += frameBytes;
        updateReading();
    }

    void acknowledgeBatch(long batchId, int frameBytes) {
        sendMessage(new ReplicaToGateway.BatchCommitted(batchId));
        uncommittedBatchCount--;
        uncommittedBytes -= frameBytes;
        updateReading();
    }

    void discardUncommittedBatches() {
        uncommittedBatchCount = 0;
        uncommittedBytes = 0;
        updateReading();
    }

    void close(String reason) {
        if (connection != null) {
            connection.close(reason);
        }
    }

    private void setThrottled(boolean newIsThrottled) {
        isThrottled = newIsThrottled;
        updateReading();
    }

    private void updateReading() {
        boolean shouldRead = !isThrottled
                && uncommittedBatchCount < MAX_UNCOMMITTED_BATCHES
                && uncommittedBytes < MAX_UNCOMMITTED_BYTES;
        if (connection != null && shouldRead != isReading) {
            isReading = shouldRead;
            connection.setReading(shouldRead);
        }
    }
}
