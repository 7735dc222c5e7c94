package io.interlock.gateway;

import static io.interlock.iec104.asdu.InformationObject.DOUBLE_OFF;
import static io.interlock.iec104.asdu.InformationObject.DOUBLE_ON;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.telemetry.CommandStatus;
import io.interlock.core.api.telemetry.OperatingTimes;
import io.interlock.core.api.telemetry.PointValue;
import io.interlock.core.api.telemetry.StationReport.CommandReport;
import io.interlock.core.api.telemetry.StreamRecord;
import io.interlock.core.model.Action;
import io.interlock.core.model.Position;
import io.interlock.core.model.SwitchKind;
import io.interlock.iec104.asdu.Asdu;
import io.interlock.iec104.asdu.AsduType;
import io.interlock.iec104.asdu.Cause;
import io.interlock.iec104.asdu.InformationObject;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** How long the gateway reports a command as pending, and which movement it attributes to it. */
class Iec104PendingCommandTest extends AbstractIec104Test {
    @BeforeEach
    void linkDefaultStation() {
        linkStation(Map.of());
    }

    @Test
    void keepsACommandToASinglePointPendingForTheOperatingTime() {
        deliverCommand("A.Q1", Action.CLOSE);
        station.setReply(AsduType.M_SP_NA_1, 2, 0, 0);
        sendTermination();
        runForMs(29_000);
        assertThat(leader.getValues("A.Q1")).endsWith(PointValue.CLOSED);
        assertThat(listReports().getLast().isPending()).isTrue();
        runForMs(3_000);
        assertThat(listReports().getLast().isPending()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsASynchronizingClosePendingThroughAnAutoReclose(boolean terminatesEarly) {
        deliverCommand("A.Q0", Action.CLOSE, true, 0);
        if (terminatesEarly) {
            sendTermination();
        }
        runForMs(1_500);
        moveBreaker(DOUBLE_ON);
        moveBreaker(DOUBLE_OFF);
        moveBreaker(DOUBLE_ON);
        assertThat(listReports()).extracting(CommandReport::isPending).containsOnly(true);
        sendTermination();
        runForMs(1_000);
        assertThat(listReports().getLast().isPending()).isFalse();
    }

    /** The station terminates with the output pulse. A movement before it accepted the execute is not that of the execute. */
    @ParameterizedTest
    @CsvSource({"select, true, true", "select, false, true", "execute, true, true", "confirmation, true, false"})
    void endsASynchronizingCloseInItsOriginalPositionOnlyAfterItsOwnMovement(
            String frameBeforeMovement, boolean confirmsExecute, boolean isPending) {
        station.commandHandler = command -> {
            boolean isSelect = command.objects().getFirst().isSelect();
            if (frameBeforeMovement.equals(isSelect ? "select" : "execute")) {
                sendCloseAndTrip();
            }
            if (isSelect || confirmsExecute) {
                station.confirmRequest(command);
            }
        };
        deliverCommand("A.Q0", Action.CLOSE, true, 0);
        if (frameBeforeMovement.equals("confirmation")) {
            sendCloseAndTrip();
        }
        sendTermination();
        runForMs(3_000);

        assertThat(leader.getValues("A.Q0")).endsWith(PointValue.OPEN);
        assertThat(listReports().getLast().isPending()).isEqualTo(isPending);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsOnlyASynchronizingClosePendingIfItsTerminationPrecedesACloseAndTrip(boolean synchronize) {
        deliverCommand("A.Q0", Action.CLOSE, synchronize, 0);
        sendTermination();
        sendCloseAndTrip();
        runForMs(3_000);

        assertThat(listReports().getLast().isPending()).isEqualTo(synchronize);
    }

    /** The station operates on the select, rejects the execute, and terminates with the output pulse. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void endsAnAbortedSynchronizingCloseOnlyIfItsTerminationFollowedAMovement(boolean movesBeforeTermination) {
        rejectExecutes();
        deliverCommand("A.Q0", Action.CLOSE, true, 0);
        if (movesBeforeTermination) {
            sendCloseAndTrip();
        }
        sendTermination();
        if (!movesBeforeTermination) {
            sendCloseAndTrip();
        }
        runForMs(3_000);
        moveBreaker(DOUBLE_ON);

        assertThat(leader.getValues("A.Q0")).endsWith(PointValue.CLOSED);
        assertThat(listReports().getLast().isPending()).isEqualTo(!movesBeforeTermination);
    }

    @Test
    void endsAPendingCommandThatMoreCommandsThanTheTableHoldsHaveFollowed() {
        deliverCommand("A.Q0", Action.CLOSE, true, 0);
        Asdu execute = station.getExecutes().getLast();
        station.commandHandler = command -> station.sendAsdu(command.createReply(Cause.ACTIVATION_CONFIRMATION, true));
        for (int index = 0; index < 1_100; index++) {
            deliverCommand("A.Q1", Action.CLOSE);
        }
        moveBreaker(DOUBLE_ON);
        station.sendAsdu(execute.createReply(Cause.ACTIVATION_TERMINATION, false));
        runForMs(1_000);

        assertThat(listReports())
                .filteredOn(report -> report.permitId().equals("permit-1"))
                .extracting(CommandReport::isPending)
                .containsExactly(true, false);
    }

    /** A station that operates on the select has moved its breaker soon after the termination. */
    @ParameterizedTest
    @CsvSource({"500, true", "4000, false"})
    void explainsOnlyAPromptOpeningAfterARejectedExecuteWithAPositiveTermination(long delayMs, boolean isExplained) {
        moveBreaker(DOUBLE_ON);
        rejectExecutes();
        deliverCommand("A.Q0", Action.OPEN, false, 0, OperatingTimes.computeOperatingTimeMs(SwitchKind.BREAKER, false));
        sendTermination();
        runForMs(delayMs);
        boolean explainsMovement = listReports().getLast().explainsMovement();
        moveBreaker(DOUBLE_OFF);

        assertThat(explainsMovement).isEqualTo(isExplained);
        assertThat(listReports().getLast().explainsMovement()).isEqualTo(isExplained);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void reportsADeviceThatLeavesItsTargetBeforeTheTerminationAsPending(boolean isTerminated) {
        deliverCommand("A.Q0", Action.CLOSE);
        moveBreaker(DOUBLE_ON);
        assertThat(listReports().getLast().isPending()).isFalse();
        if (isTerminated) {
            sendTermination();
        }
        moveBreaker(DOUBLE_OFF);
        assertThat(getPendingDevices()).isEqualTo(isTerminated ? List.of() : List.of("A.Q0"));
        runForMs(31_000);
        assertThat(getPendingDevices()).isEmpty();
    }

    @Test
    void keepsAPendingCommandThroughAnOverflow() {
        deliverCommand("A.Q0", Action.CLOSE, true, 0);
        station.sendEvent(AsduType.M_SP_TB_1, 9, 1);
        runForMs(1_500);
        assertThat(getPendingDevices()).containsExactly("A.Q0");
    }

    @Test
    void failsARejectedSelectAtOnceAfterAnEarlierCommandHasTimedOut() {
        deliverCommand("A.Q0", Action.CLOSE);
        runForMs(35_000);
        station.commandHandler = command -> station.sendAsdu(command.createReply(Cause.ACTIVATION_CONFIRMATION, true));
        deliverCommand("A.Q0", Action.CLOSE);
        assertThat(leader.getCommandStatuses("A")).endsWith(CommandStatus.NOT_EXECUTED);
    }

    @Test
    void doesNotExplainAMovementThatPrecedesTheConfirmation() {
        station.commandHandler = command -> {
            if (!command.objects().getFirst().isSelect()) {
                station.sendEvent(AsduType.M_DP_TB_1, 1, DOUBLE_ON);
            }
            station.confirmRequest(command);
        };
        deliverCommand("A.Q0", Action.CLOSE);
        assertThat(listReports()).extracting(CommandReport::explainsMovement).containsOnly(false);
    }

    @ParameterizedTest
    @CsvSource({"0, true", "150, true", "300, false"})
    void explainsTravelThatStartsDirectlyBeforeTheConfirmation(long confirmationDelayMs, boolean isExplained) {
        station.commandHandler = command -> {
            if (command.objects().getFirst().isSelect()) {
                station.confirmRequest(command);
            } else {
                station.interrogationHandler = request -> {};
                station.sendEvent(AsduType.M_DP_TB_1, 1, InformationObject.DOUBLE_INTERMEDIATE);
                station.sendAsduLater(command.createReply(Cause.ACTIVATION_CONFIRMATION, false), confirmationDelayMs);
            }
        };
        deliverCommand("A.Q0", Action.CLOSE);
        runForMs(400);
        assertThat(listReports()).extracting(CommandReport::explainsMovement).containsOnly(isExplained);
    }

    @Test
    void explainsTheMovementOfAStationThatConfirmsNoExecute() {
        station.commandHandler = command -> {
            if (command.objects().getFirst().isSelect()) {
                station.confirmRequest(command);
            }
        };
        deliverCommand("A.Q0", Action.CLOSE);
        moveBreaker(DOUBLE_ON);
        CommandReport acknowledgement = listReports().getFirst();
        assertThat(acknowledgement.explainsMovement()).isTrue();
        assertThat(leader.getReports("A").stream().flatMap(report -> report.changes().stream()))
                .anyMatch(change ->
                        change.value() == PointValue.CLOSED && change.sequence() > acknowledgement.sequence());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void explainsNoAutoRecloseAtAStationThatConfirmsNoExecute(boolean showsTravel) {
        station.commandHandler = command -> {
            if (command.objects().getFirst().isSelect()) {
                station.confirmRequest(command);
            }
        };
        deliverCommand("A.Q0", Action.CLOSE);
        if (showsTravel) {
            station.sendEvent(AsduType.M_DP_TB_1, 1, 0);
        }
        station.sendEvent(AsduType.M_DP_TB_1, 1, DOUBLE_ON);
        station.sendEvent(AsduType.M_DP_TB_1, 1, DOUBLE_OFF);
        runForMs(1_000);
        moveBreaker(DOUBLE_ON);

        assertThat(leader.listEventPositions()).startsWith(Position.CLOSED, Position.OPEN);
        assertThat(listReports()).extracting(CommandReport::explainsMovement).containsOnly(false);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void explainsTheMovementOfAStationThatTerminatesItsSelect(boolean terminatesFirst) {
        station.commandHandler = command -> {
            boolean isSelect = command.objects().getFirst().isSelect();
            station.sendAsdu(command.createReply(Cause.ACTIVATION_CONFIRMATION, !isSelect));
            if (isSelect == terminatesFirst) {
                station.sendEvent(AsduType.M_DP_TB_1, 1, DOUBLE_ON);
                station.sendAsdu(command.createReply(Cause.ACTIVATION_TERMINATION, false));
            }
        };
        deliverCommand("A.Q0", Action.CLOSE);

        assertThat(leader.listEventPositions()).containsExactly(Position.CLOSED);
        assertThat(leader.listRecords(StreamRecord.Content.class).stream()
                        .takeWhile(record -> !(record instanceof StreamRecord.SwitchEvent)))
                .last()
                .isInstanceOfSatisfying(
                        StreamRecord.CommandResult.class,
                        result -> assertThat(result.explainsMovement()).isTrue());
    }

    @ParameterizedTest
    @ValueSource(strings = {"noTermination", "negativeTermination", "reportedMovement", "passedMovement"})
    void explainsNoMovementAfterARejectedExecute(String scenario) {
        rejectExecutes();
        deliverCommand("A.Q0", Action.CLOSE);
        switch (scenario) {
            case "reportedMovement" -> {
                moveBreaker(DOUBLE_ON);
                moveBreaker(DOUBLE_OFF);
            }
            case "passedMovement" -> {
                station.sendEvent(AsduType.M_DP_TB_1, 1, DOUBLE_ON);
                station.sendEvent(AsduType.M_DP_TB_1, 1, DOUBLE_OFF);
            }
            default -> {}
        }
        if (!scenario.equals("noTermination")) {
            station.sendAsdu(station.getExecutes()
                    .getLast()
                    .createReply(Cause.ACTIVATION_TERMINATION, scenario.equals("negativeTermination")));
        }
        runForMs(50);
        moveBreaker(DOUBLE_ON);
        assertThat(listReports()).extracting(CommandReport::explainsMovement).containsOnly(false);
    }

    @Test
    void doesNotTakeTheTerminationOfAnEarlierCommandForThatOfASelect() {
        deliverCommand("A.Q0", Action.CLOSE);
        moveBreaker(DOUBLE_ON);
        moveBreaker(DOUBLE_OFF);
        rejectExecutes();
        deliverCommand("A.Q0", Action.CLOSE);
        sendTermination();
        runForMs(50);
        assertThat(listReports())
                .filteredOn(report -> report.permitId().equals("permit-2"))
                .extracting(CommandReport::explainsMovement)
                .containsOnly(false);
    }

    /** The replies keep the position from before the event. On a busy connection, a second movement may be queued. */
    @ParameterizedTest
    @CsvSource({"false, 0, true", "true, 0, false", "false, 2100, false"})
    void explainsAnEventThatFollowsTheConfirmationAtAStaleCache(
            boolean isBusy, long eventDelayMs, boolean isExplained) {
        station.sendEvent(AsduType.M_DP_TB_1, 1, DOUBLE_ON);
        for (int step = 0; step < 40; step++) {
            if (isBusy) {
                station.sendEvent(AsduType.M_ME_NC_1, 3, Float.floatToIntBits(131));
            }
            runForMs(50);
        }
        deliverCommand("A.Q0", Action.OPEN);
        runForMs(eventDelayMs);
        assertThat(listReports()).extracting(CommandReport::explainsMovement).containsOnly(false);
        moveBreaker(DOUBLE_OFF);
        assertThat(listReports().getLast().explainsMovement()).isEqualTo(isExplained);
    }

    @Test
    void doesNotTrustTheEventOfAnEarlierConnection() {
        station.sendEvent(AsduType.M_DP_TB_1, 1, DOUBLE_ON);
        runForMs(1_000);
        station.sendFrame(new byte[] {0, 0});
        runUntil(() -> station.connectionCount == 2);
        runForMs(5_000);
        deliverCommand("A.Q0", Action.OPEN);
        moveBreaker(DOUBLE_OFF);
        assertThat(listReports()).extracting(CommandReport::explainsMovement).containsOnly(false);
    }

    private void rejectExecutes() {
        station.commandHandler = command -> station.sendAsdu(command.createReply(
                Cause.ACTIVATION_CONFIRMATION, !command.objects().getFirst().isSelect()));
    }

    private void moveBreaker(int doubleState) {
        station.setReply(AsduType.M_DP_NA_1, 1, doubleState, 0);
        station.sendEvent(AsduType.M_DP_TB_1, 1, doubleState);
        runForMs(1_000);
    }

    private void sendCloseAndTrip() {
        station.sendEvent(AsduType.M_DP_TB_1, 1, DOUBLE_ON);
        station.sendEvent(AsduType.M_DP_TB_1, 1, DOUBLE_OFF);
    }

    private void sendTermination() {
        station.sendAsdu(station.getExecutes().getLast().createReply(Cause.ACTIVATION_TERMINATION, false));
    }

    private List<CommandReport> listReports() {
        return leader.getReports("A").stream()
                .flatMap(report -> report.commands().stream())
                .toList();
    }

    private List<String> getPendingDevices() {
        return leader.getSnapshotReports("A").getLast().snapshot().pendingDevices();
    }
}
