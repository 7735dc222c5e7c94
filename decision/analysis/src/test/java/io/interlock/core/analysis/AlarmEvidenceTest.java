package io.interlock.core.analysis;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Alarm;
import io.interlock.core.api.AlarmCode;
import io.interlock.core.api.Request;
import io.interlock.core.api.TagKind;
import io.interlock.core.api.telemetry.PointValue;
import io.interlock.core.decider.TestInterlock;
import io.interlock.core.model.Position;
import io.interlock.core.model.TestNetworkBuilder;
import io.interlock.core.state.log.EntryContent;
import io.interlock.core.testing.KnownBugs;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The readings and baselines that raise and end an alarm.
 *
 * <pre>
 * G - bus - Q0 - work (V, V2, Q8)
 * </pre>
 */
class AlarmEvidenceTest {
    private final TestNetworkBuilder network = new TestNetworkBuilder()
            .addSource("G", "bus")
            .addBreaker("Q0", "bus", "work", Position.OPEN)
            .addEarthingSwitch("Q8", "work", Position.OPEN)
            .addSensor("V", "work")
            .addSensor("V2", "work");
    private TestInterlock interlock = new TestInterlock(network.buildDefinition());
    private final GridScanner scanner = new GridScanner();

    @BeforeEach
    void connectStations() {
        interlock.connectStations();
        interlock.changePoint("V", PointValue.DEAD);
        interlock.changePoint("V2", PointValue.DEAD);
    }

    @ParameterizedTest
    @CsvSource({"V, LIVE", "Q0, CLOSED"})
    void keepsTheAlarmsBesideASensorThatIsStuckAtDead(String point, PointValue liveValue) {
        addHold();
        interlock.changePoint("Q8", PointValue.CLOSED);
        changeAndScan(point, liveValue);

        changeAndScan(point, PointValue.BAD_QUALITY);

        assertThat(listActiveCodes()).contains(AlarmCode.HELD_SECTION_LIVE, AlarmCode.EARTHED_SECTION_LIVE);
    }

    @Test
    void raisesAClearedHoldAlarmOnlyAfterASensorHasReadDead() {
        addHold();
        interlock.changePoint("V2", PointValue.BAD_QUALITY);
        changeAndScan("V", PointValue.LIVE);
        clearAlarm(AlarmCode.HELD_SECTION_LIVE);

        changeAndScan("V", PointValue.BAD_QUALITY);
        interlock.reloadFollower();
        changeAndScan("V", PointValue.LIVE);
        assertThat(listActiveCodes()).doesNotContain(AlarmCode.HELD_SECTION_LIVE);

        changeAndScan("V", PointValue.DEAD);
        changeAndScan("V", PointValue.LIVE);
        assertThat(listActiveCodes()).contains(AlarmCode.HELD_SECTION_LIVE);
    }

