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
import io.interlock.gateway.driver.OutstationListener;
import io.interlock.gateway.driver.StationConnection;
import io.interlock.gateway.stream.ClusterView;
import io.interlock.iec104.asdu.Asdu;
import io.interlock.iec104.asdu.AsduCodec;
import io.interlock.iec104.asdu.AsduType;
import io.interlock.iec104.asdu.Cause;
import io.interlock.iec104.asdu.InformationObject;
import io.interlock.iec104.asdu.TimeTag;
import io.interlock.iec104.link.LinkLayer;
import io.interlock.iec104.pointlist.PointList.PointAddress;
import io.interlock.protocol.gateway.ReplicaToGateway.DeliverCommand;
import io.interlock.transport.Connection;
import io.interlock.transport.EventLoop;
import java.time.Instant;
import java.time.ZoneId;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The controlling end of one IEC 104 connection, which serves all stations of an {@link Outstation}. They have no epoch,
 * event numbers or monotonic clock, so the connection supplies them.
 */
final class Iec104Connection extends DriverSession implements RequestSender, StationChannel, StationConnection {
    private static final long TIMER_INTERVAL_NS = MILLISECONDS.toNanos(100);
    private static final long START_PROBLEM_DELAY_NS = SECONDS.toNanos(2);

    private final Iec104Driver driver;
    private final Outstation outstation;
    private final OutstationListener interpreter;
    private final ConnectionListener listener;

    private final long epoch;
    private final long clockOriginNs;
    private final LinkLayer link;
    private final StartBarrier startBarrier;
    private final DataTransfer transfer;
    private final IdleDetector idleDetector;
    private final BacklogEstimator backlog;

    /** The cluster for which this epoch holds. A proxy's connection can open before the gateway has a catalog. */
    private ClusterView cluster;

    private @Nullable Long startRequestTimeNs;
    private boolean isListening;
    private @Nullable Runnable linkTestEnd;

    Iec104Connection(
            DriverContext context,
            EventLoop loop,
            Iec104Driver driver,
            Outstation outstation,
            OutstationListener interpreter,
            ConnectionListener listener,
            boolean hadSurplusResponse) {
        super(context, loop, TIMER_INTERVAL_NS);
        this.driver = driver;
        this.outstation = outstation;
        this.interpreter = interpreter;
        this.listener = listener;
        cluster = context.cluster().get();
        epoch = driver.random().nextLong();
        clockOriginNs = loop.getMonotonicTimeNs();
        link = new LinkLayer(
                LinkLayer.Role.CONTROLLING, outstation.getLinkParameters(), this::sendFrame, clockOriginNs);
        startBarrier = new StartBarrier(link, hadSurplusResponse);
        idleDetector = new IdleDetector(clockOriginNs);
        backlog = new BacklogEstimator(
                () -> createTimeTag(outstation.getSettings().getZone()), outstation.getLinkParameters(), clockOriginNs);
        transfer = new DataTransfer(
                this, driver, loop, this::toStationClockMs, startBarrier, idleDetector, backlog, interpreter);
        link.limitAcknowledgement(0);
    }

    @Override
    protected String getStation() {
        return String.join(", ", outstation.listStationIds());
    }

    @Override
    protected void handleOpen(Connection connection, long nowNs) {
        interpreter.onConnect(this);
        listener.onConnect(this);
    }

