package io.interlock.gateway;

import static io.interlock.core.api.telemetry.CommandStatus.ACKNOWLEDGED;
import static io.interlock.core.api.telemetry.CommandStatus.NOT_EXECUTED;
import static io.interlock.core.api.telemetry.PointValue.BAD_QUALITY;
import static io.interlock.core.api.telemetry.PointValue.CLOSED;
import static io.interlock.core.api.telemetry.PointValue.LIVE;
import static io.interlock.core.api.telemetry.PointValue.OPEN;
import static io.interlock.core.api.telemetry.PointValue.UNCONFIRMED;
import static io.interlock.iec104.asdu.AsduType.M_DP_NA_1;
import static io.interlock.iec104.asdu.AsduType.M_DP_TB_1;
import static io.interlock.iec104.asdu.AsduType.M_ME_NC_1;
import static io.interlock.iec104.asdu.InformationObject.DOUBLE_OFF;
import static io.interlock.iec104.asdu.InformationObject.DOUBLE_ON;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.InvalidInputException;
import io.interlock.core.api.telemetry.PointValue;
import io.interlock.core.model.Action;
import io.interlock.core.testing.MutationFuzzer;
import io.interlock.iec104.asdu.Asdu;
import io.interlock.iec104.asdu.AsduCodec;
import io.interlock.iec104.asdu.AsduType;
import io.interlock.iec104.asdu.Cause;
import io.interlock.iec104.asdu.InformationObject;
import io.interlock.iec104.asdu.TimeTag;
import io.interlock.protocol.gateway.ReplicaToGateway.DeliverCommand;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class Iec104DriverTest extends AbstractIec104Test {
    private static final String TIME_ZONE = "Europe/Berlin";

    @BeforeEach
    void connectStation() {
        linkStation(Map.of("timeZone", TIME_ZONE));
    }

    @ParameterizedTest
    @ValueSource(ints = {3600, 6800, 15_000})
    void recoversFromAPartitionDespiteRetransmissionBackoff(int partitionMs) {
        world.partition("g1", "A");
        runForMs(partitionMs);
        world.healWithBackoff();
        runForMs(3500);
        assertThat(leader.getAgeMs("A")).isLessThan(2000);
    }

    @Nested
    class Readings {
        @ParameterizedTest
        @CsvSource({
            "0x00,INTERMEDIATE",
            "0x02,CLOSED",
            "0x03,FAULTY",
            "0x81,BAD_QUALITY",
            "0x41,BAD_QUALITY",
            "0x21,BAD_QUALITY",
            "0x11,BAD_QUALITY"
        })
        void findsAChangeOfStateOrQualityWhoseEventWasLost(int octet, PointValue expected) {
            station.setReply(M_DP_NA_1, 1, octet, 0);
            runForMs(650);
            assertThat(leader.getValues("A.Q0")).containsExactly(OPEN, expected);
            assertThat(leader.getValues("A.Q1")).containsExactly(OPEN);
        }

        @ParameterizedTest
        @CsvSource({"0,0x01,BAD_QUALITY", "0,0x80,BAD_QUALITY", "NaN,0,BAD_QUALITY", "39,0,DEAD", "-132,0,LIVE"})
        void classifiesAMeasurement(float kv, int quality, PointValue expected) {
            station.setReply(M_ME_NC_1, 3, Float.floatToIntBits(kv), quality);
            runForMs(650);
            assertThat(leader.getValues("A.VT")).endsWith(expected);
        }

        @Test
        void invalidatesAPointThatIsMissingFromAReplyOrHasAnotherType() {
            station.repliesByAddress.remove(3);
            station.setReply(AsduType.M_SP_NA_1, 1, 1, 0);
            runForMs(650);
            assertThat(leader.getValues("A.VT")).containsExactly(LIVE, BAD_QUALITY);
            assertThat(leader.getValues("A.Q0")).containsExactly(OPEN, BAD_QUALITY);
        }

        @Test
        void doesNotAcceptDataWithAnotherCauseAsAReply() {
            station.repliesByAddress.put(1, FakeOutstation.createReading(M_DP_NA_1, 37, 1, DOUBLE_OFF, 0));
            runForMs(650);
            assertThat(leader.getValues("A.Q0")).containsExactly(OPEN, BAD_QUALITY);
        }

        @ParameterizedTest
        @ValueSource(ints = {3, 11, 12, 20})
        void confirmsAnEventByAnEarlyInterrogation(int cause) {
            station.setReply(M_DP_NA_1, 1, DOUBLE_ON, 0);
            station.sendAsdu(FakeOutstation.createReading(M_DP_TB_1, cause, 1, DOUBLE_ON, 0));
            runForMs(170);
            assertThat(leader.getValues("A.Q0")).containsExactly(OPEN, UNCONFIRMED, CLOSED);
        }

        @Test
        void neverReportsAnOldEventThatArrivesAfterANewerReply() {
            station.sendEvent(M_DP_TB_1, 1, DOUBLE_ON);
            runForMs(650);
            station.sendEvent(M_DP_TB_1, 1, DOUBLE_OFF);
            runForMs(650);

            assertThat(leader.getValues("A.Q0")).containsExactly(OPEN, UNCONFIRMED, OPEN);
        }

        /** The switch starts open. A step is a reply (R) or an event (E) with the state 0, 1 (open) or 2, or an overflow (O). */
        @ParameterizedTest
        @CsvSource({
            "E2 E1, CLOSED OPEN",
            "E1 E1 E0 E1, OPEN",
            "E2 E2 E0 E1 E1, CLOSED OPEN",
            "E1 R1 R2 E1 E0 E2, OPEN OPEN CLOSED",
            "E1 O E1, OPEN OPEN"
        })
        void reportsEachEventThatMayBeAChangeOfPosition(String steps, String expectedPositions) {
            for (String step : steps.split(" ", -1)) {
                switch (step.charAt(0)) {
                    case 'E' -> station.sendEvent(M_DP_TB_1, 1, step.charAt(1) - '0');
                    case 'O' -> station.sendEvent(AsduType.M_SP_TB_1, 9, 1);
                    case 'R' -> {
                        station.setReply(M_DP_NA_1, 1, step.charAt(1) - '0', 0);
                        runForMs(650);
                    }
                    default -> throw new IllegalArgumentException(step);
                }
            }
            runForMs(650);

            assertThat(leader.listEventPositions().stream().map(Enum::name).collect(joining(" ")))
                    .isEqualTo(expectedPositions);
        }

        @Test
        void keepsAPointUnknownIfAReplyMayBeOlderThanItsEvent() {
            Asdu request = holdInterrogation();
            station.sendEvent(M_DP_TB_1, 1, DOUBLE_ON);
            station.answerInterrogation(request);
            runForMs(650);
            assertThat(leader.getValues("A.Q0")).containsExactly(OPEN, UNCONFIRMED);
        }

        @Test
        void ignoresTestDataOtherCommonAddressesAndUnlistedAddresses() {
            List<InformationObject> objects = List.of(new InformationObject(1, DOUBLE_ON, 0, 0));
            station.sendAsdu(
                    new Asdu(M_DP_NA_1, Cause.SPONTANEOUS, false, true, 0, FakeOutstation.COMMON_ADDRESS, objects));
            station.sendAsdu(Asdu.of(M_DP_NA_1, Cause.SPONTANEOUS, 6, objects));
            station.sendEvent(M_DP_TB_1, 77, DOUBLE_OFF);
            runForMs(650);
            assertThat(leader.getValues("A.Q0")).containsExactly(OPEN);
        }

        @ParameterizedTest
        @CsvSource({"M_SP_TB_1,9", "M_EI_NA_1,0"})
        void discardsAllReadingsAndTheOutstandingReplyAfterAnOverflowOrRestart(AsduType type, int address) {
            Asdu request = holdInterrogation();
            long lastSequence = leader.getReports("A").getLast().toSequence();
            station.sendEvent(type, address, 1);
            station.answerInterrogation(request);
            Asdu nextRequest = holdInterrogation();
            runForMs(50);
            assertThat(leader.hasReadings("A")).isFalse();
            station.answerInterrogation(nextRequest);
            runUntil(() -> leader.hasReadings("A"));
            assertThat(leader.getSnapshotReports("A").getLast().fromSequence()).isGreaterThan(lastSequence);
        }
    }

    @Test
    void survivesMutatedAsdus() {
        byte[] event =
                AsduCodec.encodeAsdu(FakeOutstation.createReading(M_DP_TB_1, Cause.SPONTANEOUS, 1, DOUBLE_ON, 0));
        MutationFuzzer.fuzzDecoder(event, mutation -> {
            runUntil(station::isStarted);
            station.sendEncodedAsdu(mutation);
            runForMs(5);
            if (!station.isStarted()) {
                throw new InvalidInputException("the gateway closed the connection");
            }
        });
        assertThat(leader.getValues("A.Q0")).contains(UNCONFIRMED).doesNotContain(CLOSED);
    }

    @Nested
    class Freshness {
        @Test
        void takesNoFreshnessFromEventsOrTestFrames() {
            holdInterrogation();
            for (int step = 0; step < 25; step++) {
                station.sendEvent(M_ME_NC_1, 3, Float.floatToIntBits(130f + step));
                station.sendFrame(new byte[] {0x43, 0, 0, 0});
                runForMs(100);
            }
            assertThat(leader.getAgeMs("A")).isGreaterThan(2500);
            assertThat(station.connectionCount).isOne();
        }

        @ParameterizedTest
        @CsvSource({"900,1999", "3000,6200"})
        void agesReadingsFromTheSendTimeOfTheInterrogation(long lagMs, long maxAgeMs) {
            station.lagMs = lagMs;
            runForMs(lagMs);
            for (int step = 0; step < 800; step++) {
                runForMs(10);
                assertThat(leader.getAgeMs("A")).isBetween(lagMs, maxAgeMs);
            }
        }

        @Test
        void reconnectsWithANewEpochIfAnInterrogationNeverTerminates() {
            long epoch = leader.getReports("A").getLast().epoch();
            holdInterrogation();
            station.interrogationHandler = station::answerInterrogation;
            runUntil(() -> !leader.hasReadings("A"));
            runUntil(() -> leader.hasReadings("A"));
            assertThat(leader.getReports("A").getLast().epoch()).isNotEqualTo(epoch);
        }
    }

    @Nested
    class Commands {
        private DeliverCommand deliverClose(String device, boolean synchronize, long epochOffset) {
            return deliverCommand(device, Action.CLOSE, synchronize, epochOffset);
        }

        @ParameterizedTest
        @CsvSource({"A.Q0,false,C_DC_TA_1,101,2", "A.Q0,true,C_DC_TA_1,201,2", "A.Q1,false,C_SC_TA_1,102,1"})
        void selectsAndExecutesOnceHoweverOftenACommandArrives(
                String device, boolean synchronize, AsduType type, int address, int state) {
            leader.sendMessage(deliverClose(device, synchronize, 0));
            runForMs(50);
            assertThat(station.commands).extracting(Asdu::type).containsExactly(type, type);
            assertThat(station.commands)
                    .flatMap(Asdu::objects)
                    .extracting(InformationObject::value)
                    .containsExactly(InformationObject.SELECT | state, state);
            InformationObject execute = station.commands.getLast().objects().getFirst();
            assertThat(execute.address()).isEqualTo(address);
            assertThat(TimeTag.decodeInstant(execute.timeTag(), ZoneId.of(TIME_ZONE))
                            .orElseThrow())
                    .isBetween(START_TIME, START_TIME.plusSeconds(5));
            assertThat(leader.getCommandStatuses("A")).containsExactly(ACKNOWLEDGED, ACKNOWLEDGED);
        }

        @Test
        void ignoresTheCommandOfAnotherConnection() {
            deliverClose("A.Q0", false, 1);
            assertThat(station.commands).isEmpty();
            assertThat(leader.getCommandStatuses("A")).isEmpty();
        }

        @Test
        void neverSendsASynchronizeCloseAsAPlainClose() {
            deliverClose("A.Q1", true, 0);
            assertThat(station.commands).isEmpty();
            assertThat(leader.getCommandStatuses("A")).containsExactly(NOT_EXECUTED);
        }

        @Test
        void neitherRepeatsNorResolvesAnUnconfirmedExecute() {
            station.commandHandler = command -> {};
            DeliverCommand delivery = deliverClose("A.Q0", false, 0);
            station.confirmRequest(station.commands.getFirst());
            for (int step = 0; step < 30; step++) {
                leader.sendMessage(delivery);
                runForMs(500);
            }
            assertThat(station.connectionCount).isOne();
            assertThat(station.getExecutes()).hasSize(1);
            assertThat(leader.getCommandStatuses("A")).isEmpty();
        }

        @Test
        void cancelsASelectThatAPausedGatewayHeldPastTheDeadline() {
            station.lagMs = 100;
            deliverClose("A.Q0", false, 0);
            gatewayProcess.pause();
            runForMs(2500);
            gatewayProcess.resume();
            runForMs(500);
            assertThat(station.commands).extracting(Asdu::cause).containsExactly(Cause.ACTIVATION, Cause.DEACTIVATION);
            assertThat(leader.getCommandStatuses("A")).doesNotContain(NOT_EXECUTED);
            runForMs(31_000);
            assertThat(leader.getCommandStatuses("A")).endsWith(NOT_EXECUTED);
        }

        @Test
        void reportsARejectedSelectAndOnlyThenStartsTheNextCommand() {
            station.commandHandler = command -> {};
            deliverClose("A.Q0", false, 0);
            deliverClose("A.Q1", false, 0);
            assertThat(station.commands).hasSize(1);
            station.commandHandler = station::confirmRequest;
            station.sendAsdu(station.commands.getFirst().createReply(Cause.ACTIVATION_CONFIRMATION, true));
            runForMs(50);
            assertThat(leader.getCommandStatuses("A")).containsExactly(NOT_EXECUTED, ACKNOWLEDGED);
            assertThat(station.getExecutes()).extracting(Asdu::type).containsExactly(AsduType.C_SC_TA_1);
        }

        @Test
        void failsACommandOnlyAfterANegativeTerminationAndALaterEndPosition() {
            deliverClose("A.Q0", false, 0);
            runForMs(1200);
            assertThat(leader.getValues("A.Q0")).containsExactly(OPEN);
            station.setReply(M_DP_NA_1, 1, InformationObject.DOUBLE_INTERMEDIATE, 0);
            station.sendAsdu(station.commands.getLast().createReply(Cause.ACTIVATION_TERMINATION, true));
            runForMs(40_000);
            assertThat(leader.getCommandStatuses("A")).containsOnly(ACKNOWLEDGED);
            station.setReply(M_DP_NA_1, 1, DOUBLE_OFF, 0);
            runForMs(650);
            assertThat(leader.getCommandStatuses("A")).endsWith(NOT_EXECUTED);
        }
    }
}
