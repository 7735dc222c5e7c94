package io.interlock.systemtests.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Alarm;
import io.interlock.core.api.AlarmCode;
import io.interlock.core.api.Request;
import io.interlock.core.api.StationLink;
import java.io.IOException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SingleActiveConnectionTest extends AbstractOutstationTest {
    private String first;
    private String second;

    @BeforeEach
    void startCluster() throws IOException {
        startGateways("'singleActiveConnection': true");
        first = getLink().activeGateway();
        second = getStandbyGateway();
    }

    @Test
    void newLeadersKeepTheActiveGateway() {
        for (int failover = 0; failover < 5; failover++) {
            var leader = group.getLeader();
            leader.cutPower();
            runForMs(3_000);
            leader.start();
            runForMs(3_000);
        }
        assertThat(outstation.starts).containsExactly(first);
        assertThat(getLink().activeGateway()).isEqualTo(first);
        assertThat(getLink().gateways()).hasSize(2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"kill", "pause", "stationPartition", "clusterPartition", "killWithLeader"})
    void standbyTakesOverWithinThreeSeconds(String fault) {
        switch (fault) {
            case "pause" -> gateways.get(first).pause();
            case "stationPartition" -> world.partition(first, "rtu");
            case "clusterPartition" -> group.getReplicas().forEach(replica -> world.partition(first, replica.getId()));
            default -> gateways.get(first).kill();
        }
        if (fault.equals("killWithLeader")) {
            group.getLeader().cutPower();
        }
        runForMs(3_000);
        assertThat(getLink().status()).isEqualTo(StationLink.Status.FRESH);
        assertThat(getLink().activeGateway()).isEqualTo(second);

        world.heal();
        gateways.get(first).resume();
        runForMs(20_000);
        assertThat(outstation.starts).containsExactly(first, second);
        assertThat(getLink().activeGateway()).isEqualTo(second);
        assertThat(findAlarm()).isNull();
    }

    @Test
    void secondEvictionWithholdsStartUntilTheAlarmIsCleared() {
        for (int eviction = 0; eviction < 2; eviction++) {
            assertThat(findAlarm()).isNull();
            outstation.active = null;
            runForMs(10_000);
        }
        group.getLeader().cutPower();
        runForMs(70_000);
        assertThat(outstation.starts).containsExactly(first, second);
        assertThat(getLink().activeGateway()).isNull();

        String alarmId = findAlarm().id();
        submitRequest("alice", new Request.ClearAlarm("first", alarmId, "the other master is disconnected", null));
        submitRequest("bob", new Request.ClearAlarm("second", alarmId, "confirmed", null));
        waitForBothLinks();
        assertThat(outstation.starts).hasSize(3);
    }

    @Test
    void evictionsMoreThanAMinuteApartRaiseNoAlarm() {
        for (int eviction = 0; eviction < 3; eviction++) {
            outstation.active = null;
            runForMs(62_000);
        }
        assertThat(outstation.starts).hasSize(4);
        assertThat(findAlarm()).isNull();
    }

    @Test
    void restartsOfTheOutstationRaiseNoAlarm() {
        for (int restart = 0; restart < 4; restart++) {
            outstation.closeConnections();
            runForMs(3_000);
        }
        assertThat(getLink().status()).isEqualTo(StationLink.Status.FRESH);
        assertThat(findAlarm()).isNull();
    }

    private Alarm findAlarm() {
        return getState().findAlarm(AlarmCode.FOREIGN_MASTER, "A");
    }
}
