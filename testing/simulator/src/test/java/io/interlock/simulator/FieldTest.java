package io.interlock.simulator;

import static io.interlock.core.model.Position.CLOSED;
import static io.interlock.core.model.Position.OPEN;
import static io.interlock.protocol.station.CommandState.COMMAND_STATE_ACCEPTED;
import static io.interlock.protocol.station.CommandState.COMMAND_STATE_FINISHED;
import static io.interlock.protocol.station.CommandState.COMMAND_STATE_NOT_EXECUTED;
import static io.interlock.protocol.station.CommandState.COMMAND_STATE_UNKNOWN;
import static io.interlock.protocol.station.SwitchState.SWITCH_STATE_CLOSED;
import static io.interlock.protocol.station.SwitchState.SWITCH_STATE_CLOSED_VALUE;
import static io.interlock.protocol.station.SwitchState.SWITCH_STATE_INTERMEDIATE_VALUE;
import static io.interlock.protocol.station.SwitchState.SWITCH_STATE_OPEN;
import static io.interlock.protocol.station.SwitchState.SWITCH_STATE_OPEN_VALUE;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.model.ModelDefinition;
import io.interlock.core.model.TestNetworkBuilder;
import io.interlock.generator.GridGenerator;
import io.interlock.protocol.simulator.ControlMessages.Accident;
import io.interlock.protocol.simulator.ControlMessages.DeviceUpdate;
import io.interlock.protocol.simulator.ControlMessages.GridSummary;
import io.interlock.protocol.simulator.ControlMessages.Indication;
import io.interlock.protocol.simulator.ControlMessages.Scenario;
import io.interlock.protocol.simulator.ControlMessages.ScenarioRequest;
import io.interlock.protocol.simulator.ControlMessages.SensorUpdate;
import io.interlock.protocol.simulator.ControlMessages.Settings;
import io.interlock.protocol.simulator.ControlMessages.StationUpdate;
import io.interlock.protocol.simulator.ControlMessages.Stuck;
import io.interlock.protocol.simulator.ControlMessages.TrueState;
import io.interlock.protocol.station.Command;
import io.interlock.protocol.station.CommandUpdate;
import io.interlock.protocol.station.StationProtocol;
import io.interlock.protocol.station.SwitchState;
import io.interlock.simulator.grid.Field;
import io.interlock.simulator.grid.PointCatalog;
import io.interlock.simulator.link.SimulatorEnvironment;
import io.interlock.simulator.recording.FieldEvent;
import io.interlock.simulator.station.GatewayAddress;
import io.interlock.simulator.station.ProtobufStationDriver;
import io.interlock.simulator.station.StationHost;
import io.interlock.transport.Framing;
import io.interlock.transport.Identity;
import io.interlock.transport.Network;
import io.interlock.transport.simulation.SimulatedProcess;
import io.interlock.transport.simulation.SimulatedWorld;
import java.nio.IntBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/**
 * The grid, one station and a gateway, each in its own simulated process.
 *
 * <pre>
 * G2--island--TIE(open)--bus--Q0--bay--Q9--feeder--load
 *                         |                  |  |
 *                         G1                 V  Q8(open)
 * </pre>
 */
class FieldTest {
    private static final ModelDefinition MODEL = new TestNetworkBuilder()
            .addSource("G1", "bus")
            .addSource("G2", "island")
            .addSynchroCheckBreaker("TIE", "island", "bus", OPEN)
            .addBreaker("Q0", "bus", "bay", CLOSED)
            .addDisconnector("Q9", "bay", "feeder", CLOSED)
            .addEarthingSwitch("Q8", "feeder", OPEN)
            .addLoad("D", "feeder")
            .addSensor("V", "feeder")
            .buildDefinition();

    private final SimulatedWorld world = new SimulatedWorld(1);
    private final SimulatedProcess gridProcess = world.startProcess("grid");
    private final FakeGateway gateway = new FakeGateway();
    private final List<FieldEvent> events = new ArrayList<>();
    private Field field;

    @AfterEach
    void checkFrameErrors() {
        assertThat(world.getFrameErrors()).isEmpty();
    }

