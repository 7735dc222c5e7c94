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
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The station's end of one connection. It has the two hazards of widely used implementations: replies overtake the
 * queued events, and a full event queue overwrites its oldest entry. Only an overflow point tells the gateway of that.
 */
final class GatewayConnection implements ConnectionHandler {
    private static final int MAX_QUEUED_EVENT_ASDUS = 100;

    private final Station station;
    private final Iec104StationDriver driver;
    private final CommandResponder commands;
    private final LinkLayer link;
    private final Deque<byte[]> eventQueue = new ArrayDeque<>();
    private @Nullable ImpairedConnection connection;
    private Cancellable timer = () -> {};
    private String gatewayId = "";
    private long interrogationCount;
    private boolean isOverflowSignaled;

    GatewayConnection(Station station, Iec104StationDriver driver, CommandResponder commands) {
        this.station = station;
        this.driver = driver;
        this.commands = commands;
        link = new LinkLayer(LinkLayer.Role.CONTROLLED, LinkParameters.DEFAULT, this::sendFrame, getTimeNs());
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
        byte[] asduBytes = link.receiveFrame(payload, getTimeNs());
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
        driver.removeConnection(this);
    }

    String getGatewayId() {
        return gatewayId;
    }

    void queueEvents(List<byte[]> events) {
        for (byte[] event : events) {
            if (eventQueue.size() == MAX_QUEUED_EVENT_ASDUS) {
                eventQueue.removeFirst();
                signalOverflow();
            }
            eventQueue.add(event);
            sendQueuedEvents();
        }
    }

    /** One signal covers all losses up to the next interrogation reply, before which the gateway trusts no reading. */
    private void signalOverflow() {
        if (!isOverflowSignaled) {
            isOverflowSignaled = true;
            driver.createOverflowEvents().forEach(this::sendAsdu);
        }
    }

    void sendReply(Asdu request, int cause, boolean isNegative) {
        sendAsdu(AsduCodec.encodeAsdu(request.createReply(cause, isNegative)));
    }

    private void answerRequest(Asdu request) {
        if (request.commonAddress() != driver.getCommonAddress()) {
            sendReply(request, Cause.UNKNOWN_COMMON_ADDRESS, true);
            return;
        }
        switch (request.type()) {
            case C_IC_NA_1 -> answerInterrogation(request);
            case C_SC_TA_1, C_DC_TA_1 -> commands.answerCommand(this, request);
            default -> sendReply(request, Cause.UNKNOWN_TYPE, true);
        }
    }

    private void answerInterrogation(Asdu request) {
        if (request.cause() != Cause.ACTIVATION || request.objects().getFirst().value() != Asdu.GENERAL_INTERROGATION) {
            sendReply(request, Cause.ACTIVATION_CONFIRMATION, true);
            return;
        }
        long arrivalTimeNs = getTimeNs();
        station.runWhenCurrent(() -> {
            sendReply(request, Cause.ACTIVATION_CONFIRMATION, false);
            isOverflowSignaled = false;
            driver.createInterrogationReply().forEach(this::sendAsdu);
            sendReply(request, Cause.ACTIVATION_TERMINATION, false);
            if (connection != null) {
                // Recorded when the reply is queued, which can precede its transmission.
                station.recordEvent(new FieldEvent.EchoSent(
                        station.getId(), gatewayId, ++interrogationCount, 0, getTimeNs() - arrivalTimeNs));
            }
        });
    }

    private void sendQueuedEvents() {
        while (link.isWindowOpen() && !eventQueue.isEmpty()) {
            sendAsdu(eventQueue.removeFirst());
        }
    }

    private void sendAsdu(byte[] asdu) {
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
        if (connection != null) {
            connection.send(frame);
        }
    }

    private long getTimeNs() {
        return station.getLoop().getMonotonicTimeNs();
    }
}
