package io.interlock.gateway;

import static io.interlock.core.api.telemetry.PointValue.CLOSED;
import static io.interlock.core.api.telemetry.PointValue.LIVE;
import static io.interlock.core.api.telemetry.PointValue.OPEN;
import static io.interlock.core.api.telemetry.PointValue.UNCONFIRMED;
import static io.interlock.iec104.asdu.InformationObject.DOUBLE_OFF;
import static io.interlock.iec104.asdu.InformationObject.DOUBLE_ON;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.interlock.core.InvalidInputException;
import io.interlock.core.api.AlarmCode;
import io.interlock.core.api.telemetry.PointValue;
import io.interlock.core.model.Action;
import io.interlock.core.model.Position;
import io.interlock.gateway.iec104.Iec104Configuration;
import io.interlock.gateway.iec104.Iec104Station;
import io.interlock.iec104.asdu.Asdu;
import io.interlock.iec104.asdu.AsduType;
import io.interlock.iec104.asdu.Cause;
import io.interlock.iec104.asdu.InformationObject;
import io.interlock.protocol.gateway.GatewayToReplica.AlarmCondition;
import io.interlock.protocol.gateway.GatewayToReplica.AlarmReport;
import io.interlock.protocol.gateway.ReplicaToGateway.Catalog;
import io.interlock.transport.NettyNetwork;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Point types, several common addresses, and several stations on one connection. */
class Iec104AddressingTest extends AbstractIec104Test {
    private static final Iec104Station STATION_A = Iec104Station.of("A", "A:2404");
    private static final Iec104Station STATION_B = Iec104Station.of("B", "A:2404");

    private boolean isSecondAddressSilent;

    /** Common address 6 reports object 1 as closed. */
    @BeforeEach
    void addSecondCommonAddress() {
        station.interrogationHandler = request -> {
            if (request.commonAddress() == FakeOutstation.COMMON_ADDRESS) {
                station.answerInterrogation(request);
            } else if (!isSecondAddressSilent) {
                station.confirmRequest(request);
                station.sendAsdu(Asdu.of(
                        AsduType.M_DP_NA_1, Cause.INTERROGATED, 6, List.of(new InformationObject(1, DOUBLE_ON, 0, 0))));
                station.sendAsdu(request.createReply(Cause.ACTIVATION_TERMINATION, false));
            }
        };
    }

