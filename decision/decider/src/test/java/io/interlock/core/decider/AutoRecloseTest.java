package io.interlock.core.decider;

import static io.interlock.core.decider.StateFixtures.assertAccepted;
import static io.interlock.core.decider.StateFixtures.assertRefused;
import static io.interlock.core.model.Action.CLOSE;
import static io.interlock.core.model.Action.OPEN;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Decision;
import io.interlock.core.api.PermitState;
import io.interlock.core.api.ReasonCode;
import io.interlock.core.api.RuleMode;
import io.interlock.core.api.RuleModes;
import io.interlock.core.api.telemetry.CommandStatus;
import io.interlock.core.api.telemetry.PointValue;
import io.interlock.core.api.telemetry.StationSetup;
import io.interlock.core.api.telemetry.TelemetryBatch;
import io.interlock.core.format.FormatLevel;
import io.interlock.core.model.Position;
import io.interlock.core.model.TestNetworkBuilder;
import io.interlock.core.state.log.EntryContent;
import io.interlock.core.state.table.TrackedPermit;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An IEC 104 gateway cannot distinguish an auto-reclose beside an early ACTTERM from the end of a synchronizing close. */
class AutoRecloseTest {
    private TestInterlock interlock = createInterlock(FormatLevel.NEWEST, true);

    @AfterEach
    void compareReplicas() {
        interlock.reloadFollower();
    }

    /** An empty {@code reportsPending} stands for a gateway of format level 3. */
    @ParameterizedTest
    @CsvSource({"0, false", "179000, false", "0,"})
    void protectsASynchronizingCloseAfterATripForItsOperatingWindow(long delayMs, Boolean reportsPending) {
        interlock.changePoint("Q0", PointValue.OPEN);
        interlock.advanceTime(delayMs);
        Decision close = dispatchSynchronizingClose();
        interlock.changePoint("Q0", PointValue.CLOSED);
        interlock.reportAcknowledgement(close, "", reportsPending, reportsPending == null ? null : true);
        assertThat(interlock.getPermitState(close)).isEqualTo(PermitState.COMPLETED);
        interlock.changePoint("Q0", PointValue.OPEN);
        interlock.sendReports("g1", interlock.createSnapshotReport("A"));
        interlock.reloadFollower();
        interlock.startTerm(0);

        interlock.advanceTime(610_000);
        assertRefused(requestDisconnectorOpening(), ReasonCode.DISCONNECTOR_UNDER_LOAD);
        interlock.advanceTime(20_000);
        assertAccepted(requestDisconnectorOpening());
    }

    @ParameterizedTest
    @ValueSource(strings = {"oldTrip", "commandedOpening", "plainClose", "stationLink", "level3"})
    void endsACloseAsReportedIfNoAutoRecloseCanHideIt(String scenario) {
        interlock =
                createInterlock(scenario.equals("level3") ? 3 : FormatLevel.NEWEST, !scenario.equals("stationLink"));
        if (scenario.equals("commandedOpening")) {
            openByCommand();
        } else {
            interlock.changePoint("Q0", PointValue.OPEN);
        }
        interlock.advanceTime(scenario.equals("oldTrip") ? 181_000 : 1_000);
        Decision close = interlock.requestAndDispatch("Q0", CLOSE, !scenario.equals("plainClose"));
        interlock.reportAcknowledgement(close, "", null, null);
        interlock.changePoint("Q0", PointValue.CLOSED, PointValue.OPEN);

        assertAccepted(requestDisconnectorOpening());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void protectsACloseAfterATripOnlyIfAnotherCauseHadClosedTheBreaker(boolean isOwnMovement) {
        openByCommand();
        Decision close = interlock.requestAndDispatch("Q0", CLOSE, true);
        if (isOwnMovement) {
            interlock.reportAcknowledgement(close, true, true);
        }
        interlock.changePoint("Q0", PointValue.CLOSED, PointValue.OPEN);
        interlock.reportAcknowledgement(close, true, true);
        interlock.changePoint("Q0", PointValue.CLOSED);
        interlock.reportAcknowledgement(close, false, true);

        assertThat(interlock.getPermitState(close)).isEqualTo(PermitState.COMPLETED);
        assertThat(findPermit(close) == null).isEqualTo(isOwnMovement);
    }

    @Test
    void keepsTheOperatingWindowIfTheEndIsReportedInTheOriginalPosition() {
        interlock.changePoint("Q0", PointValue.OPEN);
        Decision close = dispatchSynchronizingClose();
        interlock.reportAcknowledgement(close, false, true);

        assertThat(findPermit(close).unprotected()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void endsACloseThatTheStationDidNotExecute(boolean isCompleted) {
        interlock.changePoint("Q0", PointValue.OPEN);
        Decision close = dispatchSynchronizingClose();
        if (isCompleted) {
            interlock.changePoint("Q0", PointValue.CLOSED, PointValue.OPEN);
            interlock.advanceTime(3_000);
        }
        interlock.reportStatus("A", close.permitId(), CommandStatus.NOT_EXECUTED);

        assertAccepted(requestDisconnectorOpening());
    }

    private void openByCommand() {
        interlock.reportAcknowledgement(interlock.requestAndDispatch("Q0", OPEN), "", null, null);
        interlock.changePoint("Q0", PointValue.OPEN);
    }

    private Decision dispatchSynchronizingClose() {
        Decision close = interlock.requestAndDispatch("Q0", CLOSE, true);
        interlock.reportAcknowledgement(close, true, true);
        return close;
    }

    private Decision requestDisconnectorOpening() {
        return interlock.requestPermit("bob", "Q9", OPEN);
    }

    private TrackedPermit findPermit(Decision decision) {
        return interlock.getState().getTables().permits().findPermit(decision.permitId());
    }

    private static TestInterlock createInterlock(int formatLevel, boolean isIec104) {
        TestInterlock interlock = new TestInterlock(
                new TestNetworkBuilder()
                        .addSource("G", "bus")
                        .addSynchroCheckBreaker("Q0", "bus", "bay", Position.CLOSED)
                        .addDisconnector("Q9", "bay", "load", Position.CLOSED)
                        .addLoad("D", "load")
                        .buildDefinition(),
                RuleModes.of(Map.of(ReasonCode.LOAD_INTERRUPTION, RuleMode.DO_NOT_CHECK)),
                formatLevel);
        interlock.connectStations();
        if (isIec104) {
            StationSetup setup = new StationSetup("A", false, false, null, Map.of("Q0", 1L, "Q9", 2L));
            interlock.getDecider().decideReport(new EntryContent.Setups("g1", List.of(setup), List.of()));
            interlock
                    .getDecider()
                    .decideTelemetry(new TelemetryBatch(
                            "g1",
                            List.of(interlock.createSnapshotReport("A")),
                            List.of(),
                            List.of(),
                            false,
                            Set.of("A")));
        }
        return interlock;
    }
}
