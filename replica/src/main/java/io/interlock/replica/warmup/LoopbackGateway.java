package io.interlock.replica.warmup;

import io.interlock.core.model.Action;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.model.Position;
import io.interlock.core.telemetry.CommandStatus;
import io.interlock.core.telemetry.FieldCommand;
import io.interlock.core.telemetry.PointValue;
import io.interlock.core.telemetry.StationReport;
import io.interlock.core.telemetry.StationReport.CommandReport;
import io.interlock.core.telemetry.StationReport.PointChange;
import io.interlock.core.telemetry.StationReport.PointReading;
import io.interlock.core.telemetry.StationReport.Snapshot;
import io.interlock.core.telemetry.StationReport.Watermark;
import io.interlock.protocol.codec.BinaryCodec;
import io.interlock.protocol.gateway.GatewayToReplica;
import io.interlock.protocol.gateway.GatewayToReplica.LinkState;
import io.interlock.protocol.gateway.ReplicaToGateway;
import io.interlock.protocol.gateway.ReplicaToGateway.LeaderHeartbeat;
import io.interlock.transport.Cancellable;
import io.interlock.transport.Connection;
import io.interlock.transport.ConnectionHandler;
import io.interlock.transport.EventLoop;
import io.interlock.transport.Framing;
import io.interlock.transport.Identity;
import io.interlock.transport.Network;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** An in-memory network with one gateway, whose stations execute each command at once. */
final class LoopbackGateway implements Network, Connection {
    private final EventLoop loop;
    private final Map<String, Map<String, PointValue>> positionsByStation = new TreeMap<>();
    private final Map<String, Long> sequenceByStation = new HashMap<>();
    private @Nullable ConnectionHandler replica;
    private @Nullable LeaderHeartbeat heartbeat;
    private long batchCount;

    LoopbackGateway(EventLoop loop, ModelDefinition model) {
        this.loop = loop;
        for (ModelDefinition.Switch device : model.switches()) {
            setPosition(device.station(), device.id(), device.normalPosition() == Position.CLOSED);
        }
    }

    @Override
    public Cancellable listen(
            List<EventLoop> loops,
            String address,
            Framing framing,
            Function<EventLoop, ConnectionHandler> handlerFactory) {
        ConnectionHandler handler = handlerFactory.apply(loop);
        replica = handler;
        loop.execute(() -> handler.onOpen(this));
        return () -> {};
    }

    @Override
    public void connect(
            EventLoop dialerLoop, String address, Identity expectedPeer, Framing framing, ConnectionHandler handler) {
        dialerLoop.execute(() -> handler.onClose("a loopback gateway accepts no connection"));
    }

    @Override
    public Identity getPeer() {
        return new Identity(Identity.Role.GATEWAY, "loopback");
    }

    @Override
    public void send(byte[] payload) {
        switch (BinaryCodec.decode(payload, ReplicaToGateway.class)) {
            case LeaderHeartbeat newHeartbeat -> reportSnapshots(newHeartbeat);
            case ReplicaToGateway.DeliverCommand delivery -> executeCommand(delivery.command());
            default -> {}
        }
    }

    @Override
    public boolean isWritable() {
        return true;
    }

    @Override
    public void setReading(boolean isReading) {}

    @Override
    public void close(String reason) {}

    private void reportSnapshots(LeaderHeartbeat newHeartbeat) {
        heartbeat = newHeartbeat;
        positionsByStation.forEach((station, positions) -> {
            List<PointReading> readings = positions.entrySet().stream()
                    .map(entry -> new PointReading(entry.getKey(), entry.getValue()))
                    .toList();
            long sequence = sequenceByStation.getOrDefault(station, 0L);
            sendReport(new StationReport(
                    station,
                    1,
                    sequence,
                    sequence,
                    new Snapshot(readings, newHeartbeat.incarnation(), List.of()),
                    List.of(),
                    List.of(),
                    new Watermark(newHeartbeat.term(), newHeartbeat.logTimeMs(), 0)));
        });
    }

    private void executeCommand(FieldCommand command) {
        PointValue position = setPosition(command.station(), command.device(), command.action() == Action.CLOSE);
        long sequence = sequenceByStation.merge(command.station(), 2L, Long::sum);
        sendReport(new StationReport(
                command.station(),
                1,
                sequence - 2,
                sequence,
                null,
                List.of(new PointChange(sequence, command.device(), position)),
                List.of(new CommandReport(sequence - 1, command.permitId(), CommandStatus.ACKNOWLEDGED, "")),
                null));
    }

    private PointValue setPosition(String station, String device, boolean isClosed) {
        PointValue position = isClosed ? PointValue.CLOSED : PointValue.OPEN;
        positionsByStation.computeIfAbsent(station, key -> new HashMap<>()).put(device, position);
        return position;
    }

    private void sendReport(StationReport report) {
        LeaderHeartbeat leader = Objects.requireNonNull(heartbeat);
        byte[] frame = BinaryCodec.encode(new GatewayToReplica.ReportBatch(
                leader.term(),
                leader.catalogId(),
                ++batchCount,
                List.of(report),
                false,
                List.of(new LinkState(report.station(), true, false))));
        loop.execute(() -> Objects.requireNonNull(replica).onFrame(frame));
    }
}
