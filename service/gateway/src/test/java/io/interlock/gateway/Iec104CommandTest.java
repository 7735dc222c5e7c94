package io.interlock.gateway;

import static io.interlock.core.api.telemetry.CommandStatus.ACKNOWLEDGED;
import static io.interlock.core.api.telemetry.CommandStatus.NOT_EXECUTED;
import static io.interlock.iec104.asdu.InformationObject.DOUBLE_OFF;
import static io.interlock.iec104.asdu.InformationObject.DOUBLE_ON;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.telemetry.CommandStatus;
import io.interlock.core.model.Action;
import io.interlock.iec104.asdu.Asdu;
import io.interlock.iec104.asdu.AsduType;
import io.interlock.iec104.asdu.Cause;
import io.interlock.iec104.asdu.InformationObject;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Commands to stations that deviate from select, execute, confirmation and termination. */
class Iec104CommandTest extends AbstractIec104Test {
    enum LateFailure {
        REJECTED_EXECUTE,
        REJECTION_AFTER_CONFIRMATION,
        NEGATIVE_TERMINATION,
        NEGATIVE_TERMINATION_WITHOUT_CONFIRMATION,
        UNANSWERED_SELECT
    }

    private void causeFailure(LateFailure failure) {
        station.commandHandler = command -> {
            if (failure == LateFailure.UNANSWERED_SELECT) {
                return;
            }
            boolean isSelect = command.objects().getFirst().isSelect();
            if (isSelect
                    || failure == LateFailure.NEGATIVE_TERMINATION
                    || failure == LateFailure.REJECTION_AFTER_CONFIRMATION) {
                station.confirmRequest(command);
            }
            if (!isSelect) {
                boolean isRejection =
                        failure == LateFailure.REJECTED_EXECUTE || failure == LateFailure.REJECTION_AFTER_CONFIRMATION;
                station.sendAsdu(replaceTimeTag(command)
                        .createReply(isRejection ? Cause.ACTIVATION_CONFIRMATION : Cause.ACTIVATION_TERMINATION, true));
            }
        };
        linkStation(Map.of());
        deliverCommand("A.Q0", Action.CLOSE);
    }

    private static Asdu replaceTimeTag(Asdu command) {
        InformationObject object = command.objects().getFirst();
        return Asdu.of(
                command.type(),
                command.cause(),
                command.commonAddress(),
                List.of(new InformationObject(object.address(), object.value(), 0, 1)));
    }

    @ParameterizedTest
    @EnumSource
    void failsOnlyAfterTheOperatingTime(LateFailure failure) {
        causeFailure(failure);

        assertStaysFresh("A", 30_000);
        assertThat(leader.getCommandStatuses("A")).doesNotContain(NOT_EXECUTED);
        runForMs(3500);
        assertThat(leader.getCommandStatuses("A")).endsWith(NOT_EXECUTED);
        assertThat(station.connectionCount).isOne();
    }

    @ParameterizedTest
    @EnumSource
    void completesWhenAHiddenTravelEnds(LateFailure failure) {
        causeFailure(failure);
        runForMs(15_000);
        station.setReply(AsduType.M_DP_NA_1, 1, DOUBLE_ON, 0);
        runForMs(30_000);

        assertThat(leader.getCommandStatuses("A")).endsWith(ACKNOWLEDGED).doesNotContain(NOT_EXECUTED);
    }

    @Test
    void doesNotFailACloseThatTrippedBetweenTwoPolls() {
        causeFailure(LateFailure.REJECTED_EXECUTE);
        station.sendEvent(AsduType.M_DP_TB_1, 1, DOUBLE_ON);
        station.sendEvent(AsduType.M_DP_TB_1, 1, DOUBLE_OFF);
        runForMs(35_000);

        assertThat(leader.getCommandStatuses("A"))
                .endsWith(CommandStatus.UNKNOWN)
                .doesNotContain(NOT_EXECUTED);
    }

    @Test
    void doesNotAttributeALateRejectionToTheRetry() {
        causeFailure(LateFailure.UNANSWERED_SELECT);
        runForMs(3000);
        deliverCommand("A.Q0", Action.CLOSE);
        station.sendAsdu(station.commands.getFirst().createReply(Cause.ACTIVATION_CONFIRMATION, true));
        runForMs(5000);

        assertThat(leader.getCommandStatuses("A")).doesNotContain(NOT_EXECUTED);
    }

    @ParameterizedTest
    @CsvSource({"true,0", "true,1800", "true,3000", "false,0", "false,3000"})
    void opensDespiteUnansweredFramesOfEarlierCommands(boolean isSelectUnanswered, long delayMs) {
        station.commandHandler = command -> {
            InformationObject object = command.objects().getFirst();
            if (object.address() == 102 || object.isSelect() != isSelectUnanswered) {
                station.confirmRequest(command);
            }
        };
        linkStation(Map.of());
        deliverCommand("A.Q0", Action.CLOSE);
        deliverCommand("A.Q0", Action.CLOSE, true, 0);
        runForMs(delayMs);
        deliverCommand("A.Q1", Action.OPEN);
        assertStaysFresh("A", 2000);

        assertThat(station.getExecutes()).extracting(Asdu::type).containsOnlyOnce(AsduType.C_SC_TA_1);
    }

    @Test
    void sendsOneUntaggedPulseAndCompletesWithoutAnyResponse() {
        station.commandHandler = command -> station.setReply(AsduType.M_DP_NA_1, 1, DOUBLE_ON, 0);
        linkStation(Map.of("directExecute", true, "commandTimeTags", false, "commandQualifier", 2));
        deliverCommand("A.Q0", Action.CLOSE);
        runForMs(20_000);

        assertThat(station.commands)
                .containsExactly(Asdu.of(
                        AsduType.C_DC_NA_1, Cause.ACTIVATION, 5, List.of(new InformationObject(101, 0x0A, 0, 0))));
        assertThat(leader.getCommandStatuses("A")).containsExactly(ACKNOWLEDGED);
        assertThat(station.connectionCount).isOne();
    }

    @Test
    void failsAtOnceIfADirectExecuteIsRejected() {
        station.commandHandler = command -> station.sendAsdu(command.createReply(Cause.UNKNOWN_TYPE, false));
        linkStation(Map.of("directExecute", true));
        deliverCommand("A.Q0", Action.CLOSE);

        assertThat(leader.getCommandStatuses("A")).containsExactly(NOT_EXECUTED);
        assertThat(leader.getReports("A").toString()).contains("commandTimeTags");
    }

    @Test
    void startsNoPollBetweenSelectAndExecute() {
        station.commandHandler = command -> {};
        linkStation(Map.of());
        deliverCommand("A.Q0", Action.CLOSE);
        List<Asdu> polls = new ArrayList<>();
        station.interrogationHandler = polls::add;
        runForMs(1200);
        assertThat(polls).isEmpty();

        station.confirmRequest(station.commands.getFirst());
        runForMs(20);
        assertThat(station.getExecutes()).hasSize(1);
        assertThat(polls).hasSize(1);
    }
}
