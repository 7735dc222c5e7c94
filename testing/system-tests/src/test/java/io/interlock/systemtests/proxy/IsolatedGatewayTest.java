package io.interlock.systemtests.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.replica.simulation.SimulatedReplica;
import io.interlock.transport.simulation.SimulatedProcess;
import java.io.IOException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A gateway without a leader leaves the SCADA to a gateway that has one, and otherwise keeps relaying. */
class IsolatedGatewayTest extends AbstractProxyTest {
    private String active;
    private String standby;

    @BeforeEach
    void startCluster() throws IOException {
        outstation.evictsConnections = false;
        startProxy("");
        runForMs(5_000);
        active = getLink().activeGateway();
        standby = getStandbyGateway();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void releasesTheScadaAndDoesNotTakeItBack(boolean evictsConnections) {
        outstation.evictsConnections = evictsConnections;
        isolateGateway(active);
        runForMs(3_000);
        assertThat(scada.isClosed).isTrue();

        assertRefusesTheScada(active);
        scada = connectMaster(standby);
        closeBreaker();
        assertThat(outstation.starts).containsExactly(active, standby);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesTheScadaAfterARestartOfEitherGateway(boolean restartsIsolatedGateway) {
        isolateGateway(standby);
        String restarted = restartsIsolatedGateway ? standby : active;
        gateways.get(restarted).kill();
        startGateway(restarted);
        runForMs(12_000);

        assertRefusesTheScada(standby);
    }

    /** The SCADA dials the standby before that has heard the leader again. Its own pause says nothing about the leader. */
    @Test
    void resumedStandbyDoesNotStartForTheScada() {
        gateways.values().forEach(SimulatedProcess::pause);
        isolateGateway(standby);
        world.partition(standby, active);
        runForMs(4_000);

        gateways.values().forEach(SimulatedProcess::resume);
        connectMaster(standby);
        world.heal();
        runForMs(3_000);

        assertThat(outstation.starts).containsExactly(active);
    }

    @Test
    void keepsTheScadaIfTheOtherGatewayCannotReachTheStation() {
        world.partition(standby, "rtu");
        isolateGateway(active);
        runForMs(20_000);

        assertThat(sendRequest(INTERROGATION)).containsExactly(CONFIRMED, TERMINATED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void servesTheScadaOnceTheOtherGatewayFails(boolean isPowerLoss) {
        isolateGateway(standby);
        runForMs(5_000);
        if (isPowerLoss) {
            gateways.get(active).powerOff();
        } else {
            gateways.get(active).kill();
        }
        runForMs(2_000);

        scada = connectMaster(standby);
        assertThat(sendRequest(INTERROGATION)).containsExactly(CONFIRMED, TERMINATED);
    }

    /** Both gateways are started after the lost quorum, and the SCADA's reaches the leader later. */
    @Test
    void returningQuorumKeepsTheScadaOnItsGateway() {
        group.getReplicas().forEach(SimulatedReplica::cutPower);
        runForMs(3_000);
        scada = connectMaster(standby);
        assertThat(scada.isStarted()).isTrue();
        isolateGateway(standby);
        group.getReplicas().forEach(SimulatedReplica::start);
        group.waitUntil("a ready cluster", group::areAllReady);
        runForMs(2_000);
        world.heal();
        runForMs(10_000);

        assertThat(scada.isClosed).isFalse();
        closeBreaker();
    }

    private void isolateGateway(String gateway) {
        group.getReplicas().forEach(replica -> world.partition(gateway, replica.getId()));
    }

    private void assertRefusesTheScada(String gateway) {
        for (int attempt = 0; attempt < 70; attempt++) {
            assertThat(connectMaster(gateway).isClosed).isTrue();
            runForMs(900);
        }
    }
}
