package io.interlock.gateway;

import com.google.protobuf.InvalidProtocolBufferException;
import io.interlock.protocol.station.Command;
import io.interlock.protocol.station.CommandState;
import io.interlock.protocol.station.CommandUpdate;
import io.interlock.protocol.station.GatewayMessage;
import io.interlock.protocol.station.Point;
import io.interlock.protocol.station.PointUpdates;
import io.interlock.protocol.station.ProbeEcho;
import io.interlock.protocol.station.Snapshot;
import io.interlock.protocol.station.StationMessage;
import io.interlock.protocol.station.StationProtocol;
import io.interlock.protocol.station.SwitchState;
import io.interlock.transport.Connection;
import io.interlock.transport.ConnectionHandler;
import io.interlock.transport.Framing;
import io.interlock.transport.Identity;
import io.interlock.transport.simulation.SimulatedProcess;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** One scripted station link. Its points are two open switches and a sensor at 132 kV. */
final class FakeStation implements ConnectionHandler {
    final Snapshot.Builder snapshot = Snapshot.newBuilder().setEpoch(7);
    final List<Command> commands = new ArrayList<>();
    final List<String> errors = new ArrayList<>();
    long sequence;
    long lagMs;
    List<Integer> powersKw = List.of();
    boolean isClosed;
    private final SimulatedProcess process;
    private Connection connection;

    FakeStation(SimulatedProcess process, Identity identity) {
        this.process = process;
        snapshot.addPoints(
                        Point.newBuilder().setId(identity.id() + ".Q0").setValue(SwitchState.SWITCH_STATE_OPEN_VALUE))
                .addPoints(
                        Point.newBuilder().setId(identity.id() + ".Q1").setValue(SwitchState.SWITCH_STATE_OPEN_VALUE))
                .addPoints(Point.newBuilder()
                        .setId(identity.id() + ".VT")
                        .setIsSensor(true)
                        .setValue(132_000));
        process.createNetwork(identity)
                .connect(
                        process,
                        "g1:1",
                        new Identity(Identity.Role.GATEWAY, "g1"),
                        Framing.ofLengthPrefix(StationProtocol.MAX_FRAME_BYTES),
                        this);
    }

    void sendUpdates(int pointIndex, int... values) {
        PointUpdates.Builder updates = PointUpdates.newBuilder().setFirstSequence(sequence + 1);
        for (int value : values) {
            updates.addPointIndices(pointIndex).addValues(value);
        }
        sequence += values.length;
        sendMessage(StationMessage.newBuilder().setUpdates(updates));
    }

    void sendCommandUpdate(String permitId, String device, CommandState state) {
        sendMessage(StationMessage.newBuilder()
                .setCommandUpdate(CommandUpdate.newBuilder()
                        .setSequence(++sequence)
                        .setPermitId(permitId)
                        .setDevice(device)
                        .setState(state)));
    }

    void sendMessage(StationMessage.Builder message) {
        sendFrame(message.build().toByteArray());
    }

    void sendFrame(byte[] payload) {
        process.schedule(TimeUnit.MILLISECONDS.toNanos(lagMs), () -> connection.send(payload));
    }

    void close() {
        process.execute(() -> connection.close("closed by the test"));
    }

    @Override
    public void onOpen(Connection openedConnection) {
        connection = openedConnection;
    }

    @Override
    public void onFrame(byte[] payload) {
        GatewayMessage message;
        try {
            message = GatewayMessage.parseFrom(payload);
        } catch (InvalidProtocolBufferException exception) {
            throw new AssertionError(exception);
        }
        switch (message.getBodyCase()) {
            case SUBSCRIBE ->
                sendMessage(StationMessage.newBuilder()
                        .setSnapshot(snapshot.setSequence(sequence)
                                .setIncarnation(message.getSubscribe().getIncarnation())));
            case PROBE ->
                sendMessage(StationMessage.newBuilder()
                        .setEcho(ProbeEcho.newBuilder()
                                .setProbeId(message.getProbe().getId())
                                .addAllPowerKw(powersKw)
                                .setSequence(sequence)));
            case COMMAND -> commands.add(message.getCommand());
            case ERROR -> errors.add(message.getError().getMessage());
            case BODY_NOT_SET -> throw new AssertionError("empty message");
        }
    }

    @Override
    public void onClose(String reason) {
        isClosed = true;
    }
}
