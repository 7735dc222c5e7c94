package io.interlock.systemtests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.archive.Archive;
import io.interlock.archive.SwitchEventQuery;
import io.interlock.core.api.AlarmCode;
import io.interlock.core.api.Decision;
import io.interlock.core.api.Observation;
import io.interlock.core.api.ObservationPage;
import io.interlock.core.api.Outcome;
import io.interlock.core.api.PilotReport;
import io.interlock.core.api.Reason;
import io.interlock.core.api.ReasonCode;
import io.interlock.core.api.Request;
import io.interlock.core.api.Resource;
import io.interlock.core.api.RuleModes;
import io.interlock.core.api.Submission;
import io.interlock.core.model.Action;
import io.interlock.core.model.ModelDefinition;
import io.interlock.iec104.pointlist.PointList;
import io.interlock.iec104.pointlist.PointListCsv;
import io.interlock.protocol.simulator.ControlMessages;
import io.interlock.replica.ReplicaService;
import io.interlock.simulator.recording.FieldEvent;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Shadow mode and commissioning, with all stations on IEC 104. */
class PilotSimulationTest {
    @TempDir
    private Path directory;

    static LongStream listSeeds() {
        return LongStream.rangeClosed(1, Integer.getInteger("simulation.seedCount", 6));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void observesARefusalForEveryAccidentAcrossAFailover(long seed) {
        SimulatedCluster cluster = startCluster(seed, Map.of("shadow", true));
        cluster.field.updateSettings(new ControlMessages.Settings(0, 10));
        RandomGenerator random = cluster.world.createRandom();
        List<String> devices = SimulatedCluster.MODEL.switches().stream()
                .map(ModelDefinition.Switch::id)
                .filter(id -> id.contains(".Q") || id.endsWith("TIE"))
                .toList();
        for (int index = 0; index < 80; index++) {
            String device = devices.get(random.nextInt(devices.size()));
            ControlMessages.DeviceState state = cluster.field.getDeviceState(device);
            if (!state.operating()) {
                cluster.operateDevice("operation" + index, device, !state.closed());
            }
            if (index == 40) {
                cluster.runForMs(random.nextInt(300));
                cluster.group.getLeader().cutPower();
            }
            cluster.runForMs(random.nextInt(300, 1_500));
        }
        cluster.runForMs(4_000);

        List<Observation> observations = listObservations(cluster);
        List<FieldEvent.CommandStarted> operations = listEvents(cluster, FieldEvent.CommandStarted.class);
        List<FieldEvent.AccidentOccurred> accidents = listEvents(cluster, FieldEvent.AccidentOccurred.class);
        assertThat(accidents).isNotEmpty();
        assertThat(observations).hasSameSizeAs(operations);
        Map<String, Observation> observationByOperation = matchOperations(operations, observations);
        for (FieldEvent.AccidentOccurred accident : accidents) {
            assertThat(listPossibleCauses(cluster, accident)
                            .flatMap(id -> observationByOperation.get(id).reasons().stream()
                                    .filter(reason -> id.equals(accident.permitId())
                                            || reason.message().contains(accident.device()))))
                    .as("the reasons against %s", accident)
                    .anyMatch(reason -> !reason.allowsOverride());
        }
        PilotReport.Row total = cluster.log.getState().createPilotReport().total();
        assertThat(total.unobservedCount()).isZero();
        assertThat(total.operations().refusedCount())
                .isStrictlyBetween(0L, total.operations().observedCount());
    }

    @Test
    void reportsATripAndItsRecloseBetweenTwoPolls() {
        SimulatedCluster cluster = startCluster(1, Map.of("shadow", true));
        cluster.moveDevice("A.FEEDER", ControlMessages.Indication.OPEN);
        cluster.moveDevice("A.FEEDER", ControlMessages.Indication.CLOSED);
        cluster.runForMs(2_000);

        assertThat(cluster.log.getState().findAlarm(AlarmCode.TRIP, "A").points())
                .containsExactly("A.FEEDER");
        assertThat(listObservations(cluster))
                .map(Observation::outcome)
                .containsExactly(Outcome.REFUSED, Outcome.PERMITTED);
    }

    @Test
    void requiresVerificationByDefaultAndResetsItWhenAGatewayRestartsWithAnotherRow() throws IOException {
        SimulatedCluster cluster = startCluster(1, Map.of());
        assertThat(closeDevice(cluster, "A.PROBE").reasons())
                .map(Reason::code)
                .containsExactly(ReasonCode.ADDRESS_UNVERIFIED);
        Stream.of("alice", "bob")
                .forEach(user -> submitRequest(cluster, user, new Request.VerifyStation(user, "A", "site test")));

        Path file = directory.resolve("points.csv");
        PointList pointList = PointListCsv.readFile(file);
        pointList
                .getStation("A")
                .points()
                .replaceAll(point -> point.point().equals("A.SPARE")
                        ? new PointList.PointAddress(
                                point.point(),
                                point.type(),
                                point.commonAddress(),
                                point.address(),
                                point.openAddress(),
                                0,
                                point.commandType(),
                                999_999,
                                0)
                        : point);
        Files.write(file, PointListCsv.formatTable(pointList));
        cluster.getGatewayProcess("g2").kill();
        cluster.group.getLeader().cutPower();
        cluster.startGateway("g2");
        cluster.runForMs(4_000);

        assertThat(closeDevice(cluster, "A.SPARE").reasons())
                .map(Reason::code)
                .containsExactly(ReasonCode.ADDRESS_UNVERIFIED);
        assertThat(closeDevice(cluster, "A.EARLY_PROBE").outcome()).isEqualTo(Outcome.DISPATCHED);
    }

    /** Returns the operation itself, and each close that started during its travel and may have made it unsafe. */
    private static Stream<String> listPossibleCauses(SimulatedCluster cluster, FieldEvent.AccidentOccurred accident) {
        return cluster.fieldEvents.stream()
                .takeWhile(event -> !event.equals(accident))
                .filter(FieldEvent.CommandStarted.class::isInstance)
                .map(FieldEvent.CommandStarted.class::cast)
                .dropWhile(operation -> !operation.permitId().equals(accident.permitId()))
                .filter(operation -> operation.permitId().equals(accident.permitId()) || operation.close())
                .map(FieldEvent.CommandStarted::permitId);
    }

    private static Map<String, Observation> matchOperations(
            List<FieldEvent.CommandStarted> operations, List<Observation> observations) {
        Map<String, List<Observation>> remainingByDevice =
                observations.stream().collect(Collectors.groupingBy(Observation::device));
        return operations.stream()
                .collect(Collectors.toMap(
                        FieldEvent.CommandStarted::permitId,
                        operation -> remainingByDevice.get(operation.device()).removeFirst()));
    }

    private SimulatedCluster startCluster(long seed, Map<String, ?> settings) {
        Iec104Field field = Iec104Field.create(
                Map.of("A", Set.of(), "B", Set.of(), "C", Set.of()), directory.resolve("points.csv"));
        return new SimulatedCluster(seed, 3, RuleModes.DEFAULTS, field.withSettings(settings));
    }

    private static Decision closeDevice(SimulatedCluster cluster, String device) {
        return (Decision)
                submitRequest(cluster, "alice", new Request.Command(device, device, Action.CLOSE, false, null, true));
    }

    private static Resource submitRequest(SimulatedCluster cluster, String user, Request request) {
        return cluster.group.awaitResult(
                cluster.group.getLeader().getService().submitRequest(new Submission(user, request)));
    }

    /** Returns all observations, oldest first, from several pages. */
    private static List<Observation> listObservations(SimulatedCluster cluster) {
        Archive archive = cluster.group.awaitResult(
                cluster.group.getLeader().getService().queryArchive(ReplicaService.SYSTEM_USER, Function.identity()));
        List<Observation> observations = new ArrayList<>();
        String cursor = null;
        do {
            ObservationPage page = archive.searchObservations(new SwitchEventQuery(null, null, 7, cursor), null);
            observations.addAll(page.observations());
            cursor = page.nextCursor();
        } while (cursor != null);
        return observations.reversed();
    }

    private static <T extends FieldEvent> List<T> listEvents(SimulatedCluster cluster, Class<T> type) {
        return cluster.fieldEvents.stream()
                .filter(type::isInstance)
                .map(type::cast)
                .toList();
    }
}
