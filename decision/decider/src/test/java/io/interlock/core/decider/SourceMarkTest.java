package io.interlock.core.decider;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.interlock.core.api.AdminAction;
import io.interlock.core.api.AdminChange;
import io.interlock.core.api.Reason;
import io.interlock.core.api.ReasonCode;
import io.interlock.core.api.RejectedException;
import io.interlock.core.api.Request;
import io.interlock.core.api.Role;
import io.interlock.core.api.RuleModes;
import io.interlock.core.api.SourceMark;
import io.interlock.core.api.User;
import io.interlock.core.model.Action;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.model.Position;
import io.interlock.core.model.TestNetworkBuilder;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.StateVersion;
import java.util.List;
import org.junit.jupiter.api.Test;

class SourceMarkTest {
    private final TestInterlock interlock = new TestInterlock(createModel("G", "A"));

    @Test
    void keepsAMarkThroughASnapshotAndAFailoverUntilItIsEnded() {
        markSource("G", true);
        interlock.reloadFollower();
        interlock.startTerm(0);
        InterlockState loaded =
                InterlockState.fromSnapshot(interlock.getState().createSnapshot(), interlock.getModels());
        assertThat(loaded.getSourceMarks()).containsExactly(new SourceMark("G", "A", true, "alice", "turbine fault"));
        StateVersion marked = interlock.getState().publishVersion();
        markSource("G", false);
        assertThat(interlock.getState().getSourceMarks()).isEmpty();
        assertThat(marked.openState().findSourceMark("G")).isNotNull();
    }

    @Test
    void countsAMarkedSourceAsLive() {
        markSource("G", true);
        assertThat(interlock.requestPermit("alice", "E", Action.CLOSE).reasons())
                .extracting(Reason::code)
                .contains(ReasonCode.EARTH_ENERGIZED);
    }

    @Test
    void rejectsAnUnknownSourceAnotherAreaAndAnOlderFormatLevel() {
        assertThatThrownBy(() -> markSource("H", true))
                .isInstanceOf(RejectedException.class)
                .hasMessageContaining("source 'H'");
        Request request = new Request.MarkSource(null, "G", true, "turbine fault");
        interlock.applyChange(
                new AdminAction.CreateUser(new User("remote", List.of(Role.OPERATOR), false, List.of("B"), false)));
        assertThatThrownBy(() -> interlock.submitRequest("remote", request)).hasMessageContaining("no authority");
        assertThatThrownBy(() ->
                        new TestInterlock(createModel("G", "A"), RuleModes.DEFAULTS, 4).submitRequest("alice", request))
                .isInstanceOf(RejectedException.class)
                .hasMessageContaining("level");
    }

    @Test
    void rejectsAModelThatRenamesOrMovesAMarkedSource() {
        AdminChange renaming = interlock.proposeModel(createModel("H", "A"));
        markSource("G", true);
        assertThatThrownBy(() -> interlock.approveChange(renaming)).hasMessageContaining("alice has marked it");
        markSource("G", false);
        interlock.approveChange(renaming);
        assertThat(interlock.getState().getModel().getSources().getId(0)).isEqualTo("H");
        markSource("H", true);
        assertThatThrownBy(() -> interlock.proposeModel(createModel("H", "B"))).hasMessageContaining("source 'H'");
    }

    private void markSource(String source, boolean unavailable) {
        interlock.submitRequest("alice", new Request.MarkSource(null, source, unavailable, "turbine fault"));
    }

    private static ModelDefinition createModel(String source, String sourceStation) {
        return new TestNetworkBuilder()
                .addEarthingSwitch("E", "A.bus", Position.OPEN)
                .selectStation("B")
                .addLoad("D", "B.bus")
                .addLine("L", "A.bus", "B.bus")
                .addSource(source, sourceStation + ".bus")
                .buildDefinition();
    }
}
