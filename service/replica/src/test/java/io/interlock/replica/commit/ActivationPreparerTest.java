package io.interlock.replica.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.AdminChange;
import io.interlock.core.api.EncodedModel;
import io.interlock.core.api.Request;
import io.interlock.core.api.Resource;
import io.interlock.core.api.RuleModes;
import io.interlock.core.api.Submission;
import io.interlock.core.api.TagKind;
import io.interlock.core.decider.Decider;
import io.interlock.core.decider.check.ArchiveLookup;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.Position;
import io.interlock.core.model.TestNetworkBuilder;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.StateWriter;
import io.interlock.core.state.log.EntryContent;
import io.interlock.protocol.codec.ModelCodec;
import java.util.ArrayDeque;
import java.util.List;
import org.junit.jupiter.api.Test;

class ActivationPreparerTest {
    private final InterlockState state = TestStates.createSingleBreakerState();
    private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
    private final ActivationPreparer preparer = new ActivationPreparer(state.models, tasks::add);
    private final Decider decider = new Decider(
            new StateWriter(state), 0, ArchiveLookup.EMPTY, applied -> preparer.handleEntry(applied, state));

    @Test
    void preparesAtTheProposalAndOnceASecondUntilItEnds() {
        advanceTo(1_000);
        assertThat(runTasks()).isZero();

        AdminChange change = proposeModelWithoutTheBreaker();
        assertThat(runTasks()).isOne();
        advanceTo(1_600);
        assertThat(runTasks()).isZero();
        advanceTo(2_200);
        advanceTo(3_300);
        assertThat(runTasks()).isOne();

        submitRequest(new Request.RejectChange(null, change.id()));
        advanceTo(4_400);
        assertThat(runTasks()).isZero();
    }

    @Test
    void removesTheReplacedModelFromTheCache() {
        EncodedModel replaced = state.getEncodedModel();
        GridModel replacedGrid = state.getModel();
        proposeModelWithoutTheBreaker();
        EncodedModel next = state.getProposedModels().getFirst();
        assertThat(state.models.prepareModel(replaced)).isSameAs(replacedGrid);

        InterlockState updated = new InterlockState(state.models);
        new Decider(new StateWriter(updated), 0, ArchiveLookup.EMPTY, applied -> preparer.handleEntry(applied, updated))
                .decideBootstrap(new EntryContent.Bootstrap(1, next, RuleModes.DEFAULTS, List.of()));

        assertThat(state.models.prepareModel(next)).isSameAs(updated.getModel());
        assertThat(state.models.prepareModel(replaced)).isNotSameAs(replacedGrid);
    }

    /** A replica must start on such a snapshot too. */
    @Test
    void toleratesATagOnADeviceThatTheProposedModelLacks() {
        proposeModelWithoutTheBreaker();
        runTasks();
        submitRequest(new Request.AddTag(null, TagKind.DO_NOT_OPERATE, "Q0", null, null, "test"));
        advanceTo(1_000);

        assertThat(state.getProposedModels()).hasSize(1);
        assertThat(runTasks()).isOne();
        assertThat(ReplicaSnapshot.captureState(state, 0, List.of())
                        .restoreState(state.models)
                        .getTags())
                .hasSize(1);
    }

    private AdminChange proposeModelWithoutTheBreaker() {
        EncodedModel model = ModelCodec.encodeModel(new TestNetworkBuilder()
                .addBreaker("Q1", "bus", "bay", Position.OPEN)
                .buildDefinition());
        return (AdminChange) submitRequest(new Request.ProposeModel(null, model, "test"));
    }

    private Resource submitRequest(Request request) {
        return decider.decideRequest(new Submission("alice", request)).reply();
    }

    private void advanceTo(long logTimeMs) {
        decider.advanceTime(logTimeMs, logTimeMs);
    }

    /** Returns their number. */
    private int runTasks() {
        int count = tasks.size();
        while (!tasks.isEmpty()) {
            tasks.remove().run();
        }
        return count;
    }
}
