package io.interlock.systemtests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Decision;
import io.interlock.core.api.Movement;
import io.interlock.core.api.Outcome;
import io.interlock.core.api.Permit;
import io.interlock.core.api.PermitState;
import io.interlock.core.api.Reading;
import io.interlock.core.api.Request;
import io.interlock.core.api.RuleModes;
import io.interlock.core.api.StationLink;
import io.interlock.core.api.Submission;
import io.interlock.core.model.Action;
import io.interlock.protocol.codec.Json;
import io.interlock.protocol.simulator.ControlMessages;
import io.interlock.replica.simulation.SimulatedReplica;
import io.interlock.simulator.rtu.OutstationBehavior;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Station A of the simulated cluster imitates real IEC 104 outstations. */
class Iec104ExecutionTest {
    @TempDir
    Path directory;

    private SimulatedCluster cluster;
    private int requestCount;

    @ParameterizedTest
    @EnumSource(to = "RETURN_INFORMATION")
    void staysFreshAndNeverEarthsDuringAClose(OutstationBehavior behavior) {
        startCluster(behavior, OutstationBehavior.HIDDEN_TRAVEL, OutstationBehavior.UNLISTED_POINTS);
        String activeGateway = getLink().activeGateway();
        Permit permit = dispatchClose("A.Q9").permit();
        for (int step = 0; step < 100; step++) {
            cluster.runForMs(100);
            assertThat(getLink().status()).isEqualTo(StationLink.Status.FRESH);
            assertThat(getLink().activeGateway()).isEqualTo(activeGateway);
            assertThat(dispatchClose("B.Q8").outcome()).isEqualTo(Outcome.REFUSED);
        }

        assertThat(getState(permit)).isEqualTo(PermitState.COMPLETED);
        assertThat(getLink().problems()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"gatewayIsolation", "standbyIsolation", "totalPowerCut"})
    void neverBelievesTheCacheAfterTheOnlyReceiverOfAnEventIsKilled(String fault) {
        startCluster(OutstationBehavior.STATION_WIDE_CACHE);
        String receiver = getLink().activeGateway();
        String standby = receiver.equals("g1") ? "g2" : "g1";
        if (fault.equals("gatewayIsolation")) {
            cluster.group.getReplicas().forEach(replica -> cluster.world.partition(receiver, replica.getId()));
        } else if (fault.equals("standbyIsolation")) {
            cluster.group.getReplicas().forEach(replica -> cluster.world.partition(standby, replica.getId()));
        }
        cluster.moveDevice("A.Q8", ControlMessages.Indication.CLOSED);
        cluster.runForMs(1_100);

        cluster.getGatewayProcess(receiver).kill();
        if (fault.equals("totalPowerCut")) {
            cluster.getGatewayProcess(standby).kill();
            cluster.group.getReplicas().forEach(SimulatedReplica::cutPower);
            cluster.group.getReplicas().forEach(SimulatedReplica::start);
            cluster.startGateway(standby);
        }
        cluster.world.heal();
        for (int step = 0; step < 1_000; step++) {
            cluster.runForMs(10);
            if (cluster.hasFreshLeader() && standby.equals(getLink().activeGateway())) {
                assertThat(getReading("A.Q8")).isNotEqualTo(Reading.OPEN);
            }
        }

        assertThat(getLink().activeGateway()).isEqualTo(standby);
        assertThat(getReading("A.Q8")).isEqualTo(Reading.CLOSED);
        assertThat(cluster.log.getState().getOwnership().findOwner("A").contradictions())
                .isEmpty();
    }

    /** The first replies after the reclose show CLOSED from before the trip, and later ones show the trip. */
    @ParameterizedTest
    @CsvSource({
        "false, none",
        "false, gatewayKill",
        "true, none",
        "true, gatewayKill",
        "true, reconnection",
        "true, totalPowerCut"
    })
    void neverReadsATripFromTheCacheAfterItsReclose(boolean hasOneConnection, String fault) {
        startCluster(
                OutstationBehavior.LAGGING_IMAGE,
                hasOneConnection ? OutstationBehavior.STATION_WIDE_CACHE : OutstationBehavior.LAGGING_IMAGE);
        cluster.runForMs(6_000);
        cluster.moveDevice("A.FEEDER", ControlMessages.Indication.OPEN);
        cluster.runForMs(2_000);
        cluster.moveDevice("A.FEEDER", ControlMessages.Indication.CLOSED);
        cluster.runForMs(700);
        assertThat(getReading("A.FEEDER")).isEqualTo(Reading.CLOSED);

        String receiver = getLink().activeGateway();
        switch (fault) {
            case "gatewayKill" -> cluster.getGatewayProcess(receiver).kill();
            case "reconnection" -> cluster.dropStationLinks("A", null);
            case "totalPowerCut" -> {
                SimulatedCluster.GATEWAYS.forEach(
                        id -> cluster.getGatewayProcess(id).kill());
                cluster.group.getReplicas().forEach(SimulatedReplica::cutPower);
                cluster.group.getReplicas().forEach(SimulatedReplica::start);
                cluster.startGateway(receiver);
            }
            default -> {}
        }

        Set<Reading> readings = EnumSet.noneOf(Reading.class);
        for (int step = 0; step < 1_200; step++) {
            cluster.runForMs(10);
            readings.add(getReading("A.FEEDER"));
        }
        assertThat(readings).anyMatch(Reading::isUnknown).doesNotContain(Reading.OPEN);
        assertThat(getReading("A.FEEDER")).isEqualTo(Reading.CLOSED);
        assertThat(cluster.log.listChanges(Movement.class))
                .filteredOn(movement -> movement.device().equals("A.FEEDER"))
                .map(Movement::action)
                .containsExactly(Action.OPEN, Action.CLOSE);
        assertThat(cluster.log.getState().getOwnership().findOwner("A").contradictions())
                .isEmpty();
    }

