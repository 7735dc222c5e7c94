package io.interlock.core.decider;

import static io.interlock.core.api.Rejection.Kind.CONFLICT;
import static io.interlock.core.api.Rejection.Kind.FORBIDDEN;
import static io.interlock.core.api.Rejection.Kind.INVALID;
import static io.interlock.core.decider.StateFixtures.assertAccepted;
import static io.interlock.core.decider.StateFixtures.assertRefused;
import static io.interlock.core.decider.StateFixtures.assertRejected;
import static io.interlock.core.model.Action.CLOSE;
import static io.interlock.core.model.Action.OPEN;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Decision;
import io.interlock.core.api.Permit;
import io.interlock.core.api.PermitState;
import io.interlock.core.api.ReasonCode;
import io.interlock.core.api.Request;
import io.interlock.core.api.RuleMode;
import io.interlock.core.api.RuleModes;
import io.interlock.core.api.telemetry.CommandStatus;
import io.interlock.core.api.telemetry.PointValue;
import io.interlock.core.api.telemetry.StationReport;
import io.interlock.core.api.telemetry.StationReport.Watermark;
import io.interlock.core.model.Position;
import io.interlock.core.model.TestNetworkBuilder;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DispatchedPermitTest {
    private final TestInterlock interlock = StateFixtures.createInterlock();

    @Test
    void completesOnlyWithAnAcknowledgementAndALaterReading() {
        Decision dispatch = interlock.requestAndDispatch("tie1", CLOSE);
        interlock.changePoint("tie1", PointValue.CLOSED, PointValue.OPEN);
        interlock.reportStatus("A", dispatch.permitId(), CommandStatus.ACKNOWLEDGED);
        assertThat(interlock.getPermitState(dispatch)).isEqualTo(PermitState.DISPATCHED);
        interlock.changePoint("tie1", PointValue.CLOSED, PointValue.OPEN);
        assertThat(interlock.getPermitState(dispatch)).isEqualTo(PermitState.COMPLETED);
    }

    @Test
    void completesACommandInDoubtWhenItsAcknowledgementIsRepeated() {
        Decision dispatch = interlock.requestAndDispatch("tie1", CLOSE);
        interlock.changePoint("tie1", PointValue.CLOSED);
        interlock.advanceTime(5_000);
        assertThat(interlock.getPermitState(dispatch)).isEqualTo(PermitState.IN_DOUBT);
        interlock.reportStatus("A", dispatch.permitId(), CommandStatus.ACKNOWLEDGED);
        interlock.advanceTime(100);
        assertThat(interlock.getPermitState(dispatch)).isEqualTo(PermitState.COMPLETED);
    }

    @Test
    void completesPermitsInTheSameOrderAfterLoadingASnapshot() {
        Decision issuedFirst = interlock.requestPermit("alice", "tie1", CLOSE);
        List<Decision> dispatches =
                List.of(interlock.requestAndDispatch("extension", CLOSE), interlock.dispatchPermit(issuedFirst));
        interlock.reloadFollower();
        for (Decision dispatch : dispatches) {
            interlock.changePoint(dispatch.device(), PointValue.CLOSED);
            interlock.reportStatus("A", dispatch.permitId(), CommandStatus.ACKNOWLEDGED);
        }
        // One watermark completes both, and TestInterlock compares the events of leader and follower.
        interlock.advanceTime(100);
        assertThat(dispatches).extracting(interlock::getPermitState).containsOnly(PermitState.COMPLETED);
    }

    @Test
    void endsOnlyWhenTheStationConfirmsNonExecution() {
        Decision dispatch = interlock.requestAndDispatch("tie1", CLOSE);
        interlock.advanceTime(900_000);
        assertRefused(interlock.requestPermit("bob", "tie2", CLOSE), ReasonCode.UNSYNCHRONIZED_PARALLEL);
        interlock.reportStatus("A", dispatch.permitId(), CommandStatus.NOT_EXECUTED);
        assertThat(interlock.getPermitState(dispatch)).isEqualTo(PermitState.FAILED);
        assertAccepted(interlock.requestPermit("bob", "tie2", CLOSE));
    }

    @Test
    void distrustsNonExecutionReportedByAnotherEpoch() {
        Decision dispatch = interlock.requestAndDispatch("tie1", CLOSE);
        interlock.restartStation("A");
        interlock.reportStatus("A", dispatch.permitId(), CommandStatus.NOT_EXECUTED);
        assertThat(interlock.getPermitState(dispatch)).isEqualTo(PermitState.IN_DOUBT);
    }

    @Test
    void keepsUnresolvedCommandsUnchangedForANewLeader() {
        interlock.requestAndDispatch("tie1", CLOSE);
        interlock.restartStation("A");
        interlock.reloadFollower();
        interlock.startTerm(31_000);
        assertThat(interlock.getState().getUnresolvedCommands()).hasSize(1).isEqualTo(interlock.getFieldCommands());
    }

    @Test
    void extrapolatesTheDeadlineOfAnEmergencyOpeningAtASilentStation() {
        interlock.advanceTime(60_000, "A");
        assertAccepted(interlock.requestAndDispatch("feeder", OPEN));
        assertThat(interlock.getFieldCommands().getFirst().deadlineStationClockMs())
                .isEqualTo(interlock.getNowMs() + TestInterlock.STATION_CLOCK_OFFSET_MS + 2_000);
        assertRefused(interlock.requestAndDispatch("tie1", CLOSE), ReasonCode.POSITION_UNKNOWN);
    }

    @Test
    void refusesDispatchToAStationThatNeverConnected() {
        TestInterlock unconnected =
                new TestInterlock(StateFixtures.createNetwork().buildDefinition(), RuleModes.DEFAULTS);
        Decision permit = unconnected.requestPermit("alice", "feeder", OPEN);
        assertAccepted(permit);
        assertRefused(unconnected.dispatchPermit(permit), ReasonCode.UNDELIVERABLE);
    }

    @Test
    void releasesACommandInDoubtWithTwoUsersAFreshReadingAndAPassedDeadline() {
        Decision dispatch = interlock.requestAndDispatch("tie1", CLOSE);
        Request release = new Request.ReleasePermit(null, dispatch.permitId(), "motor fuse pulled", true);
        assertRejected(CONFLICT, "DISPATCHED", () -> interlock.submitRequest("alice", release));
        interlock.reportStatus("A", dispatch.permitId(), CommandStatus.UNKNOWN);
        assertRejected(CONFLICT, "deadline", () -> interlock.submitRequest("alice", release));
        interlock.advanceTime(5_000, "A");
        assertRejected(CONFLICT, "unknown", () -> interlock.submitRequest("alice", release));
        interlock.advanceTime(100);
        assertRejected(
                INVALID,
                "driveDisabled",
                () -> interlock.submitRequest(
                        "alice", new Request.ReleasePermit(null, dispatch.permitId(), "test", false)));
        interlock.submitRequest("alice", release);
        assertRejected(FORBIDDEN, "second user", () -> interlock.submitRequest("alice", release));
        assertThat(interlock.getPermitState(dispatch)).isEqualTo(PermitState.IN_DOUBT);
        Permit released = (Permit) interlock.submitRequest("bob", release);
        assertThat(released.attestations()).extracting(Permit.Attestation::user).containsExactly("alice", "bob");
        assertThat(interlock.getPermitState(dispatch)).isEqualTo(PermitState.RELEASED);
    }

    /** G1 - left =[first]=(second)= right - G2: closing second is safe only while first keeps both sides synchronous. */
    @Test
    void creditsOnlyProvenTimeToTheOperatingWindow() {
        TestInterlock pair = new TestInterlock(
                new TestNetworkBuilder()
                        .addSource("G1", "left")
                        .addSource("G2", "right")
                        .addBreaker("first", "left", "right", Position.CLOSED)
                        .addBreaker("second", "left", "right", Position.OPEN)
                        .buildDefinition(),
                RuleModes.of(Map.of(ReasonCode.NETWORK_SPLIT, RuleMode.DO_NOT_CHECK)));
        pair.connectStations();
        Decision closing = pair.requestAndDispatch("second", CLOSE);
        pair.advanceTime(4_000);
        pair.startTerm(31_000);
        pair.reloadFollower();
        pair.startTerm(31_000, 3_000);
        pair.connectStations();
        pair.advanceTime(4_000);
        assertRefused(pair.requestPermit("bob", "first", OPEN), ReasonCode.PERMIT_CONFLICT);
        pair.advanceTime(2_000);
        assertAccepted(pair.requestPermit("bob", "first", OPEN));
        assertThat(pair.getPermitState(closing)).isEqualTo(PermitState.IN_DOUBT);
    }

    @Test
    void excludesJumpsOfLogTimeFromTheDeadlineAtASilentStation() {
        interlock.advanceTime(5_000, "A");
        long expectedDeadlineMs = interlock.getNowMs() + TestInterlock.STATION_CLOCK_OFFSET_MS + 2_000;
        interlock.startTerm(31_000);
        interlock.reloadFollower();
        interlock.startTerm(31_000);
        assertAccepted(interlock.requestAndDispatch("feeder", OPEN));
        assertThat(interlock.getFieldCommands().getFirst().deadlineStationClockMs())
                .isEqualTo(expectedDeadlineMs);
    }

    @ParameterizedTest
    @ValueSource(longs = {5_000, 600_000})
    void takesTheDurationOfAJumpFromAGatewayThatKeptItsLink(long outageMs) {
        long stationClockMs = interlock.createWatermark(0).stationClockMs();
        interlock.startTerm(31_000);
        Watermark watermark =
                new Watermark(interlock.getState().getTerm(), interlock.getNowMs() - outageMs, stationClockMs);
        interlock.sendReports("g1", new StationReport("A", 1, 0, 0, null, List.of(), List.of(), watermark));
        assertAccepted(interlock.requestAndDispatch("feeder", OPEN));
        assertThat(interlock.getFieldCommands().getFirst().deadlineStationClockMs())
                .isEqualTo(stationClockMs + outageMs + 2_000);
    }
}
