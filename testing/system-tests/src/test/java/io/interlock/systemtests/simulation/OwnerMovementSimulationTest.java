package io.interlock.systemtests.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Movement;
import io.interlock.core.api.Outcome;
import io.interlock.core.api.Permit;
import io.interlock.core.api.PermitState;
import io.interlock.core.api.Reading;
import io.interlock.core.model.Action;
import io.interlock.core.testing.KnownBugs;
import io.interlock.protocol.simulator.ControlMessages;
import io.interlock.simulator.recording.FieldEvent;
import io.interlock.simulator.rtu.OutstationBehavior;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Acknowledgements, movements and commands, with one owning gateway. */
class OwnerMovementSimulationTest extends AbstractOwnerTest {
    private static final List<String> TRIP_AND_RECLOSE = List.of("OPEN UNCOMMANDED EVENT", "CLOSE UNCOMMANDED EVENT");

    enum OwnerFault {
        KILL,
        PAUSE,
        CUT_POWER,
        ISOLATE,
        ISOLATE_AND_CUT_POWER,
        ISOLATE_WITH_FULL_DISK_AND_CUT_POWER,
        CUT_STATION_LINK,
        KILL_WITH_LEADER
    }

    /** The outstation repeats what is unacknowledged. The dead time, and the time until the fault, depend on the seed. */
    @ParameterizedTest
    @EnumSource
    void recordsEachMovementOnce(OwnerFault fault) {
        for (long seed = 1; seed <= Integer.getInteger("simulation.seedCount", 4); seed++) {
            startCluster(seed, Map.of(), OutstationBehavior.STATION_WIDE_CACHE, OutstationBehavior.LAGGING_IMAGE);
            var random = cluster.world.createRandom();
            String owner = getOwner();
            if (fault.name().startsWith("ISOLATE")) {
                isolateGateway(owner);
            }
            if (fault == OwnerFault.ISOLATE_WITH_FULL_DISK_AND_CUT_POWER) {
                cluster.getGatewayDisk(owner).fillDisk();
            }
            cluster.world.schedule(
                    MILLISECONDS.toNanos(random.nextInt(seed % 2 == 0 ? 30 : 1_500)), () -> injectFault(fault, owner));
            tripAndReclose(random.nextBoolean() ? 20 : 500);
            cluster.runForMs(random.nextInt(2_000, 9_000));

            cluster.world.healWithBackoff();
            cluster.getGatewayProcess(owner).resume();
            cluster.startGateway(owner);
            cluster.runForMs(15_000);

            assertThat(describeMovements(BREAKER)).as("seed %d", seed).isEqualTo(TRIP_AND_RECLOSE);
            assertThat(getReading(BREAKER)).isEqualTo(Reading.CLOSED);
        }
    }

    /** The owner returns before a leader does, and has missed the trip. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void standbyThatHasListenedLongestTakesOver(boolean changesOwnerFirst) {
        startCluster();
        if (changesOwnerFirst) {
            cluster.dropStationLinks("A", getOwner());
            cluster.runForMs(3_000);
        }
        cluster.group.getReplicas().forEach(replica -> replica.getProcess().pause());
        cluster.dropStationLinks("A", getOwner());
        tripAndReclose(20);
        cluster.runForMs(5_000);

        cluster.group.getReplicas().forEach(replica -> replica.getProcess().resume());
        cluster.runForMs(5_000);

        assertThat(describeMovements(BREAKER)).isEqualTo(TRIP_AND_RECLOSE);
    }

    /** No other gateway reaches the station, which repeats no event. */
    @Test
    void recordsATripThatOnlyTheDiskOfAnIsolatedGatewayHasKept() {
        startCluster();
        String owner = getOwner();
        cluster.world.partition(owner.equals("g1") ? "g2" : "g1", "A");
        isolateGateway(owner);
        tripAndReclose(500);
        cluster.runForMs(100);

        cutGatewayPower(owner);
        cluster.startGateway(owner);
        cluster.world.healWithBackoff();
        cluster.runForMs(10_000);

        assertThat(describeMovements(BREAKER))
                .startsWith("OPEN UNCOMMANDED EVENT")
                .hasSize(2);
        assertThat(cluster.log.listChanges(Movement.class).getFirst().source().timeTagMs())
                .isNotNull();
    }

