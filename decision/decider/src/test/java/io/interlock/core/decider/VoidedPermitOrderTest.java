package io.interlock.core.decider;

import static io.interlock.core.decider.StateFixtures.assertAccepted;
import static io.interlock.core.model.Action.CLOSE;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.AdminChange;
import io.interlock.core.api.Permit;
import io.interlock.core.decider.concurrent.CheckResult;
import io.interlock.core.model.Position;
import io.interlock.core.state.Effects;
import io.interlock.core.state.InterlockState;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Concurrent checks give permits the same network version. The order of their events is part of the archive's hash chain. */
class VoidedPermitOrderTest {
    @ParameterizedTest
    @CsvSource({"a.Q8, c.Q0", "c.Q0, a.Q8"})
    void voidsPermitsOfOneVersionInTheSameOrderWithAndWithoutAPreparation(String firstDevice, String secondDevice) {
        TestInterlock interlock = StateFixtures.createInterlock();
        ConcurrentLeader leader = new ConcurrentLeader(interlock);
        AdminChange change = interlock.proposeModel(StateFixtures.createNetwork()
                .selectStation("A")
                .addDisconnector("a.new", findNode(interlock, "a.Q8"), "a.stub", Position.OPEN)
                .selectStation("C")
                .addDisconnector("c.new", findNode(interlock, "c.Q0"), "c.stub", Position.OPEN)
                .buildDefinition());
        CheckResult first = leader.checkCommand(firstDevice, CLOSE, false);
        CheckResult second = leader.checkCommand(secondDevice, CLOSE, false);
        assertAccepted(leader.logResult(first));
        StateQueries.prepareContexts(
                interlock.getState().publishVersion(), interlock.getState().findProposedModel(change.id()), 1);
        assertAccepted(leader.logResult(second));
        InterlockState unprepared = interlock.getState().copy();

        interlock.approveChange(change);
        interlock.getModels().retainPreparations(List.of());
        Effects effects = unprepared.applyEntry(interlock.getLastEntry(), unprepared.getTerm());

        assertThat(effects.events())
                .filteredOn(event -> event.resource() instanceof Permit)
                .hasSize(2);
        assertThat(interlock.getLastEffects()).isEqualTo(effects);
    }

    private static String findNode(TestInterlock interlock, String device) {
        return interlock.getState().getModel().getDefinition().switches().stream()
                .filter(candidate -> candidate.id().equals(device))
                .findFirst()
                .orElseThrow()
                .node1();
    }
}
