package io.interlock.simulator.station;

import com.google.protobuf.InvalidProtocolBufferException;
import io.interlock.core.InvalidInputException;
import io.interlock.protocol.station.CommandUpdate;
import io.interlock.protocol.station.GatewayMessage;
import io.interlock.protocol.station.Point;
import io.interlock.protocol.station.PointUpdates;
import io.interlock.protocol.station.ProbeEcho;
import io.interlock.protocol.station.Snapshot;
import io.interlock.protocol.station.StationMessage;
import io.interlock.protocol.station.StationProtocol;
import io.interlock.protocol.station.Subscribe;
import io.interlock.simulator.link.GridToHost;
import io.interlock.simulator.recording.FieldEvent;
import io.interlock.transport.Cancellable;
import io.interlock.transport.Connection;
import io.interlock.transport.ConnectionHandler;
import io.interlock.transport.Framing;
import io.interlock.transport.Identity;
import io.interlock.transport.Network;
import io.interlock.transport.Reconnector;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The station side of {@code station_link.proto}: one numbered stream of events, sent to each gateway. */
public final class ProtobufStationDriver implements ProtocolDriver {
    private static final Logger LOGGER = LoggerFactory.getLogger(ProtobufStationDriver.class);
    private static final Framing FRAMING = Framing.ofLengthPrefix(StationProtocol.MAX_FRAME_BYTES);
    private static final long RETRY_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final int MAX_UPDATES_PER_FRAME = 10_000;
    private static final long LINK_CHECK_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);

    /** The probe timeout is counted in checks and not in time, so that a pause of this process closes no link. */
    private static final int PROBE_TIMEOUT_CHECKS = 5;

    private final Station station;
    private final CommandProcessor commands;
    private final List<GatewayLink> links = new ArrayList<>();
    private final List<Cancellable> tasks = new ArrayList<>();
    private final PointUpdates.Builder queuedUpdates = PointUpdates.newBuilder();
    private long lastSequence;

    /** Dials {@code gateways} on {@code network}, which has the identity of {@code station}. */
    public ProtobufStationDriver(Station station, Network network, List<GatewayAddress> gateways) {
        this.station = station;
        commands = new CommandProcessor(station, this::emitCommandUpdate);
        for (GatewayAddress gateway : gateways) {
            GatewayLink link = new GatewayLink(gateway.id());
            links.add(link);
            Identity peer = new Identity(Identity.Role.GATEWAY, gateway.id());
            tasks.add(Reconnector.start(
                    network, station.getLoop(), gateway.address(), peer, FRAMING, RETRY_DELAY_NS, link));
        }
        tasks.add(station.getLoop()
                .schedulePeriodically(LINK_CHECK_INTERVAL_NS, () -> links.forEach(GatewayLink::checkProbeTimeout)));
    }

    @Override
    public void queueUpdate(int pointIndex, int value) {
        if (pointIndex >= station.getEventPointCount()) {
            // Each echo has the current power.
            return;
        }
        if (queuedUpdates.getValuesCount() == MAX_UPDATES_PER_FRAME) {
            flushUpdates();
        }
        queuedUpdates.addPointIndices(pointIndex).addValues(value);
    }

    @Override
    public boolean flushUpdates() {
        if (queuedUpdates.getValuesCount() == 0) {
            return false;
        }
        PointUpdates updates = queuedUpdates.setFirstSequence(lastSequence + 1).build();
        queuedUpdates.clear();
        lastSequence += updates.getValuesCount();
        return broadcastEvents(StationMessage.newBuilder().setUpdates(updates));
    }

    @Override
    public void onOperationEnded(String permitId, boolean hasMoved, String detail) {
        commands.onOperationEnded(permitId, hasMoved, detail);
    }

    @Override
    public void dropLinks(@Nullable String gatewayId) {
        for (GatewayLink link : links) {
            if (gatewayId == null || gatewayId.equals(link.gatewayId)) {
                link.onClose("the station dropped the link");
            }
        }
    }

    @Override
    public void close() {
        tasks.forEach(Cancellable::cancel);
        dropLinks(null);
    }

    private CommandUpdate emitCommandUpdate(CommandUpdate.Builder builder) {
        CommandUpdate update = builder.setSequence(++lastSequence).build();
        broadcastEvents(StationMessage.newBuilder().setCommandUpdate(update));
        return update;
    }

    private boolean broadcastEvents(StationMessage.Builder message) {
        byte[] payload = message.build().toByteArray();
        boolean isSent = false;
        for (GatewayLink link : links) {
            if (link.connection != null && link.isSubscribed) {
                link.connection.send(payload);
                isSent = true;
            }
        }
        return isSent;
    }

    private Snapshot takeSnapshot(Subscribe subscribe) {
        if (subscribe.getProtocolVersion() != StationProtocol.VERSION) {
            throw new InvalidInputException("protocol_version " + subscribe.getProtocolVersion() + " is not supported");
        }
        Snapshot.Builder snapshot = Snapshot.newBuilder()
                .setEpoch(station.getEpoch())
                .setSequence(lastSequence)
                .setIncarnation(commands.advanceIncarnation(subscribe.getIncarnation()))
                .addAllCommands(commands.getSnapshotUpdates());
        List<GridToHost.Point> points = station.getPoints();
        points.stream().filter(GridToHost.Point::isPower).forEach(point -> snapshot.addPowerPoints(point.id()));
        for (int index = 0; index < station.getEventPointCount(); index++) {
            snapshot.addPoints(Point.newBuilder()
                    .setId(points.get(index).id())
                    .setIsSensor(points.get(index).isSensor())
                    .setValue(station.getValue(index)));
        }
        return snapshot.build();
    }

    private final class GatewayLink implements ConnectionHandler {
        private final String gatewayId;
        private @Nullable ImpairedConnection connection;
        private boolean isSubscribed;
        /** Zero until the first probe of a connection. */
        private int remainingCheckCount;

        GatewayLink(String gatewayId) {
            this.gatewayId = gatewayId;
        }

        @Override
        public void onOpen(Connection openedConnection) {
            connection = new ImpairedConnection(station, openedConnection);
        }

        @Override
        public void onFrame(byte[] payload) {
            ImpairedConnection output = Objects.requireNonNull(connection);
            GatewayMessage message = parseMessage(payload);
            switch (message.getBodyCase()) {
                case SUBSCRIBE -> {
                    Snapshot snapshot = takeSnapshot(message.getSubscribe());
                    output.send(StationMessage.newBuilder()
                            .setSnapshot(snapshot)
                            .build()
                            .toByteArray());
                    isSubscribed = true;
                }
                case PROBE -> {
                    remainingCheckCount = PROBE_TIMEOUT_CHECKS;
                    if (isSubscribed) {
                        echoProbe(output, message.getProbe().getId());
                    }
                }
                case COMMAND -> commands.onCommand(gatewayId, message.getCommand());
                case ERROR ->
                    LOGGER.warn(
                            "Gateway {} to station {}: {}",
                            gatewayId,
                            station.getId(),
                            message.getError().getMessage());
                case BODY_NOT_SET -> throw new InvalidInputException("GatewayMessage has no known body");
            }
        }

        @Override
        public void onClose(String reason) {
            if (connection != null) {
                connection.close(reason);
            }
            connection = null;
            isSubscribed = false;
            remainingCheckCount = 0;
        }

        /** Replaces a silent connection, which TCP's retransmission backoff would stall long after a partition. */
        void checkProbeTimeout() {
            if (remainingCheckCount > 0 && --remainingCheckCount == 0) {
                onClose("no probe arrived within the timeout");
            }
        }

        private void echoProbe(ImpairedConnection output, long probeId) {
            long arrivalTimeNs = station.getLoop().getMonotonicTimeNs();
            ProbeEcho.Builder echo = ProbeEcho.newBuilder().setProbeId(probeId).setStationClockMs(station.getClockMs());
            Runnable recordEcho = () -> station.recordEvent(new FieldEvent.EchoSent(
                    station.getId(),
                    gatewayId,
                    probeId,
                    echo.getSequence(),
                    station.getLoop().getMonotonicTimeNs() - arrivalTimeNs));
            station.runWhenCurrent(() -> {
                echo.setSequence(lastSequence);
                for (int index = station.getEventPointCount();
                        index < station.getPoints().size();
                        index++) {
                    echo.addPowerKw(station.measurePowerKw(index));
                }
                output.send(StationMessage.newBuilder().setEcho(echo).build().toByteArray(), recordEcho);
            });
        }

        private static GatewayMessage parseMessage(byte[] payload) {
            try {
                return GatewayMessage.parseFrom(payload);
            } catch (InvalidProtocolBufferException error) {
                throw new InvalidInputException("the frame is not a GatewayMessage: " + error.getMessage(), error);
            }
        }
    }
}