    /** Without a quorum and a disk, the gateway closes the connection before t2, and the outstation keeps its events. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void neverAcknowledgesFromMemory(boolean hasDisk) {
        startCluster(OutstationBehavior.STATION_WIDE_CACHE);
        String owner = getOwner();
        SimulatedCluster.GATEWAYS.forEach(this::isolateGateway);
        if (!hasDisk) {
            cluster.getGatewayDisk(owner).failSyncs();
        }
        tripAndReclose(500);
        cluster.runForMs(12_000);
        cluster.fieldEvents.clear();
        cluster.runForMs(2_000);
        assertThat(cluster.fieldEvents.stream()
                        .anyMatch(event -> event instanceof FieldEvent.EchoSent echo
                                && echo.station().equals("A")))
                .isEqualTo(hasDisk);

        cutGatewayPower(owner);
        if (hasDisk) {
            cluster.startGateway(owner);
        }
        cluster.world.healWithBackoff();
        cluster.runForMs(20_000);

        assertThat(describeMovements(BREAKER))
                .map(text -> text.substring(0, text.indexOf(' ')))
                .containsExactly("OPEN", "CLOSE");
    }

    @ParameterizedTest
    @EnumSource(to = "RETURN_INFORMATION")
    void recordsCommandsAndALaterTripWithTheirCauses(OutstationBehavior behavior) {
        startCluster(behavior);
        for (Action action : List.of(Action.CLOSE, Action.OPEN, Action.CLOSE)) {
            assertThat(submitCommand("A.SPARE", action, true).outcome()).isEqualTo(Outcome.DISPATCHED);
            cluster.runForMs(6_000);
            assertThat(cluster.log.listChanges(Permit.class).getLast().state()).isEqualTo(PermitState.COMPLETED);
        }
        cluster.moveDevice("A.SPARE", ControlMessages.Indication.OPEN);
        cluster.runForMs(6_000);

        assertThat(describeMovements("A.SPARE"))
                .containsExactly(
                        "CLOSE PERMIT EVENT", "OPEN PERMIT EVENT", "CLOSE PERMIT EVENT", "OPEN UNCOMMANDED EVENT");
    }

    /** The gateway pauses once the outstation has the execute, and reports the confirmation late. */
    @ParameterizedTest
    @ValueSource(longs = {1_000, 4_000})
    void attributesACloseWhoseOwnerPauses(long pauseMs) {
        startCluster(1, Map.of("maxCacheAgeMs", 10_000));
        String owner = getOwner();
        submitCommand("A.SPARE", Action.CLOSE, true);
        waitUntil(() -> cluster.fieldEvents.stream().anyMatch(FieldEvent.CommandStarted.class::isInstance));

        cluster.getGatewayProcess(owner).pause();
        cluster.runForMs(pauseMs);
        cluster.getGatewayProcess(owner).resume();
        cluster.runForMs(15_000);

        assertThat(describeMovements("A.SPARE")).singleElement().asString().startsWith("CLOSE PERMIT");
        assertThat(cluster.log.listChanges(Permit.class).getLast().state()).isEqualTo(PermitState.COMPLETED);
    }

    /** The outstation does not repeat the event, and the default quarantine of 27 s outlasts the operating window of 22 s. */
    @Test
    void attributesACloseThatOnlyAPollAfterTheQuarantineShows() {
        startCluster(1, Map.of("eventQueue", "shared", "maxCacheAgeMs", 10_000));
        waitUntil(this::isFresh);
        String owner = getOwner();
        submitCommand("A.SPARE", Action.CLOSE, true);
        waitUntil(() -> cluster.fieldEvents.stream().anyMatch(FieldEvent.CommandStarted.class::isInstance));

        cluster.getGatewayProcess(owner).powerOff();
        cluster.runForMs(35_000);

        assertThat(describeMovements("A.SPARE")).singleElement().asString().matches("CLOSE .* INFERRED");
        KnownBugs.expectFailure(
                "new-6", () -> assertThat(describeMovements("A.SPARE")).containsExactly("CLOSE PERMIT INFERRED"));
    }