    @Test
    void executesDuplicateCommandOnceAndUpdatesVoltage() {
        startField(false);
        assertThat(gateway.values).containsEntry("V", 132_000);
        sendCommand(createCommand("Q0", SWITCH_STATE_OPEN));
        assertThat(gateway.values).containsEntry("Q0", SWITCH_STATE_OPEN_VALUE).containsEntry("V", 0);
        setPosition("Q0", Indication.CLOSED);
        sendCommand(createCommand("Q0", SWITCH_STATE_OPEN));
        assertThat(gateway.values)
                .containsEntry("Q0", SWITCH_STATE_CLOSED_VALUE)
                .containsEntry("V", 132_000);
        assertThat(gateway.commandStates)
                .containsExactly(COMMAND_STATE_ACCEPTED, COMMAND_STATE_FINISHED, COMMAND_STATE_FINISHED);
        assertThat(events).containsOnlyOnce(new FieldEvent.CommandExecuted("A", "permit-Q0", "Q0", false));
        assertThat(field.getAccidents().count()).isZero();
    }

    @Test
    void rejectsLateAndFencedCommandsAndThoseOfAnotherEpoch() {
        startField(false);
        TrueState initialState = field.getTrueState();
        sendCommand(createCommand("Q0", SWITCH_STATE_OPEN).setDeadlineStationClockMs(-1));
        sendCommand(createCommand("Q9", SWITCH_STATE_OPEN).setIncarnation(FakeGateway.INCARNATION - 1));
        Command.Builder commandOfOldEpoch = createCommand("Q8", SWITCH_STATE_CLOSED);
        waitUntilApplied(field.restartStation("A", 300));
        runForMs(500);
        sendCommand(commandOfOldEpoch);
        assertThat(gateway.commandStates)
                .containsExactly(COMMAND_STATE_NOT_EXECUTED, COMMAND_STATE_NOT_EXECUTED, COMMAND_STATE_UNKNOWN);
        runForMs(10_000);
        assertThat(field.getTrueState()).isEqualTo(initialState);
    }

    @Test
    void reportsTravelAndPendingCommandAndCountsAccidentOnce() {
        startField(false);
        long epoch = gateway.snapshot.getEpoch();
        sendCommand(createCommand("Q9", SWITCH_STATE_OPEN));
        assertThat(gateway.values).containsEntry("Q9", SWITCH_STATE_INTERMEDIATE_VALUE);
        waitUntilApplied(field.dropLinks("A", "g1"));
        runForMs(1000);
        assertThat(gateway.snapshot.getEpoch()).isEqualTo(epoch);
        assertThat(gateway.snapshot.getCommandsList())
                .extracting(CommandUpdate::getState)
                .containsExactly(COMMAND_STATE_ACCEPTED);
        runForMs(6000);
        assertThat(gateway.values).containsEntry("Q9", SWITCH_STATE_OPEN_VALUE);
        assertThat(field.getAccidents().latest())
                .containsExactly(new Accident("DISCONNECTOR_UNDER_LOAD", "Q9", "permit-Q9", null));
    }

    @Test
    void attributesAccidentToRecloseDuringTravel() {
        startField(false);
        setPosition("Q0", Indication.OPEN);
        sendCommand(createCommand("Q9", SWITCH_STATE_OPEN));
        runForMs(500);
        setPosition("Q0", Indication.CLOSED);
        setPosition("TIE", Indication.CLOSED);
        runForMs(6000);

        assertThat(field.getAccidents().latest())
                .singleElement()
                .matches(Accident::isCausedByLaterTrip)
                .extracting("cause.device")
                .isEqualTo("Q0");
        assertThat(field.getTrueState().closedDevices()).containsExactly("TIE", "Q0");
    }

    @Test
    void doesNotExcuseAccidentByModeledRecloseOfEarlierTrip() {
        startField(
                MODEL.replaceSwitches(device -> device.id().equals("Q0") ? device.withAutoReclose(30_000) : device),
                false);
        setPosition("Q0", Indication.OPEN);
        runForMs(3000);
        sendCommand(createCommand("Q9", SWITCH_STATE_OPEN));
        runForMs(500);
        setPosition("Q0", Indication.CLOSED);
        runForMs(6000);

        assertThat(field.getAccidents().latest()).singleElement().matches(accident -> !accident.isCausedByLaterTrip());
    }

