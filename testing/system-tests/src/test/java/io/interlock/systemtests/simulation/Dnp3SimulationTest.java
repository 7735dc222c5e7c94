package io.interlock.systemtests.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import io.interlock.cli.probe.ProbeReport;
import io.interlock.cli.probe.ProfileProbe;
import io.interlock.core.api.Movement;
import io.interlock.core.api.Outcome;
import io.interlock.core.api.RuleModes;
import io.interlock.core.model.Action;
import io.interlock.core.testing.KnownBugs;
import io.interlock.gateway.driver.StationProfile.EventQueue;
import io.interlock.protocol.simulator.ControlMessages;
import io.interlock.simulator.recording.FieldEvent;
import io.interlock.simulator.rtu.OutstationBehavior;
import io.interlock.transport.Identity;
import io.interlock.transport.Network;
import io.interlock.transport.simulation.SimulatedProcess;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Station A is the simulator's DNP3 RTU. */
class Dnp3SimulationTest extends AbstractOwnerTest {
    private Iec104Field field;

    @Test
    void stationThatLagsThreeSecondsIsUnknown() {
        startDnp3Cluster(OutstationBehavior.EXCLUSIVE_QUEUE);
        cluster.impairStation("A", false, 3_000);
        cluster.runForMs(2_200);
        for (int step = 0; step < 200; step++) {
            cluster.runForMs(100);
            assertThat(isFresh()).isFalse();
        }
        cluster.impairStation("A", false, 0);
        assertThat(waitUntil(this::isFresh)).isLessThan(5_000);
    }

    @ParameterizedTest
    @CsvSource({
        "EXCLUSIVE_QUEUE, 0, 500",
        "SINGLE_SOCKET, 0, 2000",
        "QUEUE_PER_CONNECTION, 0, 500",
        "SHARED_QUEUE, 13500, 14500"
    })
    void takeoverRecordsTheTripThatTheOwnerHasNotRead(OutstationBehavior queue, long minUnknownMs, long maxUnknownMs) {
        startDnp3Cluster(queue);
        String standby = getStandby();
        cluster.moveDevice(BREAKER, ControlMessages.Indication.OPEN);
        cluster.moveDevice(BREAKER, ControlMessages.Indication.CLOSED);
        cluster.getGatewayProcess(getOwner()).kill();

        waitUntil(() -> getOwner().equals(standby));

        assertThat(waitUntil(this::isFresh)).isBetween(minUnknownMs, maxUnknownMs);
        assertThat(describeMovements(BREAKER)).containsExactly("OPEN UNCOMMANDED EVENT", "CLOSE UNCOMMANDED EVENT");
    }

    @ParameterizedTest
    @EnumSource(
            names = {
                "EXCLUSIVE_QUEUE",
                "DIRECT_EXECUTE",
                "MIXED_POINT_TYPES",
                "UNSOLICITED_EVENTS",
                "CONFIRMED_RESPONSES",
                "UNTIMED_EVENTS",
                "CACHED_REPLIES"
            })
    void commandedOpeningIsNoTrip(OutstationBehavior behavior) {
        startDnp3Cluster(behavior);

        for (Action action : List.of(Action.CLOSE, Action.OPEN)) {
            assertThat(submitCommand("A.SPARE", action, true).outcome()).isEqualTo(Outcome.DISPATCHED);
            cluster.runForMs(3_000);
        }

        assertThat(describeMovements("A.SPARE")).containsExactly("CLOSE PERMIT EVENT", "OPEN PERMIT EVENT");
    }

    /** The RTU then rejects the operate, and DNP3 has no termination that would show the select's effect. */
    @Test
    void commandedOpeningIsNoTripIfTheSelectOperates() {
        startDnp3Cluster(OutstationBehavior.OPERATE_ON_SELECT);

        for (Action action : List.of(Action.CLOSE, Action.OPEN)) {
            assertThat(submitCommand("A.SPARE", action, true).outcome()).isEqualTo(Outcome.DISPATCHED);
            cluster.runForMs(30_000);
        }

        assertThat(describeMovements("A.SPARE")).containsExactly("CLOSE PERMIT EVENT", "OPEN PERMIT EVENT");
    }

