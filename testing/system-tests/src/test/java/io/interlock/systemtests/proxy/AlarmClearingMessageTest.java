package io.interlock.systemtests.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Alarm;
import io.interlock.core.api.AlarmCode;
import io.interlock.core.api.Request;
import io.interlock.protocol.codec.BinaryCodec;
import io.interlock.protocol.codec.MessageCodec;
import io.interlock.protocol.gateway.GatewayToReplica;
import io.interlock.protocol.gateway.ReplicaToGateway;
import io.interlock.replica.simulation.SimulatedReplica;
import io.interlock.transport.Connection;
import io.interlock.transport.ConnectionHandler;
import io.interlock.transport.Framing;
import io.interlock.transport.Identity;
import io.interlock.transport.simulation.SimulatedProcess;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class AlarmClearingMessageTest extends AbstractOutstationTest {
    private final List<List<Alarm>> receivedLists = new ArrayList<>();

    /** A gateway of 3.1.0 ignores an alarm's state, so only a list without the alarm tells it of the clearing. */
    @Test
    void sendsAListWithoutTheClearedAlarmToTheGatewayThatRaisedIt() throws IOException {
        startGateways("'singleActiveConnection': true");
        connectOlderGateway();
        group.waitUntil("the list with the alarm", () -> !receivedLists.isEmpty());
        String alarmId = receivedLists.getFirst().getFirst().id();
        receivedLists.clear();

        submitRequest("alice", new Request.ClearAlarm("first", alarmId, "the event was wrong", null));
        submitRequest("bob", new Request.ClearAlarm("second", alarmId, "confirmed", null));
        runForMs(100);

        assertThat(receivedLists).contains(List.<Alarm>of());
    }

    private void connectOlderGateway() {
        var condition = new GatewayToReplica.AlarmCondition(
                AlarmCode.REPLY_CONTRADICTS_EVENT, "A", List.of("EARTH"), "a reply contradicts an event", null);
        ConnectionHandler handler = new ConnectionHandler() {
            @Override
            public void onOpen(Connection connection) {
                connection.send(MessageCodec.encodeMessage(new GatewayToReplica.AlarmReport(1, List.of(condition)), 3));
            }

            @Override
            public void onFrame(byte[] payload) {
                if (BinaryCodec.decode(payload, ReplicaToGateway.class) instanceof ReplicaToGateway.ActiveAlarms list) {
                    receivedLists.add(list.alarms());
                }
            }

            @Override
            public void onClose(String reason) {}
        };
        SimulatedReplica leader = group.getLeader();
        SimulatedProcess process = world.startProcess("g3");
        process.createNetwork(new Identity(Identity.Role.GATEWAY, "g3"))
                .connect(
                        process,
                        leader.getGatewayAddress(),
                        new Identity(Identity.Role.REPLICA, leader.getId()),
                        Framing.ofLengthPrefix(ReplicaToGateway.MAX_FRAME_BYTES),
                        handler);
    }
}
