package io.interlock.core.decider;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.AlarmCode;
import io.interlock.core.api.Decision;
import io.interlock.core.api.Movement;
import io.interlock.core.api.OpenSwitch;
import io.interlock.core.api.Request;
import io.interlock.core.api.SwitchRelease;
import io.interlock.core.api.telemetry.CommandStatus;
import io.interlock.core.api.telemetry.PointValue;
import io.interlock.core.model.Action;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The breakers Q1 and Q2 are closed, and their station falls silent. */
class OpeningInDoubtTest extends AbstractOrderTest {
    OpeningInDoubtTest() {
        interlock.changePoint("Q1", PointValue.CLOSED);
        interlock.changePoint("Q2", PointValue.CLOSED);
        interlock.advanceTime(3_000, "A");
    }

    @Test
    void namesTheCommandInTheListTheAlarmAndARefusedStep() {
        Decision decision = openAndReportLate();

        assertThat(findOpenSwitch("Q1").commandInDoubt())
                .isEqualTo(new Movement.CommandInDoubt(decision.permitId(), "alice"));
        assertThat(findOpenSwitch("Q1").isReleasableInBulk()).isFalse();
        String text = "while the command of alice to open it (permit " + decision.permitId() + ") was in doubt";
        assertThat(interlock.getState().findAlarm(AlarmCode.TRIP, "A").message())
                .contains(text);
        assertRejected("alice", createStep(startClosing("Q1"), "Q1", Action.CLOSE), text);
    }

    @Test
    void releasesTheBreakerOnlyByARequestThatNamesTheCommand() {
        Decision decision = openAndReportLate();
        interlock.changePoint("Q2", PointValue.OPEN);

        SwitchRelease bulk = releaseSwitches("Q1", "Q2");

        assertThat(bulk.devices()).containsExactly("Q2");
        assertThat(bulk.skipped()).containsExactly("Q1");
        assertThat(releaseSwitches("Q1").skipped())
                .as("an old client's release of the only trip")
                .containsExactly("Q1");
        interlock.submitRequest(
                "bob", new Request.ReleaseSwitches(null, List.of("Q1"), false, null, "patrolled", decision.permitId()));
        assertThat(findOpenSwitch("Q1").releasedBy()).isEqualTo("bob");
    }

    @Test
    void recordsAPlainTripOnceTheCommandHasFailed() {
        Decision decision = interlock.requestAndDispatch("Q1", Action.OPEN);
        interlock.advanceTime(15_000, "A");
        interlock.reportStatus("A", decision.permitId(), CommandStatus.NOT_EXECUTED);

        interlock.changePoint("Q1", PointValue.OPEN);

        assertThat(findOpenSwitch("Q1").isReleasableInBulk()).isTrue();
    }

    private Decision openAndReportLate() {
        Decision decision = interlock.requestAndDispatch("Q1", Action.OPEN);
        interlock.advanceTime(15_000, "A");
        interlock.executeInField(decision);
        return decision;
    }

    private SwitchRelease releaseSwitches(String... devices) {
        return (SwitchRelease) interlock.submitRequest(
                "bob", new Request.ReleaseSwitches(null, List.of(devices), false, null, "patrolled"));
    }

    private OpenSwitch findOpenSwitch(String device) {
        return interlock
                .getState()
                .findOpenSwitch(interlock.getState().getModel().getPoints().requireIndex(device));
    }
}
