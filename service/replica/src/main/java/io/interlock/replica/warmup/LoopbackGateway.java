package io.interlock.replica.warmup;

import io.interlock.core.api.telemetry.CommandStatus;
import io.interlock.core.api.telemetry.FieldCommand;
import io.interlock.core.api.telemetry.PointValue;
import io.interlock.core.api.telemetry.StationReport;
import io.interlock.core.api.telemetry.StationReport.CommandReport;
import io.interlock.core.api.telemetry.StationReport.PointChange;
import io.interlock.core.api.telemetry.StationReport.PointReading;
import io.interlock.core.api.telemetry.StationReport.Snapshot;
import io.interlock.core.api.telemetry.StationReport.Watermark;
import io.interlock.core.model.Action;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.model.Position;
import io.interlock.protocol.codec.BinaryCodec;
import io.interlock.protocol.gateway.GatewayToReplica;
import io.interlock.protocol.gateway.GatewayToReplica.LinkState;
import io.interlock.protocol.gateway.ReplicaToGateway;
import io.interlock.protocol.gateway.ReplicaToGateway.LeaderHeartbeat;
import io.interlock.transport.Connection;
import io.interlock.transport.ConnectionHandler;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A gateway whose stations execute each command at once. */
final class LoopbackGateway {
    private final Map<String, Map<String, PointValue>> positionsByStation = new TreeMap<>();
    private final Map<String, Long> sequenceByStation = new HashMap<>();
    private @Nullable Connection leaderConnection;
    private @Nullable LeaderHeartbeat heartbeat;
    private long batchCount;

    LoopbackGateway(ModelDefinition model) {
        for (ModelDefinition.Switch device : model.switches()) {
            setPosition(device.station(), device.id(), device.normalPosition() == Position.CLOSED);
        }
    }

    ConnectionHandler createReplicaConnection() {
        return new ReplicaConnection();
    }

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
        Objects.requireNonNull(leaderConnection).send(frame);
    }

    private final class ReplicaConnection implements ConnectionHandler {
        private @Nullable Connection connection;

        @Override
        public void onOpen(Connection newConnection) {
            connection = newConnection;
        }

        @Override
        public void onFrame(byte[] payload) {
            switch (BinaryCodec.decode(payload, ReplicaToGateway.class)) {
                case LeaderHeartbeat newHeartbeat -> {
                    leaderConnection = connection;
                    reportSnapshots(newHeartbeat);
                }
                case ReplicaToGateway.DeliverCommand delivery -> executeCommand(delivery.command());
                default -> {}
            }
        }

        @Override
        public void onClose(String reason) {}
    }
}
