package io.interlock.gateway.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Alarm;
import io.interlock.core.api.AlarmCode;
import io.interlock.protocol.gateway.GatewayToReplica;
import io.interlock.protocol.gateway.ReplicaToGateway.ActiveAlarms;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class GatewayAlarmsTest {
    private static final Alarm ALARM = new Alarm(
            "a-1",
            AlarmCode.REPLY_CONTRADICTS_EVENT,
            Alarm.State.ACTIVE,
            "A",
            List.of("Q0"),
            List.of("g1"),
            "test",
            0,
            1,
            null,
            List.of(),
            null,
            null,
            null,
            null,
            List.of(),
            Map.of());

    private final GatewayAlarms alarms = new GatewayAlarms();
    private int clearingCount;

    @BeforeEach
    void raiseAlarm() {
        setPoints("Q0");
        alarms.applyActiveAlarms(new ActiveAlarms(alarms.pollReport().reportId(), List.of(ALARM)));
    }

    @Test
    void learnsOfAClearingFromTheNextLeader() {
        alarms.requestReport();
        GatewayToReplica.AlarmReport report = alarms.pollReport();
        assertThat(report.conditions())
                .map(GatewayToReplica.AlarmCondition::alarmId)
                .containsExactly("a-1");

        alarms.applyActiveAlarms(new ActiveAlarms(report.reportId(), List.of()));
        alarms.applyActiveAlarms(new ActiveAlarms(report.reportId(), List.of()));
        assertThat(clearingCount).isEqualTo(1);
    }

    @Test
    void doesNotMistakeItsOwnWithdrawalForAClearing() {
        setPoints();
        long withdrawalId = alarms.pollReport().reportId();
        setPoints("Q0");
        assertThat(alarms.pollReport()).isNotNull();

        alarms.applyActiveAlarms(new ActiveAlarms(withdrawalId - 1, List.of(ALARM)));
        alarms.applyActiveAlarms(new ActiveAlarms(withdrawalId, List.of()));
        assertThat(clearingCount).isZero();
    }

    private void setPoints(String... points) {
        alarms.setCondition(ALARM.code(), "A", List.of(points), "test", () -> clearingCount++);
    }
}
