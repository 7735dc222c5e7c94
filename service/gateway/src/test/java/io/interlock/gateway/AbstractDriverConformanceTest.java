package io.interlock.gateway;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.telemetry.CommandStatus;
import io.interlock.core.api.telemetry.PointValue;
import io.interlock.core.api.telemetry.PowerReport;
import io.interlock.core.api.telemetry.StreamRecord;
import io.interlock.core.model.Action;
import io.interlock.core.model.Position;
import io.interlock.protocol.gateway.ReplicaToGateway.DeliverCommand;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What every driver of dialed stations must do. Station A has the switch A.Q0, which is open, and the live sensor A.VT. */
abstract class AbstractDriverConformanceTest extends AbstractDialedStationTest {
    /** Starts the gateway, with {@code settings} in addition to a profile without a quarantine. */
    abstract void dialStation(Map<String, ?> settings, boolean measuresPower);

    /** Changes what replies show of A.Q0. */
    abstract void setPosition(boolean isClosed, boolean hasGoodQuality);

    abstract void omitPosition();

    /** Changes what replies show of {@code load:D}, whose {@code mw_per_unit} is -0.1. Null omits the point. */
    abstract void setPowerValue(Integer value, boolean hasGoodQuality);

    abstract void addPowerEvent(int value);

    abstract void addEvent(boolean isClosed);

    abstract void signalOverflow();

    abstract void signalRestart();

    abstract void setLagMs(long lagMs);

    abstract void closeConnection();

    /** Returns true if the station still has an event, and would repeat it. */
    abstract boolean hasUnacknowledgedEvent();

    abstract void rejectControls(boolean rejectsSelect);

    abstract void ignoreControls();

    /** Returns the number of executes or operates that the station has received. */
    abstract int countOperations();

    @Test
    void reportsPolledValuesAndStaysFresh() {
        linkStation(Map.of());
        assertStaysFresh("A", 20_000);
        assertThat(leader.getValues("A.Q0")).containsOnly(PointValue.OPEN);
        assertThat(leader.getValues("A.Q1")).containsOnly(PointValue.OPEN);
        assertThat(leader.getValues("A.VT")).containsOnly(PointValue.LIVE);
    }

    @Test
    void stationThatLagsThreeSecondsIsNeverFresh() {
        linkStation(Map.of());
        setLagMs(3_000);
        runForMs(2_100);
        for (int step = 0; step < 1_000; step++) {
            runForMs(20);
            assertThat(leader.getAgeMs("A")).isGreaterThan(2_000);
        }
        setLagMs(0);
        runForMs(5_000);
        assertStaysFresh("A", 5_000);
    }

    @Test
    void staysFreshWithTheLongestRoundTrip() {
        setLagMs(850);
        linkStation(Map.of());
        runForMs(3_000);
        assertStaysFresh("A", 10_000);
    }

    @Test
    void badQualityAndOmissionMakeOnlyThatPointUnknown() {
        linkStation(Map.of());
        setPosition(false, false);
        assertPosition(PointValue.BAD_QUALITY);
        setPosition(true, true);
        assertPosition(PointValue.CLOSED);
        omitPosition();
        assertPosition(PointValue.BAD_QUALITY);
        assertStaysFresh("A", 3_000);
        assertThat(leader.getValues("A.VT")).containsOnly(PointValue.LIVE);
    }

    @Test
    void recordsTripAndRecloseBetweenTwoPolls() {
        setPosition(true, true);
        linkStation(Map.of());
        addEvent(false);
        addEvent(true);
        assertPosition(PointValue.CLOSED);
        assertThat(leader.listEventPositions()).containsExactly(Position.OPEN, Position.CLOSED);
    }

    @Test
    void replyThatContradictsAnEventIsNotBelieved() {
        linkStation(Map.of());
        addEvent(true);
        runForMs(5_000);
        assertPosition(PointValue.UNCONFIRMED);
        setPosition(true, true);
        assertPosition(PointValue.CLOSED);
    }

    @Test
    void cachedTripAfterRecloseIsNotBelieved() {
        setPosition(true, true);
        linkStation(Map.of("eventQueue", "exclusive", "maxCacheAgeMs", 5_000));
        addEvent(false);
        addEvent(true);
        runForMs(3_000);
        setPosition(false, true);
        assertPosition(PointValue.UNCONFIRMED);
        assertThat(leader.getValues("A.Q0")).doesNotContain(PointValue.OPEN);
    }

    @ParameterizedTest
    @ValueSource(strings = {"overflow", "restart", "reconnection"})
    void gapStartsTheQuarantine(String cause) {
        linkStation(Map.of("eventQueue", "exclusive", "maxCacheAgeMs", 3_000));
        causeGap(cause);
        long gapNs = world.getTimeNs();
        runUntil(() -> leader.hasReadings("A"));
        assertThat(NANOSECONDS.toMillis(world.getTimeNs() - gapNs)).isBetween(2_950L, 5_000L);
    }

