package io.interlock.replica.field;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Alarm;
import io.interlock.core.api.AlarmCode;
import io.interlock.core.api.Request;
import io.interlock.core.decider.TestInterlock;
import io.interlock.core.format.FormatConverter;
import io.interlock.core.model.Position;
import io.interlock.core.model.TestNetworkBuilder;
import io.interlock.core.state.log.EntryContent;
import io.interlock.protocol.gateway.GatewayToReplica.AlarmCondition;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class GatewayAlarmReportsTest {
    private AlarmCode code = AlarmCode.REPLY_CONTRADICTS_EVENT;

    private final TestInterlock interlock = new TestInterlock(new TestNetworkBuilder()
            .selectStation("A")
            .addBreaker("Q0", "bus", "bay", Position.OPEN)
            .addBreaker("Q1", "bus", "bay2", Position.OPEN)
            .buildDefinition());

    @ParameterizedTest
    @EnumSource(names = {"REPLY_CONTRADICTS_EVENT", "COMMON_ADDRESS_LOST"})
    void keepsOneAlarmUntilItsLastGatewayWithdraws(AlarmCode reportedCode) {
        code = reportedCode;
        reportPoints("g1", null, "Q0", "Q1");
        assertThat(reportPoints("g1", null, "Q0").points()).containsExactly("Q0");
        assertThat(reportPoints("g2", null, "Q0").elements()).containsExactly("g1", "g2");

        assertThat(reportPoints("g1", null).elements()).containsExactly("g2");
        assertThat(reportPoints("g2", null)).isNull();
    }

    @Test
    void keepsSignaturesAndAClearingWhenAReportIsRepeatedToANewLeader() {
        String id = reportPoints("g1", null, "Q0").id();
        interlock.submitRequest("alice", new Request.ClearAlarm(null, id, "test", null));
        assertThat(reportPoints("g1", id, "Q0").attestations()).hasSize(1);
        interlock.submitRequest("bob", new Request.ClearAlarm(null, id, "test", null));

        assertThat(reportPoints("g1", id, "Q0")).isNull();
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void ignoresALostCommonAddressBelowItsFormatLevel(int formatLevel) {
        AlarmCondition condition = new AlarmCondition(AlarmCode.COMMON_ADDRESS_LOST, "A", List.of("Q0"), "test", null);

        assertThat(GatewayAlarmReports.computeChanges(
                        interlock.getState(), "g1", List.of(FormatConverter.convertToLevel(condition, formatLevel))))
                .isEmpty();
    }

    @Test
    void storesOnlyPointsOfTheStation() {
        assertThat(reportPoints("g1", null, "Q0", "x".repeat(100_000)).points()).containsExactly("Q0");
    }

    private Alarm reportPoints(String gateway, String alarmId, String... points) {
        List<AlarmCondition> conditions = points.length == 0
                ? List.of()
                : List.of(new AlarmCondition(code, "A", List.of(points), "test", alarmId));
        interlock
                .getDecider()
                .decideReport(new EntryContent.AlarmChanges(
                        GatewayAlarmReports.computeChanges(interlock.getState(), gateway, conditions)));
        return interlock.getState().findAlarm(code, "A");
    }
}
