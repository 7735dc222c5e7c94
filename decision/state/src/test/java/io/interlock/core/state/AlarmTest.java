package io.interlock.core.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.interlock.core.api.Alarm;
import io.interlock.core.api.AlarmCode;
import io.interlock.core.api.AlarmList;
import io.interlock.core.api.Request;
import io.interlock.core.format.FormatLevel;
import io.interlock.core.generator.GridGenerator;
import io.interlock.core.kernel.rules.RuleModes;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.state.log.AlarmChange;
import io.interlock.core.state.log.EntryContent;
import java.util.List;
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
        assertThat(interlock.getState().getAlarms()).map(Alarm::station).containsExactly("S2", "S3");
        interlock.submitRequest("alice", request);
        assertThat(interlock.getState().getAlarms()).map(Alarm::station).containsExactly("S3");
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
