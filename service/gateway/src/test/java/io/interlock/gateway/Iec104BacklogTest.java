package io.interlock.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.telemetry.ObjectEvent;
import io.interlock.core.api.telemetry.PointValue;
import io.interlock.core.api.telemetry.StationReport;
import io.interlock.core.model.Position;
import io.interlock.core.testing.KnownBugs;
import io.interlock.iec104.asdu.Asdu;
import io.interlock.iec104.asdu.AsduType;
import io.interlock.iec104.asdu.Cause;
import io.interlock.iec104.asdu.InformationObject;
import io.interlock.iec104.asdu.TimeTag;
import io.interlock.protocol.gateway.GatewayToReplica;
import io.interlock.protocol.gateway.ReplicaToGateway;
import io.interlock.protocol.station.SwitchState;
import java.time.ZoneOffset;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Lost and queued events. The switch A.Q0 is open at first. */
class Iec104BacklogTest extends AbstractIec104Test {
    @BeforeEach
    void connectStation() {
        linkStation(Map.of());
    }

    @ParameterizedTest
    @CsvSource({"M_SP_TB_1,9", "M_EI_NA_1,0"})
    void reportsEveryPointAsUnknownAfterLostEvents(AsduType type, int address) {
        holdInterrogation();
        station.sendEvent(type, address, 1);
        runForMs(50);

        assertThat(List.of("A.Q0", "A.Q1", "A.VT"))
                .allSatisfy(point -> assertThat(leader.getValues(point)).endsWith(PointValue.BAD_QUALITY));
    }

    /** Type 4 is a double point with a short time tag. The second ASDU is a sequence of the addresses 0 and 1. */
    @ParameterizedTest
    @CsvSource({"0402 0300 0500 630000 01 000000 010000 02 000000", "0482 0300 0500 000000 01 000000 02 000000"})
    void believesNoCachedReplyAfterAnUnsupportedTypeAtAListedAddress(String hex) {
        station.sendEncodedAsdu(HexFormat.of().parseHex(hex.replace(" ", "")));
        runForMs(9_500);

        assertThat(leader.getValues("A.Q0"))
                .containsSubsequence(PointValue.OPEN, PointValue.UNCONFIRMED)
                .endsWith(PointValue.BAD_QUALITY);
        assertThat(leader.getValues("A.Q1")).containsOnly(PointValue.OPEN);
        assertThat(leader.listMessages(GatewayToReplica.LinkProblemReport.class)
                        .getLast()
                        .problemsByStation()
                        .get("A"))
                .contains("'A.Q0' at address 1 arrived as the unsupported type 4");
        runForMs(1_500);
        assertThat(leader.getValues("A.Q0")).endsWith(PointValue.OPEN);
    }

    @Test
    void reportsTheUnconfirmedPositionThatAnOverflowDiscards() {
        sendPositions(InformationObject.DOUBLE_ON);
        signalOverflow();
        runForMs(650);

        assertThat(leader.getPassedPositions("A")).containsExactly(Position.CLOSED);
    }

    @Test
    void discardsVoltageNoiseAtTheEndOfInitialization() {
        Asdu request = holdInterrogation();
        sendNoise();
        station.setReply(AsduType.M_ME_NC_1, 3, Float.floatToIntBits(0), 0);
        station.sendEvent(AsduType.M_EI_NA_1, 0, 1);
        station.interrogationHandler = station::answerInterrogation;
        station.answerInterrogation(request);
        runForMs(2_000);

        assertThat(leader.getValues("A.VT")).endsWith(PointValue.DEAD);
    }

    @Test
    void reportsAMovementThatPrecedesTheFirstReplyOfAStream() {
        signalOverflow();
        sendPositions(InformationObject.DOUBLE_ON, InformationObject.DOUBLE_OFF);
        runForMs(650);

        assertThat(listBacklogPositions()).containsExactly(Position.CLOSED);
    }

    @Test
    void reportsTheMovementOfAStreamThatEndedBeforeItsFirstReply() {
        signalOverflow();
        sendPositions(InformationObject.DOUBLE_ON, InformationObject.DOUBLE_OFF);
        signalOverflow();
        runForMs(650);

        assertThat(listBacklogPositions()).containsExactly(Position.CLOSED, Position.OPEN);
    }

    @Test
    void endsABacklogOnlyOnceTheStationIsIdle() {
        signalOverflow();
        sendNoiseForTenSeconds();
        sendPositions(InformationObject.DOUBLE_ON, InformationObject.DOUBLE_OFF);
        runForMs(2_000);
        assertThat(leader.getPassedPositions("A")).isEmpty();
        assertThat(listBacklogPositions()).containsExactly(Position.CLOSED);

        sendPositions(InformationObject.DOUBLE_ON, InformationObject.DOUBLE_OFF);
        runForMs(650);
        assertThat(leader.getPassedPositions("A")).containsExactly(Position.CLOSED);
    }

    /** The stream is 10 s old. */
    @ParameterizedTest
    @CsvSource({"100, false", "5000, false", "9000, true", "60000, true", "-5000, true", ", true"})
    void endsTheBacklogOfABusyStationAtAnEventWithALaterTimeTag(Long tagAgeMs, boolean isBacklog) {
        signalOverflow();
        sendNoiseForTenSeconds();
        sendTaggedPositions(tagAgeMs, InformationObject.DOUBLE_ON, InformationObject.DOUBLE_OFF);
        runForMs(650);
        assertThat(isBacklog ? listBacklogPositions() : leader.getPassedPositions("A"))
                .containsExactly(Position.CLOSED);
    }