    private void linkBothStations() {
        dialStations(HEADER + "A,A.Q0,double,5,1,,101\nB,B.Q0,double,6,1,,101", STATION_B, STATION_A);
        runUntil(() -> leader.hasReadings("A") && leader.hasReadings("B"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"double,5,1", "double,5,2,,101", "single_pair,5,2,,,,1", "pass_through,5,,,101"})
    void refusesStationsThatShareAnObjectAddress(String row) {
        assertThatThrownBy(() -> dialStations(HEADER + "A,A.Q0,double,5,1,,101\nB,B.Q0," + row, STATION_A, STATION_B))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContainingAll("stations 'A' and 'B'", "common address 5", "'A.Q0' and 'B.Q0'");
    }

    @Test
    void recognizesTwoNamesOfOneSocket() throws IOException {
        Path file = Files.writeString(directory.resolve("points.csv"), HEADER + "A,A.Q0,double,5,1\nB,B.Q0,double,5,1");
        var configuration = new Iec104Configuration(
                file,
                List.of(Iec104Station.of("A", "localhost:2404"), Iec104Station.of("B", "127.0.0.1:02404")),
                null,
                null);

        assertThatThrownBy(() -> configuration.loadOutstations(NettyNetwork.createPlain()::resolveAddresses))
                .hasMessageContaining("stations 'A' and 'B'");
    }

    @Test
    void refusesStationsThatDisagreeOnTheirConnection() {
        assertThatThrownBy(() -> dialStations(
                        HEADER + "A,A.Q0,double,5,1\nB,B.Q0,double,6,1",
                        STATION_A,
                        STATION_B.withSettings(Map.of("plaintext", true))))
                .hasMessageContaining("differ in plaintext");
    }

    @ParameterizedTest
    @CsvSource({"false, 0", "true, 0", "false, 500"})
    void modelUpdateRemovesAndAddsAStationOnTheOpenConnection(boolean sharesCommonAddress, long grantDelayMs) {
        station.setReply(AsduType.M_DP_NA_1, 7, DOUBLE_ON, 0);
        dialStations(
                HEADER + "A,A.Q0,double,5,1\nB,B.Q0,double," + (sharesCommonAddress ? "5,7" : "6,1"),
                STATION_A,
                STATION_B);
        runUntil(() -> leader.hasReadings("A") && leader.hasReadings("B"));
        int connectionCount = station.connectionCount;
        Catalog original = leader.catalog;

        leader.catalog = new Catalog("without B", List.of(FakeLeader.createStationPoints("A", 40)));
        runForMs(300);
        isSecondAddressSilent = true;
        assertStaysFresh("A", 3000);
        assertThat(leader.hasReadings("B")).isFalse();

        isSecondAddressSilent = false;
        leader.catalog = original;
        runForMs(grantDelayMs);
        leader.grantStations(List.of("B"));
        runForMs(1500 - grantDelayMs);
        assertStaysFresh("B", 10_000);
        assertThat(leader.getValues("B.Q0")).endsWith(CLOSED);
        assertThat(leader.getValues("A.Q0")).containsOnly(OPEN);
        assertThat(station.connectionCount).isEqualTo(connectionCount);
    }

    @Test
    void keepsTheStationsOfOneConnectionApart() {
        linkBothStations();
        int connectionCount = station.connectionCount;
        deliverCommand("B.Q0", Action.OPEN);
        assertStaysFresh("B", 10_000);

        assertThat(leader.getValues("A.Q0")).containsExactly(OPEN);
        assertThat(leader.getValues("B.Q0")).containsExactly(CLOSED);
        assertThat(station.commands).extracting(Asdu::commonAddress).containsExactly(6, 6);
        assertThat(station.connectionCount).isEqualTo(connectionCount);
    }

    @Test
    void keepsAStationFreshWhileAnotherOnItsConnectionIsSilent() {
        linkBothStations();
        isSecondAddressSilent = true;
        assertStaysFresh("A", 30_000);
        assertThat(leader.getSnapshotReports("A")).hasSize(1);

        isSecondAddressSilent = false;
        runForMs(10_000);
        assertStaysFresh("B", 3000);
    }

    @Test
    void agesAStationByItsOldestCommonAddress() {
        dialStations(HEADER + "A,A.Q0,double,5,1\nA,A.Q1,double_inverted,6,1,,101,double_inverted", STATION_A);
        runUntil(() -> leader.hasReadings("A"));
        deliverCommand("A.Q1", Action.CLOSE);
        assertThat(leader.getValues("A.Q1")).containsExactly(OPEN);
        assertThat(station.getExecutes())
                .flatMap(Asdu::objects)
                .extracting(InformationObject::value)
                .containsExactly(DOUBLE_OFF);

        isSecondAddressSilent = true;
        runForMs(2100);
        assertThat(leader.getAgeMs("A")).isGreaterThan(2000);
    }

    @ParameterizedTest
    @CsvSource({"1,0,CLOSED", "0,1,OPEN", "0,0,INTERMEDIATE", "1,1,FAULTY", "0x80,1,BAD_QUALITY"})
    void combinesAPairOfSinglePoints(int closedContact, int openContact, PointValue expected) {
        station.setReply(AsduType.M_SP_NA_1, 11, closedContact, 0);
        station.setReply(AsduType.M_SP_NA_1, 12, openContact, 0);
        dialStations(HEADER + "A,A.Q0,single_pair,5,11,,,,12", STATION_A);
        runUntil(() -> leader.hasReadings("A"));
        station.sendEvent(AsduType.M_SP_TB_1, 12, 1 - openContact);
        runForMs(2000);

        assertThat(leader.getValues("A.Q0")).containsExactly(expected, UNCONFIRMED);
    }

    /** The switch is closed. Each event is the address of a contact, 11 (closed) or 12 (open), and its state. */
    @ParameterizedTest
    @CsvSource({"11=0 11=1, 0", "11=0 12=1 12=0 11=1, 1", "11=0 12=1 11=1 12=0, 1"})
    void pairPassesAPositionOnlyWithBothContacts(String events, int expectedCount) {
        station.setReply(AsduType.M_SP_NA_1, 11, 1, 0);
        station.setReply(AsduType.M_SP_NA_1, 12, 0, 0);
        dialStations(HEADER + "A,A.Q0,single_pair,5,11,,,,12", STATION_A);
        runForMs(3000);
        for (String event : events.split(" ", -1)) {
            station.sendEvent(AsduType.M_SP_TB_1, Integer.parseInt(event.substring(0, 2)), event.charAt(3) - '0');
        }
        runForMs(1000);

        assertThat(leader.listEventPositions())
                .filteredOn(Position.OPEN::equals)
                .hasSize(expectedCount);
    }

    @Test
    void ignoresASilentCommonAddressWithoutAPointInTheModel() {
        isSecondAddressSilent = true;
        dialStations(HEADER + "A,A.Q0,double,5,1\nA,A.NEW,double,6,1", STATION_A);
        runUntil(station::isStarted);
        runForMs(200);
        assertThat(leader.hasReadings("A")).isTrue();
        assertStaysFresh("A", 20_000);
    }

    @Test
    void reportsAnOverdueCommonAddressAsUnknownUntilItAnswers() {
        dialStations(HEADER + "A,A.Q0,double,5,1\nA,A.Q1,double,6,1", STATION_A);
        runUntil(() -> leader.hasReadings("A"));
        isSecondAddressSilent = true;
        runForMs(10_000);
        assertStaysFresh("A", 10_000);
        assertThat(leader.getValues("A.Q1")).containsExactly(CLOSED, PointValue.BAD_QUALITY);
        isSecondAddressSilent = false;
        runForMs(12_000);
        assertThat(leader.getValues("A.Q1")).endsWith(CLOSED);
    }

    @ParameterizedTest
    @CsvSource({"A.Q1, true", "A.NEW, false"})
    void raisesAnAlarmWhileACommonAddressOfTheModelIsExcluded(String point, boolean isRaised) {
        dialStations(HEADER + "A,A.Q0,double,5,1\nA," + point + ",double,6,1", STATION_A);
        runUntil(() -> leader.hasReadings("A"));
        isSecondAddressSilent = true;
        runForMs(15_000);
        assertThat(leader.listMessages(AlarmReport.class).getLast().conditions())
                .filteredOn(condition -> condition.code() == AlarmCode.COMMON_ADDRESS_LOST)
                .flatMap(AlarmCondition::points)
                .isEqualTo(isRaised ? List.of(point) : List.of());
        isSecondAddressSilent = false;
        runForMs(12_000);
        assertThat(leader.listMessages(AlarmReport.class).getLast().conditions())
                .isEmpty();
    }

    @Test
    void reportsNoValueOfALateReplyUnderTheWatermarkOfAnotherAddress() {
        delaySecondAddress(List.of(DOUBLE_ON).iterator());
        dialStations(HEADER + "A,A.Q0,double,5,1\nA,A.Q1,double,6,1", STATION_A);
        runForMs(6000);
        assertThat(leader.getValues("A.Q1")).containsExactly(PointValue.BAD_QUALITY);
        runUntil(() -> leader.getValues("A.Q1").contains(CLOSED));
        assertThat(leader.getAgeMs("A")).isGreaterThanOrEqualTo(3000);
    }

    @Test
    void reportsAPositionThatOnlyALateReplyShowedAsPassed() {
        delaySecondAddress(List.of(DOUBLE_OFF).iterator());
        dialStations(HEADER + "A,A.Q0,double,5,1\nA,A.Q1,double,6,1", STATION_A);
        runUntil(() -> leader.getValues("A.Q1").contains(CLOSED));
        assertThat(leader.getValues("A.Q1")).doesNotContain(OPEN);
        assertThat(leader.listEventPositions()).startsWith(Position.OPEN);
    }

    /** Common address 6 answers each poll after 3 s, with the next of {@code firstStates} and then as closed. */
    private void delaySecondAddress(Iterator<Integer> firstStates) {
        station.interrogationHandler = request -> {
            if (request.commonAddress() == FakeOutstation.COMMON_ADDRESS) {
                station.answerInterrogation(request);
            } else {
                int state = firstStates.hasNext() ? firstStates.next() : DOUBLE_ON;
                station.confirmRequest(request);
                station.sendAsduLater(
                        Asdu.of(
                                AsduType.M_DP_NA_1,
                                Cause.INTERROGATED,
                                6,
                                List.of(new InformationObject(1, state, 0, 0))),
                        3000);
                station.sendAsduLater(request.createReply(Cause.ACTIVATION_TERMINATION, false), 4000);
            }
        };
    }

    @Test
    void pollsEveryCommonAddressWhenTheSendWindowIsFull() {
        Map<Integer, Integer> pollCounts = new HashMap<>();
        StringBuilder pointList = new StringBuilder(HEADER);
        for (int address = 1; address <= 30; address++) {
            pointList.append("A,A.P%d,double,%d,1\n".formatted(address, address));
            pollCounts.put(address, 0);
        }
        station.lagMs = 800;
        station.interrogationHandler = request -> {
            pollCounts.merge(request.commonAddress(), 1, Integer::sum);
            station.sendAsdu(request.createReply(Cause.ACTIVATION_TERMINATION, false));
        };
        dialStations(pointList.toString(), STATION_A);
        runForMs(20_000);
        assertThat(pollCounts.values()).allMatch(count -> count >= 5);
    }

    @Test
    void readsAMeasurementWithoutQualityDescriptor() {
        station.setReply(AsduType.M_ME_ND_1, 3, 0x54F1, 0);
        dialStations(HEADER + "A,A.VT,21,5,3,200", STATION_A);
        runUntil(() -> leader.hasReadings("A"));

        assertThat(leader.getValues("A.VT")).containsExactly(LIVE);
    }
}
