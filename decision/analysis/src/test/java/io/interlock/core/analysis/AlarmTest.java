package io.interlock.core.analysis;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.interlock.core.api.Alarm;
import io.interlock.core.api.AlarmCode;
import io.interlock.core.api.AlarmList;
import io.interlock.core.api.Request;
import io.interlock.core.api.RuleModes;
import io.interlock.core.decider.TestInterlock;
import io.interlock.core.format.FormatLevel;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.state.log.AlarmChange;
import io.interlock.core.state.log.EntryContent;
import io.interlock.generator.GridGenerator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AlarmTest {
    private static final ModelDefinition MODEL = GridGenerator.generate(3, 1);

    private final TestInterlock interlock = new TestInterlock(MODEL);

    @Test
    void clearsAConditionWithTheSecondDistinctOperator() {
        String id = raiseAlarm(AlarmCode.FOREIGN_MASTER, "S2", "p1").id();

        assertThatThrownBy(() -> clearAlarm("local", id)).hasMessageContaining("no authority");
        interlock.submitRequest("carol", new Request.AcknowledgeAlarm(null, id, null));
        assertThat(clearAlarm("alice", id).state()).isEqualTo(Alarm.State.ACTIVE);
        assertThatThrownBy(() -> clearAlarm("alice", id)).hasMessageContaining("already signed");
        interlock.reloadFollower();
        assertThat(clearAlarm("bob", id).state()).isEqualTo(Alarm.State.CLEARED);
        assertThat(interlock.getState().getAlarms()).isEmpty();
    }

    @Test
    void discardsSignaturesWhenAnAlarmGainsAPoint() {
        String id = raiseAlarm(AlarmCode.FOREIGN_MASTER, "S1", "p1").id();
        clearAlarm("alice", id);

        assertThat(raiseAlarm(AlarmCode.FOREIGN_MASTER, "S1", "p1").attestations())
                .hasSize(1);
        assertThat(raiseAlarm(AlarmCode.FOREIGN_MASTER, "S1", "p2").points()).containsExactly("p1", "p2");
        assertThat(clearAlarm("bob", id).state()).isEqualTo(Alarm.State.ACTIVE);
    }

    @Test
    void acknowledgesOnlyOccurrencesThatTheOperatorSawAndMayOperate() {
        raiseAlarm(AlarmCode.TRIP, "S1", "p1");
        raiseAlarm(AlarmCode.TRIP, "S2", "p2");
        Alarm seen = raiseAlarm(AlarmCode.TRIP, "S3", "p3");
        raiseAlarm(AlarmCode.TRIP, "S3", "p4");
        Request request = new Request.AcknowledgeAlarms(null, null, null, seen.networkVersion());

        interlock.submitRequest("local", request);
        assertThat(listUnacknowledgedStations()).containsExactly("S2", "S3");
        interlock.submitRequest("alice", request);
        assertThat(listUnacknowledgedStations()).containsExactly("S3");
        assertThatThrownBy(() -> interlock.submitRequest(
                        "alice", new Request.AcknowledgeAlarm(null, seen.id(), seen.networkVersion())))
                .hasMessageContaining("new occurrence");
    }

    @Test
    void rejectsRequestsAndLogsNoAlarmUntilTheUpgrade() {
        TestInterlock older = new TestInterlock(MODEL, RuleModes.DEFAULTS, FormatLevel.OLDEST);
        Request request = new Request.AcknowledgeAlarms(null, null, null, null);
        older.getDecider().decideReport(createRaise(AlarmCode.TRIP, "S1", "p1"));

        assertThatThrownBy(() -> older.submitRequest("alice", request))
                .hasMessageContaining("until every replica is upgraded");
        older.reloadFollower();
        older.getDecider().decideUpgrade(FormatLevel.NEWEST);
        assertThat(older.submitRequest("alice", request)).isEqualTo(new AlarmList(List.of()));
    }

    @Test
    void givesAMergedAlarmTheTimeOfItsLatestOccurrence() {
        Alarm first = raiseAlarm(AlarmCode.TRIP, "S1", "p1");
        interlock.advanceTime(60_000);

        Alarm merged = raiseAlarm(AlarmCode.TRIP, "S1", "p2");

        assertThat(merged.id()).isEqualTo(first.id());
        assertThat(merged.raisedAtWallTimeMs()).isEqualTo(first.raisedAtWallTimeMs() + 60_000);
        assertThat(merged.firstRaisedAtWallTimeMs()).isEqualTo(first.raisedAtWallTimeMs());
        assertThat(merged.priority()).isEqualTo(Alarm.Priority.MEDIUM);
    }

    @Test
    void listsAnAlarmUntilItIsBothAcknowledgedAndNormal() {
        String acknowledgedFirst = raiseAlarm(AlarmCode.LOADS_LOST, "S1", "p1").id();
        String returnedFirst = raiseAlarm(AlarmCode.LOADS_LOST, "S2", "p2").id();
        interlock.advanceTime(1_000);
        acknowledgeAlarm(acknowledgedFirst);
        withdrawAlarm(AlarmCode.LOADS_LOST, "S2", "p2");
        interlock.reloadFollower();

        long nowMs = interlock.getNowMs();
        assertThat(interlock.getState().getListedAlarms())
                .extracting(Alarm::state, Alarm::acknowledgedAtWallTimeMs, Alarm::clearedAtWallTimeMs)
                .containsExactly(tuple(Alarm.State.ACTIVE, nowMs, null), tuple(Alarm.State.WITHDRAWN, null, nowMs));
        assertThat(interlock.getState().getAlarms()).map(Alarm::id).containsExactly(acknowledgedFirst);

        withdrawAlarm(AlarmCode.LOADS_LOST, "S1", "p1");
        acknowledgeAlarm(returnedFirst);
        assertThat(interlock.getState().getListedAlarms()).isEmpty();
    }

    @Test
    void keepsAnUnseenOccurrenceWhenAReturnedAlarmIsRaisedAgain() {
        raiseAlarm(AlarmCode.TRIP, "S1", "p1");
        withdrawAlarm(AlarmCode.TRIP, "S1", "p1");

        assertThat(raiseAlarm(AlarmCode.TRIP, "S1", "p2"))
                .extracting(Alarm::points, Alarm::returnedIds, Alarm::clearedAtWallTimeMs)
                .containsExactly(List.of("p2"), List.of("p1"), null);
    }

    @Test
    void endsAFailedCommandWithItsAcknowledgement() {
        acknowledgeAlarm(raiseAlarm(AlarmCode.COMMAND_FAILED, "S1", "p1").id());

        assertThat(interlock.getState().getListedAlarms()).isEmpty();
    }

    @Test
    void acknowledgesSystemAlarmsInBulkOnlyOnRequest() {
        raiseAlarm(AlarmCode.REPLICA_LOST, Alarm.NO_STATION, "r2");

        interlock.submitRequest("local", new Request.AcknowledgeAlarms(null, null, null, null));
        assertThat(listUnacknowledgedStations()).hasSize(1);
        interlock.submitRequest("local", new Request.AcknowledgeAlarms(null, null, null, null, true));
        assertThat(listUnacknowledgedStations()).isEmpty();
    }

    @Test
    void raisesAnAlarmForTheLossOfOneOfTwoLinks() {
        GridScanner scanner = new GridScanner();
        scanGrid(scanner);
        interlock.disconnectStation("g2", "S2");
        scanGrid(scanner);
        interlock.advanceTime(4_000);
        scanGrid(scanner);
        assertThat(interlock.getState().findAlarm(AlarmCode.LINK_DEGRADED, "S2"))
                .isNull();
        interlock.advanceTime(1_000);
        scanGrid(scanner);
        assertThat(interlock.getState().getAlarms())
                .filteredOn(alarm -> alarm.code().isSystem())
                .extracting(Alarm::code, Alarm::station, Alarm::elements)
                .containsExactly(tuple(AlarmCode.LINK_DEGRADED, "S2", List.of("g2")));

        interlock.connectStations();
        scanGrid(scanner);

        assertThat(interlock.getState().findAlarm(AlarmCode.LINK_DEGRADED, "S2"))
                .isNull();
    }

    private void scanGrid(GridScanner scanner) {
        Optional.ofNullable(scanner.scanGrid(interlock.getState().copy()))
                .ifPresent(interlock.getDecider()::decideReport);
    }

    @Test
    void boundsTheMessageAndTheIdsOfAnAlarm() {
        List<String> ids =
                IntStream.range(0, 3_000).mapToObj(index -> "id" + index).toList();
        interlock
                .getDecider()
                .decideReport(new EntryContent.AlarmChanges(List.of(
                        AlarmChange.createRaise(AlarmCode.LOADS_LOST, "S1", List.of(), ids, "⚡".repeat(100_000)),
                        AlarmChange.createWithdrawal(AlarmCode.LOADS_LOST, "S1", List.of(), ids.subList(0, 900)))));

        Alarm alarm = interlock.getState().findAlarm(AlarmCode.LOADS_LOST, "S1");
        assertThat(alarm.message()).hasSize(1_000);
        assertThat(alarm.elements()).isEqualTo(ids.subList(900, 1_000));
        assertThat(alarm.returnedIds()).isEqualTo(ids.subList(800, 900));
    }

    @Test
    void acknowledgesAnAlarmOfFormatLevel2AfterTheUpgrade() {
        TestInterlock older = new TestInterlock(MODEL, RuleModes.DEFAULTS, 2);
        older.getDecider().decideReport(createRaise(AlarmCode.TRIP, "S1", "p1"));
        long firstTimeMs = older.getNowMs();
        older.advanceSilently(1_000);
        older.getDecider().decideReport(createRaise(AlarmCode.TRIP, "S1", "p2"));
        Alarm alarm = older.getState().findAlarm(AlarmCode.TRIP, "S1");
        assertThat(alarm.raisedAtWallTimeMs()).isEqualTo(firstTimeMs);

        older.startTerm(0);
        older.submitRequest("alice", new Request.AcknowledgeAlarm(null, alarm.id(), null));

        assertThat(older.getState().findAlarm(AlarmCode.TRIP, "S1").acknowledgedBy())
                .isEqualTo("alice");
        older.reloadFollower();
    }

    private List<String> listUnacknowledgedStations() {
        return interlock.getState().getListedAlarms().stream()
                .filter(alarm -> alarm.acknowledgedBy() == null)
                .map(Alarm::station)
                .toList();
    }

    private void acknowledgeAlarm(String alarmId) {
        interlock.submitRequest("alice", new Request.AcknowledgeAlarm(null, alarmId, null));
    }

    private void withdrawAlarm(AlarmCode code, String station, String point) {
        interlock
                .getDecider()
                .decideReport(new EntryContent.AlarmChanges(
                        List.of(AlarmChange.createWithdrawal(code, station, List.of(point), List.of()))));
    }

    private static EntryContent createRaise(AlarmCode code, String station, String point) {
        return new EntryContent.AlarmChanges(
                List.of(AlarmChange.createRaise(code, station, List.of(point), List.of(), "test")));
    }

    private Alarm raiseAlarm(AlarmCode code, String station, String point) {
        interlock.getDecider().decideReport(createRaise(code, station, point));
        return interlock.getState().findAlarm(code, station);
    }

    private Alarm clearAlarm(String user, String alarmId) {
        return (Alarm) interlock.submitRequest(user, new Request.ClearAlarm(null, alarmId, "test", null));
    }
}
