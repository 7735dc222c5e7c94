package io.interlock.replica;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Request;
import io.interlock.core.api.RuleModes;
import io.interlock.core.format.FormatLevel;
import io.interlock.core.model.Action;
import io.interlock.core.model.Position;
import io.interlock.core.model.TestNetworkBuilder;
import io.interlock.protocol.codec.BinaryCodec;
import io.interlock.protocol.codec.MessageCodec;
import io.interlock.protocol.gateway.GatewayToReplica;
import io.interlock.protocol.gateway.ReplicaToGateway;
import io.interlock.replica.simulation.SimulatedReplica;
import io.interlock.replica.simulation.SimulatedReplicaGroup;
import io.interlock.transport.Connection;
import io.interlock.transport.ConnectionHandler;
import io.interlock.transport.Framing;
import io.interlock.transport.Identity;
import io.interlock.transport.simulation.SimulatedProcess;
import io.interlock.transport.simulation.SimulatedWorld;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A scripted gateway sends a select only as a copy, to the replicas that ask for contact. All links take 10 ms each way. */
class ProxyCopiesTest {
    private final SimulatedWorld world = new SimulatedWorld(1);
    private final SimulatedReplicaGroup group = new SimulatedReplicaGroup(
            world,
            3,
            new TestNetworkBuilder().addBreaker("Q0", "a", "b", Position.OPEN).buildDefinition(),
            RuleModes.DEFAULTS);
    private final List<Long> resultTimesNs = new ArrayList<>();
    private int contactRequestCount;

    @BeforeEach
    void connectGateway() {
        world.setRouteDelay((from, to) -> MILLISECONDS.toNanos(10));
        group.waitUntil("ready replicas", group::areAllReady);
        SimulatedProcess process = world.startProcess("g1");
        for (SimulatedReplica replica : group.getReplicas()) {
            process.createNetwork(new Identity(Identity.Role.GATEWAY, "g1"))
                    .connect(
                            process,
                            replica.getGatewayAddress(),
                            new Identity(Identity.Role.REPLICA, replica.getId()),
                            Framing.ofLengthPrefix(ReplicaToGateway.MAX_FRAME_BYTES),
                            new ScriptedGateway());
        }
        runForMs(2_100);
    }

    @Test
    void decidesACopyWithTheFirstEntriesOfTheSuccessor() {
        long startNs = world.getTimeNs();

        group.getLeader().getProcess().pause();
        runForMs(500);

        assertThat(resultTimesNs).hasSize(1);
        assertThat(resultTimesNs.getFirst() - startNs).isLessThan(MILLISECONDS.toNanos(80));
    }

    @Test
    void discardsTheCopiesOfASuspicionThatHasEnded() {
        SimulatedReplica leader = group.getLeader();
        SimulatedReplica follower = group.getReplicas().stream()
                .filter(replica -> !replica.equals(leader))
                .findFirst()
                .orElseThrow();
        world.block(leader.getId(), follower.getId());
        runForMs(60);
        world.heal();
        runForMs(30);
        assertThat(contactRequestCount).isEqualTo(1);
        world.block("g1", follower.getId());

        group.awaitResult(leader.getService().transferLeadership(follower.getId()));
        runForMs(200);

        assertThat(group.getLeader()).isSameAs(follower);
        assertThat(resultTimesNs).isEmpty();
    }

    private void runForMs(long durationMs) {
        world.runFor(MILLISECONDS.toNanos(durationMs));
    }

    private final class ScriptedGateway implements ConnectionHandler {
        private Connection connection;

        @Override
        public void onOpen(Connection openedConnection) {
            connection = openedConnection;
            sendMessage(new GatewayToReplica.KeepAlive(0));
        }

        @Override
        public void onFrame(byte[] payload) {
            switch (BinaryCodec.decode(payload, ReplicaToGateway.class)) {
                case ReplicaToGateway.ContactRequest request -> {
                    contactRequestCount++;
                    sendMessage(new GatewayToReplica.ContactReply(request.id()));
                    sendMessage(new GatewayToReplica.ProxyRequest(
                            "alice",
                            new Request.ProxyCommand("select", "Q0", Action.CLOSE, false, false, null, 1, 2_000)));
                }
                case ReplicaToGateway.ProxyResult result -> resultTimesNs.add(world.getTimeNs());
                default -> {}
            }
        }

        @Override
        public void onClose(String reason) {}

        private void sendMessage(GatewayToReplica message) {
            connection.send(MessageCodec.encodeMessage(message, FormatLevel.NEWEST));
        }
    }
}