    @Override
    protected void handleTimer(long nowNs) {
        checkCluster(nowNs);
        interpreter.onTimer(nowNs);
        if (isAcknowledgementDue()) {
            transfer.restartPollTimeouts(nowNs);
            idleDetector.recordActivity(true, nowNs);
        }
        link.checkTimers(nowNs);
        if (link.isStarted()) {
            transfer.sendDueRequests(nowNs);
            if (startBarrier.isOverdue(nowNs)) {
                setProblem("the TESTFR after STARTDT is not confirmed; check the network");
            } else if (isListening) {
                setProblem(null);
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
        if (linkTestEnd != null && !link.isTestOutstanding()) {
            linkTestEnd.run();
            linkTestEnd = null;
        }
        if (asduBytes != null) {
            if (!startBarrier.isPassed()) {
                scheduleTimer(startBarrier.recordAsdu(nowNs));
            }
            boolean isOwnResponse = acceptAsdu(asduBytes, nowNs);
            if (!isListening) {
                listener.onAsdu(asduBytes, isOwnResponse);
            }
            interpreter.onFrameEnd(nowNs);
        } else if (!wasStarted && link.isStarted()) {
            scheduleTimer(startBarrier.startWaiting(nowNs));
            startStations(nowNs);
            if (!isListening) {
                listener.onStart();
            }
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
        interpreter.onClose();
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
        boolean wasListening = isListening;
        isListening = false;
        transfer.setRequestsEnabled(true, loop.getMonotonicTimeNs());
        sendStartRequest();
        if (wasListening && link.isStarted()) {
            runIfOpen(() -> {
                outstation.listStationIds().forEach(transfer::removeStation);
                startStations(loop.getMonotonicTimeNs());
                listener.onStart();
                sendDueRequests();
            });
        }
    }

    @Override
    public void startListening() {
        if (startRequestTimeNs == null) {
            isListening = true;
            transfer.setRequestsEnabled(false, loop.getMonotonicTimeNs());
            sendStartRequest();
        }
    }

    @Override
    public boolean isListening() {
        return isListening;
    }

    @Override
    public void testLink(LongConsumer roundTripListener) {
        if (!link.isTestOutstanding()) {
            long sendTimeNs = loop.getMonotonicTimeNs();
            linkTestEnd = () -> roundTripListener.accept(loop.getMonotonicTimeNs() - sendTimeNs);
            link.sendTestFrame(sendTimeNs);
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
    public void acknowledgeThrough(long frameCount) {
        link.limitAcknowledgement(frameCount);
    }

    @Override
    public long getIncarnation() {
        return cluster.incarnation();
    }

    @Override
    public DriverSession getSession() {
        return this;
    }

    @Override
    public void sendDueRequests() {
        transfer.sendDueRequests(loop.getMonotonicTimeNs());
    }

    @Override
    public void executeIfOpen(Runnable task) {
        loop.execute(() -> runIfOpen(task));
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
    public boolean tryRelayDeactivation(byte[] asdu) {
        return transfer.tryRelayDeactivation(requireNonNull(AsduCodec.decodeAsdu(asdu)), loop.getMonotonicTimeNs());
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
    public boolean isAcknowledgementDue() {
        return link.isAcknowledgementDue();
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
    public @Nullable Long decodeTimeTag(long timeTag, ZoneId zone) {
        Instant now = driver.wallClock().instant();
        return TimeTag.computeInterval(timeTag, TimeTag.encodeInstant(now, zone))
                .map(age -> now.toEpochMilli() - age.toMillis())
                .orElse(null);
    }

    @Override
    public void scheduleTimer(long delayNs) {
        loop.schedule(Math.max(delayNs, 0), () -> runIfOpen(this::sendDueRequests));
    }

    /** Returns true if the ASDU answers a request that the gateway originated. */
    private boolean acceptAsdu(byte[] asduBytes, long nowNs) {
        Asdu asdu = AsduCodec.decodeAsdu(asduBytes);
        int cause = AsduCodec.readCause(asduBytes);
        boolean isEvent =
                Cause.isEvent(cause) && cause != Cause.ACTIVATION_CONFIRMATION && cause != Cause.ACTIVATION_TERMINATION;
        idleDetector.recordActivity(isEvent, nowNs);
        if (isEvent && (asdu == null || asdu.type().isProcessValue())) {
            backlog.recordEvent(asdu, nowNs);
        }
        boolean isOwnReply = Cause.isInterrogated(cause)
                && transfer.acceptReplyHeader(AsduCodec.readCommonAddress(asduBytes), cause, nowNs);
        if (asdu == null) {
            transfer.acceptUnsupportedAsdu(asduBytes, nowNs);
            return isOwnReply;
        }
        if (asdu.type().isProcessValue()) {
            countUpdates(asdu.objects().size());
            if (!cluster.hasCatalog() && !asdu.isTest() && Cause.isEvent(cause)) {
                outstation.stations().forEach(station -> reportEarlyEvents(station, asdu));
            }
        }
        return (!asdu.isTest() && transfer.acceptAsdu(asdu, nowNs)) || isOwnReply;
    }

    private void reportEarlyEvents(ConfiguredStation station, Asdu asdu) {
        List<PointAddress> points = station.listModelPoints();
        for (int pointIndex = 0; pointIndex < points.size(); pointIndex++) {
            PointAddress point = points.get(pointIndex);
            if (point.commonAddress() == asdu.commonAddress() && point.type().isReportedAs(asdu.type())) {
                List<Integer> addresses = point.listMonitoredAddresses();
                for (InformationObject object : asdu.objects()) {
                    int contactIndex = addresses.indexOf(object.address());
                    if (contactIndex >= 0) {
                        interpreter.onEarlyEvent(
                                station.getId(),
                                pointIndex,
                                contactIndex,
                                ValueDecoder.decodeValue(point, asdu.type(), object),
                                PolledObject.decodeDetails(asdu, object, station.settings(), this));
                    }
                }
            }
        }
    }

    private void sendStartRequest() {
        if (startRequestTimeNs == null) {
            startRequestTimeNs = loop.getMonotonicTimeNs();
            link.startTransfer(startRequestTimeNs);
        }
    }

    private void startStations(long nowNs) {
        for (ConfiguredStation station : outstation.stations()) {
            if (cluster.stations().containsKey(station.getId())) {
                startStation(station, nowNs);
            }
        }
    }

    private void startStation(ConfiguredStation station, long nowNs) {
        transfer.addStation(
                station, interpreter.onStationStart(station.getId(), requireNonNull(startRequestTimeNs)), nowNs);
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
        if (outstation.listStationIds().stream().noneMatch(latest.stations()::containsKey)) {
            throw new InvalidInputException("a model update removed every station of this connection");
        }
        cluster = latest;
        for (ConfiguredStation configured : outstation.stations()) {
            String station = configured.getId();
            if (!latest.stations().containsKey(station)) {
                transfer.removeStation(station);
            } else if (link.isStarted() && !transfer.hasStation(station)) {
                if (transfer.mayReceiveUntrackedReply(nowNs)) {
                    throw new InvalidInputException(
                            "a model update added station '" + station + "' during an interrogation of the SCADA");
                }

                startStation(configured, nowNs);
            }
        }
    }

    private String describeStartSettings() {
        Iec104Station settings = outstation.getSettings();
        return (settings.getProfile().hasListeningStandby()
                        ? "; if it allows only one active connection, set singleActiveConnection"
                        : "; another master may be active")
                + (settings.plaintext() && !link.isStarted() ? "; if it requires TLS, remove plaintext" : "");
    }

    private void setProblem(@Nullable String problem) {
        outstation.stations().forEach(station -> interpreter.onProblem(station.getId(), problem));
    }

    @Override
    public long toStationClockMs(long monotonicTimeNs) {
        return NANOSECONDS.toMillis(monotonicTimeNs - clockOriginNs);
    }
}
