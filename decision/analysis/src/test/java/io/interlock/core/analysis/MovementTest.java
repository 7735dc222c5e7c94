package io.interlock.core.analysis;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.AdminAction;
import io.interlock.core.api.Alarm;
import io.interlock.core.api.AlarmCode;
import io.interlock.core.api.Decision;
import io.interlock.core.api.Event;
import io.interlock.core.api.LastKnownValue;
import io.interlock.core.api.Movement;
import io.interlock.core.api.PointStatus;
import io.interlock.core.api.Reading;
import io.interlock.core.api.Request;
import io.interlock.core.api.Tag;
import io.interlock.core.api.TagKind;
import io.interlock.core.api.telemetry.CommandStatus;
import io.interlock.core.api.telemetry.PointValue;
import io.interlock.core.decider.TestInterlock;
import io.interlock.core.model.Action;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.model.Position;
import io.interlock.core.model.TestNetworkBuilder;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.log.EntryContent;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * <pre>
 * G -- bus --Q0-- bay --Q9-- feeder (load D, sensor V, earthing switch Q8)
 * </pre>
 */
public class MovementTest {
    public static final ModelDefinition MODEL = new TestNetworkBuilder()
            .addSource("G", "bus")
            .addBreaker("Q0", "bus", "bay", Position.CLOSED)
            .addDisconnector("Q9", "bay", "feeder", Position.CLOSED)
            .addBreaker("spare", "bus", "stub", Position.CLOSED)
            .addEarthingSwitch("Q8", "feeder", Position.OPEN)
            .addLoad("D", "feeder")
            .addSensor("V", "feeder")
            .buildDefinition();
    public static final String STATION = MODEL.stations().getFirst().id();

    private final TestInterlock interlock = new TestInterlock(MODEL);
    private GridScanner scanner = new GridScanner();

    @AfterEach
    void compareReplicas() {
        interlock.reloadFollower();
    }

    @Test
    void attributesAMovementToItsPermitWithoutAnAlarm() {
        Decision decision = interlock.requestAndDispatch("spare", Action.OPEN);
        interlock.executeInField(decision);

        assertThat(getStatus("spare").lastMovement())
                .extracting(Movement::cause, Movement::user, Movement::permitId)
                .containsExactly(Movement.Cause.PERMIT, "alice", decision.permitId());
        assertThat(listAlarmCodes()).isEmpty();
    }

    @Test
    void raisesTripsAcrossUnknownReadingsAndDetectsARepetition() {
        InterlockState earlierCopy = interlock.getState().copy();
        interlock.changePoint("Q0", PointValue.BAD_QUALITY, PointValue.CLOSED, PointValue.INTERMEDIATE);
        assertThat(listAlarmCodes()).isEmpty();
        interlock.reloadFollower();
        interlock.changePoint("Q0", PointValue.OPEN, PointValue.CLOSED);
        assertThat(listAlarmCodes()).containsExactly(AlarmCode.TRIP);

        interlock.changePoint("Q0", PointValue.OPEN);
        assertThat(listAlarmCodes()).containsExactly(AlarmCode.REPEATED_TRIP, AlarmCode.TRIP);
        assertThat(earlierCopy.getPointStatus("Q0").lastMovement()).isNull();
        assertThat(earlierCopy.getAlarms()).isEmpty();
    }

    @Test
    void findsAMovementThatOnlyASnapshotShows() {
        interlock.createChangeReport("Q0", PointValue.OPEN);
        interlock.restartStation(STATION);

        assertThat(getStatus("Q0").lastMovement().cause()).isEqualTo(Movement.Cause.UNCOMMANDED);
    }

    @Test
    void countsTheMovementsOfAChatteringContactBeyondItsRateLimit() {
        for (int cycle = 0; cycle < 50; cycle++) {
            interlock.changePoint("Q9", PointValue.OPEN, PointValue.CLOSED);
        }
        interlock.advanceTime(20_000);

        interlock.changePoint("Q9", PointValue.OPEN);
        assertThat(getStatus("Q9").lastMovement().omittedCount()).isEqualTo(70);
        interlock.changePoint("Q9", PointValue.CLOSED);
        assertThat(getStatus("Q9").lastMovement().omittedCount()).isZero();
    }

