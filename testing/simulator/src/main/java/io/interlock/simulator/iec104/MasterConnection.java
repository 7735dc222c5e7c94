package io.interlock.simulator.iec104;

import io.interlock.core.InvalidInputException;
import io.interlock.iec104.asdu.Asdu;
import io.interlock.iec104.asdu.AsduCodec;
import io.interlock.iec104.asdu.Cause;
import io.interlock.iec104.link.LinkLayer;
import io.interlock.iec104.link.LinkParameters;
import io.interlock.simulator.recording.FieldEvent;
import io.interlock.simulator.station.ImpairedConnection;
import io.interlock.simulator.station.Station;
import io.interlock.transport.Cancellable;
import io.interlock.transport.Connection;
import io.interlock.transport.ConnectionHandler;
import io.interlock.transport.Identity;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The station's end of one connection. It has the two hazards of widely used implementations: replies overtake the
 * queued events, and a full event queue overwrites its oldest entry. Only an overflow point tells the gateway of that.
 */
final class MasterConnection implements ConnectionHandler {
    private static final long REPLY_BATCH_PERIOD_NS = TimeUnit.MILLISECONDS.toNanos(800);
    private static final int BUSY_POLL_PERIOD = 3;

    private final Station station;
    private final Iec104StationDriver driver;
    private final ProcessImage image;
    private final CommandResponder commands;
    private final ReplyCache cache;
    private final LinkLayer link;
    private final EventQueue events;

    /** For {@link OutstationBehavior#REPEATED_REPLIES}, the unacknowledged responses by frame index. */
    private final NavigableMap<Long, byte[]> sentResponses = new TreeMap<>();

    private @Nullable ImpairedConnection connection;
    private Cancellable timer = () -> {};
    private String gatewayId = "";
    private long sentAsduCount;
    private long interrogationCount;
    private long pollRequestCount;
    private boolean isOverflowSignaled;
    private boolean isActive;

    MasterConnection(
            Station station,
            Iec104StationDriver driver,
            ProcessImage image,
            CommandResponder commands,
            EventQueue events,
            ReplyCache cache) {
        this.events = events;
        this.cache = cache;
        this.image = image;
        this.station = station;
        this.driver = driver;
        this.commands = commands;
        link = new LinkLayer(LinkLayer.Role.CONTROLLED, LinkParameters.DEFAULT, this::sendFrame, getTimeNs());
        if (driver.hasBehavior(OutstationBehavior.FIRST_FRAME_1)) {
            link.skipSendSequenceNumber();
        }
    }

    @Override
    public void onOpen(Connection openedConnection) {
        connection = new ImpairedConnection(station, openedConnection);
        Identity peer = openedConnection.getPeer();
        if (peer != null && peer.role() != Identity.Role.GATEWAY) {
            onClose("the certificate names " + peer + ", expected a gateway");
        } else if (driver.addConnection(this)) {
            gatewayId = peer == null ? "" : peer.id();
            timer = station.getLoop().schedulePeriodically(TimeUnit.MILLISECONDS.toNanos(500), this::checkTimers);
        } else {
            onClose("the station has stopped");
        }
    }

    @Override
    public void onFrame(byte[] payload) {
        driver.transmitFrame(false, payload, () -> closeOnLinkError(() -> receiveFrame(payload)));
    }

    private void receiveFrame(byte[] payload) {
        if (connection == null) {
            return;
        }
        boolean wasStarted = link.isStarted();
        byte[] asduBytes = link.receiveFrame(payload, getTimeNs());
        if (isActive) {
            events.acknowledgeFrames(this, link.getAcknowledgedCount());
            sentResponses.headMap(link.getAcknowledgedCount()).clear();
        }
        if (link.isStarted() != wasStarted) {
            changeTransferState();
        }
        if (asduBytes != null && !isActive) {
            throw new InvalidInputException("an I-frame arrived on an inactive connection");
        }
        Asdu request = asduBytes == null ? null : AsduCodec.decodeAsdu(asduBytes);
        if (request != null) {
            answerRequest(request);
        }
        sendQueuedEvents();
    }

    @Override
    public void onClose(String reason) {
        if (connection != null) {
            connection.close(reason);
        }
        connection = null;
        timer.cancel();
        deactivate();
        driver.removeConnection(this);
    }

