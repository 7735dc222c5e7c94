package io.interlock.simulator.rtu;

import static io.interlock.protocol.station.SwitchState.SWITCH_STATE_INTERMEDIATE_VALUE;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.interlock.simulator.recording.FieldEvent;
import io.interlock.simulator.station.ProtocolDriver;
import io.interlock.simulator.station.Station;
import io.interlock.transport.Cancellable;
import io.interlock.transport.ConnectionHandler;
import io.interlock.transport.Framing;
import io.interlock.transport.Network;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** An RTU that listens for its masters, without its protocol. {@code E} is an entry of its event queues. */
public abstract class SimulatedRtu<E> implements ProtocolDriver {
    private static final long MAX_HIDDEN_TRAVEL_NS = SECONDS.toNanos(15);

    private final Station station;
    private final Set<OutstationBehavior> behaviors;
    private final String protocolName;
    private final int queueCapacity;
    private final int[] reportedValues;
    private final SerialLine inboundLine;
    private final SerialLine outboundLine;
    private final EventQueue<E> stationEvents;
    private final ReplyCache stationCache;
    private final List<RtuConnection<E>> connections = new ArrayList<>();
    private final Map<Integer, Cancellable> hiddenTravelTimers = new HashMap<>();
    private final Map<String, String> operatingDevicesById = new HashMap<>();
    private Cancellable listener = () -> {};
    private boolean isClosed;
    private long queuedEventCount;
    private long operationCount;

    protected SimulatedRtu(Station station, Set<OutstationBehavior> behaviors, String protocolName, int queueCapacity) {
        this.station = station;
        this.behaviors = behaviors;
        this.protocolName = protocolName;
        this.queueCapacity = queueCapacity;
        reportedValues = IntStream.range(0, station.getPoints().size())
                .map(station::getValue)
                .toArray();
        inboundLine = new SerialLine(station.getLoop(), reportedValues.length);
        outboundLine = new SerialLine(station.getLoop(), reportedValues.length);
        stationCache = createCache(behaviors);
        stationEvents = new EventQueue<>(queueCapacity);
        // The events from before a restart are lost.
        stationEvents.discardEvents();
    }

    /** Creates the event for the new {@link #getReportedValue} of a point. {@code isCommanded} marks a movement that a command caused. */
    protected abstract void addEvent(int pointIndex, boolean isCommanded);

    /** Passes the added events to {@link #distributeEvents}. */
    protected abstract void flushEvents();

    protected final void startListening(
            Network network, String address, Framing framing, Supplier<ConnectionHandler> handlerFactory) {
        listener = network.listen(station.getLoop(), address, framing, handlerFactory);
    }

