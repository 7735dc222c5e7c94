package io.interlock.simulator.iec104;

import io.interlock.iec104.asdu.AsduType;
import io.interlock.iec104.asdu.Cause;
import io.interlock.iec104.asdu.InformationObject;
import io.interlock.iec104.asdu.TimeTag;
import io.interlock.iec104.link.LinkLayer;
import io.interlock.iec104.pointlist.PointList.PointAddress;
import io.interlock.iec104.pointlist.PointList.StationAddresses;
import io.interlock.iec104.pointlist.PointType;
import io.interlock.simulator.station.Station;
import io.interlock.simulator.station.StationDriver;
import io.interlock.transport.Cancellable;
import io.interlock.transport.Network;
import java.time.InstantSource;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A controlled IEC 60870-5-104 station whose time tags are in UTC. It reports only the points of its point list. */
public final class Iec104StationDriver implements StationDriver {
    private final Station station;
    private final int commonAddress;
    private final InstantSource wallClock;
    private final @Nullable PointAddress[] addressesByIndex;
    private final List<PointAddress> overflowPoints;
    private final CommandResponder commands;
    private final AsduPacker queuedEvents = new AsduPacker();
    private final List<GatewayConnection> connections = new ArrayList<>();
    private final Cancellable listener;
    private boolean isClosed;

    public Iec104StationDriver(
            Station station,
            Network network,
            String listenAddress,
            StationAddresses addresses,
            InstantSource wallClock) {
        this.station = station;
        this.commonAddress = addresses.points().getFirst().commonAddress();
        this.wallClock = wallClock;
        Map<String, PointAddress> addressesById = addresses.points().stream()
                .filter(point -> point.type() != PointType.OVERFLOW)
                .collect(Collectors.toMap(PointAddress::point, Function.identity()));
        addressesByIndex = station.getPoints().stream()
                .map(point -> addressesById.get(point.id()))
                .toArray(PointAddress[]::new);
        overflowPoints = addresses.points().stream()
                .filter(point -> point.type() == PointType.OVERFLOW)
                .toList();
        commands = new CommandResponder(station, addresses, wallClock);
        listener = network.listen(
                station.getLoop(),
                listenAddress,
                LinkLayer.FRAMING,
                () -> new GatewayConnection(station, this, commands));
    }

    @Override
    public void queueUpdate(int pointIndex, int value) {
        PointAddress point = addressesByIndex[pointIndex];
        if (point != null) {
            long timeTag = TimeTag.encodeInstant(wallClock.instant(), ZoneOffset.UTC);
            queuedEvents.addObject(point.type().getTaggedType(), ValueEncoder.encodeValue(point, value, timeTag));
        }
    }

    @Override
    public boolean flushUpdates() {
        List<byte[]> events = queuedEvents.drainAsdus(Cause.SPONTANEOUS, commonAddress);
        connections.forEach(connection -> connection.queueEvents(events));
        return !connections.isEmpty();
    }

    @Override
    public void onOperationEnded(String operationId, boolean hasMoved, String detail) {
        commands.terminateOperation(operationId, hasMoved);
    }

    @Override
    public void dropLinks(@Nullable String gatewayId) {
        for (GatewayConnection connection : List.copyOf(connections)) {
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

    int getCommonAddress() {
        return commonAddress;
    }

    /** Returns false if the station stopped during the handshake of {@code connection}. */
    boolean addConnection(GatewayConnection connection) {
        return !isClosed && connections.add(connection);
    }

    void removeConnection(GatewayConnection connection) {
        connections.remove(connection);
        commands.cancelSelection(connection);
    }

    List<byte[]> createOverflowEvents() {
        AsduPacker events = new AsduPacker();
        long timeTag = TimeTag.encodeInstant(wallClock.instant(), ZoneOffset.UTC);
        overflowPoints.forEach(
                point -> events.addObject(AsduType.M_SP_TB_1, new InformationObject(point.address(), 1, 0, timeTag)));
        return events.drainAsdus(Cause.SPONTANEOUS, commonAddress);
    }

    List<byte[]> createInterrogationReply() {
        AsduPacker reply = new AsduPacker();
        for (int index = 0; index < addressesByIndex.length; index++) {
            PointAddress point = addressesByIndex[index];
            if (point != null) {
                reply.addObject(
                        point.type().getUntaggedType(), ValueEncoder.encodeValue(point, station.getValue(index), 0));
            }
        }
        return reply.drainAsdus(Cause.INTERROGATED, commonAddress);
    }
}
