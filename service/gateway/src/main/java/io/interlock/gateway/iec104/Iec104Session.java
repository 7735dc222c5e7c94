package io.interlock.gateway.iec104;

import io.interlock.core.InvalidInputException;
import io.interlock.core.telemetry.CommandStatus;
import io.interlock.core.telemetry.FieldCommand;
import io.interlock.gateway.driver.DriverContext;
import io.interlock.gateway.driver.DriverSession;
import io.interlock.gateway.stream.ChangeStream;
import io.interlock.gateway.stream.RawValue;
import io.interlock.iec104.asdu.Asdu;
import io.interlock.iec104.asdu.AsduCodec;
import io.interlock.iec104.asdu.AsduType;
import io.interlock.iec104.asdu.Cause;
import io.interlock.iec104.asdu.InformationObject;
import io.interlock.iec104.asdu.TimeTag;
import io.interlock.iec104.link.LinkLayer;
import io.interlock.iec104.pointlist.PointList.PointAddress;
import io.interlock.transport.Connection;
import io.interlock.transport.EventLoop;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * The controlling end of one IEC 104 connection. The station has no epoch, event numbers or monotonic clock, so the
 * session supplies them. Only a general interrogation proves freshness, as of the time at which it was sent.
 */
final class Iec104Session extends DriverSession implements CommandSequencer.Channel {
    private static final long TIMER_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);

    private final Iec104Driver driver;
    private final Iec104Driver.Station station;
    private final int commonAddress;
    private final ChangeStream.Header header;
    private final long clockOriginNs;
    private final PointIndex points;
    private final LinkLayer link;
    private final Interrogation interrogation;
    private final CommandSequencer commands;
    private final BitSet hasReportedProblem = new BitSet();

    @SuppressWarnings("NullAway.Init") // handleOpen sets it before any other handler runs.
    private ReadingMerger readings;

    Iec104Session(DriverContext context, EventLoop loop, Iec104Driver driver, Iec104Driver.Station station) {
        super(context, loop, TIMER_INTERVAL_NS);
        this.driver = driver;
        this.station = station;
        commonAddress = station.addresses().commonAddress();
        header = new ChangeStream.Header(
                station.addresses().station(),
                driver.random().nextLong(),
                context.cluster().get().incarnation(),
                true);
        clockOriginNs = loop.getMonotonicTimeNs();
        points = new PointIndex(station.addresses());
        link = new LinkLayer(LinkLayer.Role.CONTROLLING, driver.linkParameters(), this::sendFrame, clockOriginNs);
        interrogation = new Interrogation(driver.interrogationIntervalNs(), clockOriginNs);
        commands = new CommandSequencer(points, this);
    }

    @Override
    protected String getStation() {
        return header.station();
    }

    @Override
    protected void handleOpen(Connection connection, long nowNs) {
        restartStream(0);
        link.startTransfer(nowNs);
    }

    @Override
    protected void handleTimer(long nowNs) {
        if (context.cluster().get().incarnation() != header.incarnation()) {
            throw new InvalidInputException("the cluster has a new incarnation, which needs a new epoch");
        }
        link.checkTimers(nowNs);
        interrogation.checkTimeout(nowNs);
        sendDueRequests(nowNs);
    }

    @Override
    protected void handleFrame(byte[] payload, long nowNs) {
        byte[] asduBytes = link.receiveFrame(payload, nowNs);
        Asdu asdu = asduBytes == null ? null : AsduCodec.decodeAsdu(asduBytes);
        if (asdu != null && !asdu.isTest() && asdu.commonAddress() == commonAddress) {
            switch (asdu.type()) {
                case C_IC_NA_1 -> acceptInterrogationResponse(asdu);
                case C_SC_TA_1, C_DC_TA_1 -> commands.acceptResponse(asdu, toStationClockMs(nowNs));
                case M_EI_NA_1 -> discardReadings();
                default -> acceptReadings(asdu);
            }
        }
        sendDueRequests(nowNs);
    }

    @Override
    protected void handleCommand(FieldCommand command, long nowNs) {
        // Any other command belongs to the other gateway's connection, or to one that has ended.
        if (command.stationEpoch() == header.epoch() && command.incarnation() == header.incarnation()) {
            commands.submitCommand(command, toStationClockMs(nowNs));
        }
    }

    @Override
    public boolean isWindowOpen() {
        return link.isWindowOpen();
    }

    @Override
    public InformationObject sendCommand(AsduType type, int cause, int address, int qualifier) {
        long timeTag = TimeTag.encodeInstant(driver.wallClock().instant(), station.timeZone());
        InformationObject object = new InformationObject(address, qualifier, 0, timeTag);
        link.sendAsdu(
                AsduCodec.encodeAsdu(Asdu.of(type, cause, commonAddress, List.of(object))), loop.getMonotonicTimeNs());
        return object;
    }

    @Override
    public void reportStatus(FieldCommand command, CommandStatus status, boolean isPending, String detail) {
        readings.getStream().appendCommandStatus(command.permitId(), command.device(), status, isPending, detail);
    }

    private void sendDueRequests(long nowNs) {
        commands.advanceQueue(toStationClockMs(nowNs));
        if (link.isWindowOpen() && interrogation.startIfDue(readings.hasContradiction(), nowNs)) {
            readings.startInterrogation();
            link.sendAsdu(AsduCodec.encodeAsdu(Asdu.createGeneralInterrogation(commonAddress)), nowNs);
        }
    }

    private void acceptInterrogationResponse(Asdu response) {
        if (!interrogation.acceptResponse(response)) {
            return;
        }
        for (int index : readings.finishInterrogation()) {
            reportPointProblem(index, "is missing from the reply to the general interrogation");
        }
        long sendTimeMs = toStationClockMs(interrogation.getSendTimeNs());
        commands.resolvePending(readings::getRawValue, sendTimeMs);
        readings.getStream().advanceWatermark(interrogation.getSendTimeNs(), sendTimeMs);
    }

    private void acceptReadings(Asdu asdu) {
        countUpdates(asdu.objects().size());
        for (InformationObject object : asdu.objects()) {
            int index = points.findByAddress(object.address());
            if (index == PointIndex.NOT_FOUND) {
                if (asdu.cause() != Cause.INTERROGATED && object.isOn() && points.isOverflowAddress(object.address())) {
                    discardReadings();
                }
            } else if (asdu.cause() == Cause.INTERROGATED && interrogation.isReceivingReply()) {
                readings.applyReply(index, decodeValue(index, asdu, object));
            } else {
                readings.applyEvent(index, decodeValue(index, asdu, object));
            }
        }
    }

    private int decodeValue(int index, Asdu asdu, InformationObject object) {
        PointAddress point = points.getPoint(index);
        if (asdu.type() == point.type().getUntaggedType()
                || asdu.type() == point.type().getTaggedType()) {
            return ValueDecoder.decodeValue(point, object);
        }
        reportPointProblem(
                index,
                "arrived as " + asdu.type() + ", but has type " + point.type().getName() + " in the point list");
        return RawValue.getBadQuality(point.type().isSensor());
    }

    private void reportPointProblem(int index, String problem) {
        if (!hasReportedProblem.get(index)) {
            hasReportedProblem.set(index);
            PointAddress point = points.getPoint(index);
            reportProblem("point '" + point.point() + "' at address " + point.address() + " " + problem);
        }
    }

    /** Makes the station unknown until another interrogation. The skipped sequence number marks the lost events. */
    private void discardReadings() {
        interrogation.discardReply();
        restartStream(readings.getStream().getSequence() + 1);
    }

    private void restartStream(long sequence) {
        readings = new ReadingMerger(startStream(header, sequence, points.createUnknownImage()));
    }

    private long toStationClockMs(long monotonicTimeNs) {
        return TimeUnit.NANOSECONDS.toMillis(monotonicTimeNs - clockOriginNs);
    }
}