    /** A round trip takes 100 ms. The breaker trips {@code leadMs} before the frame that operates it, and after the last read of events. */
    @ParameterizedTest
    @CsvSource({
        "EXCLUSIVE_QUEUE, false, 50",
        "EXCLUSIVE_QUEUE, true, 60",
        "EXCLUSIVE_QUEUE, true, 150",
        "UNSET_CLOCK, true, 60",
        "UNTIMED_EVENTS, false, 50",
        "UNTIMED_EVENTS, true, 60",
        "DIRECT_EXECUTE, true, 60",
        "OPERATE_ON_SELECT, true, 60"
    })
    void tripDuringTheHandshakeOfAnOpeningIsUncommanded(OutstationBehavior behavior, boolean isBusy, long leadMs) {
        dispatchOpeningOverSlowLink(behavior, isBusy);
        long operateMs =
                waitUntil(() -> cluster.fieldEvents.stream().anyMatch(FieldEvent.CommandReceived.class::isInstance));
        // The simulation is deterministic, so a second run has the operate at the same time.
        dispatchOpeningOverSlowLink(behavior, isBusy);
        cluster.runForMs(operateMs - leadMs);
        assertThat(cluster.fieldEvents).noneMatch(FieldEvent.CommandReceived.class::isInstance);

        cluster.moveDevice("A.SPARE", ControlMessages.Indication.OPEN);
        cluster.runForMs(3_000);

        assertThat(describeMovements("A.SPARE")).hasSize(2).endsWith("OPEN UNCOMMANDED EVENT");
    }

    /** At a busy station, the first read after the operate has the opening, and only time tags show that it followed the operate. */
    @ParameterizedTest
    @CsvSource({
        "EXCLUSIVE_QUEUE, false, PERMIT",
        "EXCLUSIVE_QUEUE, true, PERMIT",
        "RELATIVE_TIMES, true, PERMIT",
        "UNSOLICITED_EVENTS, true, PERMIT",
        "DIRECT_EXECUTE, true, PERMIT",
        "OPERATE_ON_SELECT, true, PERMIT",
        "UNTIMED_EVENTS, false, PERMIT",
        "UNTIMED_EVENTS, true, UNCOMMANDED"
    })
    void attributesAnOpeningOverASlowLinkIfItProvablyFollowsTheOperate(
            OutstationBehavior behavior, boolean isBusy, Movement.Cause cause) {
        dispatchOpeningOverSlowLink(behavior, isBusy);

        cluster.runForMs(3_000);

        assertThat(describeMovements("A.SPARE")).hasSize(2).endsWith("OPEN " + cause + " EVENT");
        assertThat(cluster.log.listChanges(Movement.class).getLast().commandInDoubt() != null)
                .isEqualTo(cause == Movement.Cause.UNCOMMANDED);
    }