    @Override
    public final void queueUpdate(int pointIndex, int value) {
        if (hasBehavior(OutstationBehavior.HIDDEN_TRAVEL)
                && !station.getPoints().get(pointIndex).isSensor()) {
            if (value == SWITCH_STATE_INTERMEDIATE_VALUE && isOperating(pointIndex)) {
                hiddenTravelTimers.computeIfAbsent(
                        pointIndex,
                        key -> station.getLoop().schedule(MAX_HIDDEN_TRAVEL_NS, () -> {
                            reportValue(pointIndex, value);
                            flushEvents();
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
    public final boolean flushUpdates() {
        flushEvents();
        return !connections.isEmpty();
    }

    @Override
    public void onOperationEnded(String operationId, boolean hasMoved, String detail) {
        operatingDevicesById.remove(operationId);
    }

    @Override
    public final void dropLinks(@Nullable String gatewayId) {
        for (RtuConnection<E> connection : List.copyOf(connections)) {
            if (gatewayId == null || gatewayId.equals(connection.getGatewayId())) {
                connection.onClose("the station dropped the link");
            }
        }
    }

    @Override
    public final void close() {
        isClosed = true;
        listener.cancel();
        dropLinks(null);
    }

    public final Station getStation() {
        return station;
    }

    public final boolean hasBehavior(OutstationBehavior behavior) {
        return behaviors.contains(behavior);
    }

    /** Returns the value of the point's latest event. */
    public final int getReportedValue(int pointIndex) {
        return reportedValues[pointIndex];
    }

    /** Records a command, and returns the id with which {@link #startOperation} executes it. */
    public final String recordCommand(RtuConnection<E> connection, String device, boolean isClose, boolean isAccepted) {
        String operationId = protocolName + "-" + Long.toHexString(station.getEpoch()) + "-" + ++operationCount;
        station.recordEvent(new FieldEvent.CommandReceived(
                station.getId(),
                connection.getGatewayId(),
                operationId,
                device,
                isClose,
                isAccepted ? "ACCEPTED" : "NOT_EXECUTED"));
        return operationId;
    }

    public final void recordOverflowSignal() {
        station.recordEvent(new FieldEvent.OverflowSignaled(station.getId()));
    }

    public final void startOperation(String operationId, String device, boolean isClose, boolean synchronize) {
        operatingDevicesById.put(operationId, device);
        station.operateDevice(operationId, device, isClose, synchronize);
    }

    protected final void distributeEvents(List<E> events) {
        List<RtuConnection<E>> activeConnections =
                connections.stream().filter(RtuConnection::isActive).toList();
        if (!hasStationWideQueue()) {
            activeConnections.forEach(connection -> events.forEach(connection::queueEvent));
        } else if (activeConnections.isEmpty()) {
            events.forEach(stationEvents::addEvent);
        } else {
            for (E event : events) {
                activeConnections
                        .get((int) (queuedEventCount++ % activeConnections.size()))
                        .queueEvent(event);
                activeConnections.forEach(RtuConnection::sendQueuedEvents);
            }
        }
    }

    boolean hasStationWideQueue() {
        return OutstationBehavior.hasStationWideQueue(behaviors);
    }

    EventQueue<E> assignEventQueue() {
        return hasStationWideQueue() ? stationEvents : new EventQueue<>(queueCapacity);
    }

    ReplyCache assignCache() {
        return hasStationWideQueue() ? stationCache : createCache(behaviors);
    }

    /** Runs {@code delivery} once {@code frame} has crossed the station's line. */
    void transmitFrame(boolean isOutbound, byte[] frame, Runnable delivery) {
        if (hasBehavior(OutstationBehavior.SLOW_LINK)) {
            (isOutbound ? outboundLine : inboundLine).transmitFrame(frame, delivery);
        } else {
            delivery.run();
        }
    }

    void evictOtherConnections(RtuConnection<E> started) {
        if (OutstationBehavior.evictsConnections(behaviors)) {
            connections.stream()
                    .filter(other -> !other.equals(started))
                    .toList()
                    .forEach(RtuConnection::evict);
        }
    }

    /** Returns false if the station stopped during the handshake of {@code connection}, or refuses a second one. */
    boolean addConnection(RtuConnection<E> connection) {
        if (hasBehavior(OutstationBehavior.REFUSED_SECOND_SOCKET) && !connections.isEmpty()) {
            return false;
        }
        if (hasBehavior(OutstationBehavior.SINGLE_SOCKET)) {
            dropLinks(null);
        }
        return !isClosed && connections.add(connection);
    }

    void removeConnection(RtuConnection<E> connection) {
        connections.remove(connection);
    }

    private static ReplyCache createCache(Set<OutstationBehavior> behaviors) {
        return new ReplyCache(
                MILLISECONDS.toNanos(OutstationBehavior.getCacheAgeMs(behaviors)),
                behaviors.contains(OutstationBehavior.LAGGING_IMAGE));
    }

    private boolean isOperating(int pointIndex) {
        return operatingDevicesById.containsValue(
                station.getPoints().get(pointIndex).id());
    }

    private void reportValue(int pointIndex, int value) {
        int previousValue = reportedValues[pointIndex];
        boolean isNoise = value == previousValue || value != station.getValue(pointIndex);
        if (isNoise && hasBehavior(OutstationBehavior.SLOW_LINK)) {
            return;
        }
        if (!isNoise && hasStationWideQueue()) {
            stationCache.cacheValue(pointIndex, previousValue, station.getLoop().getMonotonicTimeNs());
        } else if (!isNoise && OutstationBehavior.getCacheAgeMs(behaviors) > 0) {
            connections.forEach(connection -> connection.cacheValue(pointIndex, previousValue));
        }
        reportedValues[pointIndex] = value;
        addEvent(pointIndex, !isNoise && isOperating(pointIndex));
    }
}
