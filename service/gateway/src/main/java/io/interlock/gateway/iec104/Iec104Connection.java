package io.interlock.gateway.iec104;

import static java.util.Objects.requireNonNull;

import io.interlock.core.api.telemetry.FieldCommand;
import io.interlock.gateway.driver.ConnectionController;
import io.interlock.gateway.driver.OutstationContext;
import io.interlock.gateway.driver.OutstationSession;
import io.interlock.gateway.driver.StationListener;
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
import java.time.Instant;
import java.time.ZoneId;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The controlling end of one IEC 104 connection, which serves all stations of an {@link Outstation}.
 */
final class Iec104Connection extends OutstationSession implements RequestSender, StationChannel {
    private final Outstation outstation;
    private final ConnectionController<? super StationChannel> controller;
    private final AsduObserver observer;
    private final LinkLayer link;
    private final StartBarrier startBarrier;
    private final DataTransfer transfer;
    private final IdleDetector idleDetector;
    private final BacklogEstimator backlog;

    private @Nullable Runnable linkTestEnd;

    Iec104Connection(
            OutstationContext shared,
            Outstation outstation,
            ConnectionController<? super StationChannel> controller,
            AsduObserver observer,
            boolean hadSurplusResponse) {
        super(shared, controller);
        this.outstation = outstation;
        this.controller = controller;
        this.observer = observer;
        long nowNs = loop.getMonotonicTimeNs();
        link = new LinkLayer(LinkLayer.Role.CONTROLLING, outstation.getLinkParameters(), this::sendFrame, nowNs);
        startBarrier = new StartBarrier(link, hadSurplusResponse);
        idleDetector = new IdleDetector(nowNs);
        backlog = new BacklogEstimator(
                () -> createTimeTag(outstation.getSettings().getZone()), outstation.getLinkParameters(), nowNs);
        transfer = new DataTransfer(
                this, environment, loop, this::toStationClockMs, startBarrier, idleDetector, backlog, interpreter);
        link.limitAcknowledgement(0);
    }

    @Override
    protected void handleOpen(Connection connection, long nowNs) {
        interpreter.onConnect(this);
        controller.onConnect(this);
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
            } else if (isListening()) {
                setProblem(null);
            } else if (startBarrier.isPassed()) {
                transfer.checkPolls(nowNs);
            }
        } else {
            checkStart("STARTDT is not confirmed", nowNs);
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
            if (!isListening()) {
                controller.onData();
                observer.onAsdu(asduBytes, isOwnResponse);
            }
            interpreter.onFrameEnd(nowNs);
        } else if (!wasStarted && link.isStarted()) {
            scheduleTimer(startBarrier.startWaiting(nowNs));
            confirmStart(nowNs);
        }
        transfer.sendDueRequests(loop.getMonotonicTimeNs());
    }

    @Override
    protected void submitCommand(DeliverCommand delivery, long nowNs) {
        FieldCommand command = delivery.command();
        transfer.submitCommand(
                command, delivery.getOperatingTimeBoundMs(), delivery.isFromApi() ? null : observer.onCommand(command));
        transfer.sendDueRequests(nowNs);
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
    public void testLink(LongConsumer roundTripListener) {
        if (!link.isTestOutstanding()) {
            long sendTimeNs = loop.getMonotonicTimeNs();
            linkTestEnd = () -> roundTripListener.accept(loop.getMonotonicTimeNs() - sendTimeNs);
            link.sendTestFrame(sendTimeNs);
        }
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
    public void sendDueRequests() {
        transfer.sendDueRequests(loop.getMonotonicTimeNs());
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
        return TimeTag.encodeInstant(environment.wallClock().instant(), zone);
    }

    @Override
    public long createCommandTimeTag(ZoneId zone, long deadlineMs) {
        Instant now = environment.wallClock().instant();
        return TimeTag.encodeInstant(now.minusMillis(Math.max(0, getStationClockMs() - deadlineMs)), zone);
    }

    @Override
    public @Nullable Long decodeTimeTag(long timeTag, ZoneId zone) {
        Instant now = environment.wallClock().instant();
        return TimeTag.computeInterval(timeTag, TimeTag.encodeInstant(now, zone))
                .map(age -> now.toEpochMilli() - age.toMillis())
                .orElse(null);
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
            if (isAwaitingCatalog() && !asdu.isTest() && Cause.isEvent(cause)) {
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

    @Override
    protected void sendStartRequest(long nowNs) {
        link.startTransfer(nowNs);
    }

    @Override
    protected boolean isStarted() {
        return link.isStarted();
    }

    @Override
    protected void setRequestsEnabled(boolean isEnabled, long nowNs) {
        transfer.setRequestsEnabled(isEnabled, nowNs);
    }

    /** The reply to the SCADA's interrogation would otherwise count for the first poll. */
    @Override
    protected boolean canAdoptCatalog(long nowNs) {
        return !transfer.isRelayingInterrogation(nowNs);
    }

    @Override
    protected boolean canAddStation(long nowNs) {
        return !transfer.mayReceiveUntrackedReply(nowNs);
    }

    @Override
    protected void addStation(int stationIndex, StationListener listener, long nowNs) {
        transfer.addStation(outstation.stations().get(stationIndex), listener, nowNs);
    }

    @Override
    protected boolean hasStation(String stationId) {
        return transfer.hasStation(stationId);
    }

    @Override
    protected void removeStation(String stationId) {
        transfer.removeStation(stationId);
    }
}
