package io.interlock.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.telemetry.PointValue;
import io.interlock.core.api.telemetry.StreamRecord;
import io.interlock.core.model.Position;
import io.interlock.iec104.asdu.Asdu;
import io.interlock.iec104.asdu.AsduType;
import io.interlock.iec104.asdu.InformationObject;
import io.interlock.protocol.gateway.GatewayToReplica;
import io.interlock.protocol.gateway.ReplicaToGateway;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Lost and queued events. The switch A.Q0 is open at first. */
class Iec104BacklogTest extends AbstractIec104Test {
    @BeforeEach
    void connectStation() {
        linkStation(Map.of("eventQueue", "exclusive", "maxCacheAgeMs", 10_000));
    }

    @ParameterizedTest
    @CsvSource({"M_SP_TB_1,9", "M_EI_NA_1,0"})
    void reportsEveryPointAsUnknownAfterLostEvents(AsduType type, int address) {
        holdInterrogation();
        station.sendEvent(type, address, 1);
        runForMs(50);

        assertThat(leader.hasReadings("A")).isFalse();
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

    /** A successor would believe the cache at once. */
    @Test
    void handsOverOnlyOnceRepliesCannotPrecedeAnUnsupportedType() {
        station.sendEncodedAsdu(HexFormat.of().parseHex("04010300050001000002000000"));
        runForMs(100);

        offerSuccessorForMs(9_500);
        assertThat(leader.listRecords(StreamRecord.Handover.class)).isEmpty();
        offerSuccessorForMs(1_500);
        assertThat(leader.listRecords(StreamRecord.Handover.class)).hasSize(1);
    }

    /** The replicas would let such a handover expire, which costs a takeover. */
    @Test
    void discardsAnOldOfferOfASuccessor() {
        station.sendEncodedAsdu(HexFormat.of().parseHex("04010300050001000002000000"));
        runForMs(100);

        offerSuccessorForMs(100);
        runForMs(12_000);

        assertThat(leader.listRecords(StreamRecord.Handover.class)).isEmpty();
    }

    /** The leader answers each request of a stopping gateway. */
    private void offerSuccessorForMs(long durationMs) {
        for (long elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 100) {
            leader.sendMessage(new ReplicaToGateway.Successor("A", "g2", 1, 0));
            runForMs(100);
        }
    }

    @Test
    void reportsTheUnconfirmedPositionThatAnOverflowDiscards() {
        sendPositions(InformationObject.DOUBLE_ON);
        signalOverflow();
        runForMs(650);

        assertThat(listPositions(false)).containsExactly(Position.CLOSED);
    }

    @Test
    void discardsVoltageNoiseAtTheEndOfInitialization() {
        Asdu request = holdInterrogation();
        sendNoise();
        station.setReply(AsduType.M_ME_NC_1, 3, Float.floatToIntBits(0), 0);
        station.sendEvent(AsduType.M_EI_NA_1, 0, 1);
        station.interrogationHandler = station::answerInterrogation;
        station.answerInterrogation(request);
        runForMs(12_000);
        assertThat(leader.getValues("A.VT")).endsWith(PointValue.DEAD);
    }

    @Test
    void reportsAMovementThatPrecedesTheFirstReplyOfAStream() {
        signalOverflow();
        sendPositions(InformationObject.DOUBLE_ON, InformationObject.DOUBLE_OFF);
        runForMs(650);

        assertThat(listPositions(true)).containsExactly(Position.CLOSED, Position.OPEN);
    }

    @Test
    void reportsTheMovementOfAStreamThatEndedBeforeItsFirstReply() {
        signalOverflow();
        sendPositions(InformationObject.DOUBLE_ON, InformationObject.DOUBLE_OFF);
        signalOverflow();
        runForMs(650);

        assertThat(listPositions(true)).containsExactly(Position.CLOSED, Position.OPEN);
    }

    @Test
    void endsABacklogOnlyOnceTheStationIsIdle() {
        signalOverflow();
        sendNoiseForTenSeconds();
        sendPositions(InformationObject.DOUBLE_ON, InformationObject.DOUBLE_OFF);
        runForMs(2_000);
        assertThat(listPositions(false)).isEmpty();
        assertThat(listPositions(true)).containsExactly(Position.CLOSED, Position.OPEN);

        sendPositions(InformationObject.DOUBLE_ON, InformationObject.DOUBLE_OFF);
        runForMs(650);
        assertThat(listPositions(false)).containsExactly(Position.CLOSED, Position.OPEN);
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

    private void sendPositions(int... states) {
        for (int state : states) {
            station.sendEvent(AsduType.M_DP_TB_1, 1, state);
        }
    }

    private List<Position> listPositions(boolean isInBacklog) {
        return leader.listRecords(StreamRecord.SwitchEvent.class).stream()
                .filter(event -> event.isInBacklog() == isInBacklog)
                .map(StreamRecord.SwitchEvent::position)
                .toList();
    }
}