    @Test
    void stopsWaitingForALostEventOnceTheStationIsIdle() {
        station.setReply(AsduType.M_DP_NA_1, 1, InformationObject.DOUBLE_ON, 0);
        runForMs(4_000);
        sendPositions(InformationObject.DOUBLE_OFF, InformationObject.DOUBLE_ON);
        runForMs(650);

        assertThat(leader.getPassedPositions("A")).containsExactly(Position.OPEN);
    }

    /** The older events are a refresh, and the overtaken event. */
    @ParameterizedTest
    @CsvSource({"100, 1", "10000, 0"})
    void stopsWaitingForALostEventOfABusyStationAtALaterTimeTag(long tagAgeMs, int passedCount) {
        station.setReply(AsduType.M_DP_NA_1, 1, InformationObject.DOUBLE_ON, 0);
        sendNoiseForTenSeconds();
        sendTaggedPositions(tagAgeMs, InformationObject.DOUBLE_OFF, InformationObject.DOUBLE_ON);
        runForMs(650);
        assertThat(leader.getPassedPositions("A")).hasSize(passedCount);
    }

    @Test
    void reportsAMovementDirectlyAfterALostEvent() {
        station.setReply(AsduType.M_DP_NA_1, 1, InformationObject.DOUBLE_ON, 0);
        runForMs(1_000);
        sendPositions(InformationObject.DOUBLE_OFF, InformationObject.DOUBLE_ON);
        runForMs(650);

        KnownBugs.expectFailure(
                "known bug 31", () -> assertThat(leader.getPassedPositions("A")).containsExactly(Position.OPEN));
    }

    /** The first reply after an overflow overtakes a refresh of the old position and the event of the only movement. */
    @ParameterizedTest
    @CsvSource({"true", "false"})
    void takesOvertakenEventsAfterAnOverflowForABacklogOnlyIfAnEventPrecedesTheReply(boolean hasEarlyEvent) {
        station.setReply(AsduType.M_DP_NA_1, 1, InformationObject.DOUBLE_ON, 0);
        signalOverflow();
        if (hasEarlyEvent) {
            sendNoise();
        }
        runUntil(() -> leader.getSnapshotReports("A").size() == 2);
        sendTaggedPositions(10_000L, InformationObject.DOUBLE_OFF, InformationObject.DOUBLE_ON);
        runForMs(650);

        assertThat(leader.getValues("A.Q0")).endsWith(PointValue.CLOSED);
        if (hasEarlyEvent) {
            assertThat(leader.getPassedPositions("A")).isEmpty();
        } else {
            KnownBugs.expectFailure(
                    "overflow-repeats-trip",
                    () -> assertThat(leader.getPassedPositions("A")).isEmpty());
        }
    }

    @Test
    void marksAnEventThatWaitedDuringAPause() {
        gatewayProcess.pause();
        sendPositions(InformationObject.DOUBLE_INTERMEDIATE);
        runForMs(20_000);
        gatewayProcess.resume();
        runForMs(2_000);

        assertThat(leader.listMessages(GatewayToReplica.UnconfirmedEventReport.class))
                .flatMap(GatewayToReplica.UnconfirmedEventReport::events)
                .isNotEmpty()
                .allMatch(ObjectEvent::mayBeOutdated);
    }

    @ParameterizedTest
    @CsvSource({"true,CLOSED", "false,INTERMEDIATE"})
    void prefersItsOwnChangeToAnOutdatedEventOfTheOtherGateway(boolean mayBeOutdated, PointValue expected) {
        station.setReply(AsduType.M_DP_NA_1, 1, InformationObject.DOUBLE_ON, 0);
        sendPositions(InformationObject.DOUBLE_ON);
        runForMs(20_000);
        var event = new ObjectEvent("A.Q0", 1, SwitchState.SWITCH_STATE_INTERMEDIATE_VALUE, mayBeOutdated);
        leader.sendMessage(new ReplicaToGateway.UnconfirmedEvents("A", List.of(event), false));
        runForMs(1_000);

        assertThat(leader.getValues("A.Q0")).endsWith(expected);
    }

    private void signalOverflow() {
        station.sendEvent(AsduType.M_SP_TB_1, 9, 1);
    }

    private void sendNoise() {
        station.sendEvent(AsduType.M_ME_NC_1, 3, Float.floatToIntBits(131));
    }

    private void sendNoiseForTenSeconds() {
        for (int count = 0; count < 200; count++) {
            sendNoise();
            runForMs(50);
        }
    }

    /** A null {@code ageMs} gives the events an invalid time tag. */
    private void sendTaggedPositions(Long ageMs, int... states) {
        long timeTag = ageMs == null
                ? 0
                : TimeTag.encodeInstant(START_TIME.plusNanos(world.getTimeNs()).minusMillis(ageMs), ZoneOffset.UTC);
        for (int state : states) {
            station.sendAsdu(Asdu.of(
                    AsduType.M_DP_TB_1,
                    Cause.SPONTANEOUS,
                    FakeOutstation.COMMON_ADDRESS,
                    List.of(new InformationObject(1, state, 0, timeTag))));
        }
    }

    private void sendPositions(int... states) {
        for (int state : states) {
            station.sendEvent(AsduType.M_DP_TB_1, 1, state);
        }
    }

    private List<Position> listBacklogPositions() {
        return leader.getReports("A").stream()
                .flatMap(report -> report.changes().stream())
                .map(StationReport.PointChange::backlogPosition)
                .filter(Objects::nonNull)
                .toList();
    }
}