    @Test
    void archivesTheTimeOfEveryMovementBeyondTheRateLimit() {
        List<Long> expectedTimesMs = new ArrayList<>();
        for (int index = 0; index < 300; index++) {
            interlock.advanceTime(3);
            interlock.changePoint("Q9", index % 2 == 0 ? PointValue.OPEN : PointValue.CLOSED);
            expectedTimesMs.add(getStatus("Q9").lastMovement().wallTimeMs());
        }
        interlock.reloadFollower();
        interlock.advanceTime(10_000);
        scanGrid();

        List<Movement> archived = listArchivedMovements();
        assertThat(archived.stream()
                        .flatMap(movement -> Stream.concat(
                                movement.omittedWallTimesMs().stream(), Stream.of(movement.wallTimeMs()))))
                .doesNotHaveDuplicates()
                .containsExactlyElementsOf(expectedTimesMs);
        assertThat(archived.subList(30, archived.size()))
                .extracting(Movement::omittedCount)
                .containsExactly(100L, 100L, 67L);
    }

    @Test
    void archivesTheOmittedMovementsOfASwitchThatAModelUpdateRemoves() {
        for (int cycle = 0; cycle < 20; cycle++) {
            interlock.changePoint("spare", PointValue.OPEN, PointValue.CLOSED);
        }

        interlock.approveChange(interlock.proposeModel(new TestNetworkBuilder()
                .addSource("G", "bus")
                .addBreaker("Q0", "bus", "bay", Position.CLOSED)
                .buildDefinition()));

        assertThat(listArchivedMovements().stream()
                        .mapToInt(movement -> 1 + movement.omittedWallTimesMs().size())
                        .sum())
                .isEqualTo(40);
    }

    @Test
    void agesLastKnownValuesFromTheirLastProof() {
        assertThat(getStatus("Q9").lastKnown()).isNull();
        interlock.changePoint("Q9", PointValue.BAD_QUALITY, PointValue.FAULTY);
        interlock.advanceTime(4_000);
        interlock.advanceSilently(3_000);

        assertThat(getStatus("Q9").lastKnown()).isEqualTo(new LastKnownValue(Reading.CLOSED, 7_000L));
        assertThat(getStatus("Q8").lastKnown()).isEqualTo(new LastKnownValue(Reading.OPEN, 3_000L));
    }

    @Test
    void raisesAlarmsForACommandInDoubtAndItsFailure() {
        Decision decision = interlock.requestAndDispatch("spare", Action.OPEN);
        interlock.advanceTime(10_000);
        assertThat(listAlarmCodes()).containsExactly(AlarmCode.COMMAND_IN_DOUBT);

        interlock.reportStatus(STATION, decision.permitId(), CommandStatus.NOT_EXECUTED);
        assertThat(getAlarm(AlarmCode.COMMAND_FAILED).points()).containsExactly("spare");
        assertThat(listAlarmCodes()).containsExactly(AlarmCode.COMMAND_FAILED);
    }

    @Test
    void reportsLoadsLostDuringAFailoverButNotBehindASilentStation() {
        scanGrid();
        interlock.advanceSilently(3_000);
        scanGrid();
        assertThat(listAlarmCodes()).isEmpty();

        interlock.changePoint("Q0", PointValue.OPEN);
        interlock.reloadFollower();
        interlock.startTerm(0);
        scanner = new GridScanner();
        scanGrid();
        assertThat(getAlarm(AlarmCode.LOADS_LOST).elements()).containsExactly("D");
    }

    @Test
    void reportsHeldAndEarthedSectionsThatBecomeLive() {
        Tag hold = (Tag)
                interlock.submitRequest("alice", new Request.AddTag(null, TagKind.HOLD, null, "feeder", null, "crew"));
        scanGrid();
        interlock.changePoint("Q9", PointValue.OPEN);
        interlock.changePoint("Q8", PointValue.CLOSED);
        scanGrid();
        assertThat(listAlarmCodes()).containsExactly(AlarmCode.LOADS_LOST);

        interlock.changePoint("V", PointValue.LIVE);
        scanGrid();
        assertThat(getAlarm(AlarmCode.HELD_SECTION_LIVE).elements()).containsExactly(hold.id());
        assertThat(getAlarm(AlarmCode.HELD_SECTION_LIVE).message()).contains("feeder", "held by alice");
        assertThat(getAlarm(AlarmCode.EARTHED_SECTION_LIVE).points()).containsExactly("Q8");
    }