    /** A killed owner's connection closes, whereas a paused owner's stays open. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void standbyTakesOverAtAnRtuThatRefusesASecondSocket(boolean isPaused) {
        startDnp3Cluster(OutstationBehavior.REFUSED_SECOND_SOCKET);
        SimulatedProcess owner = cluster.getGatewayProcess(getOwner());
        if (isPaused) {
            owner.pause();
        } else {
            owner.kill();
        }
        cluster.runForMs(30_000);

        if (isPaused) {
            KnownBugs.expectFailure(
                    "refused-second-socket", () -> assertThat(isFresh()).isTrue());
            owner.kill();
            cluster.runForMs(30_000);
        }
        assertThat(isFresh()).isTrue();
    }

    /** Without a leader, no gateway replaces the owner and reads the RTU's queue, which holds 2,000 events. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void recordsATripWhileTheStationHasNoOwner(boolean overflowsQueue) {
        startDnp3Cluster(OutstationBehavior.EXCLUSIVE_QUEUE);
        cluster.group.getReplicas().forEach(replica -> replica.getProcess().pause());
        cutGatewayPower(getOwner());
        cluster.runForMs(5_000);
        tripAndReclose(500);
        for (int index = 0; index < (overflowsQueue ? 2_500 : 100); index++) {
            cluster.moveDevice(
                    "A.Q9",
                    index % 2 == 0 ? ControlMessages.Indication.INTERMEDIATE : ControlMessages.Indication.CLOSED);
            cluster.runForMs(8);
        }

        cluster.group.getReplicas().forEach(replica -> replica.getProcess().resume());
        cluster.runForMs(20_000);

        assertThat(isFresh()).isTrue();
        if (overflowsQueue) {
            KnownBugs.expectFailure(
                    "trips-lost-without-owner",
                    () -> assertThat(describeMovements(BREAKER)).hasSize(2));
        } else {
            assertThat(describeMovements(BREAKER)).hasSize(2);
        }
    }

    @ParameterizedTest
    @CsvSource({
        "EXCLUSIVE_QUEUE, EXCLUSIVE, 0",
        "SINGLE_SOCKET, EXCLUSIVE, 0",
        "QUEUE_PER_CONNECTION, PER_CONNECTION, 0",
        "SHARED_QUEUE, SHARED, 0",
        "STATION_WIDE_CACHE, EXCLUSIVE, 10000"
    })
    void probeFindsTheProfile(OutstationBehavior behavior, EventQueue queue, long maxCacheAgeMs) {
        startDnp3Cluster(behavior);
        List.of("g1", "g2")
                .forEach(gateway -> cluster.getGatewayProcess(gateway).kill());
        SimulatedProcess process = cluster.world.startProcess("probe");
        Network network = process.createNetwork(new Identity(Identity.Role.GATEWAY, "g1"));
        CompletableFuture<ProbeReport> report = new ProfileProbe(
                        process,
                        network,
                        field.createDnp3Configuration()
                                .loadOutstations(network::resolveAddresses)
                                .getFirst(),
                        "A",
                        Duration.ofSeconds(150),
                        prompt -> {})
                .measureProfile();

        for (int count = 0; !report.isDone(); count++) {
            cluster.runForMs(10_000);
            cluster.moveDevice(
                    BREAKER, count % 2 == 0 ? ControlMessages.Indication.OPEN : ControlMessages.Indication.CLOSED);
        }

        assertThat(report.join())
                .as("%s", report.join())
                .returns(queue, ProbeReport::eventQueue)
                .returns(maxCacheAgeMs, ProbeReport::maxCacheAgeMs)
                .returns(null, ProbeReport::mirrorsOriginator);
    }

    /** In these runs, the evictions between the two gateways raised FOREIGN_MASTER, or were never recognized. */
    @ParameterizedTest
    @ValueSource(longs = {44, 76, 150})
    void gatewaysAtASingleSocketAreNoForeignMaster(long seed) {
        Iec104Field mixed = Iec104Field.createMixedDnp3(seed, directory);
        assertThat(mixed.behaviorsByStation().get("A")).contains(OutstationBehavior.SINGLE_SOCKET);
        assertThatNoException().isThrownBy(() -> SimulationRun.runSeed(seed, RuleModes.DEFAULTS, mixed));
    }

    private void dispatchOpeningOverSlowLink(OutstationBehavior behavior, boolean isBusy) {
        startDnp3Cluster(behavior);
        cluster.world.setRouteDelay((from, to) -> from.equals("A") ? MILLISECONDS.toNanos(100) : 0);
        cluster.moveDevice("A.SPARE", ControlMessages.Indication.CLOSED);
        if (isBusy) {
            cluster.world.startProcess("noise").schedulePeriodically(MILLISECONDS.toNanos(37), () -> {
                cluster.moveDevice("A.PROBE", ControlMessages.Indication.INTERMEDIATE);
                cluster.moveDevice("A.PROBE", ControlMessages.Indication.OPEN);
            });
        }
        cluster.runForMs(3_000);
        assertThat(submitCommand("A.SPARE", Action.OPEN, true).outcome()).isEqualTo(Outcome.DISPATCHED);
    }

    private void startDnp3Cluster(OutstationBehavior behavior) {
        field = Iec104Field.createDnp3(Map.of("A", Set.of(behavior)), directory.resolve("points.csv"));
        cluster = new SimulatedCluster(1, 3, RuleModes.DEFAULTS, field);
        cluster.waitUntilHealthy();
        cluster.runForMs(10_000);
        waitUntil(this::isFresh);
    }
}
