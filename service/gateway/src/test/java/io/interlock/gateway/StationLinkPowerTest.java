package io.interlock.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.telemetry.PowerReport;
import io.interlock.protocol.gateway.GatewayToReplica;
import io.interlock.protocol.gateway.ReplicaToGateway.PowerLayout;
import io.interlock.protocol.station.StationMessage;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The deadband and the messages, which all drivers share. The deadband of {@code load:D} is 500 kW. */
class StationLinkPowerTest extends AbstractStationLinkTest {
    private void declarePower(List<String> pointIds, Integer... valuesKw) {
        leader.powerLayout = FakeLeader.POWER_LAYOUT;
        station.sendMessage(StationMessage.newBuilder()
                .setSnapshot(station.snapshot.clearPowerPoints().addAllPowerPoints(pointIds)));
        station.powersKw = List.of(valuesKw);
        runForMs(1_000);
    }

    private int reportPowerKw(int valueKw) {
        station.powersKw = List.of(valueKw);
        runForMs(500);
        return leader.getLastPowerReport().valuesKw()[0];
    }

    @Test
    void holdsAValueWithinItsDeadband() {
        declarePower(List.of("load:D"), 10_000);

        assertThat(leader.getLastPowerReport().valuesKw()).containsExactly(10_000, PowerReport.NOT_CONFIGURED);
        assertThat(List.of(10_300, 10_500, 9_500, 10_501, 400, 0, -500, -501, Integer.MIN_VALUE, 100_000_001, 7))
                .extracting(this::reportPowerKw)
                .containsExactly(
                        10_000,
                        10_000,
                        10_000,
                        10_501,
                        400,
                        0,
                        0,
                        -501,
                        PowerReport.BAD_QUALITY,
                        PowerReport.BAD_QUALITY,
                        7);
    }

    @Test
    void datesValuesByTheirProbe() {
        declarePower(List.of("load:D"), 10_000);
        station.lagMs = 3_000;
        runForMs(2_100);

        for (int step = 0; step < 200; step++) {
            runForMs(50);
            assertThat(leader.getPowerAgeMs()).isGreaterThan(2_000);
        }
    }

    @Test
    void echoWithoutValuesProvesOnlyThePositions() {
        declarePower(List.of("load:D"), 10_000);
        station.powersKw = List.of();
        runForMs(2_100);

        assertThat(leader.getPowerAgeMs()).isGreaterThan(2_000);
        assertThat(leader.getAgeMs("A")).isLessThan(500);
    }

    @Test
    void followsTheLayoutOfANewModel() {
        declarePower(List.of("source:G", "load:X", "load:D"), -7_000, 1, 10_000);
        assertThat(leader.getLastPowerReport().valuesKw()).containsExactly(10_000, -7_000);
        assertThat(station.errors).singleElement().asString().contains("1 power point", "load:X");

        leader.powerLayout = new PowerLayout("A", 2, List.of("load:X", "load:D"), List.of(20, 500));
        runForMs(1_000);
        assertThat(leader.getLastPowerReport().valuesKw()).containsExactly(1, 10_000);
    }

    @Test
    void reportsThatAStationNoLongerMeasures() {
        declarePower(List.of("load:D"), 10_000);
        declarePower(List.of());

        assertThat(leader.getLastPowerReport().valuesKw()).isEmpty();
    }

    @Test
    void sendsNothingForAModelWithoutRatings() {
        station.sendMessage(StationMessage.newBuilder().setSnapshot(station.snapshot.addPowerPoints("load:D")));
        station.powersKw = List.of(1);
        runForMs(6_000);

        assertThat(leader.listMessages(GatewayToReplica.PowerBatch.class)).isEmpty();
    }

    @Test
    void rejectsAWrongNumberOfValues() {
        declarePower(List.of("load:D"), 1, 2);

        assertThat(station.errors).singleElement().asString().contains("echo.power_kw has 2 values");
        assertThat(station.isClosed).isTrue();
    }
}