    @Test
    void overflowDiscardsTheLastEvent() {
        linkStation(Map.of());
        addEvent(true);
        signalOverflow();
        runForMs(1_000);
        assertPosition(PointValue.OPEN);
    }

    /** The uploads in flight take longer than the timeout of a resend. */
    @Test
    void slowLeaderGetsNoGrowingBacklogOfResends() {
        linkStation(Map.of());
        leader.uploadCostMs = 200;

        for (int step = 0; step < 400; step++) {
            setPosition(step % 2 == 0, true);
            addEvent(step % 2 == 0);
            runForMs(50);
        }
        runForMs(4_000);

        assertThat(leader.listEventPositions()).hasSize(400);
    }

    @Test
    void neverAcknowledgesAnEventFromMemory() {
        linkStation(Map.of());
        leader.isCommitting = false;
        disk.failSyncs();
        setPosition(true, true);
        addEvent(true);
        for (int step = 0; step < 70; step++) {
            runForMs(100);
            assertThat(hasUnacknowledgedEvent()).isTrue();
        }
    }

    @Test
    void acknowledgesAnEventFromTheDiskWithoutALeader() {
        linkStation(Map.of());
        leader.isCommitting = false;
        setPosition(true, true);
        addEvent(true);
        runUntil(() -> !hasUnacknowledgedEvent());
        leader.isCommitting = true;
        runUntil(() -> leader.listEventPositions().equals(List.of(Position.CLOSED)));
        assertThat(leader.listRecords(StreamRecord.Ended.class)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void operatesOnceForAllCopiesAndExplainsTheMovement(boolean isDirect) {
        linkStation(Map.of("directExecute", isDirect));
        DeliverCommand delivery = deliverCommand("A.Q0", Action.CLOSE, false, 0);
        leader.sendMessage(delivery);
        runForMs(200);
        setPosition(true, true);
        addEvent(true);
        assertPosition(PointValue.CLOSED);
        leader.sendMessage(delivery);
        runForMs(3_000);
        assertThat(countOperations()).isEqualTo(1);
        assertThat(getLastResult())
                .extracting("status", "isPending", "explainsMovement")
                .containsExactly(CommandStatus.ACKNOWLEDGED, false, true);
    }

    @Test
    void tripBeforeAnOpeningIsNotTheCommandsMovement() {
        setPosition(true, true);
        linkStation(Map.of());
        runForMs(200);
        setPosition(false, true);
        addEvent(false);
        deliverCommand("A.Q0", Action.OPEN);
        runForMs(2_000);
        assertThat(countOperations()).isEqualTo(1);
        assertThat(leader.listRecords(StreamRecord.CommandResult.class))
                .isNotEmpty()
                .noneMatch(StreamRecord.CommandResult::explainsMovement);
    }

    @Test
    void ignoresCommandOfAnotherConnection() {
        linkStation(Map.of());
        deliverCommand("A.Q0", Action.CLOSE, false, 1);
        runForMs(3_000);
        assertThat(countOperations()).isZero();
        assertThat(leader.getCommandStatuses("A")).isEmpty();
    }

    @Test
    void rejectedSelectFailsAtOnce() {
        linkStation(Map.of());
        rejectControls(true);
        deliverCommand("A.Q0", Action.CLOSE);
        runForMs(100);
        assertThat(getLastResult().status()).isEqualTo(CommandStatus.NOT_EXECUTED);
        assertThat(getLastResult().detail()).contains("rejected the select");
        assertThat(countOperations()).isZero();
        assertStaysFresh("A", 3_000);
    }

    @Test
    void rejectedExecuteFailsOnlyAfterTheOperatingTime() {
        linkStation(Map.of());
        rejectControls(false);
        deliverCommand("A.Q0", Action.CLOSE, false, 0, 10_000L);
        runForMs(9_500);
        assertThat(getLastResult().isPending()).isTrue();
        runForMs(2_500);
        assertThat(getLastResult().status()).isEqualTo(CommandStatus.NOT_EXECUTED);
    }

    @Test
    void unansweredSelectIsNotExecuted() {
        linkStation(Map.of());
        ignoreControls();
        deliverCommand("A.Q0", Action.CLOSE);
        runForMs(3_000);
        assertThat(getLastResult()).extracting("status", "isPending").containsExactly(CommandStatus.UNKNOWN, true);
        assertThat(countOperations()).isZero();
        assertStaysFresh("A", 3_000);
    }

    @Test
    void lateConfirmationCausesNoExecute() {
        linkStation(Map.of());
        setLagMs(2_500);
        deliverCommand("A.Q0", Action.OPEN);
        runForMs(15_000);
        assertThat(countOperations()).isZero();
    }

    @Test
    void deliversADirectOpeningToAStaleStation() {
        linkStation(Map.of("directExecute", true));
        setLagMs(3_000);
        runForMs(4_000);
        deliverCommand("A.Q0", Action.OPEN);
        runForMs(1_950);
        assertThat(countOperations()).isEqualTo(1);
    }

    @Test
    void deliversACommandWithTheLongestRoundTrip() {
        setLagMs(850);
        linkStation(Map.of());
        for (int count = 1; count <= 5; count++) {
            runForMs(3_170);
            deliverCommand("A.Q0", Action.CLOSE);
            runForMs(1_950);
            assertThat(countOperations()).isEqualTo(count);
        }
    }

    @Test
    void sendsNoCommandInShadowMode() {
        linkStation(Map.of("shadow", true));
        deliverCommand("A.Q0", Action.OPEN);
        runForMs(2_000);
        assertThat(getLastResult().detail()).contains("shadow mode");
        assertThat(countOperations()).isZero();
    }

    @Test
    void reportsPowerWithItsScaleSignAndQuality() {
        linkPowerStation(Map.of());
        assertPowerKw(-12_000);
        setPowerValue(-300, true);
        assertPowerKw(30_000);
        setPowerValue(-304, true);
        assertPowerKw(30_000);
        setPowerValue(-304, false);
        assertPowerKw(PowerReport.BAD_QUALITY);
        setPowerValue(-304, true);
        assertPowerKw(30_400);
        setPowerValue(null, true);
        assertPowerKw(PowerReport.BAD_QUALITY);

        assertStaysFresh("A", 3_000);
        assertThat(leader.getValues("A.Q0")).containsOnly(PointValue.OPEN);
        assertThat(leader.listRecords(StreamRecord.ChangedReading.class)).isEmpty();
    }

    @Test
    void powerIsAsOldAsItsPoll() {
        setLagMs(850);
        linkPowerStation(Map.of());
        runForMs(3_000);
        for (int step = 0; step < 200; step++) {
            runForMs(20);
            assertThat(leader.getPowerAgeMs()).isBetween(850L, 2_000L);
        }

        setLagMs(3_000);
        runForMs(2_100);
        for (int step = 0; step < 500; step++) {
            addPowerEvent(120);
            runForMs(20);
            assertThat(leader.getPowerAgeMs()).isGreaterThan(2_000);
        }
    }

    @Test
    void cachedPowerThatContradictsAnEventIsNotBelieved() {
        linkPowerStation(Map.of("eventQueue", "exclusive", "maxCacheAgeMs", 5_000));
        addPowerEvent(135);
        assertPowerKw(-12_000);

        addPowerEvent(900);
        for (int step = 0; step < 7; step++) {
            assertPowerKw(PowerReport.BAD_QUALITY);
        }
        runForMs(1_000);
        assertPowerKw(-12_000);
    }

    @ParameterizedTest
    @ValueSource(strings = {"overflow", "restart", "reconnection"})
    void powerWaitsForTheQuarantine(String cause) {
        linkPowerStation(Map.of("eventQueue", "exclusive", "maxCacheAgeMs", 3_000));
        causeGap(cause);
        runForMs(200);
        int reportCount = leader.listPowerReports().size();
        runForMs(2_700);
        assertThat(leader.listPowerReports()).hasSize(reportCount);

        runForMs(2_000);
        assertThat(leader.getPowerAgeMs()).isLessThan(1_000);
    }

    private void causeGap(String cause) {
        switch (cause) {
            case "overflow" -> signalOverflow();
            case "restart" -> signalRestart();
            default -> closeConnection();
        }
        runUntil(() -> !leader.hasReadings("A"));
    }

    /** Appends the column of power to {@code pointList}, and {@code row}. */
    static String addPowerRow(String pointList, String row) {
        return pointList.replaceFirst("\n", ",mw_per_unit\n") + row + ",-0.1\n";
    }

    private void linkPowerStation(Map<String, ?> settings) {
        leader.powerLayout = FakeLeader.POWER_LAYOUT;
        setPowerValue(120, true);
        dialStation(settings, true);
        runUntil(() -> leader.listPowerReports().size() > 1);
    }

    private void assertPowerKw(int expectedKw) {
        runForMs(700);
        assertThat(leader.getLastPowerReport().valuesKw()).containsExactly(expectedKw, PowerReport.NOT_CONFIGURED);
    }

    private void linkStation(Map<String, ?> settings) {
        dialStation(settings, false);
        runUntil(() -> leader.hasReadings("A"));
    }

    private void assertPosition(PointValue expected) {
        runForMs(700);
        assertThat(leader.getValues("A.Q0").getLast()).isEqualTo(expected);
    }

    private StreamRecord.CommandResult getLastResult() {
        return leader.listRecords(StreamRecord.CommandResult.class).getLast();
    }
}
