package io.interlock.systemtests.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.RuleModes;
import io.interlock.core.api.telemetry.ObjectEvent;
import io.interlock.core.api.telemetry.PointValue;
import io.interlock.core.api.telemetry.RelayedEvent;
import io.interlock.core.api.telemetry.StationSetup;
import io.interlock.core.api.telemetry.StreamRecord;
import io.interlock.core.format.FormatConverter;
import io.interlock.core.state.ownership.StationOwner;
import io.interlock.protocol.codec.BinaryCodec;
import io.interlock.protocol.codec.MessageCodec;
import io.interlock.protocol.gateway.ConnectionState;
import io.interlock.protocol.gateway.EventLogUpdate;
import io.interlock.protocol.gateway.GatewayToReplica;
import io.interlock.protocol.gateway.ReplicaToGateway;
import io.interlock.replica.simulation.SimulatedReplicaGroup;
import io.interlock.transport.Connection;
import io.interlock.transport.ConnectionHandler;
import io.interlock.transport.Framing;
import io.interlock.transport.Identity;
import io.interlock.transport.simulation.SimulatedProcess;
import io.interlock.transport.simulation.SimulatedWorld;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Station A has an upgraded gateway g1, and a gateway g2 of release 4.0.0 with buffered events. Both are scripted. */
class GatewayUpgradeSimulationTest {
    private static final byte[] ASDU = {30, 2, 3, 0};

    private final SimulatedWorld world = new SimulatedWorld(1);
    private final SimulatedReplicaGroup group =
            new SimulatedReplicaGroup(world, 3, SimulatedCluster.MODEL, RuleModes.DEFAULTS);
    private final CommittedLog log = new CommittedLog(world, group.getInitialSnapshot(), List.of());
    private ScriptedGateway oldGateway;

    private final class ScriptedGateway implements ConnectionHandler {
        final SimulatedProcess process;
        final List<ReplicaToGateway> messages = new ArrayList<>();
        private final int formatLevel;
        private Connection connection;

        ScriptedGateway(String id, int formatLevel) {
            this.formatLevel = formatLevel;
            process = world.startProcess(id);
            process.createNetwork(new Identity(Identity.Role.GATEWAY, id))
                    .connect(
                            process,
                            group.getLeader().getGatewayAddress(),
                            new Identity(
                                    Identity.Role.REPLICA, group.getLeader().getId()),
                            Framing.ofLengthPrefix(ReplicaToGateway.MAX_FRAME_BYTES),
                            this);
            group.waitUntil("a heartbeat", () -> !messages.isEmpty());
            process.schedulePeriodically(
                    MILLISECONDS.toNanos(500), () -> sendMessage(new GatewayToReplica.KeepAlive(0)));
            sendMessage(new GatewayToReplica.SetupReport(
                    List.of(new StationSetup("A", false, false, null, Map.of())), List.of("A")));
        }

        void sendMessage(GatewayToReplica message) {
            connection.send(
                    MessageCodec.encodeMessage(FormatConverter.convertToLevel(message, formatLevel), formatLevel));
        }

        void reportStandby() {
            sendMessage(new GatewayToReplica.ConnectionReport(List.of(new ConnectionState(
                    List.of("A"),
                    true,
                    ConnectionState.Phase.STANDBY,
                    0,
                    false,
                    formatLevel == 4 ? null : 7L,
                    false))));
        }

        <T> List<T> listMessages(Class<T> type) {
            return messages.stream().filter(type::isInstance).map(type::cast).toList();
        }

        @Override
        public void onOpen(Connection openedConnection) {
            connection = openedConnection;
        }

        @Override
        public void onFrame(byte[] payload) {
            messages.add(BinaryCodec.decode(payload, ReplicaToGateway.class));
        }

        @Override
        public void onClose(String reason) {}
    }

    @BeforeEach
    void upgradeOneGateway() {
        group.addObserver(log);
        group.waitUntil("ready replicas", group::areAllReady);
        oldGateway = new ScriptedGateway("g2", 4);
        var heartbeat =
                oldGateway.listMessages(ReplicaToGateway.LeaderHeartbeat.class).getLast();
        oldGateway.sendMessage(new GatewayToReplica.EventLogReport(
                1, List.of(), List.of(new EventLogUpdate("A", 1, 0, 1, List.of(ASDU), false, false)), true));
        oldGateway.sendMessage(new GatewayToReplica.UnconfirmedEventReport(
                "A", List.of(new ObjectEvent("A.FEEDER", 1, ObjectEvent.OPEN_VALUE)), true, null));
        oldGateway.sendMessage(new GatewayToReplica.ReportBatch(
                heartbeat.term(), heartbeat.catalogId(), 1, List.of(), true, List.of()));
        new ScriptedGateway("g1", StreamRecord.FORMAT_LEVEL).reportStandby();
        world.runFor(SECONDS.toNanos(5));
    }

    @Test
    void firstGrantWaitsForTheOldGatewayAndInheritsItsEvents() {
        assertThat(findOwner()).isNull();

        stopOldGateway();

        assertThat(findOwner().gateway()).isEqualTo("g1");
        assertThat(findOwner().contradictions())
                .contains(new StreamRecord.Contradiction("A.FEEDER", 0, PointValue.CLOSED));
        assertThat(log.getState().getSupervision().listUnconfirmedEvidence()).isEmpty();
        assertThat(log.getState()
                        .getOwnership()
                        .getRelayTable()
                        .findCurrentBuffer("A", 0)
                        .events())
                .containsExactly(new RelayedEvent(ASDU, 2));
    }

    @Test
    void oldGatewayThatReturnsGetsNoStation() {
        stopOldGateway();

        ScriptedGateway returned = new ScriptedGateway("g2", 4);
        returned.reportStandby();
        returned.sendMessage(new GatewayToReplica.CatalogRequest("", null));
        world.runFor(SECONDS.toNanos(5));

        assertThat(returned.listMessages(ReplicaToGateway.Activation.class)).isEmpty();
        assertThat(returned.listMessages(ReplicaToGateway.Catalog.class))
                .singleElement()
                .satisfies(catalog -> {
                    assertThat(catalog.stations())
                            .map(ReplicaToGateway.StationPoints::station)
                            .containsExactly("");
                    assertThat(returned.listMessages(ReplicaToGateway.LeaderHeartbeat.class)
                                    .getLast()
                                    .catalogId())
                            .isEqualTo(catalog.catalogId());
                });
    }

    private void stopOldGateway() {
        oldGateway.process.kill();
        group.waitUntil("a grant", () -> findOwner() != null);
    }

    private StationOwner findOwner() {
        return log.getState().getOwnership().findOwner("A");
    }
}
