package io.interlock.gateway.iec104;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.interlock.core.InvalidInputException;
import io.interlock.core.api.telemetry.FieldCommand;
import io.interlock.gateway.driver.DriverContext;
import io.interlock.gateway.driver.DriverSession;
import io.interlock.gateway.stream.ChangeStream;
import io.interlock.gateway.stream.ClusterView;
import io.interlock.iec104.asdu.Asdu;
import io.interlock.iec104.asdu.AsduCodec;
import io.interlock.iec104.asdu.AsduType;
import io.interlock.iec104.asdu.Cause;
import io.interlock.iec104.asdu.TimeTag;
import io.interlock.iec104.link.LinkLayer;
import io.interlock.protocol.gateway.ReplicaToGateway.DeliverCommand;
import io.interlock.transport.Connection;
import io.interlock.transport.EventLoop;
import java.time.ZoneId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The controlling end of one IEC 104 connection, which serves all stations of an {@link Outstation}. They have no epoch,
 * event numbers or monotonic clock, so the connection supplies them.
 */
final class Iec104Connection extends DriverSession implements RequestSender, StationChannel {
    private static final long TIMER_INTERVAL_NS = MILLISECONDS.toNanos(100);
    private static final long START_PROBLEM_DELAY_NS = SECONDS.toNanos(2);

    private final Iec104Driver driver;
    private final Outstation outstation;
    private final List<StationMonitor> monitors;
    private final ConnectionListener listener;

    private final long epoch;
    private final long clockOriginNs;
    private final LinkLayer link;
    private final StartBarrier startBarrier;
    private final DataTransfer transfer;
    private final EventAcknowledger acknowledger;
    private final IdleDetector idleDetector;

    /** The cluster for which this epoch holds. A proxy's connection can open before the gateway has a catalog. */
    private ClusterView cluster;

    private @Nullable Long startRequestTimeNs;

    Iec104Connection(
            DriverContext context,
            EventLoop loop,
            Iec104Driver driver,
            Outstation outstation,
            List<StationMonitor> monitors,
            ConnectionListener listener,
            boolean hadSurplusResponse) {
        super(context, loop, TIMER_INTERVAL_NS);
        this.driver = driver;
        this.outstation = outstation;
        this.monitors = monitors;
        this.listener = listener;
        cluster = context.cluster().get();
        epoch = driver.random().nextLong();
        clockOriginNs = loop.getMonotonicTimeNs();
        link = new LinkLayer(
                LinkLayer.Role.CONTROLLING, outstation.getLinkParameters(), this::sendFrame, clockOriginNs);
        startBarrier = new StartBarrier(link, hadSurplusResponse);
        transfer = new DataTransfer(this, driver, loop, this::toStationClockMs, startBarrier);
        idleDetector = new IdleDetector(clockOriginNs);

        acknowledger = new EventAcknowledger(
                link,
                monitors,
                context.diagnoses(),
                task -> loop.execute(() -> runIfOpen(task)),
                !outstation.listProxyAddresses().isEmpty());
    }

    @Override
    protected String getStation() {
        return String.join(", ", outstation.listStationIds());
    }

    @Override
    protected void handleOpen(Connection connection, long nowNs) {
        listener.onConnect(this);
    }

    @Override
    protected void handleTimer(long nowNs) {
        checkCluster(nowNs);
        acknowledger.updateLimit(nowNs);
        if (isBlockingStation()) {
            transfer.restartPollTimeouts(nowNs);
            idleDetector.recordActivity(true, nowNs);
        }
        link.checkTimers(nowNs);
        if (link.isStarted()) {
            transfer.sendDueRequests(nowNs);
            if (startBarrier.isOverdue(nowNs)) {
                setProblem("the TESTFR after STARTDT is not confirmed; check the network");
            } else if (startBarrier.isPassed()) {
                transfer.checkPolls(nowNs);
            }
        } else if (nowNs - requireNonNullElse(startRequestTimeNs, clockOriginNs) > START_PROBLEM_DELAY_NS) {
            setProblem(startRequestTimeNs == null ? null : "STARTDT is not confirmed" + describeStartSettings());
        }
    }

