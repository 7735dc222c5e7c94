package io.interlock.simulator.iec104;

import static io.interlock.protocol.station.SwitchState.SWITCH_STATE_INTERMEDIATE_VALUE;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.interlock.iec104.asdu.Cause;
import io.interlock.iec104.asdu.TimeTag;
import io.interlock.iec104.link.LinkLayer;
import io.interlock.iec104.pointlist.PointList.StationAddresses;
import io.interlock.simulator.station.ProtocolDriver;
import io.interlock.simulator.station.Station;
import io.interlock.transport.Cancellable;
import io.interlock.transport.Network;
import java.time.InstantSource;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A controlled IEC 60870-5-104 station whose time tags are in UTC, with any set of {@link OutstationBehavior}s. */
public final class Iec104StationDriver implements ProtocolDriver {
    private static final long MAX_HIDDEN_TRAVEL_NS = SECONDS.toNanos(15);

    private final Station station;
    private final InstantSource wallClock;
    private final Set<OutstationBehavior> behaviors;
    private final ProcessImage image;
    private final CommandResponder commands;
    private final SerialLine inboundLine;
    private final SerialLine outboundLine;
    private final AsduPacker queuedEvents = new AsduPacker();
    private final EventQueue stationEvents = new EventQueue();
    private final ReplyCache stationCache;
    private final List<MasterConnection> connections = new ArrayList<>();
    private final Map<Integer, Cancellable> hiddenTravelTimers = new HashMap<>();
    private final List<byte[]> unacknowledgedResponses = new ArrayList<>();
    private final Cancellable listener;
    private boolean isClosed;
    private long queuedEventCount;

    public Iec104StationDriver(
            Station station,
            Network network,
            String listenAddress,
            StationAddresses addresses,
            Set<OutstationBehavior> behaviors,
            InstantSource wallClock) {
        this.station = station;
        this.wallClock = wallClock;
        this.behaviors = behaviors;
        stationCache = createCache();
        image = new ProcessImage(station, addresses, behaviors);
        commands = new CommandResponder(station, addresses, behaviors, wallClock);
        inboundLine = new SerialLine(station.getLoop(), station.getPoints().size());
        outboundLine = new SerialLine(station.getLoop(), station.getPoints().size());
        // The events from before a restart are lost.
        stationEvents.discardEvents();
        listener = network.listen(
                station.getLoop(),
                listenAddress,
                LinkLayer.FRAMING,
                () -> hasStationWideQueue()
                        ? new MasterConnection(station, this, image, commands, stationEvents, stationCache)
                        : new MasterConnection(station, this, image, commands, new EventQueue(), createCache()));
    }

    private ReplyCache createCache() {
        return new ReplyCache(
                MILLISECONDS.toNanos(OutstationBehavior.getCacheAgeMs(behaviors)),
                hasBehavior(OutstationBehavior.LAGGING_IMAGE));
    }

    @Override
    public void queueUpdate(int pointIndex, int value) {
        if (hasBehavior(OutstationBehavior.HIDDEN_TRAVEL)
                && !station.getPoints().get(pointIndex).isSensor()) {
            if (value == SWITCH_STATE_INTERMEDIATE_VALUE
                    && commands.isOperating(station.getPoints().get(pointIndex).id())) {
                hiddenTravelTimers.computeIfAbsent(
                        pointIndex,
                        key -> station.getLoop().schedule(MAX_HIDDEN_TRAVEL_NS, () -> {
                            reportValue(pointIndex, value);
                            flushUpdates();
                        }));
                return;
            }
            Cancellable timer = hiddenTravelTimers.remove(pointIndex);
            if (timer != null) {
                timer.cancel();
            }
        }
        reportValue(pointIndex, value);
    }

    @Override
    public boolean flushUpdates() {
        sendEvents(Cause.SPONTANEOUS);
        return !connections.isEmpty();
    }

    private void sendEvents(int cause) {
        List<byte[]> events = queuedEvents.drainAsdus(cause);
        List<MasterConnection> activeConnections =
                connections.stream().filter(MasterConnection::isActive).toList();
        if (!hasStationWideQueue()) {
            activeConnections.forEach(connection -> events.forEach(connection::queueEvent));
        } else if (activeConnections.isEmpty()) {
            events.forEach(stationEvents::addEvent);
        } else {
            for (byte[] event : events) {
                activeConnections
                        .get((int) (queuedEventCount++ % activeConnections.size()))
                        .queueEvent(event);
                activeConnections.forEach(MasterConnection::sendQueuedEvents);
            }
        }
    }

    @Override
    public void onOperationEnded(String operationId, boolean hasMoved, String detail) {
        commands.endOperation(operationId, hasMoved);
    }

    @Override
    public void dropLinks(@Nullable String gatewayId) {
        for (MasterConnection connection : List.copyOf(connections)) {
            if (gatewayId == null || gatewayId.equals(connection.getGatewayId())) {
                connection.onClose("the station dropped the link");
            }
        }
    }

    @Override
    public void close() {
        isClosed = true;
        listener.cancel();
        dropLinks(null);
    }

    boolean hasStationWideQueue() {
        return OutstationBehavior.hasStationWideQueue(behaviors);
    }

    boolean hasBehavior(OutstationBehavior behavior) {
        return behaviors.contains(behavior);
    }

    /** Runs {@code delivery} once {@code frame} has crossed the station's line. */
    void transmitFrame(boolean isOutbound, byte[] frame, Runnable delivery) {
        if (hasBehavior(OutstationBehavior.SLOW_LINK)) {
            (isOutbound ? outboundLine : inboundLine).transmitFrame(frame, delivery);
        } else {
            delivery.run();
        }
    }

    void activateConnection(MasterConnection started) {
        if (OutstationBehavior.evictsConnections(behaviors)) {
            connections.stream().filter(other -> !other.equals(started)).forEach(MasterConnection::deactivate);
        }
    }

    /** Returns the mutable list of the responses that the next started connection repeats. */
    List<byte[]> getUnacknowledgedResponses() {
        return unacknowledgedResponses;
    }

    /** Returns false if the station stopped during the handshake of {@code connection}. */
    boolean addConnection(MasterConnection connection) {
        return !isClosed && connections.add(connection);
    }

    void removeConnection(MasterConnection connection) {
        connections.remove(connection);
    }

    long createTimeTag() {
        return TimeTag.encodeInstant(wallClock.instant(), ZoneOffset.UTC);
    }

    private void reportValue(int pointIndex, int value) {
        int previousValue = image.getValue(pointIndex);
        boolean isNoise = value == previousValue || value != station.getValue(pointIndex);
        if (isNoise && hasBehavior(OutstationBehavior.SLOW_LINK)) {
            return;
        }
        if (!isNoise && hasStationWideQueue()) {
            stationCache.cacheValue(pointIndex, previousValue, station.getLoop().getMonotonicTimeNs());
        } else if (!isNoise && OutstationBehavior.getCacheAgeMs(behaviors) > 0) {
            connections.forEach(connection -> connection.cacheValue(pointIndex, previousValue));
        }
        image.setValue(pointIndex, value);
        boolean isCommanded = hasBehavior(OutstationBehavior.RETURN_INFORMATION)
                && !isNoise
                && commands.isOperating(station.getPoints().get(pointIndex).id());
        if (isCommanded) {
            sendEvents(Cause.SPONTANEOUS);
        }
        image.addEvent(queuedEvents, pointIndex, createTimeTag());
        if (isCommanded) {
            sendEvents(Cause.REMOTE_COMMAND);
        }
    }
}