    @Test
    void doesNotExcuseAccidentThatNeedsCommandInDeadTime() {
        startField(
                new TestNetworkBuilder()
                        .addSource("G", "bus")
                        .addBreaker("Q0", "bus", "line", CLOSED)
                        .addDisconnector("Q9", "line", "bay", OPEN)
                        .addBreaker("F", "bay", "feeder", OPEN)
                        .addLoad("D", "feeder")
                        .buildDefinition(),
                false);
        sendCommand(createCommand("Q9", SWITCH_STATE_CLOSED));
        runForMs(500);
        setPosition("Q0", Indication.OPEN);
        runForMs(100);
        sendCommand(createCommand("F", SWITCH_STATE_CLOSED));
        runForMs(300);
        setPosition("Q0", Indication.CLOSED);
        runForMs(6000);

        assertThat(field.getAccidents().latest())
                .containsExactly(new Accident("DISCONNECTOR_UNDER_LOAD", "Q9", "permit-Q9", null));
    }

    @Test
    void doesNotExcuseAccidentByEarlierRecloseOrUnrelatedTrip() {
        startField(false);
        setPosition("Q0", Indication.OPEN);
        setPosition("Q0", Indication.CLOSED);
        runForMs(500);
        sendCommand(createCommand("Q9", SWITCH_STATE_OPEN));
        runForMs(6000);
        setPosition("TIE", Indication.CLOSED);
        setPosition("Q9", Indication.CLOSED);
        runForMs(3000);
        setPosition("TIE", Indication.OPEN);
        sendCommand(createCommand("Q8", SWITCH_STATE_CLOSED));

        assertThat(field.getAccidents().latest())
                .noneMatch(Accident::isCausedByLaterTrip)
                .extracting("cause.device")
                .containsExactly("Q0", null);
    }

    @Test
    void answersUnknownOnceRecordOfCommandIsEvicted() {
        startField(false);
        sendCommand(createCommand("Q0", SWITCH_STATE_OPEN));
        setPosition("Q0", Indication.CLOSED);
        for (int index = 0; index < 1100; index++) {
            gateway.sendCommand(createCommand("missing" + index, SWITCH_STATE_OPEN));
        }
        sendCommand(createCommand("Q0", SWITCH_STATE_OPEN));
        assertThat(gateway.commandStates).endsWith(COMMAND_STATE_UNKNOWN);
        assertThat(field.getDeviceState("Q0").closed()).isTrue();
    }

    @Test
    void waitsForSynchronizer() {
        startField(false);
        sendCommand(createCommand("TIE", SWITCH_STATE_CLOSED).setSynchronize(true));
        assertThat(gateway.values).containsEntry("TIE", SWITCH_STATE_OPEN_VALUE);
        runForMs(5000);
        assertThat(gateway.values).containsEntry("TIE", SWITCH_STATE_CLOSED_VALUE);
        assertThat(field.getAccidents().count()).isZero();
    }

    @Test
    void stopsStuckDevices() {
        startField(false);
        waitUntilApplied(field.updateDevice("Q9", new DeviceUpdate(null, Stuck.AT_START, null)));
        waitUntilApplied(field.updateDevice("Q0", new DeviceUpdate(null, Stuck.IN_TRAVEL, null)));
        sendCommand(createCommand("Q9", SWITCH_STATE_OPEN));
        sendCommand(createCommand("Q0", SWITCH_STATE_OPEN));
        assertThat(gateway.commandStates)
                .containsExactly(
                        COMMAND_STATE_ACCEPTED,
                        COMMAND_STATE_NOT_EXECUTED,
                        COMMAND_STATE_ACCEPTED,
                        COMMAND_STATE_FINISHED);
        assertThat(gateway.values)
                .containsEntry("Q9", SWITCH_STATE_CLOSED_VALUE)
                .containsEntry("Q0", SWITCH_STATE_INTERMEDIATE_VALUE);
    }

    /** NOT_EXECUTED for the first opening would state that something else started the travel. */
    @Test
    void finishesAnOpeningWhoseTravelASecondOpeningOverlaps() {
        startField(false);
        gateway.sendCommand(createCommand("Q0", SWITCH_STATE_OPEN));
        runForMs(20);
        assertThat(gateway.values).containsEntry("Q0", SWITCH_STATE_INTERMEDIATE_VALUE);
        sendCommand(createCommand("Q0", SWITCH_STATE_OPEN).setPermitId("second"));

        assertThat(gateway.commandStates)
                .containsExactly(
                        COMMAND_STATE_ACCEPTED, COMMAND_STATE_ACCEPTED, COMMAND_STATE_FINISHED, COMMAND_STATE_FINISHED);
        assertThat(gateway.values).containsEntry("Q0", SWITCH_STATE_OPEN_VALUE);
    }