    @Override
    protected void handleFrame(byte[] payload, long nowNs) {
        boolean wasStarted = link.isStarted();
        byte[] asduBytes = link.receiveFrame(payload, nowNs);
        if (asduBytes != null) {
            if (!startBarrier.isPassed()) {
                scheduleTimer(startBarrier.recordAsdu(nowNs));
            }
            boolean isOwnResponse = acceptAsdu(asduBytes, nowNs);
            listener.onAsdu(asduBytes, isOwnResponse);
            acknowledger.acceptFrame(nowNs);
        } else if (!wasStarted && link.isStarted()) {
            scheduleTimer(startBarrier.startWaiting(nowNs));
            startStations(nowNs);
            listener.onStart();
        }
        transfer.sendDueRequests(loop.getMonotonicTimeNs());
    }

    @Override
    protected void handleCommand(DeliverCommand delivery, long nowNs) {
        FieldCommand command = delivery.command();
        // Any other command belongs to the other gateway's connection, or to one that has ended.
        if (command.stationEpoch() == epoch && command.incarnation() == cluster.incarnation()) {
            transfer.submitCommand(
                    command,
                    delivery.getOperatingTimeBoundMs(),
                    delivery.isFromApi() ? null : listener.onCommand(command));
            transfer.sendDueRequests(nowNs);
        }
    }

    @Override
    protected void handleClose(String reason, boolean isClosedByPeer) {
        setProblem(
                isClosedByPeer
                        ? "the station closed the connection (" + reason + ")" + describeStartSettings()
                        : reason);
        listener.onClose(isClosedByPeer);
    }

    @Override
    public void requestWatermark(String station) {
        loop.execute(() -> runIfOpen(() -> transfer.requestEarlyPolls(station, loop.getMonotonicTimeNs())));
    }

    @Override
    public void removeStation(String station) {
        loop.execute(() -> runIfOpen(() -> transfer.removeStation(station)));
    }

    @Override
    public boolean isAwaitingCatalog() {
        return !cluster.hasCatalog();
    }

    @Override
    public boolean isAwaitingRepetitions() {
        return !startBarrier.isPassed() && !startBarrier.isOverdue(loop.getMonotonicTimeNs());
    }

    /** Returns true if an interrogation response that fits no request has ended this connection. */
    boolean hasSurplusResponse() {
        return transfer.hasSurplusResponse();
    }

    @Override
    public void startTransfer() {
        if (startRequestTimeNs == null) {
            startRequestTimeNs = loop.getMonotonicTimeNs();
            link.startTransfer(startRequestTimeNs);
        }
    }

    @Override
    public long getEpoch() {
        return epoch;
    }

    @Override
    public long getStationClockMs() {
        return toStationClockMs(loop.getMonotonicTimeNs());
    }

    @Override
    public int getUnacknowledgedCount() {
        return link.getUnacknowledgedCount();
    }

    @Override
    public long getReceivedCount() {
        return link.getReceivedCount();
    }

    @Override
    public void limitAcknowledgement(long frameCount) {
        acknowledger.setListenerLimit(frameCount);
    }

    @Override
    public void relayAsdu(byte[] asdu) {
        runIfOpen(() -> {
            Asdu request = AsduCodec.decodeAsdu(asdu);
            if (request != null && request.type() == AsduType.C_RD_NA_1) {
                transfer.recordRelayedRead(request);
            }
            link.sendAsdu(asdu, loop.getMonotonicTimeNs());
        });
    }

    @Override
    public void relayInterrogation(byte[] asdu) {
        transfer.acceptRelayedInterrogation(requireNonNull(AsduCodec.decodeAsdu(asdu)));
        scheduleTimer(0);
    }

    @Override
    public boolean hasWaitingInterrogation() {
        return transfer.hasWaitingInterrogation();
    }

    @Override
    public boolean isAwaitingBroadcastReply() {
        return transfer.isAwaitingBroadcastReply();
    }

    @Override
    public boolean isBlockingStation() {
        return acknowledger.isBlockingStation();
    }

    @Override
    public boolean isWindowOpen() {
        return link.isWindowOpen();
    }

    @Override
    public void sendAsdu(Asdu asdu) {
        link.sendAsdu(AsduCodec.encodeAsdu(asdu), loop.getMonotonicTimeNs());
    }

    @Override
    public long createTimeTag(ZoneId zone) {
        return TimeTag.encodeInstant(driver.wallClock().instant(), zone);
    }

    @Override
    public void scheduleTimer(long delayNs) {
        loop.schedule(Math.max(delayNs, 0), () -> runIfOpen(() -> transfer.sendDueRequests(loop.getMonotonicTimeNs())));
    }

