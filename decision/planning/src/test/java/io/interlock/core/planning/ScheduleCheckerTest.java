package io.interlock.core.planning;

import static io.interlock.core.model.Action.CLOSE;
import static io.interlock.core.model.Action.OPEN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.interlock.core.api.Reading;
import io.interlock.core.api.Reason;
import io.interlock.core.api.ReasonCode;
import io.interlock.core.api.schedule.Schedule;
import io.interlock.core.api.schedule.ScheduleReport;
import io.interlock.core.api.schedule.ScheduleStep;
import io.interlock.core.api.telemetry.PointValue;
import io.interlock.core.decider.TestInterlock;
import io.interlock.core.model.Action;
import io.interlock.core.model.Position;
import io.interlock.core.model.TestNetworkBuilder;
import io.interlock.core.state.StateSnapshot;
import java.util.List;
import org.junit.jupiter.api.Test;

/** G - bus -[Q0]- bay -[Q9]- line, with the open earthing switch Q8 and the sensor VT. */
class ScheduleCheckerTest {
    private final TestInterlock interlock = new TestInterlock(new TestNetworkBuilder()
            .addSource("G", "bus")
            .addBreaker("Q0", "bus", "bay", Position.CLOSED)
            .addDisconnector("Q9", "bay", "near", Position.CLOSED)
            .addLine("L", "near", "far")
            .addEarthingSwitch("Q8", "near", Position.OPEN)
            .addSensor("VT", "far")
            .buildDefinition());

    @Test
    void checksStepsCumulativelyWithSensorsFollowing() {
        interlock.changePoint("VT", PointValue.LIVE);
        StateSnapshot before = interlock.getState().createSnapshot();
        ScheduleReport report = checkSteps(createStep("Q0", OPEN), createStep("Q9", OPEN), createStep("Q8", CLOSE));
        assertThat(report.safe()).isTrue();
        assertThat(report.steps()).hasSize(3);
        assertThat(interlock.getState().createSnapshot()).isEqualTo(before);
        assertThat(interlock.getReading("VT")).isEqualTo(Reading.LIVE);
    }

    @Test
    void stopsAtTheFirstUnsafeStep() {
        ScheduleReport report = checkSteps(createStep("Q0", OPEN), createStep("Q8", CLOSE), createStep("Q9", OPEN));
        assertThat(report.firstUnsafeStep()).isEqualTo(2);
        assertThat(report.steps().getLast().reasons())
                .extracting(Reason::code)
                .containsExactly(ReasonCode.EARTH_NOT_ISOLATED);
    }

    @Test
    void keepsAVoltageThatNoSourceExplains() {
        interlock.changePoint("Q0", PointValue.OPEN);
        interlock.changePoint("VT", PointValue.LIVE);
        ScheduleReport report = checkSteps(createStep("Q9", OPEN), createStep("Q8", CLOSE));
        assertThat(report.steps().getLast().reasons()).extracting(Reason::code).contains(ReasonCode.VOLTAGE_PRESENT);
    }

    @Test
    void keepsAnUnknownBreakerUnknownAfterItsOpening() {
        interlock.changePoint("Q0", PointValue.BAD_QUALITY);
        assertThat(checkSteps(createStep("Q0", OPEN), createStep("Q9", OPEN)).firstUnsafeStep())
                .isEqualTo(2);
    }

    @Test
    void namesTheStepWithAnUnknownDevice() {
        assertThatThrownBy(() -> checkSteps(createStep("Q8", CLOSE), createStep("Q7", OPEN)))
                .hasMessage("Step 2: There is no device 'Q7'");
        assertThatThrownBy(() -> checkSteps(createStep("Q7", CLOSE), createStep("Q77", OPEN)))
                .hasMessageContainingAll("Step 1:", "Step 2:");
        assertThatThrownBy(this::checkSteps).hasMessageContaining("0 steps");
    }

    private ScheduleReport checkSteps(ScheduleStep... steps) {
        return ScheduleChecker.checkSchedule(interlock.getState(), new Schedule(List.of(steps)));
    }

    private static ScheduleStep createStep(String device, Action action) {
        return new ScheduleStep(device, action, false, null);
    }
}