    @Test
    void changesManualFieldOnlyOnRequest() {
        startField(true);
        sendCommand(createCommand("Q0", SWITCH_STATE_OPEN));
        runForMs(600_000);
        assertThat(gateway.commandStates).containsExactly(COMMAND_STATE_ACCEPTED);
        assertThat(gateway.values)
                .containsEntry("Q0", SWITCH_STATE_CLOSED_VALUE)
                .containsEntry("V", 0);
        field.updateSettings(new Settings(1000, null));
        waitUntilApplied(field.updateSensor("V", new SensorUpdate(39.6, false)));
        setPosition("Q0", Indication.OPEN);
        assertThat(gateway.commandStates).endsWith(COMMAND_STATE_FINISHED);
        assertThat(gateway.values).containsEntry("V", 39_600);
    }

    @Test
    void delaysEchoesByLagAndReplaysBacklogAfterSilence() {
        startField(false);
        waitUntilApplied(field.updateStation("A", new StationUpdate(null, 3000)));
        gateway.sendProbe();
        runForMs(2990);
        assertThat(gateway.echoes).isEmpty();
        runForMs(100);
        assertThat(gateway.echoes).hasSize(1);

        waitUntilApplied(field.updateStation("A", new StationUpdate(true, 0)));
        setPosition("Q0", Indication.OPEN);
        runForMs(10_000);
        assertThat(gateway.connection).isNotNull();
        assertThat(gateway.values).containsEntry("Q0", SWITCH_STATE_CLOSED_VALUE);
        waitUntilApplied(field.updateStation("A", new StationUpdate(false, null)));
        runForMs(100);
        assertThat(gateway.values).containsEntry("Q0", SWITCH_STATE_OPEN_VALUE);
    }

    @Test
    void withholdsEchoWhileChangeFromGridIsDelayed() {
        startField(false);
        world.block("grid", "stations");
        CompletableFuture<Boolean> trip = field.updateDevice("Q0", new DeviceUpdate(Indication.OPEN, null, null));
        gateway.sendProbe();
        runForMs(3000);
        assertThat(gateway.echoes).isEmpty();
        assertThat(trip).isNotDone();
        world.heal();
        runForMs(1000);
        assertThat(gateway.valuesAtLastEcho).containsEntry("Q0", SWITCH_STATE_OPEN_VALUE);
    }

    @Test
    void replacesLinkThatAPartitionHasStalled() {
        startField(false);
        gateway.sendProbe();
        runForMs(100);
        world.partition("stations", "g1");
        setPosition("Q0", Indication.OPEN);
        runForMs(15_000);
        world.healWithBackoff();
        runForMs(3000);
        assertThat(gateway.values).containsEntry("Q0", SWITCH_STATE_OPEN_VALUE);
    }

    @Test
    void stopsStationsWithoutGridProcess() {
        startField(false);
        gridProcess.kill();
        runForMs(100);
        assertThat(gateway.connection).isNull();
    }

    @Test
    void sendsAndCountsUpdateRateAsNoiseOrPositionChanges() {
        startField(false);
        field.updateSettings(new Settings(1000, null));
        runForMs(10_000);
        assertThat(gateway.updateCount).isBetween(9800L, 10_200L);
        assertThat(gateway.values.get("V")).isBetween(131_000, 133_000);

        events.clear();
        field.applyScenario(new ScenarioRequest(Scenario.POSITION_CHANGES, null));
        runForMs(10_000);
        assertThat(events).hasSizeBetween(9800, 10_200).hasOnlyElementsOfType(FieldEvent.DeviceChanged.class);
        field.updateSettings(new Settings(0, null));
        var counters = field.collectCounters();
        runForMs(100);
        assertThat(counters.resultNow().sentUpdateCount()).isEqualTo(gateway.updateCount);
    }

    @Test
    void chattersUntilStopped() {
        startField(false);
        waitUntilApplied(field.updateDevice("Q9", new DeviceUpdate(null, null, 10)));
        runForMs(1000);
        waitUntilApplied(field.updateDevice("Q9", new DeviceUpdate(null, null, 0)));
        runForMs(1000);
        assertThat(gateway.updateCount).isBetween(95L, 105L);
        assertThat(gateway.values).containsEntry("Q9", SWITCH_STATE_CLOSED_VALUE);
    }

