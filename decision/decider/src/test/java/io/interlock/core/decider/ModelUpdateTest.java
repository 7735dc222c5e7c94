package io.interlock.core.decider;

import static io.interlock.core.api.Rejection.Kind.CONFLICT;
import static io.interlock.core.api.Rejection.Kind.INVALID;
import static io.interlock.core.decider.StateFixtures.assertAccepted;
import static io.interlock.core.decider.StateFixtures.assertRefused;
import static io.interlock.core.decider.StateFixtures.assertRejected;
import static io.interlock.core.model.Action.CLOSE;
import static io.interlock.core.model.Action.OPEN;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.AdminChange;
import io.interlock.core.api.Decision;
import io.interlock.core.api.PermitState;
import io.interlock.core.api.Reading;
import io.interlock.core.api.ReasonCode;
import io.interlock.core.api.Request;
import io.interlock.core.api.Tag;
import io.interlock.core.api.TagKind;
import io.interlock.core.api.telemetry.PointValue;
import io.interlock.core.explain.CommandEvaluator;
import io.interlock.core.model.Position;
import io.interlock.core.prover.topology.TopologyState;
import io.interlock.core.state.InterlockState;
import org.junit.jupiter.api.Test;

class ModelUpdateTest {
    private final TestInterlock interlock = StateFixtures.createInterlock();

    @Test
    void voidsOnlyPermitsWhoseSectionsDiffer() {
        Decision affected = interlock.requestPermit("alice", "a.Q8", CLOSE);
        Decision unaffected = interlock.requestPermit("alice", "c.Q0", CLOSE);
        Decision changedBefore = interlock.requestPermit("alice", "tie2", CLOSE);
        interlock.changePoint("b.Q0", PointValue.CLOSED);
        activateExtendedModel();
        assertThat(interlock.getPermitState(affected)).isEqualTo(PermitState.VOIDED);
        assertAccepted(interlock.dispatchPermit(unaffected));
        assertRefused(interlock.dispatchPermit(changedBefore), ReasonCode.SECTION_CHANGED);
    }

    @Test
    void preparationSparesTheSearchForSupportsAfterAnActivation() {
        assertThat(countRenewalSteps(true)).isLessThan(countRenewalSteps(false) / 2);
    }

    private static long countRenewalSteps(boolean isPrepared) {
        TestInterlock interlock = StateFixtures.createInterlock();
        interlock.requestPermit("alice", "c.Q0", CLOSE);
        AdminChange change = interlock.proposeModel(StateFixtures.createNetwork()
                .selectStation("A")
                .addDisconnector("a.new", "a.spur", "a.stub", Position.OPEN)
                .buildDefinition());
        InterlockState state = interlock.getState();
        if (isPrepared) {
            StateQueries.prepareContexts(
                    state.publishVersion(), requireNonNull(state.findProposedModel(change.id())), 1);
        }
        interlock.approveChange(change);
        TopologyState topology = interlock.getState().getTopology();
        long firstStep = topology.getWorkMeter().getStepCount();
        new CommandEvaluator(topology, state.getRuleModes(), point -> 0).renewSupports();
        return topology.getWorkMeter().getStepCount() - firstStep;
    }

    @Test
    void startsNewPointsUnknownAndKeepsTheOthers() {
        activateExtendedModel();
        assertThat(interlock.getReading("a.new")).isEqualTo(Reading.NEVER_REPORTED);
        assertThat(interlock.getReading("feeder")).isEqualTo(Reading.CLOSED);
        assertThat(interlock
                        .sendReports("g1", interlock.createChangeReport("feeder", PointValue.OPEN))
                        .snapshotRequests())
                .containsExactly("A");
        assertThat(interlock.getReading("feeder")).isEqualTo(Reading.OPEN);
        interlock.sendReports("g1", interlock.createSnapshotReport("A"));
        assertThat(interlock.getReading("a.new")).isEqualTo(Reading.OPEN);
    }

    @Test
    void keepsADeviceWithADispatchedCommand() {
        AdminChange change =
                interlock.proposeModel(StateFixtures.createCoreNetwork().buildDefinition());
        Decision dispatch = interlock.requestAndDispatch("c.Q0", CLOSE);
        assertRejected(CONFLICT, dispatch.permitId(), () -> interlock.approveChange(change));
        interlock.executeInField(dispatch);
        Decision issued = interlock.requestPermit("alice", "c.Q0", OPEN);
        interlock.approveChange(change);
        assertRefused(interlock.dispatchPermit(issued), ReasonCode.SECTION_CHANGED);
    }

    @Test
    void keepsTagsAndDispatchedCommands() {
        Tag hold = (Tag)
                interlock.submitRequest("alice", new Request.AddTag(null, TagKind.HOLD, null, "c.end", null, "test"));
        assertRejected(
                CONFLICT,
                hold.id(),
                () -> interlock.proposeModel(StateFixtures.createCoreNetwork().buildDefinition()));
        Decision dispatch = interlock.requestAndDispatch("tie2", CLOSE);
        activateExtendedModel();
        assertRefused(interlock.requestPermit("bob", "c.Q0", CLOSE), ReasonCode.TAGGED);
        assertRefused(interlock.requestPermit("bob", "tie1", CLOSE), ReasonCode.UNSYNCHRONIZED_PARALLEL);
        interlock.executeInField(dispatch);
        assertThat(interlock.getPermitState(dispatch)).isEqualTo(PermitState.COMPLETED);
    }

    @Test
    void rejectsAnInvalidModel() {
        assertRejected(
                INVALID,
                "tie1",
                () -> interlock.proposeModel(
                        StateFixtures.createNetwork().addSensor("tie1", "c.bus").buildDefinition()));
        assertThat(interlock.getState().getProposedChanges()).isEmpty();
    }

    /** The new node is in the first station, so the indices of all later sections shift. */
    private void activateExtendedModel() {
        AdminChange change = interlock.proposeModel(StateFixtures.createNetwork()
                .selectStation("A")
                .addDisconnector("a.new", "a.spur", "a.stub", Position.OPEN)
                .buildDefinition());
        interlock.getState().getProposedModels().forEach(interlock.getState().copy()::prepareActivation);
        interlock.approveChange(change);
        interlock.reloadFollower();
    }
}