    @ParameterizedTest
    @CsvSource({"CLOSED, DEAD, LIVE", "OPEN, LIVE, DEAD"})
    void warnsOfAVoltageThatContradictsTheTopologyForFiveSeconds(
            PointValue position, PointValue wrong, PointValue right) {
        interlock.changePoint("Q9", position);
        interlock.changePoint("V", wrong);
        scanGrid();
        interlock.advanceTime(4_000);
        scanGrid();
        assertThat(listAlarmCodes()).isEmpty();

        interlock.advanceTime(1_000);
        scanGrid();
        assertThat(getAlarm(AlarmCode.VOLTAGE_CONTRADICTS_TOPOLOGY).points()).containsExactly("V");
        interlock.changePoint("V", right);
        scanGrid();
        assertThat(listAlarmCodes()).isEmpty();
    }

    @Test
    void archivesTheLastMovementOfAContactThatHasStoppedChattering() {
        for (int index = 0; index < 101; index++) {
            interlock.changePoint("Q9", index % 2 == 0 ? PointValue.OPEN : PointValue.CLOSED);
        }
        scanGrid();
        assertThat(listArchivedMovements()).hasSize(30);

        interlock.advanceTime(10_000);
        scanGrid();
        scanGrid();

        assertThat(listArchivedMovements())
                .hasSize(31)
                .last()
                .extracting(Movement::action, Movement::omittedCount)
                .containsExactly(Action.OPEN, 70L);
    }

    @Test
    void returnsATripAndItsLoadsToNormalAfterTheReclosing() {
        interlock.changePoint("V", PointValue.LIVE);
        scanGrid();
        interlock.changePoint("Q0", PointValue.OPEN);
        scanGrid();
        assertThat(getAlarm(AlarmCode.TRIP).circuits()).containsExactly(Map.entry("Q0", "load D"));
        assertThat(getAlarm(AlarmCode.TRIP).message()).contains("breaker Q0", "(load D)");
        interlock.submitRequest("alice", new Request.AcknowledgeAlarms(null, null, null, null));
        interlock.advanceSilently(3_000);
        scanGrid();
        assertThat(listAlarmCodes()).containsExactly(AlarmCode.LOADS_LOST, AlarmCode.TRIP);

        interlock.changePoint("Q0", PointValue.CLOSED);
        scanGrid();
        assertThat(listAlarmCodes()).containsExactly(AlarmCode.TRIP);
        interlock.advanceTime(2_000);
        scanGrid();

        assertThat(interlock.getState().getListedAlarms()).isEmpty();
    }

    @Test
    void keepsTheAlarmOfABreakerThatTripsAgainAfterTheScan() {
        interlock.changePoint("Q0", PointValue.OPEN, PointValue.CLOSED);
        interlock.advanceTime(2_000);
        EntryContent.Findings findings = scanner.scanGrid(interlock.getState().copy());
        assertThat(findings.settledSwitches()).containsExactly("Q0");

        interlock.changePoint("Q0", PointValue.OPEN);
        interlock.getDecider().decideReport(findings);

        assertThat(getAlarm(AlarmCode.TRIP).raisedAtWallTimeMs()).isEqualTo(interlock.getNowMs());
    }

    @Test
    void raisesNoAlarmForAHeldSectionThatWasOnlyUnknown() {
        interlock.changePoint("V", PointValue.LIVE);
        interlock.submitRequest("alice", new Request.AddTag(null, TagKind.HOLD, null, "feeder", null, "crew"));
        scanGrid();
        interlock.advanceSilently(3_000);
        scanGrid();
        interlock.restartStation(STATION);
        scanGrid();
        interlock.startTerm(31_000);
        scanGrid();
        interlock.connectStations();
        scanGrid();

        assertThat(interlock.getReading("Q0")).isEqualTo(Reading.CLOSED);
        assertThat(interlock.getState().getListedAlarms()).isEmpty();
    }