    @Test
    void raisesTheAlarmOfAHoldThatWasLiveAtFirstAndThenReadDeadBesideUnknownReadings() {
        interlock.changePoint("V2", PointValue.BAD_QUALITY);
        interlock.changePoint("V", PointValue.LIVE);
        interlock.changePoint("Q0", PointValue.CLOSED);
        addHold();
        scanGrid();
        interlock.changePoint("Q0", PointValue.BAD_QUALITY);
        changeAndScan("V", PointValue.DEAD);

        changeAndScan("Q0", PointValue.CLOSED);

        assertThat(listActiveCodes()).contains(AlarmCode.HELD_SECTION_LIVE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void raisesTheAlarmWhenASectionWithAnUnknownSensorReturnsToABackFeed(boolean isEarth) {
        interlock = new TestInterlock(network.addBreaker("Q1", "work", "island", Position.CLOSED)
                .addSensor("V3", "island")
                .buildDefinition());
        interlock.changePoint("V", PointValue.BAD_QUALITY);
        interlock.changePoint("V2", PointValue.BAD_QUALITY);
        interlock.changePoint("V3", PointValue.LIVE);
        if (isEarth) {
            changeAndScan("Q8", PointValue.CLOSED);
            clearAlarm(AlarmCode.EARTHED_SECTION_LIVE);
        } else {
            addHold();
            scanGrid();
        }
        changeAndScan("Q1", PointValue.OPEN);
        AlarmCode code = isEarth ? AlarmCode.EARTHED_SECTION_LIVE : AlarmCode.HELD_SECTION_LIVE;
        assertThat(listActiveCodes()).doesNotContain(code);

        changeAndScan("Q1", PointValue.CLOSED);

        assertThat(listActiveCodes()).contains(code);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void raisesTheAlarmWhenABreakerReclosesOntoAHoldWithoutASensor(boolean isHeldBeforeTrip) {
        interlock = new TestInterlock(network.addAutoReclosingBreaker("Q1", "bus", "line", Position.CLOSED, 30_000)
                .buildDefinition());
        Request hold = new Request.AddTag(null, TagKind.HOLD, null, "line", null, "crew");
        if (isHeldBeforeTrip) {
            interlock.submitRequest("alice", hold);
            changeAndScan("Q1", PointValue.OPEN);
        } else {
            interlock.changePoint("Q1", PointValue.OPEN);
            interlock.submitRequest("alice", hold);
            assertThat(interlock.getState().getTags().getFirst().liveWarning()).contains("could still reclose");
        }

        changeAndScan("Q1", PointValue.CLOSED);

        assertThat(listActiveCodes()).contains(AlarmCode.HELD_SECTION_LIVE);
    }

    @Test
    void raisesTheAlarmWhenAHeldTieLineTurnsLive() {
        interlock = new TestInterlock(network.addSource("tie", "work").buildDefinition());
        interlock.changePoint("V", PointValue.DEAD);
        interlock.changePoint("V2", PointValue.BAD_QUALITY);
        addHold();
        scanGrid();
        changeAndScan("V", PointValue.BAD_QUALITY);
        interlock.reloadFollower();
        assertThat(listActiveCodes()).doesNotContain(AlarmCode.HELD_SECTION_LIVE);

        changeAndScan("V", PointValue.LIVE);
        assertThat(listActiveCodes()).contains(AlarmCode.HELD_SECTION_LIVE);
        clearAlarm(AlarmCode.HELD_SECTION_LIVE);

        changeAndScan("V", PointValue.BAD_QUALITY);
        changeAndScan("V", PointValue.LIVE);
        assertThat(listActiveCodes()).doesNotContain(AlarmCode.HELD_SECTION_LIVE);
    }

    @Test
    void raisesAClearedEarthAlarmAgainWhenItsTieLineTurnsLive() {
        earthTieLineAndClearAlarm(PointValue.DEAD);

        changeAndScan("V", PointValue.LIVE);

        assertThat(listActiveCodes()).contains(AlarmCode.EARTHED_SECTION_LIVE);
    }

    @Test
    void raisesAClearedEarthAlarmOnceWhenTheUnknownSensorOfItsTieLineTurnsLive() {
        earthTieLineAndClearAlarm(PointValue.BAD_QUALITY);

        changeAndScan("V", PointValue.LIVE);
        assertThat(listActiveCodes()).contains(AlarmCode.EARTHED_SECTION_LIVE);
        clearAlarm(AlarmCode.EARTHED_SECTION_LIVE);

        changeAndScan("V", PointValue.BAD_QUALITY);
        changeAndScan("V", PointValue.LIVE);
        assertThat(listActiveCodes()).doesNotContain(AlarmCode.EARTHED_SECTION_LIVE);
    }

    @Test
    void raisesAClearedHoldAlarmAfterAnUnknownReadingBesideAStuckSensor() {
        addHold();
        changeAndScan("V", PointValue.LIVE);
        clearAlarm(AlarmCode.HELD_SECTION_LIVE);

        changeAndScan("V", PointValue.BAD_QUALITY);
        changeAndScan("V", PointValue.LIVE);

        KnownBugs.expectFailure(
                "orders-31", () -> assertThat(listActiveCodes()).doesNotContain(AlarmCode.HELD_SECTION_LIVE));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void raisesAClearedEarthAlarmAgainWhenASourceReachesItsUnknownSensors(boolean isBackFed) {
        interlock.changePoint("V2", PointValue.BAD_QUALITY);
        interlock.changePoint("Q8", PointValue.CLOSED);
        interlock.changePoint("Q0", isBackFed ? PointValue.OPEN : PointValue.CLOSED);
        changeAndScan("V", PointValue.LIVE);
        interlock.changePoint("V", PointValue.BAD_QUALITY);
        changeAndScan("Q0", PointValue.OPEN);
        clearAlarm(AlarmCode.EARTHED_SECTION_LIVE);

        changeAndScan("Q0", PointValue.CLOSED);

        assertThat(listActiveCodes()).contains(AlarmCode.EARTHED_SECTION_LIVE);
    }

    @Test
    void raisesTheAlarmOfAHoldThatWasSwitchedOffAndOnWhileItsSensorsWereUnknown() {
        interlock.changePoint("V2", PointValue.BAD_QUALITY);
        interlock.changePoint("V", PointValue.LIVE);
        interlock.changePoint("Q0", PointValue.CLOSED);
        addHold();
        scanGrid();
        interlock.changePoint("V", PointValue.BAD_QUALITY);
        changeAndScan("Q0", PointValue.OPEN);

        changeAndScan("V", PointValue.LIVE);
        changeAndScan("Q0", PointValue.CLOSED);

        assertThat(listActiveCodes()).contains(AlarmCode.HELD_SECTION_LIVE);
    }

    @Test
    void raisesAClearedEarthAlarmAgainBesideAFailedSensor() {
        interlock.changePoint("V2", PointValue.BAD_QUALITY);
        interlock.changePoint("Q8", PointValue.CLOSED);
        changeAndScan("V", PointValue.LIVE);
        clearAlarm(AlarmCode.EARTHED_SECTION_LIVE);

        changeAndScan("V", PointValue.DEAD);
        changeAndScan("V", PointValue.LIVE);

        assertThat(listActiveCodes()).contains(AlarmCode.EARTHED_SECTION_LIVE);
    }

    @Test
    void raisesAClearedHoldAlarmWhenASourceReachesASectionWithAFailedSensor() {
        addHold();
        changeAndScan("V", PointValue.LIVE);
        clearAlarm(AlarmCode.HELD_SECTION_LIVE);
        changeAndScan("V", PointValue.BAD_QUALITY);

        changeAndScan("Q0", PointValue.CLOSED);

        assertThat(listActiveCodes()).contains(AlarmCode.HELD_SECTION_LIVE);
    }

    @Test
    void endsTheAlarmOfABackFedLoadOnlyWithNewEvidenceOfASupply() {
        interlock.approveChange(
                interlock.proposeModel(network.addLoad("TOWN", "work").buildDefinition()));
        interlock.connectStations();
        interlock.changePoint("V", PointValue.LIVE);
        changeAndScan("Q0", PointValue.CLOSED);
        changeAndScan("Q0", PointValue.OPEN);

        changeAndScan("Q0", PointValue.BAD_QUALITY);
        assertThat(listActiveCodes()).contains(AlarmCode.LOADS_LOST);

        changeAndScan("V", PointValue.DEAD);
        changeAndScan("V", PointValue.LIVE);
        assertThat(listActiveCodes()).doesNotContain(AlarmCode.LOADS_LOST);
    }

    @Test
    void endsTheAlarmsOfABackFeedOnlyWithADeadSensor() {
        addHold();
        interlock.changePoint("Q8", PointValue.CLOSED);
        scanGrid();
        interlock.changePoint("V", PointValue.LIVE);
        scanGrid();

        interlock.changePoint("V", PointValue.BAD_QUALITY);
        runScans(2);
        assertThat(listActiveCodes())
                .containsExactlyInAnyOrder(AlarmCode.HELD_SECTION_LIVE, AlarmCode.EARTHED_SECTION_LIVE);

        interlock.changePoint("V", PointValue.DEAD);
        scanGrid();
        assertThat(listActiveCodes()).isEmpty();
    }

    @Test
    void raisesTheAlarmOfAHoldThatNoScanSawDead() {
        EntryContent.Findings concurrent = scanner.scanGrid(interlock.getState());
        addHold();
        interlock.getDecider().decideReport(scanner.rebaseFindings(concurrent, interlock.getState()));
        interlock.reloadFollower();

        interlock.changePoint("Q0", PointValue.CLOSED);
        scanGrid();

        assertThat(listActiveCodes()).containsExactly(AlarmCode.HELD_SECTION_LIVE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void raisesTheAlarmOfAHeldTieLineThatNoScanSawDead(boolean hasConcurrentScan) {
        interlock = new TestInterlock(network.addSource("tie", "work").buildDefinition());
        connectStations();
        EntryContent.Findings concurrent = scanner.scanGrid(interlock.getState());
        addHold();
        if (hasConcurrentScan) {
            interlock.getDecider().decideReport(scanner.rebaseFindings(concurrent, interlock.getState()));
        }
        interlock.reloadFollower();

        changeAndScan("V", PointValue.LIVE);
        assertThat(listActiveCodes()).contains(AlarmCode.HELD_SECTION_LIVE);
        clearAlarm(AlarmCode.HELD_SECTION_LIVE);

        scanGrid();
        assertThat(listActiveCodes()).doesNotContain(AlarmCode.HELD_SECTION_LIVE);
    }

    @Test
    void raisesTheAlarmOfAHoldThatReadDeadBesideAnUnknownSwitchBeforeTheFirstScan() {
        interlock.changePoint("Q0", PointValue.BAD_QUALITY);
        addHold();

        changeAndScan("Q0", PointValue.CLOSED);

        assertThat(listActiveCodes()).contains(AlarmCode.HELD_SECTION_LIVE);
    }

    @Test
    void raisesNoAlarmForAHoldOnATieLineThatReadsLive() {
        interlock = new TestInterlock(network.addSource("tie", "work").buildDefinition());
        interlock.changePoint("V", PointValue.LIVE);
        addHold();

        scanGrid();

        assertThat(listActiveCodes()).doesNotContain(AlarmCode.HELD_SECTION_LIVE);
    }

    @Test
    void discardsAScanOfThePreviousModel() {
        EntryContent.Findings concurrent = scanner.scanGrid(interlock.getState());
        interlock.approveChange(interlock.proposeModel(network.addNodes("spare").buildDefinition()));

        assertThat(scanner.rebaseFindings(concurrent, interlock.getState())).isNull();
    }

    @Test
    void keepsATripAlarmWhileTheRecloseIsUnconfirmed() {
        interlock.changePoint("Q0", PointValue.CLOSED);
        interlock.changePoint("Q0", PointValue.OPEN);
        interlock.changePoint("Q0", PointValue.CLOSED);

        runScans(4, "A");
        assertThat(listActiveCodes()).contains(AlarmCode.TRIP);

        runScans(1);
        assertThat(listActiveCodes()).doesNotContain(AlarmCode.TRIP);
    }

    @Test
    void raisesAClearedLinkAlarmOnlyWhenTheLinkIsLostAgain() {
        runScans(9, "A");
        clearAlarm(AlarmCode.LINK_LOST);

        runScans(9, "A");
        assertThat(interlock.getState().findAlarm(AlarmCode.LINK_LOST, "A")).isNull();

        runScans(1);
        runScans(9, "A");
        assertThat(interlock.getState().findAlarm(AlarmCode.LINK_LOST, "A")).isNotNull();
    }

    @Test
    void raisesTheLinkAlarmOfAStationThatIsLostDuringARestore() {
        scanGrid();
        interlock
                .getDecider()
                .decideRestore(new EntryContent.Restore(interlock.getState().getIncarnation() + 1, "test"));

        runScans(9, "A");

        assertThat(interlock.getState().findAlarm(AlarmCode.LINK_LOST, "A")).isNotNull();
    }

    private void earthTieLineAndClearAlarm(PointValue sensorValue) {
        interlock = new TestInterlock(network.addSource("tie", "work").buildDefinition());
        interlock.changePoint("V", sensorValue);
        interlock.changePoint("V2", sensorValue);
        changeAndScan("Q8", PointValue.CLOSED);
        clearAlarm(AlarmCode.EARTHED_SECTION_LIVE);
        scanGrid();
        assertThat(listActiveCodes()).doesNotContain(AlarmCode.EARTHED_SECTION_LIVE);
    }

    private void clearAlarm(AlarmCode code) {
        Request clearing = new Request.ClearAlarm(
                null, interlock.getState().findAlarm(code, "A").id(), "planned work", null);
        List.of("alice", "bob").forEach(user -> interlock.submitRequest(user, clearing));
    }

    private void changeAndScan(String point, PointValue value) {
        interlock.changePoint(point, value);
        scanGrid();
    }

    private void addHold() {
        interlock.submitRequest("alice", new Request.AddTag(null, TagKind.HOLD, null, "work", null, "crew"));
    }

    private void runScans(int durationSeconds, String... silentStations) {
        for (int second = 0; second < durationSeconds; second++) {
            interlock.advanceTime(1_000, silentStations);
            scanGrid();
        }
    }

    private void scanGrid() {
        Optional.ofNullable(scanner.scanGrid(interlock.getState())).ifPresent(interlock.getDecider()::decideReport);
    }

    private List<AlarmCode> listActiveCodes() {
        return interlock.getState().getAlarms().stream().map(Alarm::code).toList();
    }
}