    /** The cache shows the first trip when the successor gets the second one, and then the first reclose when it gets the second. */
    @Test
    void neverReadsASecondTripFromTheCacheAfterTwoTakeovers() {
        startCluster(OutstationBehavior.LAGGING_IMAGE, OutstationBehavior.STATION_WIDE_CACHE);
        cluster.runForMs(6_000);
        for (long closedMs : List.of(3_200L, 700L)) {
            cluster.moveDevice("A.FEEDER", ControlMessages.Indication.OPEN);
            cluster.runForMs(2_000);
            cluster.moveDevice("A.FEEDER", ControlMessages.Indication.CLOSED);
            cluster.runForMs(closedMs);
            String failed = getLink().activeGateway();
            cluster.getGatewayProcess(failed).kill();
            cluster.startGateway(failed);
            cluster.runForMs(600);
        }

        for (int step = 0; step < 1_000; step++) {
            cluster.runForMs(10);
            assertThat(getReading("A.FEEDER")).isNotEqualTo(Reading.OPEN);
        }
        assertThat(getReading("A.FEEDER")).isEqualTo(Reading.CLOSED);
    }

    @Test
    void recoversAtAStationThatRepeatsItsUnacknowledgedReplies() {
        startCluster(OutstationBehavior.REPEATED_REPLIES);
        cluster.runForMs(1_200);
        String standby = getLink().activeGateway().equals("g1") ? "g2" : "g1";
        cluster.dropStationLinks("A", getLink().activeGateway());
        cluster.runForMs(500);

        for (int step = 0; step < 100; step++) {
            assertThat(getLink().status()).isEqualTo(StationLink.Status.FRESH);
            assertThat(getLink().activeGateway()).isEqualTo(standby);
            cluster.runForMs(100);
        }
    }

    @Test
    void outdatedEventOfAReplacedGatewayDoesNotReplaceTheLatestOne() {
        startCluster(OutstationBehavior.STATION_WIDE_CACHE);
        String replaced = getLink().activeGateway();
        cluster.group.getReplicas().forEach(replica -> cluster.world.partition(replaced, replica.getId()));
        cluster.moveDevice("A.SPARE", ControlMessages.Indication.CLOSED);
        cluster.runForMs(100);
        cluster.getGatewayProcess(replaced).pause();
        cluster.runForMs(9_000);
        cluster.moveDevice("A.SPARE", ControlMessages.Indication.OPEN);
        cluster.runForMs(1_200);
        cluster.dropStationLinks("A", getLink().activeGateway());
        cluster.runForMs(1_500);
        cluster.group.getLeader().cutPower();
        cluster.runForMs(500);

        cluster.world.heal();
        cluster.getGatewayProcess(replaced).resume();

        for (int step = 0; step < 100; step++) {
            cluster.runForMs(100);
            assertThat(cluster.log.getState().getPointStatus("A.SPARE").reading())
                    .isNotEqualTo(Reading.CLOSED);
        }
        assertThat(cluster.log.getState().getPointStatus("A.SPARE").reading()).isEqualTo(Reading.OPEN);
    }

    @Test
    void failsAStuckBreakerAfterItsOperatingTime() {
        startCluster(OutstationBehavior.OPERATE_ON_SELECT);
        var unused = cluster.field.updateDevice(
                "A.SPARE",
                Json.read(
                        "{\"stuck\": \"AT_START\"}".getBytes(StandardCharsets.UTF_8),
                        ControlMessages.DeviceUpdate.class));
        Permit permit = dispatchClose("A.SPARE").permit();
        cluster.runForMs(10_000);
        assertThat(getState(permit)).isEqualTo(PermitState.DISPATCHED);
        cluster.runForMs(1200);

        assertThat(getState(permit)).isEqualTo(PermitState.FAILED);
    }

    @Test
    void reportsWhyAStationDoesNotLinkUntilItDoes() {
        startCluster(OutstationBehavior.BUSY_POLLS);
        cluster.restartStation("A", 3000);
        cluster.runForMs(2500);
        assertThat(getLink().problems()).containsOnlyKeys("g1", "g2");
        cluster.runForMs(3000);
        assertThat(getLink().problems()).isEmpty();
        cluster.impairStation("A", false, 1200);
        cluster.runForMs(5000);

        assertThat(getLink().problems().get(getLink().activeGateway()))
                .contains("takes longer than 1000 ms", "interrogationGroup");
    }

    private void startCluster(OutstationBehavior first, OutstationBehavior... others) {
        cluster = new SimulatedCluster(
                1,
                3,
                RuleModes.DEFAULTS,
                Iec104Field.create(Map.of("A", EnumSet.of(first, others)), directory.resolve("points.csv")));
        cluster.runForMs(2000);
    }

    private Reading getReading(String point) {
        return cluster.log.getState().getPointStatus(point).reading();
    }

    private StationLink getLink() {
        return cluster.log.getState().getStationLinks().getFirst();
    }

    private Decision dispatchClose(String device) {
        Request request = new Request.Command("request-" + ++requestCount, device, Action.CLOSE, false, null, true);
        cluster.group.awaitResult(
                cluster.group.findLeader().orElseThrow().getService().submitRequest(new Submission("alice", request)));
        return cluster.log.listChanges(Decision.class).getLast();
    }

    private PermitState getState(Permit permit) {
        return cluster.log.listChanges(Permit.class).stream()
                .filter(change -> change.id().equals(permit.id()))
                .toList()
                .getLast()
                .state();
    }
}