    @Test
    void reportsAHeldSectionThatBecameLiveDuringSilenceAndKeepsTheAlarmUntilItIsDead() {
        interlock.changePoint("Q9", PointValue.OPEN);
        interlock.submitRequest("alice", new Request.AddTag(null, TagKind.HOLD, null, "feeder", null, "crew"));
        scanGrid();
        interlock.advanceSilently(3_000);
        scanGrid();
        interlock.changePoint("Q9", PointValue.CLOSED);
        scanGrid();
        interlock.advanceSilently(3_000);
        scanGrid();
        assertThat(listAlarmCodes()).containsExactly(AlarmCode.HELD_SECTION_LIVE);

        interlock.changePoint("Q9", PointValue.OPEN);
        scanGrid();

        assertThat(listAlarmCodes()).doesNotContain(AlarmCode.HELD_SECTION_LIVE);
    }

    @Test
    void raisesAlarmsForALostGatewayAndALostStationAfterFiveSeconds() {
        interlock.changePoint("V", PointValue.LIVE);
        scanGrid();
        interlock.disconnectStation("g2", STATION);
        scanGrid();
        interlock.startTerm(0);
        scanner = new GridScanner();
        interlock.advanceSilently(3_000);
        scanGrid();
        assertThat(listAlarmCodes()).isEmpty();
        interlock.advanceSilently(5_000);
        scanGrid();
        assertThat(listAlarmCodes()).containsExactly(AlarmCode.LINK_LOST, AlarmCode.GATEWAY_LOST);
        assertThat(interlock
                        .getState()
                        .findAlarm(AlarmCode.GATEWAY_LOST, Alarm.NO_STATION)
                        .elements())
                .contains("g2");

        interlock.connectStations();
        scanGrid();

        assertThat(interlock.getState().getListedAlarms())
                .map(Alarm::state)
                .containsExactly(Alarm.State.WITHDRAWN, Alarm.State.WITHDRAWN);
    }

    @ParameterizedTest
    @CsvSource({"CLOSED, The section was live", "FAULTY, The section may have been live", "OPEN, "})
    void warnsOfAHoldOnASectionThatIsNotDead(PointValue position, String expectedStart) {
        interlock.changePoint("Q9", position);

        Tag hold = (Tag)
                interlock.submitRequest("alice", new Request.AddTag(null, TagKind.HOLD, null, "feeder", null, "crew"));

        assertThat(hold.liveWarning())
                .isEqualTo(
                        expectedStart == null
                                ? null
                                : expectedStart + " when this hold was placed. A hold does not isolate or earth it.");
    }

    @Test
    void neverShowsASuspendedSensorAsDead() {
        interlock.applyChange(new AdminAction.SuspendSensor("V", 60));

        assertThat(getStatus("V"))
                .extracting(PointStatus::reading, PointStatus::ignoredReading)
                .containsExactly(Reading.BAD_QUALITY, Reading.DEAD);
    }

    @Test
    void limitsTheAlarmEventsOfABreakerThatChattersSlowly() {
        for (int index = 0; index < 200; index++) {
            interlock.changePoint("spare", index % 2 == 0 ? PointValue.OPEN : PointValue.CLOSED);
            interlock.advanceTime(2_000);
            scanGrid();
        }

        long tripEventCount = listEvents(Alarm.class).stream()
                .filter(alarm -> alarm.code() == AlarmCode.TRIP)
                .count();
        assertThat(listArchivedMovements()).hasSizeLessThanOrEqualTo(30 + 400 / 10);
        assertThat(tripEventCount)
                .isLessThanOrEqualTo(2L * listArchivedMovements().size());
    }

    private List<Movement> listArchivedMovements() {
        return listEvents(Movement.class);
    }

    private <T> List<T> listEvents(Class<T> type) {
        InterlockState replayed = new InterlockState(interlock.getModels());
        return interlock.getEntries().stream()
                .flatMap(entry -> replayed.applyEntry(entry, entry.term()).events().stream())
                .map(Event::resource)
                .filter(type::isInstance)
                .map(type::cast)
                .toList();
    }

    private void scanGrid() {
        Optional.ofNullable(scanner.scanGrid(interlock.getState().copy()))
                .ifPresent(interlock.getDecider()::decideReport);
    }

    private PointStatus getStatus(String point) {
        return interlock.getState().getPointStatus(point);
    }

    private Alarm getAlarm(AlarmCode code) {
        return interlock.getState().findAlarm(code, STATION);
    }

    private List<AlarmCode> listAlarmCodes() {
        return interlock.getState().getAlarms().stream().map(Alarm::code).toList();
    }
}