    /** Returns true if the ASDU answers a request that the gateway originated. */
    private boolean acceptAsdu(byte[] asduBytes, long nowNs) {
        Asdu asdu = AsduCodec.decodeAsdu(asduBytes);
        int cause = AsduCodec.readCause(asduBytes);
        idleDetector.recordActivity(
                Cause.isEvent(cause) && cause != Cause.ACTIVATION_CONFIRMATION && cause != Cause.ACTIVATION_TERMINATION,
                nowNs);
        boolean isOwnReply = Cause.isInterrogated(cause)
                && transfer.acceptReplyHeader(AsduCodec.readCommonAddress(asduBytes), cause, nowNs);
        if (asdu == null) {
            return isOwnReply;
        }
        if (asdu.type().isProcessValue()) {
            countUpdates(asdu.objects().size());
            if (!cluster.hasCatalog() && !asdu.isTest() && Cause.isEvent(cause)) {
                monitors.forEach(monitor -> monitor.recordEarlyEvents(asdu));
            }
        }
        return (!asdu.isTest() && transfer.acceptAsdu(asdu, nowNs)) || isOwnReply;
    }

    private void startStations(long nowNs) {
        for (StationMonitor monitor : monitors) {
            if (isInModel(monitor, cluster)) {
                startStation(monitor, nowNs);
            } else if (cluster.hasCatalog()) {
                monitor.discardEvents();
            }
        }
    }

    private void startStation(StationMonitor monitor, long nowNs) {
        monitor.recordAnsweredRequest(requireNonNull(startRequestTimeNs));
        ChangeStream.Header header = new ChangeStream.Header(
                monitor.getStation().getId(),
                epoch,
                cluster.incarnation(),
                true,
                monitor.getStation().settings().getMaxCommandDelayMs());
        // A station that returns to the model keeps its epoch, so its sequence numbers continue after a gap.
        ChangeStream previous = findStream(header.station());
        long minSequence = previous == null ? 0 : previous.getSequence() + 1;
        transfer.addStation(
                new StationReadings(
                        monitor,
                        idleDetector,
                        (sequence, image) -> startStream(header, Math.max(sequence, minSequence), image)),
                nowNs);
    }

    private void checkCluster(long nowNs) {
        ClusterView latest = context.cluster().get();
        if (!cluster.hasCatalog()) {
            // The reply to the SCADA's interrogation would otherwise count for the first poll.
            if (latest.hasCatalog() && !transfer.isRelayingInterrogation(nowNs)) {
                cluster = latest;
                if (link.isStarted()) {
                    startStations(nowNs);
                }
            }
            return;
        }
        if (latest.incarnation() != cluster.incarnation()) {
            throw new InvalidInputException("the cluster has a new incarnation, which needs a new epoch");
        }
        if (monitors.stream().noneMatch(monitor -> isInModel(monitor, latest))) {
            throw new InvalidInputException("a model update removed every station of this connection");
        }
        cluster = latest;
        for (StationMonitor monitor : monitors) {
            String station = monitor.getStation().getId();
            if (!isInModel(monitor, latest)) {
                transfer.removeStation(station);
            } else if (link.isStarted() && !transfer.hasStation(station)) {
                if (transfer.mayReceiveUntrackedReply(nowNs)) {
                    throw new InvalidInputException(
                            "a model update added station '" + station + "' during an interrogation of the SCADA");
                }
                // Its events were ignored meanwhile, so earlier ones are outdated.
                monitor.discardEvents();
                startStation(monitor, nowNs);
            }
        }
    }

    private static boolean isInModel(StationMonitor monitor, ClusterView cluster) {
        return cluster.stations().containsKey(monitor.getStation().getId());
    }

    private String describeStartSettings() {
        Iec104Station settings = outstation.getSettings();
        return (settings.usesSingleActiveConnection()
                        ? "; another master may be active"
                        : "; if it allows only one active connection, set singleActiveConnection")
                + (settings.plaintext() && !link.isStarted() ? "; if it requires TLS, remove plaintext" : "");
    }

    private void setProblem(@Nullable String problem) {
        monitors.forEach(monitor -> monitor.setProblem(problem));
    }

    private long toStationClockMs(long monotonicTimeNs) {
        return NANOSECONDS.toMillis(monotonicTimeNs - clockOriginNs);
    }
}
