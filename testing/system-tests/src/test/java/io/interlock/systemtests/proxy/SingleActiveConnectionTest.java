package io.interlock.systemtests.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Alarm;
import io.interlock.core.api.AlarmCode;
import io.interlock.core.api.Decision;
import io.interlock.core.api.Outcome;
import io.interlock.core.api.Reason;
import io.interlock.core.api.ReasonCode;
import io.interlock.core.api.Request;
import io.interlock.core.api.StationLink;
import io.interlock.core.model.Action;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SingleActiveConnectionTest extends AbstractOutstationTest {
    private String first;
    private String second;

    @BeforeEach
    void startCluster() throws IOException {
        pointList += "A,event buffer,overflow,5,9,\n";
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
    void repeatedEvictionsBackOffForLessThanAMinute() {
        evictTwice();
        for (int backoffMs : List.of(10_000, 20_000, 40_000, 40_000)) {
            runForMs(backoffMs - 3_000);
            assertThat(getLink().activeGateway()).isNull();
            runForMs(3_000);
            assertThat(getLink().status()).isEqualTo(StationLink.Status.FRESH);
            assertThat(findAlarm()).isNotNull();
            outstation.active = null;
            runForMs(2_000);
        }
        runForMs(102_000);
        assertThat(findAlarm()).isNull();
    }

    @ParameterizedTest
    @ValueSource(ints = {50, 100, 200, 400, 600, 1_000})
    void standbyConnectionReturnsAfterAForeignMasterHasGone(int intervalMs) {
        for (int elapsedMs = 0; elapsedMs < 15_000; elapsedMs += intervalMs) {
            outstation.active.connection.close("another master has started");
            runForMs(intervalMs);
        }
        assertThat(findAlarm()).isNotNull();
        runForMs(110_000);

        assertThat(findAlarm()).isNull();
        assertThat(getLink().gateways()).hasSize(2);
    }

    @Test
    void masterThatEvictsEachConnectionAtOnceRaisesTheAlarm() {
        for (int eviction = 0; eviction < 100 && findAlarm() == null; eviction++) {
            outstation.active.connection.close("another master has started");
            runForMs(300);
        }

        assertThat(findAlarm()).isNotNull();
    }

    @Test
    void failureOfAGatewayDuringTheAlarmStartsNoBackoff() {
        evictTwice();
        runForMs(10_000);
        gateways.get(getLink().activeGateway()).kill();
        runForMs(3_000);

        assertThat(findAlarm()).isNotNull();
        assertThat(getLink().status()).isEqualTo(StationLink.Status.FRESH);
    }

    @Test
    void openingEndsTheBackoffAndIsExecuted() {
        outstation.setPosition(1, "02");
        evictTwice();

        assertThat(openBreaker().outcome()).isEqualTo(Outcome.DISPATCHED);
        runForMs(1_000);
        assertThat(outstation.executeCount).isOne();
    }

    @Test
    void openingThatNoConnectionCanCarryIsRefused() {
        outstation.listener.cancel();
        outstation.closeConnections();
        runForMs(100);

        assertThat(openBreaker().reasons()).map(Reason::code).containsExactly(ReasonCode.UNDELIVERABLE);
    }

    @ParameterizedTest
    @ValueSource(ints = {5, 10, 20, 40, 80, 160, 320})
    void openingAfterAnOverflowIsExecuted(int delayMs) {
        outstation.setPosition(1, "02");
        runForMs(100);
        outstation.active.sendAsdu("0101 0300 0500 090000 01");
        runForMs(delayMs);

        assertThat(openBreaker().reasons()).isEmpty();
        runForMs(1_000);
        assertThat(outstation.executeCount).isOne();
    }

    @Test
    void outstationThatConfirmsBothGatewaysAtOnceKeepsOneConnection() {
        rtuProcess.pause();
        runForMs(12_000);
        outstation.evictsConnections = false;
        rtuProcess.resume();
        runForMs(150);

        assertThat(getLink().status()).isEqualTo(StationLink.Status.FRESH);
        assertThat(openBreaker().reasons()).map(Reason::code).containsExactly(ReasonCode.ALREADY_IN_POSITION);
    }

    @Test
    void openingAtASilentStationCarriesAWarning() {
        List.of(first, second).forEach(gateway -> world.partition(gateway, "rtu"));
        runForMs(3_000);

        assertThat(openBreaker().notes()).anyMatch(note -> note.contains("may not arrive"));
    }

    @Test
    void clearingTheAlarmEndsTheBackoffOfANewLeader() {
        evictTwice();
        group.getLeader().cutPower();
        runForMs(5_000);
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
    void standbyConnectionReturnsAfterTheOutstationClosedEachNewOne() {
        for (int restart = 0; restart < 5; restart++) {
            outstation.closesNewConnections = true;
            outstation.closeConnections();
            runForMs(12_000);
            outstation.closesNewConnections = false;
            runForMs(3_000);
            assertThat(getLink().gateways()).hasSize(2);
        }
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

    private void evictTwice() {
        for (int eviction = 0; eviction < 2; eviction++) {
            assertThat(findAlarm()).isNull();
            outstation.active = null;
            runForMs(2_000);
        }
    }

    private Decision openBreaker() {
        return (Decision) submitRequest("alice", new Request.Command("open", "SPARE", Action.OPEN, false, null, true));
    }

    private Alarm findAlarm() {
        return getState().findAlarm(AlarmCode.FOREIGN_MASTER, "A");
    }
}
