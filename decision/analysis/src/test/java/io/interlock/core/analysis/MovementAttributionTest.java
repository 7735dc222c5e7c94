package io.interlock.core.analysis;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Decision;
import io.interlock.core.api.Movement;
import io.interlock.core.api.PermitState;
import io.interlock.core.api.telemetry.CommandStatus;
import io.interlock.core.api.telemetry.PointValue;
import io.interlock.core.api.telemetry.TelemetryBatch;
import io.interlock.core.decider.TestInterlock;
import io.interlock.core.model.Action;
import io.interlock.core.model.Position;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A command explains at most one movement, and only while it can act. */
class MovementAttributionTest {
    private static final String BREAKER = "spare";

    private final TestInterlock interlock = new TestInterlock(MovementTest.MODEL);
    private final Decision opening = interlock.requestAndDispatch(BREAKER, Action.OPEN);

    @AfterEach
    void compareReplicas() {
        interlock.reloadFollower();
    }

    @ParameterizedTest
    @CsvSource({"true, COMPLETED", "false, IN_DOUBT"})
    void completesACommandWhoseMovementOnlyAnEventShows(boolean explainsMovement, PermitState expectedState) {
        interlock.reportAcknowledgement(opening, true, explainsMovement);
        interlock.changePoint(BREAKER, PointValue.UNCONFIRMED);
        interlock.passPosition(BREAKER, Position.OPEN);
        interlock.changePoint(BREAKER, PointValue.CLOSED);
        interlock.reportAcknowledgement(opening, false, explainsMovement);
        interlock.advanceTime(20_000);
        assertThat(interlock.getPermitState(opening)).isEqualTo(expectedState);
    }

    @Test
    void recordsATripThatPrecedesTheAcknowledgement() {
        interlock.changePoint(BREAKER, PointValue.OPEN);
        interlock.reportAcknowledgement(opening, false, null);
        assertUncommanded(Action.OPEN);
    }

    @Test
    void recordsATripWhoseTravelPrecedesTheAcknowledgement() {
        interlock.changePoint(BREAKER, PointValue.INTERMEDIATE);
        interlock.reportAcknowledgement(opening, true, null);
        interlock.changePoint(BREAKER, PointValue.OPEN);
        assertUncommanded(Action.OPEN);
    }

    /** If the station reports the first command as not executed, the travel that preceded the second one is a trip. */
    @ParameterizedTest
    @CsvSource({"ACKNOWLEDGED, PERMIT", "NOT_EXECUTED, UNCOMMANDED"})
    void attributesAnOpeningWithTwoCommandsOnlyToTheOneThatPrecededTheTravel(
            CommandStatus firstStatus, Movement.Cause expectedCause) {
        interlock.reportAcknowledgement(opening, true, null);
        interlock.changePoint(BREAKER, PointValue.INTERMEDIATE);
        interlock.reportAcknowledgement(interlock.requestAndDispatch(BREAKER, Action.OPEN), true, null);
        interlock.reportStatus(MovementTest.STATION, opening.permitId(), firstStatus);
        interlock.changePoint(BREAKER, PointValue.OPEN);

        assertThat(getLastMovement())
                .extracting(Movement::cause, Movement::permitId)
                .containsExactly(expectedCause, expectedCause == Movement.Cause.PERMIT ? opening.permitId() : null);
    }

    @Test
    void recordsATripInAnEpochThatNeverGotTheCommand() {
        interlock.restartStation(MovementTest.STATION);
        interlock.changePoint(BREAKER, PointValue.OPEN);
        assertUncommanded(Action.OPEN);
    }

    @Test
    void recordsATripAfterTheOperatingWindow() {
        interlock.reportAcknowledgement(opening, true, null);
        interlock.advanceTime(15_000);
        interlock.changePoint(BREAKER, PointValue.OPEN);
        assertUncommanded(Action.OPEN);
    }

    @Test
    void recordsATripAfterTheCommandHasEndedWithoutAMovement() {
        interlock.reportAcknowledgement(opening, true, null);
        interlock.reportAcknowledgement(opening, false, null);
        interlock.changePoint(BREAKER, PointValue.OPEN);
        assertUncommanded(Action.OPEN);
    }

    @Test
    void recordsATripAfterAnAbortedHandshake() {
        interlock.reportAcknowledgement(opening, true, false);
        interlock.changePoint(BREAKER, PointValue.OPEN);
        assertUncommanded(Action.OPEN);
    }

    @Test
    void attributesAnUnconfirmedOpeningThatTheGatewayExplains() {
        interlock.changePoint(BREAKER, PointValue.UNCONFIRMED);
        interlock.reportAcknowledgement(opening, true, true);
        interlock.changePoint(BREAKER, PointValue.OPEN);
        assertThat(getLastMovement().permitId()).isEqualTo(opening.permitId());
    }

    @Test
    void doesNotAttributeAnAutoRecloseToTheCloseBeforeIt() {
        interlock.executeInField(opening);
        Decision close = interlock.requestAndDispatch(BREAKER, Action.CLOSE);
        interlock.reportAcknowledgement(close, true, null);
        interlock.changePoint(BREAKER, PointValue.CLOSED, PointValue.OPEN, PointValue.CLOSED);
        assertUncommanded(Action.CLOSE);
    }

    /** A gateway of format level 3 states no attribution, and gives a detail only for a failed handshake. */
    @ParameterizedTest
    @CsvSource({
        "INTERMEDIATE, 100, '', PERMIT",
        "INTERMEDIATE, 400, '', UNCOMMANDED",
        "UNCONFIRMED, 100, '', UNCOMMANDED",
        "INTERMEDIATE, 100, rejected, UNCOMMANDED",
        "CLOSED, 100, '', PERMIT",
        "CLOSED, 100, rejected, UNCOMMANDED"
    })
    void attributesAnOpeningThroughAnOlderIec104Gateway(
            PointValue value, long delayMs, String detail, Movement.Cause expected) {
        interlock
                .getDecider()
                .decideTelemetry(new TelemetryBatch(
                        "g1",
                        List.of(interlock.createSnapshotReport(MovementTest.STATION)),
                        List.of(),
                        List.of(),
                        false,
                        Set.of(MovementTest.STATION)));
        interlock.changePoint(BREAKER, value);
        interlock.advanceSilently(delayMs);
        interlock.reportAcknowledgement(opening, detail, null, null);
        interlock.changePoint(BREAKER, PointValue.OPEN);
        assertThat(getLastMovement().cause()).isEqualTo(expected);
    }

    private void assertUncommanded(Action action) {
        assertThat(getLastMovement())
                .extracting(Movement::action, Movement::cause, Movement::user)
                .containsExactly(action, Movement.Cause.UNCOMMANDED, null);
    }

    private Movement getLastMovement() {
        return interlock.getState().getPointStatus(BREAKER).lastMovement();
    }
}
