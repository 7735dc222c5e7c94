package io.interlock.systemtests.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.AlarmCode;
import io.interlock.core.api.StationLink;
import io.interlock.replica.simulation.SimulatedReplica;
import java.io.IOException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An RTU that keeps only its newest TCP connection, so that a standby connection evicts the active one. */
class SingleSocketOutstationTest extends AbstractProxyTest {
    private String active;
    private String standby;
    private int startCountAfterDetection;

    @BeforeEach
    void restartOutstationWithOneSocket() throws IOException {
        startGateways(PROXY);
        outstation.keepsOnlyNewestSocket = true;
        outstation.closeConnections();
        runForMs(8_000);
        startCountAfterDetection = outstation.starts.size();
        runForMs(10_000);
        group.waitUntil("an active gateway", () -> getLink().activeGateway() != null);
        active = getLink().activeGateway();
        standby = getStandbyGateway();
        scada = connectMaster(active);
    }

    @Test
    void gatewaysStopEvictingEachOther() {
        assertThat(outstation.starts).hasSize(startCountAfterDetection);
    }

    @Test
    void scadaStaysConnectedThroughALeaderChange() {
        group.getLeader().cutPower();
        runForMs(90_000);

        assertThat(scada.isClosed).isFalse();
        assertThat(getState().findAlarm(AlarmCode.FOREIGN_MASTER, "A")).isNull();
        closeBreaker();
    }

    @ParameterizedTest
    @ValueSource(strings = {"kill", "pause", "stationPartition", "clusterPartition", "killWithLeader"})
    void suspendedGatewayTakesOverWithinThreeSeconds(String fault) {
        switch (fault) {
            case "pause" -> gateways.get(active).pause();
            case "stationPartition" -> world.partition(active, "rtu");
            case "clusterPartition" -> group.getReplicas().forEach(replica -> world.partition(active, replica.getId()));
            default -> gateways.get(active).kill();
        }
        if (fault.equals("killWithLeader")) {
            group.getLeader().cutPower();
        }
        runForMs(3_000);

        assertThat(getLink().status()).isEqualTo(StationLink.Status.FRESH);
        assertThat(getLink().activeGateway()).isEqualTo(standby);

        scada = connectMaster(standby);
        gateways.get(active).resume();
        for (int attempt = 0; attempt < 70 && !fault.startsWith("kill"); attempt++) {
            assertThat(connectMaster(active).isClosed).isTrue();
            runForMs(900);
        }
        world.heal();
        runForMs(20_000);
        assertThat(scada.isClosed).isFalse();
        closeBreaker();
    }

    @Test
    void restartOfTheOutstationCausesOneEvictionAndNoAlarm() {
        int startCount = outstation.starts.size();
        outstation.closeConnections();
        runForMs(30_000);

        assertThat(outstation.starts).hasSizeLessThanOrEqualTo(startCount + 2);
        assertThat(getLink().status()).isEqualTo(StationLink.Status.FRESH);
        assertThat(getState().findAlarm(AlarmCode.FOREIGN_MASTER, "A")).isNull();
    }

    @Test
    void suspendedGatewayTakesOverFromOneWithASlowUplink() {
        for (int step = 1; step <= 21; step++) {
            long delayNs = step * 100_000_000L;
            world.setRouteDelay((from, to) -> from.equals(active) && to.matches("r[1-3]") ? delayNs : 0);
            runForMs(200);
        }
        runForMs(10_000);
        int startCount = outstation.starts.size();
        runForMs(20_000);

        assertThat(getLink().status()).isEqualTo(StationLink.Status.FRESH);
        assertThat(getLink().activeGateway()).isEqualTo(standby);
        assertThat(outstation.starts).hasSize(startCount);
    }

    @Test
    void standbyThatRestartsWithoutTheReplicasStopsEvicting() {
        group.getReplicas().forEach(replica -> world.partition(standby, replica.getId()));
        gateways.get(standby).kill();
        startGateway(standby);
        runForMs(15_000);
        scada = connectMaster(active);
        runForMs(30_000);

        closeBreaker();
    }

    @Test
    void foreignMasterStillRaisesTheAlarm() {
        for (int eviction = 0; eviction < 2; eviction++) {
            outstation.closeConnections();
            runForMs(5_000);
        }

        assertThat(getState().findAlarm(AlarmCode.FOREIGN_MASTER, "A")).isNotNull();
        runForMs(70_000);
        assertThat(getState().findAlarm(AlarmCode.FOREIGN_MASTER, "A")).isNull();
    }

    @Test
    void standbyConnectionReturnsOnceTheOutstationAcceptsIt() {
        outstation.keepsOnlyNewestSocket = false;
        outstation.closeConnections();
        runForMs(5_000);

        assertThat(getLink().gateways()).hasSize(2);
    }

    @Test
    void scadaStaysConnectedWithoutAQuorum() {
        group.getReplicas().forEach(SimulatedReplica::cutPower);
        runForMs(90_000);

        assertThat(scada.isClosed).isFalse();
    }

    @Test
    void suspendedGatewayServesTheScadaWithoutALeader() {
        group.getReplicas().forEach(SimulatedReplica::cutPower);
        runForMs(1_000);
        gateways.get(active).kill();
        runForMs(3_000);

        assertThat(connectMaster(standby).isClosed).isTrue();
        runForMs(200);
        assertThat(connectMaster(standby).isStarted()).isTrue();
    }
}
