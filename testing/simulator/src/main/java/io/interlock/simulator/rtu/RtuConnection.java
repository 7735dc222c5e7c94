package io.interlock.simulator.rtu;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.interlock.core.InvalidInputException;
import io.interlock.simulator.recording.FieldEvent;
import io.interlock.simulator.station.ImpairedConnection;
import io.interlock.simulator.station.Station;
import io.interlock.transport.Cancellable;
import io.interlock.transport.Connection;
import io.interlock.transport.ConnectionHandler;
import io.interlock.transport.Identity;
import org.jspecify.annotations.Nullable;

/** The end of one connection at a {@link SimulatedRtu}, without its protocol. It gets events only while it is <i>active</i>. */
public abstract class RtuConnection<E> implements ConnectionHandler {
    private static final long TIMER_PERIOD_NS = MILLISECONDS.toNanos(500);

    private final SimulatedRtu<E> rtu;
    private final Station station;
    private final EventQueue<E> events;
    private final ReplyCache cache;
    private @Nullable ImpairedConnection connection;
    private Cancellable timer = () -> {};
    private String gatewayId = "";
    private long pollCount;
    private boolean isActive;

    protected RtuConnection(SimulatedRtu<E> rtu) {
        this.rtu = rtu;
        station = rtu.getStation();
        events = rtu.assignEventQueue();
        cache = rtu.assignCache();
    }

    /** An {@link InvalidInputException} closes the connection. */
    protected abstract void receiveFrame(byte[] payload);

    /** An {@link InvalidInputException} closes the connection. */
    protected abstract void checkTimers();

    /** Sends what the protocol allows without a request. */
    protected abstract void sendQueuedEvents();

    /** Ends what is outstanding. It is also called if the connection is not active. */
    protected abstract void onDeactivation();

    @Override
    public final void onOpen(Connection openedConnection) {
        connection = new ImpairedConnection(station, openedConnection);
        Identity peer = openedConnection.getPeer();
        if (peer != null && peer.role() != Identity.Role.GATEWAY) {
            onClose("the certificate names " + peer + ", expected a gateway");
        } else if (rtu.addConnection(this)) {
            gatewayId = peer == null ? "" : peer.id();
            timer = station.getLoop()
                    .schedulePeriodically(TIMER_PERIOD_NS, () -> closeOnInvalidInput(this::checkTimers));
        } else {
            onClose("the station has stopped, or refuses a second connection");
        }
    }

    @Override
    public final void onFrame(byte[] payload) {
        rtu.transmitFrame(false, payload, () -> {
            if (connection != null) {
                closeOnInvalidInput(() -> receiveFrame(payload));
            }
        });
    }

    @Override
    public final void onClose(String reason) {
        if (connection != null) {
            connection.close(reason);
        }
        connection = null;
        timer.cancel();
        deactivate();
        rtu.removeConnection(this);
    }

    public final String getGatewayId() {
        return gatewayId;
    }

    public final boolean isActive() {
        return isActive;
    }

    public final EventQueue<E> getEvents() {
        return events;
    }

    /** Returns the value of a point in the reply to a poll. */
    public final int getReplyValue(int pointIndex) {
        return cache.getValue(pointIndex, rtu.getReportedValue(pointIndex), getTimeNs());
    }

    /** A stale value that no event has contradicted is undetectable, so a reply that overtakes events must be current. */
    public final void clearCache() {
        cache.clearValues();
    }

    /** Call it when the reply is queued, which can precede its transmission. */
    public final void recordPollReply(long requestArrivalNs) {
        if (connection != null) {
            station.recordEvent(new FieldEvent.EchoSent(
                    station.getId(), gatewayId, ++pollCount, 0, getTimeNs() - requestArrivalNs));
        }
    }

    public final long getTimeNs() {
        return station.getLoop().getMonotonicTimeNs();
    }

    protected final void activate() {
        rtu.evictOtherConnections(this);
        isActive = true;
        if (!rtu.hasStationWideQueue()) {
            // No events were kept for this connection while it was inactive.
            events.discardEvents();
        }
    }

    /** Stops data transfer without telling the peer. */
    protected final void deactivate() {
        onDeactivation();
        isActive = false;
    }

    /** Another connection has become active. */
    protected void evict() {
        deactivate();
    }

    protected final void sendFrame(byte[] frame) {
        ImpairedConnection target = connection;
        if (target != null) {
            rtu.transmitFrame(true, frame, () -> target.send(frame));
        }
    }

    protected final void closeOnInvalidInput(Runnable action) {
        try {
            action.run();
        } catch (InvalidInputException exception) {
            onClose(String.valueOf(exception.getMessage()));
        }
    }

    void queueEvent(E event) {
        events.addEvent(event);
        sendQueuedEvents();
    }

    void cacheValue(int pointIndex, int value) {
        cache.cacheValue(pointIndex, value, getTimeNs());
    }
}
