package io.interlock.core.decider;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.interlock.core.api.Certainty;
import io.interlock.core.api.Decision;
import io.interlock.core.api.Reason;
import io.interlock.core.api.ReasonCode;
import io.interlock.core.api.RuleModes;
import io.interlock.core.api.telemetry.CommandStatus;
import io.interlock.core.api.telemetry.PointValue;
import io.interlock.core.model.Action;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.model.Position;
import io.interlock.core.model.TestNetworkBuilder;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** G - g -[A]- === -(Q9)- bay -(B)- load, where only A recloses by itself, within 10 s */
class RecloseWindowTest {
    private TestInterlock interlock = new TestInterlock(createModel(10_000));

    @AfterEach
    void compareReplicas() {
        interlock.reloadFollower();
    }

    @Test
    void refusesACloseInTheDeadTimeBehindATravelingDisconnector() {
        interlock = new TestInterlock(createModel(null));
        Decision closing = interlock.requestAndDispatch("Q9", Action.CLOSE);
        interlock.reportStatus("A", closing.permitId(), CommandStatus.ACKNOWLEDGED);
        interlock.changePoint("Q9", PointValue.INTERMEDIATE);

        interlock.changePoint("A", PointValue.OPEN);

        Decision refusal = interlock.requestAndDispatch("B", Action.CLOSE);
        StateFixtures.assertRefused(refusal, ReasonCode.DISCONNECTOR_IN_TRAVEL);
        assertThat(refusal.reasons().getFirst().message())
                .contains("tripped breaker A at A may reclose", "disconnector Q9 at A");
        interlock.advanceTime(60_000);
        interlock.reloadFollower();
        interlock.startTerm(0);
        StateFixtures.assertRefused(interlock.requestAndDispatch("B", Action.CLOSE), ReasonCode.DISCONNECTOR_IN_TRAVEL);
    }

    @Test
    void anticipatesARecloseForItsDelayAndTheAgeOfAReading() {
        tripInfeedOfClosedFeeder();

        interlock.advanceTime(12_000);
        Reason reason = requestDisconnectorClose().getFirst();
        assertThat(reason.message()).contains("the tripped breaker A at A may reclose", "auto-reclose time");
        assertThat(reason.certainty()).isEqualTo(Certainty.POSSIBLE);
        assertThat(reason.dependsOnUnknown()).isFalse();

        interlock.advanceTime(400);
        assertThat(requestDisconnectorClose()).isEmpty();
    }

    @Test
    void creditsOnlyProvenTimeAtALeaderChange() {
        tripInfeedOfClosedFeeder();
        interlock.reloadFollower();

        interlock.startTerm(20_000, 5_000);

        interlock.advanceTime(7_000);
        assertThat(requestDisconnectorClose())
                .extracting(Reason::code)
                .containsExactly(ReasonCode.DISCONNECTOR_UNDER_LOAD);
        interlock.advanceTime(400);
        assertThat(requestDisconnectorClose()).isEmpty();
    }

    @Test
    void keepsTheWindowAcrossAModelUpdate() {
        tripInfeedOfClosedFeeder();

        interlock.approveChange(interlock.proposeModel(createModel(9_000)));

        assertThat(requestDisconnectorClose())
                .extracting(Reason::code)
                .containsExactly(ReasonCode.DISCONNECTOR_UNDER_LOAD);
    }

    @Test
    void anticipatesNoRecloseAfterACommandedOpening() {
        interlock.executeInField(interlock.requestAndDispatch("A", Action.OPEN));
        interlock.changePoint("B", PointValue.CLOSED);

        assertThat(requestDisconnectorClose()).isEmpty();
    }

    @Test
    void rejectsAModelWithTheAttributeDuringAnUpgrade() {
        interlock = new TestInterlock(createModel(null), RuleModes.DEFAULTS, 4);

        assertThatThrownBy(() -> interlock.proposeModel(createModel(10_000))).hasMessageContaining("autoRecloseMs");
    }

    private void tripInfeedOfClosedFeeder() {
        interlock.changePoint("B", PointValue.CLOSED);
        interlock.changePoint("A", PointValue.OPEN);
    }

    private List<Reason> requestDisconnectorClose() {
        return interlock.requestPermit("bob", "Q9", Action.CLOSE).reasons();
    }

    private static ModelDefinition createModel(Integer autoRecloseMs) {
        return new TestNetworkBuilder()
                .addSource("G", "g")
                .addAutoReclosingBreaker("A", "g", "near", Position.CLOSED, autoRecloseMs)
                .addLine("L", "near", "far")
                .addDisconnector("Q9", "far", "bay", Position.OPEN)
                .addBreaker("B", "bay", "bus", Position.OPEN)
                .addLoad("D", "bus")
                .buildDefinition();
    }
}
