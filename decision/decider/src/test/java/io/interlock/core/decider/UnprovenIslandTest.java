package io.interlock.core.decider;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.interlock.core.api.AdminAction;
import io.interlock.core.api.Decision;
import io.interlock.core.api.Reason;
import io.interlock.core.api.ReasonCode;
import io.interlock.core.api.Request;
import io.interlock.core.api.RuleModes;
import io.interlock.core.api.RuleOverride;
import io.interlock.core.api.telemetry.PointValue;
import io.interlock.core.model.Action;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.model.Position;
import io.interlock.core.model.TestNetworkBuilder;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** G - g -[A]- bus, which has the grid-following source F behind [W], and the load D behind [B] */
class UnprovenIslandTest {
    private TestInterlock interlock = createInterlock(createModel(true, false));

    @AfterEach
    void compareReplicas() {
        interlock.reloadFollower();
    }

    @Test
    void namesTheSourceAndAcceptsAnOverride() {
        Decision refusal = interlock.requestPermit("alice", "A", Action.CLOSE);

        Reason reason = refusal.reasons().getFirst();
        assertThat(reason.message())
                .isEqualTo("Cannot close breaker A at A: no sensor shows that grid-following source F at A has stopped;"
                        + " disconnect that source first, or its load 3 s before, or request an override.");
        assertThat(reason.path()).extracting(Reason.PathElement::id).containsExactly("W", "F");
        RuleOverride override = (RuleOverride) interlock.submitRequest(
                "alice", new Request.RequestOverride(null, refusal.decisionId(), "stopped on site"));
        interlock.submitRequest("bob", new Request.ApproveOverride(null, override.id()));
        StateFixtures.assertAccepted(interlock.requestPermit("alice", "A", Action.CLOSE, override.id()));
    }

    @Test
    void refusesForThreeSecondsAfterTheLastOpening() {
        interlock.changePoint("B", PointValue.OPEN);
        interlock.advanceTime(2_000);
        interlock.changePoint("B", PointValue.CLOSED, PointValue.OPEN);
        interlock.reloadFollower();

        assertRefusedFor(3_000);
    }

    @Test
    void countsTheReturnOfASilentStationAsAnOpening() {
        interlock.changePoint("B", PointValue.OPEN);
        interlock.advanceSilently(10_000);
        interlock.advanceTime(1);

        interlock.advanceTime(2_500);
        StateFixtures.assertRefused(requestClose(), ReasonCode.UNPROVEN_ISLAND);
    }

    @Test
    void creditsOnlyProvenTimeAtALeaderChange() {
        interlock.changePoint("B", PointValue.OPEN);
        interlock.startTerm(1_000, 200);

        assertRefusedFor(2_800);
    }

    @Test
    void keepsTheMovementsAcrossAModelUpdate() {
        interlock.changePoint("B", PointValue.OPEN);
        interlock.advanceTime(1_000);
        interlock.approveChange(interlock.proposeModel(createModel(true, true)));

        assertRefusedFor(2_000);
    }

    @Test
    void assumesARecentOpeningWhenAnUpdateAddsTheFirstGridFollowingSource() {
        interlock = createInterlock(createModel(false, false));
        interlock.changePoint("B", PointValue.OPEN);
        interlock.approveChange(interlock.proposeModel(createModel(true, false)));

        assertRefusedFor(3_000);
    }

    @Test
    void trustsNoSensorThatIsOutOfService() {
        interlock = createInterlock(createModel(true, true, "bus"));
        Decision permit = requestClose();
        StateFixtures.assertAccepted(permit);

        interlock.applyChange(new AdminAction.SuspendSensor("V", 600));
        assertThat(interlock.dispatchPermit(permit).reasons()).isNotEmpty();
        StateFixtures.assertRefused(requestClose(), ReasonCode.UNPROVEN_ISLAND);
    }

    @Test
    void rejectsAModelWithTheAttributeDuringAnUpgrade() {
        interlock = new TestInterlock(createModel(false, false), RuleModes.DEFAULTS, 4);

        assertThatThrownBy(() -> interlock.proposeModel(createModel(true, false)))
                .hasMessageContaining("gridFollowing");
    }

    private void assertRefusedFor(long durationMs) {
        interlock.advanceTime(durationMs);
        StateFixtures.assertRefused(requestClose(), ReasonCode.UNPROVEN_ISLAND);
        interlock.reloadFollower();
        interlock.advanceTime(200);
        StateFixtures.assertAccepted(requestClose());
    }

    private Decision requestClose() {
        return interlock.requestPermit("bob", "A", Action.CLOSE);
    }

    /** The first report of an open switch is a movement too, so this waits for the end of those. */
    private static TestInterlock createInterlock(ModelDefinition model) {
        TestInterlock created = new TestInterlock(model);
        created.advanceTime(4_000);
        return created;
    }

    private static ModelDefinition createModel(boolean isFollowing, boolean hasSecondLoad, String... sensorNodes) {
        TestNetworkBuilder builder = new TestNetworkBuilder()
                .addSource("G", "g")
                .addBreaker("A", "g", "bus", Position.OPEN)
                .addBreaker("W", "bus", "farm", Position.CLOSED)
                .addBreaker("B", "bus", "load", Position.CLOSED)
                .addLoad("D", "load");
        List.of(sensorNodes).forEach(node -> builder.addSensor("V", node));
        if (hasSecondLoad) {
            builder.addLoad("D2", "load");
        }
        return (isFollowing ? builder.addFollowingSource("F", "farm") : builder.addSource("F", "farm"))
                .buildDefinition();
    }
}