    String getGatewayId() {
        return gatewayId;
    }

    /** Stops data transfer without telling the peer. */
    void deactivate() {
        if (isActive) {
            events.requeueUnacknowledgedEvents(this);
            driver.getUnacknowledgedResponses().addAll(sentResponses.values());
            sentResponses.clear();
        }
        isActive = false;
        commands.cancelSelection(this);
    }

    void cacheValue(int pointIndex, int value) {
        cache.cacheValue(pointIndex, value, getTimeNs());
    }

    private void changeTransferState() {
        deactivate();
        if (link.isStarted()) {
            driver.activateConnection(this);
            isActive = true;
            List<byte[]> repeatedResponses = List.copyOf(driver.getUnacknowledgedResponses());
            driver.getUnacknowledgedResponses().clear();
            repeatedResponses.forEach(this::sendAsdu);
            isOverflowSignaled = false;
            if (!driver.hasStationWideQueue()) {
                // No events were kept for this connection while it was stopped.
                events.discardEvents();
            }
            sendQueuedEvents();
            if (isOverflowSignaled) {
                cache.clearValues();
                events.resetLoss();
                isOverflowSignaled = false;
            }
        }
    }

    boolean isActive() {
        return isActive;
    }

    void queueEvent(byte[] asdu) {
        events.addEvent(asdu);
        sendQueuedEvents();
    }

    /** One overflow signal covers all losses up to the next interrogation reply, before which the gateway trusts no reading. */
    void sendQueuedEvents() {
        if (isActive
                && events.hasLostEvents()
                && !isOverflowSignaled
                && !driver.hasBehavior(OutstationBehavior.SILENT_OVERFLOW)) {
            isOverflowSignaled = true;
            image.createOverflowEvents(driver.createTimeTag()).forEach(this::sendAsdu);
        }
        while (isActive && link.isWindowOpen() && events.hasUnsentEvent()) {
            sendAsdu(events.takeEvent(this, sentAsduCount));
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
                request.commonAddress(), request.objects().getFirst().address());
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
        // A stale value that no event has contradicted is undetectable, so a reply that overtakes events is current.
        if (events.hasUnsentEvent() || events.hasLostEvents()) {
            cache.clearValues();
        }
        if (isActive) {
            events.resetLoss();
            isOverflowSignaled = false;
        }
        image.createInterrogationReply(
                        request.commonAddress(), request.objects().getFirst().value(), this::getReplyValue)
                .forEach(this::sendAsdu);
        if (!driver.hasBehavior(OutstationBehavior.NO_POLL_TERMINATION)) {
            sendReply(request, Cause.ACTIVATION_TERMINATION, false);
        }
        if (connection != null) {
            // Recorded when the reply is queued, which can precede its transmission.
            station.recordEvent(new FieldEvent.EchoSent(
                    station.getId(), gatewayId, ++interrogationCount, 0, getTimeNs() - arrivalTimeNs));
        }
    }

    private int getReplyValue(int pointIndex) {
        return cache.getValue(pointIndex, image.getValue(pointIndex), getTimeNs());
    }

    private void sendAsdu(byte[] asdu) {
        if (driver.hasBehavior(OutstationBehavior.REPEATED_REPLIES)
                && link.isWindowOpen()
                && AsduCodec.readCause(asdu) != Cause.SPONTANEOUS) {
            sentResponses.put(sentAsduCount, asdu);
        }
        sentAsduCount++;
        closeOnLinkError(() -> link.sendAsdu(asdu, getTimeNs()));
    }

    private void checkTimers() {
        closeOnLinkError(() -> link.checkTimers(getTimeNs()));
    }

    private void closeOnLinkError(Runnable action) {
        try {
            action.run();
        } catch (InvalidInputException exception) {
            onClose(String.valueOf(exception.getMessage()));
        }
    }

    private void sendFrame(byte[] frame) {
        ImpairedConnection target = connection;
        if (target != null) {
            driver.transmitFrame(true, frame, () -> target.send(frame));
        }
    }

    private long getTimeNs() {
        return station.getLoop().getMonotonicTimeNs();
    }
}