    /** The close follows a trip, so only its confirmation could tell it from an auto-reclose. */
    @Test
    void attributesNoCloseAfterATripWithoutItsConfirmation() {
        startCluster();
        submitCommand("A.SPARE", Action.CLOSE, true);
        cluster.runForMs(1_000);
        cluster.moveDevice("A.SPARE", ControlMessages.Indication.OPEN);
        cluster.runForMs(4_000);
        cluster.fieldEvents.clear();
        cluster.world.setRouteDelay((from, to) -> from.equals("A") ? MILLISECONDS.toNanos(20) : 0);
        assertThat(submitCommand("A.SPARE", Action.CLOSE, true).outcome()).isEqualTo(Outcome.DISPATCHED);
        waitUntil(() -> cluster.fieldEvents.stream().anyMatch(FieldEvent.CommandStarted.class::isInstance));

        cluster.getGatewayProcess(getOwner()).kill();
        cluster.runForMs(3_000);

        assertThat(describeMovements("A.SPARE")).last().asString().startsWith("CLOSE UNCOMMANDED");
    }

    /** The queue overflows without a signal, and loses the trip. */
    @Test
    void pollsCorrectAnEventThatTheStationDropsSilently() {
        startCluster(OutstationBehavior.SILENT_OVERFLOW, OutstationBehavior.STATION_WIDE_CACHE);
        String owner = getOwner();
        cluster.getGatewayProcess(getStandby()).kill();
        cluster.getGatewayProcess(owner).pause();
        for (int index = 0; index < 300; index++) {
            cluster.moveDevice(
                    "A.SPARE", index % 2 == 0 ? ControlMessages.Indication.CLOSED : ControlMessages.Indication.OPEN);
            if (index == 50) {
                cluster.moveDevice(BREAKER, ControlMessages.Indication.OPEN);
            }
            cluster.runForMs(10);
        }

        cluster.getGatewayProcess(owner).resume();
        for (int step = 0; step < 800; step++) {
            cluster.runForMs(10);
            assertThat(getReading(BREAKER)).isNotEqualTo(Reading.CLOSED);
        }

        assertThat(describeMovements(BREAKER)).containsExactly("OPEN UNCOMMANDED INFERRED");
    }

    /** The command arrives, but its record can be neither committed nor synced. */
    @Test
    void sendsNoCommandBeforeItIsDurable() {
        startCluster();
        String owner = getOwner();
        cluster.getGatewayDisk(owner).fillDisk();
        cluster.group.getReplicas().forEach(replica -> cluster.world.block(owner, replica.getId()));

        assertThat(submitCommand("A.SPARE", Action.CLOSE, true).outcome()).isEqualTo(Outcome.DISPATCHED);
        cluster.runForMs(500);
        assertThat(cluster.fieldEvents).noneMatch(FieldEvent.CommandReceived.class::isInstance);
        cluster.world.heal();
        cluster.runForMs(500);

        assertThat(cluster.field.getDeviceState("A.SPARE").closed()).isTrue();
    }

    private void injectFault(OwnerFault fault, String owner) {
        switch (fault) {
            case KILL -> cluster.getGatewayProcess(owner).kill();
            case PAUSE -> cluster.getGatewayProcess(owner).pause();
            case CUT_POWER, ISOLATE_AND_CUT_POWER, ISOLATE_WITH_FULL_DISK_AND_CUT_POWER -> cutGatewayPower(owner);
            case CUT_STATION_LINK -> cluster.world.partition(owner, "A");
            case KILL_WITH_LEADER -> {
                cluster.group.getLeader().getProcess().kill();
                cluster.getGatewayProcess(owner).kill();
            }
            case ISOLATE -> {}
        }
    }

    /** A station with a queue for each connection repeats nothing, and a standby keeps its events in memory. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void recordsATripThatOnlyTheStandbyHasReceived(boolean isStandbyKilled) {
        startCluster();
        cluster.runForMs(2_000);
        String standby = getStandby();
        cluster.getGatewayProcess(getOwner()).powerOff();
        tripAndReclose(100);
        cluster.runForMs(100);
        if (isStandbyKilled) {
            cluster.getGatewayProcess(standby).kill();
            cluster.startGateway(standby);
        }
        cluster.runForMs(10_000);

        assertThat(isFresh()).isTrue();
        if (isStandbyKilled) {
            KnownBugs.expectFailure(
                    "trips-lost-during-faults",
                    () -> assertThat(describeMovements(BREAKER)).hasSize(2));
        } else {
            assertThat(describeMovements(BREAKER)).hasSize(2);
        }
    }
}
