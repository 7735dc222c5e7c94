package io.interlock.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import io.interlock.protocol.station.Command;
import io.interlock.protocol.station.CommandState;
import io.interlock.protocol.station.GatewayMessage;
import io.interlock.protocol.station.PointUpdates;
import io.interlock.protocol.station.Probe;
import io.interlock.protocol.station.ProbeEcho;
import io.interlock.protocol.station.Snapshot;
import io.interlock.protocol.station.StationMessage;
import io.interlock.protocol.station.StationProtocol;
import io.interlock.protocol.station.Subscribe;
import io.interlock.transport.Connection;
import io.interlock.transport.ConnectionHandler;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Subscribes to one station, keeps what it reports, and asserts that its stream has no gap. */
final class FakeGateway implements ConnectionHandler {
    static final long INCARNATION = 5;

    final Map<String, Integer> values = new HashMap<>();
    final List<CommandState> commandStates = new ArrayList<>();
    final List<ProbeEcho> echoes = new ArrayList<>();
    Map<String, Integer> valuesAtLastEcho;
    Snapshot snapshot;
    Connection connection;
    long updateCount;
    private long sequence;

    @Override
    public void onOpen(Connection openedConnection) {
        connection = openedConnection;
        send(GatewayMessage.newBuilder()
                .setSubscribe(Subscribe.newBuilder()
                        .setProtocolVersion(StationProtocol.VERSION)
                        .setIncarnation(INCARNATION)));
    }

    @Override
    public void onFrame(byte[] payload) {
        try {
            applyMessage(StationMessage.parseFrom(payload));
        } catch (InvalidProtocolBufferException error) {
            throw new AssertionError(error);
        }
    }

    @Override
    public void onClose(String reason) {
        connection = null;
    }

    void sendProbe() {
        send(GatewayMessage.newBuilder().setProbe(Probe.newBuilder().setId(1)));
    }

    void sendCommand(Command.Builder command) {
        send(GatewayMessage.newBuilder().setCommand(command));
    }

    private void send(GatewayMessage.Builder message) {
        connection.send(message.build().toByteArray());
    }

    private void applyMessage(StationMessage message) {
        switch (message.getBodyCase()) {
            case SNAPSHOT -> {
                snapshot = message.getSnapshot();
                sequence = snapshot.getSequence();
                snapshot.getPointsList().forEach(point -> values.put(point.getId(), point.getValue()));
            }
            case UPDATES -> {
                PointUpdates updates = message.getUpdates();
                assertThat(updates.getFirstSequence()).isEqualTo(sequence + 1);
                for (int index = 0; index < updates.getValuesCount(); index++) {
                    values.put(
                            snapshot.getPoints(updates.getPointIndices(index)).getId(), updates.getValues(index));
                }
                sequence += updates.getValuesCount();
                updateCount += updates.getValuesCount();
            }
            case COMMAND_UPDATE -> {
                sequence++;
                assertThat(message.getCommandUpdate().getSequence()).isEqualTo(sequence);
                commandStates.add(message.getCommandUpdate().getState());
            }
            case ECHO -> {
                assertThat(message.getEcho().getSequence()).isEqualTo(sequence);
                echoes.add(message.getEcho());
                valuesAtLastEcho = Map.copyOf(values);
            }
            case BODY_NOT_SET -> throw new AssertionError("StationMessage has no body");
        }
    }
}
