package io.interlock.simulator.iec104;

import static java.util.Objects.requireNonNull;

import io.interlock.core.InvalidInputException;
import io.interlock.iec104.asdu.Asdu;
import io.interlock.iec104.asdu.AsduCodec;
import io.interlock.iec104.asdu.Cause;
import io.interlock.iec104.link.LinkLayer;
import io.interlock.iec104.link.LinkParameters;
import io.interlock.simulator.rtu.EventQueue;
import io.interlock.simulator.rtu.OutstationBehavior;
import io.interlock.simulator.rtu.RtuConnection;
import io.interlock.simulator.station.Station;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * The station's end of one connection. It has the two hazards of widely used implementations: replies overtake the
 * queued events, and a full event queue overwrites its oldest entry. Only an overflow point tells the gateway of that.
 */
final class MasterConnection extends RtuConnection<byte[]> {
    /** All common addresses share the overflow signal. */
    private static final int ALL_ADDRESSES = 0;

    private static final long REPLY_BATCH_PERIOD_NS = TimeUnit.MILLISECONDS.toNanos(800);
    private static final int BUSY_POLL_PERIOD = 3;

    private final Station station;
    private final Iec104StationDriver driver;
    private final ProcessImage image;
    private final CommandResponder commands;
    private final LinkLayer link;
    private final EventQueue<byte[]> events;

    /** For {@link OutstationBehavior#REPEATED_REPLIES}, the unacknowledged responses by frame index. */
    private final NavigableMap<Long, byte[]> sentResponses = new TreeMap<>();

    private long sentAsduCount;
    private long pollRequestCount;
    private boolean isOverflowSignaled;

    MasterConnection(Iec104StationDriver driver, ProcessImage image, CommandResponder commands) {
        super(driver);
        this.driver = driver;
        this.image = image;
        this.commands = commands;
        station = driver.getStation();
        events = getEvents();
        link = new LinkLayer(LinkLayer.Role.CONTROLLED, LinkParameters.DEFAULT, this::sendFrame, getTimeNs());
        if (driver.hasBehavior(OutstationBehavior.FIRST_FRAME_1)) {
            link.skipSendSequenceNumber();
        }
    }

    @Override
    protected void receiveFrame(byte[] payload) {
        boolean wasStarted = link.isStarted();
        byte[] asduBytes = link.receiveFrame(payload, getTimeNs());
        if (isActive()) {
            events.acknowledgeFrames(this, link.getAcknowledgedCount());
            sentResponses.headMap(link.getAcknowledgedCount()).clear();
        }
        if (link.isStarted() != wasStarted) {
            changeTransferState();
        }
        if (asduBytes != null && !isActive()) {
            throw new InvalidInputException("an I-frame arrived on an inactive connection");
        }
        Asdu request = asduBytes == null ? null : AsduCodec.decodeAsdu(asduBytes);
        if (request != null) {
            answerRequest(request);
        }
        sendQueuedEvents();
    }

    @Override
    protected void onDeactivation() {
        if (isActive()) {
            events.requeueUnacknowledgedEvents(this);
            driver.getUnacknowledgedResponses().addAll(sentResponses.values());
            sentResponses.clear();
        }
        commands.cancelSelection(this);
    }

    private void changeTransferState() {
        deactivate();
        if (link.isStarted()) {
            activate();
            List<byte[]> repeatedResponses = List.copyOf(driver.getUnacknowledgedResponses());
            driver.getUnacknowledgedResponses().clear();
            repeatedResponses.forEach(this::sendAsdu);
            isOverflowSignaled = false;
            sendQueuedEvents();
            if (isOverflowSignaled) {
                clearCache();
                events.markLossReported(ALL_ADDRESSES, events.getLossCount());
                isOverflowSignaled = false;
            }
        }
    }

    /** One overflow signal covers all losses up to the next interrogation reply, before which the gateway trusts no reading. */
    @Override
    protected void sendQueuedEvents() {
        if (isActive()
                && events.hasUnreportedLoss(ALL_ADDRESSES)
                && !isOverflowSignaled
                && !driver.hasBehavior(OutstationBehavior.SILENT_OVERFLOW)) {
            isOverflowSignaled = true;
            driver.recordOverflowSignal();
            image.createOverflowEvents(driver.createTimeTag()).forEach(this::sendAsdu);
        }
        while (isActive() && link.isWindowOpen() && events.hasUnsentEvent(event -> true)) {
            sendAsdu(requireNonNull(events.takeEvent(this, sentAsduCount, event -> true)));
        }
    }