    @Test
    void blacksOutSplitsAndRestoresGeneratedGrid() {
        startGrid(GridGenerator.generate(420, 1), false);
        TrueState normalState = field.getTrueState();
        GridSummary blackout = field.applyScenario(new ScenarioRequest(Scenario.BLACKOUT, 1L));
        assertThat((double) blackout.deadLoadCount() / blackout.loadCount()).isBetween(0.35, 0.5);
        field.applyScenario(new ScenarioRequest(Scenario.NORMAL, null));
        assertThat(field.getTrueState()).isEqualTo(normalState);
        assertThat(field.applyScenario(new ScenarioRequest(Scenario.ISLANDS, 1L))
                        .islandCount())
                .isGreaterThanOrEqualTo(6);
    }

    /** G1--bus--Q0--feeder, which has the grid-following source F, the sensor V and the load D */
    @Test
    void stopsAGridFollowingSourceWithinTwoSecondsAndRarelyKeepsItsIslandAlive() {
        startField(
                new TestNetworkBuilder()
                        .addSource("G1", "bus")
                        .addBreaker("Q0", "bus", "feeder", CLOSED)
                        .addFollowingSource("F", "feeder")
                        .addLoad("D", "feeder")
                        .addSensor("V", "feeder")
                        .buildDefinition(),
                false);
        int runningCount = 0;
        int islandCount = 0;

        for (int trial = 0; trial < 300; trial++) {
            setPosition("Q0", Indication.OPEN);
            runningCount += gateway.values.get("V") > 0 ? 1 : 0;
            runForMs(1_900);
            if (gateway.values.get("V") > 0) {
                islandCount++;
                sendCommand(createCommand("Q0", SWITCH_STATE_CLOSED).setPermitId("permit-" + trial));
            }
            setPosition("Q0", Indication.CLOSED);
            runForMs(2_000);
        }

        assertThat(runningCount).isBetween(240, 299);
        assertThat(islandCount).isBetween(1, 15);
        assertThat((int) field.getAccidents().count()).as("closes out of phase").isBetween(1, islandCount);
    }

    private void startGrid(ModelDefinition model, boolean isManual) {
        PointCatalog catalog = new PointCatalog(model);
        field = new Field(
                createEnvironment(gridProcess),
                catalog,
                IntBuffer.allocate(catalog.getPointIds().size()),
                isManual);
    }

    private void startField(boolean isManual) {
        startField(MODEL, isManual);
    }

    private void startField(ModelDefinition model, boolean isManual) {
        startGrid(model, isManual);
        SimulatedProcess gatewayProcess = world.startProcess("g1");
        gatewayProcess
                .createNetwork(new Identity(Identity.Role.GATEWAY, "g1"))
                .listen(gatewayProcess, "g1:1", Framing.ofLengthPrefix(StationProtocol.MAX_FRAME_BYTES), () -> gateway);
        SimulatedProcess stationProcess = world.startProcess("stations");
        Network network = stationProcess.createNetwork(new Identity(Identity.Role.STATION, "A"));
        StationHost.start(
                createEnvironment(stationProcess),
                List.of("A"),
                station -> new ProtobufStationDriver(station, network, List.of(new GatewayAddress("g1", "g1:1"))));
        runForMs(500);
    }

    private SimulatorEnvironment createEnvironment(SimulatedProcess process) {
        return new SimulatorEnvironment(
                process,
                process.createNetwork(SimulatorEnvironment.IDENTITY),
                "grid:1",
                world.createRandom(),
                events::add);
    }

    private Command.Builder createCommand(String device, SwitchState target) {
        return Command.newBuilder()
                .setPermitId("permit-" + device)
                .setIncarnation(FakeGateway.INCARNATION)
                .setEpoch(gateway.snapshot.getEpoch())
                .setDeadlineStationClockMs(Long.MAX_VALUE)
                .setDevice(device)
                .setTarget(target);
    }

    private void sendCommand(Command.Builder command) {
        gateway.sendCommand(command);
        runForMs(200);
    }

    private void setPosition(String device, Indication position) {
        waitUntilApplied(field.updateDevice(device, new DeviceUpdate(position, null, null)));
        runForMs(200);
    }

    private void waitUntilApplied(CompletableFuture<Boolean> result) {
        world.runUntil(result::isDone, TimeUnit.SECONDS.toNanos(1));
        assertThat(result).isCompletedWithValue(true);
    }

    private void runForMs(long durationMs) {
        world.runFor(TimeUnit.MILLISECONDS.toNanos(durationMs));
    }
}
