package io.interlock.systemtests.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Decision;
import io.interlock.core.api.Movement;
import io.interlock.core.api.Outcome;
import io.interlock.core.api.Permit;
import io.interlock.core.api.PermitState;
import io.interlock.core.api.Reading;
import io.interlock.core.api.Request;
import io.interlock.core.api.RuleModes;
import io.interlock.core.api.Submission;
import io.interlock.core.model.Action;
import io.interlock.core.testing.KnownBugs;
import io.interlock.protocol.simulator.ControlMessages;
import io.interlock.simulator.recording.FieldEvent;
import io.interlock.simulator.rtu.OutstationBehavior;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the recorded causes of a breaker's movements with the field, at each kind of IEC 104 outstation. */
class MovementCauseSimulationTest {
    private static final String BREAKER = "A.SPARE";

    @TempDir
    Path directory;

    private SimulatedCluster cluster;
    private int requestCount;

    @ParameterizedTest
    @EnumSource(to = "RETURN_INFORMATION")
    void recordsCommandsAndALaterTripWithTheirCauses(OutstationBehavior behavior) {
        startCluster(behavior);
        dispatchCommand(Action.CLOSE, 8_000);
        dispatchCommand(Action.OPEN, 8_000);
        cluster.moveDevice(BREAKER, ControlMessages.Indication.CLOSED);
        cluster.runForMs(8_000);
        tripBreaker(8_000);
        assertMovements("CLOSE PERMIT", "OPEN PERMIT", "CLOSE UNCOMMANDED", "OPEN UNCOMMANDED");
    }

    @ParameterizedTest
    @EnumSource(names = {"STATION_WIDE_CACHE", "CACHED_REPLIES"})
    void attributesAnOpeningWhileTheCacheContradictsTheClose(OutstationBehavior behavior) {
        startCluster(behavior);
        dispatchCommand(Action.CLOSE, behavior == OutstationBehavior.CACHED_REPLIES ? 650 : 2_000);
        assertThat(cluster.log.getState().getPointStatus(BREAKER).reading()).isEqualTo(Reading.UNCONFIRMED);
        dispatchCommand(Action.OPEN, 8_000);
        assertMovements("CLOSE PERMIT", "OPEN PERMIT");
    }

    @Test
    void recordsATripThatTheCacheHidesFromALaterOpening() {
        startCluster(OutstationBehavior.STATION_WIDE_CACHE);
        dispatchCommand(Action.CLOSE, 8_000);
        tripBreaker(2_000);
        dispatchCommand(Action.OPEN, 8_000);
        assertMovements("CLOSE PERMIT", "OPEN UNCOMMANDED");
    }

    /** After a takeover, no reply shows the original position. The cache hides a trip that precedes the opening. */
    @ParameterizedTest
    @CsvSource({
        "false, false, 30, PERMIT",
        "true, false, 30, UNCOMMANDED",
        "true, true, 30, UNCOMMANDED",
        "false, true, 60, PERMIT",
        "true, true, 60, UNCOMMANDED"
    })
    void attributesAnOpeningInAQuarantineByItsTravel(boolean hasTripped, boolean isBusy, int stepCount, String cause) {
        openAfterTakeover(hasTripped, isBusy, stepCount);

        assertMovements("CLOSE PERMIT", "OPEN " + cause);
    }

    @Test
    void attributesAnOpeningAtABusyStationSoonAfterItsTakeover() {
        openAfterTakeover(false, true, 30);

        KnownBugs.expectFailure("false-trip", () -> assertMovements("CLOSE PERMIT", "OPEN PERMIT"));
    }

    /** The opening follows the owner's failure by {@code stepCount} steps of 50 ms. */
    private void openAfterTakeover(boolean hasTripped, boolean isBusy, int stepCount) {
        startCluster(OutstationBehavior.STATION_WIDE_CACHE);
        dispatchCommand(Action.CLOSE, 8_000);
        cluster.getGatewayProcess(getActiveGateway()).kill();
        for (int step = 0; step < stepCount; step++) {
            if (isBusy) {
                cluster.moveDevice(
                        "A.PROBE",
                        step % 2 == 0 ? ControlMessages.Indication.INTERMEDIATE : ControlMessages.Indication.OPEN);
            }
            cluster.runForMs(50);
        }
        if (hasTripped) {
            tripBreaker(0);
        }
        assertThat(cluster.log.getState().getPointStatus(BREAKER).reading().isUnknown())
                .isTrue();

        dispatchCommand(Action.OPEN, 12_000);
    }

    /** The station is as slow for the standby, so the owner keeps it. */
    @ParameterizedTest
    @ValueSource(ints = {700, 1_500})
    void attributesAnOpeningAtALaggingStation(int lagMs) {
        startCluster();
        dispatchCommand(Action.CLOSE, 8_000);
        String gateway = getActiveGateway();
        cluster.impairStation("A", false, lagMs);

        dispatchCommand(Action.OPEN, 0);

        assertThat(cluster.world.runUntil(() -> !gateway.equals(getActiveGateway()), SECONDS.toNanos(11)))
                .isFalse();
        assertCompletedCommands();
    }