    void sendReply(Asdu request, int cause, boolean isNegative) {
        sendAsdu(AsduCodec.encodeAsdu(request.createReply(cause, isNegative)));
    }

    private void answerRequest(Asdu request) {
        if (!image.hasCommonAddress(request.commonAddress())) {
            sendReply(request, Cause.UNKNOWN_COMMON_ADDRESS, true);
            return;
        }
        switch (request.type()) {
            case C_IC_NA_1 -> answerInterrogation(request);
            case C_RD_NA_1 -> station.runWhenCurrent(() -> answerRead(request));
            case C_CS_NA_1 -> {
                commands.setClock();
                sendReply(request, Cause.ACTIVATION_CONFIRMATION, false);
            }
            case C_SC_NA_1, C_DC_NA_1, C_SC_TA_1, C_DC_TA_1 -> commands.answerCommand(this, request);
            default -> sendReply(request, Cause.UNKNOWN_TYPE, true);
        }
    }

    private void answerRead(Asdu request) {
        List<byte[]> reply = image.createReadReply(
                request.commonAddress(), request.objects().getFirst().address(), driver::getReportedValue);
        if (reply.isEmpty()) {
            sendReply(request, Cause.UNKNOWN_OBJECT_ADDRESS, true);
        }
        reply.forEach(this::sendAsdu);
    }

    /** Group 1 holds all listed points. */
    private void answerInterrogation(Asdu request) {
        int group = request.objects().getFirst().value() - Asdu.GENERAL_INTERROGATION;
        boolean isBusy =
                driver.hasBehavior(OutstationBehavior.BUSY_POLLS) && ++pollRequestCount % BUSY_POLL_PERIOD == 0;
        if (request.cause() != Cause.ACTIVATION || (group != 0 && group != 1) || isBusy) {
            sendReply(request, Cause.ACTIVATION_CONFIRMATION, true);
            return;
        }
        long arrivalTimeNs = getTimeNs();
        Runnable reply = () -> station.runWhenCurrent(() -> sendInterrogationReply(request, arrivalTimeNs));
        if (driver.hasBehavior(OutstationBehavior.BATCHED_REPLIES)) {
            station.getLoop()
                    .schedule(REPLY_BATCH_PERIOD_NS - Math.floorMod(arrivalTimeNs, REPLY_BATCH_PERIOD_NS), reply);
        } else {
            reply.run();
        }
    }

    private void sendInterrogationReply(Asdu request, long arrivalTimeNs) {
        if (!driver.hasBehavior(OutstationBehavior.NO_POLL_CONFIRMATION)) {
            sendReply(request, Cause.ACTIVATION_CONFIRMATION, false);
        }
        if (events.hasUnsentEvent(event -> true) || events.hasUnreportedLoss(ALL_ADDRESSES)) {
            clearCache();
        }
        if (isActive()) {
            events.markLossReported(ALL_ADDRESSES, events.getLossCount());
            isOverflowSignaled = false;
        }
        image.createInterrogationReply(
                        request.commonAddress(), request.objects().getFirst().value(), this::getReplyValue)
                .forEach(this::sendAsdu);
        if (!driver.hasBehavior(OutstationBehavior.NO_POLL_TERMINATION)) {
            sendReply(request, Cause.ACTIVATION_TERMINATION, false);
        }
        recordPollReply(arrivalTimeNs);
    }

    private void sendAsdu(byte[] asdu) {
        if (driver.hasBehavior(OutstationBehavior.REPEATED_REPLIES)
                && link.isWindowOpen()
                && AsduCodec.readCause(asdu) != Cause.SPONTANEOUS) {
            sentResponses.put(sentAsduCount, asdu);
        }
        sentAsduCount++;
        closeOnInvalidInput(() -> link.sendAsdu(asdu, getTimeNs()));
    }

    @Override
    protected void checkTimers() {
        link.checkTimers(getTimeNs());
    }
}