    /** With the delay, a listening standby has the event of the opening before the owner has the confirmation. */
    @ParameterizedTest
    @CsvSource({
        "0, shared, PULSE_QUALIFIER",
        "20, shared, PULSE_QUALIFIER",
        "150, shared, PULSE_QUALIFIER",
        "150, perConnection, PULSE_QUALIFIER",
        "300, shared, DIRECT_EXECUTE",
        "150, shared, OPERATE_ON_SELECT",
        "150, perConnection, OPERATE_ON_SELECT",
        "150, shared, NO_EXECUTE_CONFIRMATION",
        "150, shared, MIXED_POINT_TYPES",
        "150, shared, CACHED_REPLIES"
    })
    void attributesAnOpeningIfItsGatewayHasTheSlowerLink(int delayMs, String eventQueue, OutstationBehavior behavior) {
        startCluster(Map.of("eventQueue", eventQueue), behavior);
        String gateway = delayActiveGateway(delayMs);
        dispatchCommand(Action.CLOSE, 20_000);
        dispatchCommand(Action.OPEN, 8_000);

        assertThat(getActiveGateway()).isEqualTo(gateway);
        assertCompletedCommands();
    }

    /** The trip precedes the execute, but its event reaches the commanding gateway only after that was sent. */
    @ParameterizedTest
    @CsvSource({"shared, 1", "shared, 100", "perConnection, 1", "perConnection, 100"})
    void recordsATripJustBeforeAnOpeningIfItsGatewayHasTheSlowerLink(String eventQueue, int leadMs) {
        startCluster(Map.of("eventQueue", eventQueue), OutstationBehavior.DIRECT_EXECUTE);
        delayActiveGateway(150);
        dispatchCommand(Action.CLOSE, 20_000);
        tripBreaker(leadMs);
        dispatchCommand(Action.OPEN, 8_000);

        assertMovements("CLOSE PERMIT", "OPEN UNCOMMANDED");
    }

    /** No process has read the confirmation, so a trip beside a lost execute would give the same reports, apart from the event's cause. */
    @ParameterizedTest
    @CsvSource({"PULSE_QUALIFIER, UNCOMMANDED", "RETURN_INFORMATION, PERMIT"})
    void recordsAnOpeningByItsCauseIfItsGatewayIsKilledBeforeTheConfirmation(
            OutstationBehavior behavior, String cause) {
        startCluster(behavior);
        dispatchCommand(Action.CLOSE, 8_000);
        cluster.world.setRouteDelay((from, to) -> from.equals("A") ? MILLISECONDS.toNanos(20) : 0);
        cluster.fieldEvents.clear();
        dispatchCommand(Action.OPEN, 0);
        cluster.group.waitUntil(
                "the start of the drive",
                () -> cluster.fieldEvents.stream().anyMatch(FieldEvent.CommandStarted.class::isInstance));

        cluster.getGatewayProcess(getActiveGateway()).kill();
        cluster.runForMs(8_000);

        assertMovements("CLOSE PERMIT", "OPEN " + cause);
        if (behavior != OutstationBehavior.RETURN_INFORMATION) {
            KnownBugs.expectFailure("false-trip", () -> assertMovements("CLOSE PERMIT", "OPEN PERMIT"));
        }
    }

    private void assertCompletedCommands() {
        assertThat(cluster.log.listChanges(Permit.class).getLast().state()).isEqualTo(PermitState.COMPLETED);
        assertMovements("CLOSE PERMIT", "OPEN PERMIT");
    }

    private String getActiveGateway() {
        return cluster.log.getState().getStationLinks().getFirst().activeGateway();
    }

    private String delayActiveGateway(int delayMs) {
        String gateway = getActiveGateway();
        cluster.world.setRouteDelay(
                (from, to) -> from.equals("A") && to.equals(gateway) ? MILLISECONDS.toNanos(delayMs) : 0);
        cluster.runForMs(3_000);
        return gateway;
    }

    private void startCluster(OutstationBehavior... behaviors) {
        startCluster(Map.of(), behaviors);
    }

    private void startCluster(Map<String, ?> settings, OutstationBehavior... behaviors) {
        Map<String, Object> allSettings = new HashMap<>(settings);
        allSettings.put("requireVerified", false);
        cluster = new SimulatedCluster(
                1,
                3,
                RuleModes.DEFAULTS,
                Iec104Field.create(Map.of("A", Set.of(behaviors)), directory.resolve("points.csv"))
                        .withSettings(allSettings));
        cluster.runForMs(5_000);
    }

    private void dispatchCommand(Action action, long waitMs) {
        Request request = new Request.Command("request-" + ++requestCount, BREAKER, action, false, null, true);
        cluster.group.awaitResult(
                cluster.group.findLeader().orElseThrow().getService().submitRequest(new Submission("alice", request)));
        assertThat(cluster.log.listChanges(Decision.class).getLast().outcome()).isEqualTo(Outcome.DISPATCHED);
        cluster.runForMs(waitMs);
    }

    private void tripBreaker(long waitMs) {
        cluster.moveDevice(BREAKER, ControlMessages.Indication.OPEN);
        cluster.runForMs(waitMs);
    }

    private void assertMovements(String... expected) {
        assertThat(cluster.log.listChanges(Movement.class))
                .map(movement -> movement.action() + " " + movement.cause())
                .containsExactly(expected);
    }
}
