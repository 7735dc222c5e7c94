package io.interlock.replica.commit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.interlock.core.api.Outcome;
import io.interlock.core.api.RejectedException;
import io.interlock.core.api.Request;
import io.interlock.core.api.Submission;
import io.interlock.core.api.WhatIfRequest;
import io.interlock.core.decider.Decider;
import io.interlock.core.decider.StateQueries;
import io.interlock.core.decider.check.ArchiveLookup;
import io.interlock.core.model.Action;
import io.interlock.core.prover.topology.TopologyState;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.StateVersion;
import io.interlock.core.state.StateWriter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ContextPoolTest {
    private final InterlockState state = TestStates.createSingleBreakerState();
    private final StateWriter writer = new StateWriter(state);
    private final StateVersion initial = writer.getVersion();
    private final ContextPool pool = new ContextPool(state.models);

    /** Both successors have the same network version and term, as no two entries of one log do. */
    @Test
    void readsEachOfTwoVersionsWithTheSameNumberInOneContext() {
        StateVersion reserved = decideCommand(Action.OPEN);
        writer.moveToVersion(initial);
        StateVersion free = decideCommand(Action.CLOSE);
        TopologyState topology = pool.runOn(initial, InterlockState::getTopology);

        assertThat(reserved.getNumber()).isEqualTo(free.getNumber());
        assertThat(Stream.of(reserved, free, reserved).map(this::previewOpening))
                .containsExactly(Outcome.REFUSED, Outcome.PERMITTED, Outcome.REFUSED);
        assertThat(pool.runOn(initial, InterlockState::getTopology)).isSameAs(topology);
    }

    @Test
    void dropsAContextAfterAnUnexpectedExceptionOnly() {
        InterlockState first = getNextContext();

        assertThatThrownBy(() -> pool.runOn(initial, context -> context.requireStation("missing")))
                .isInstanceOf(RejectedException.class);
        assertThat(getNextContext()).isSameAs(first);

        assertThatThrownBy(() ->
                        pool.runOn(initial, context -> context.getTopology().getStatus(-1)))
                .isInstanceOf(IndexOutOfBoundsException.class);
        assertThat(getNextContext()).isNotSameAs(first);
    }

    @Test
    void neverLendsAContextThatIsInUseOrTaken() {
        InterlockState first = getNextContext();

        InterlockState second = pool.runOn(initial, outer -> getNextContext());

        assertThat(second).isNotSameAs(first);
        assertThat(pool.takeContext()).isSameAs(second);
        assertThat(pool.<InterlockState>runOn(initial, outer -> getNextContext()))
                .isNotSameAs(first)
                .isNotSameAs(second);
    }

    @Test
    void growsToTheMinimumAndThenRefreshesInTurn() {
        List<InterlockState> contexts = new ArrayList<>();
        for (int count = 0; count < 6; count++) {
            pool.refreshOldest(3, () -> initial, Runnable::run);
            contexts.add(getNextContext());
        }

        assertThat(contexts.subList(0, 3)).doesNotHaveDuplicates().isEqualTo(contexts.subList(3, 6));
    }

    @Test
    void runsOneRefreshAtATime() {
        ArrayDeque<Runnable> tasks = new ArrayDeque<>();
        pool.refreshOldest(1, () -> initial, tasks::add);
        pool.refreshOldest(1, () -> initial, tasks::add);
        assertThat(tasks).hasSize(1);

        tasks.remove().run();
        pool.refreshOldest(1, () -> initial, tasks::add);

        assertThat(tasks).hasSize(1);
    }

    private InterlockState getNextContext() {
        return pool.runOn(initial, context -> context);
    }

    private StateVersion decideCommand(Action action) {
        new Decider(writer, 0, ArchiveLookup.EMPTY, applied -> {})
                .decideRequest(new Submission("alice", new Request.Command("key", "Q0", action, false, null, false)));
        return writer.getVersion();
    }

    private Outcome previewOpening(StateVersion version) {
        return pool.runOn(
                        version,
                        context -> StateQueries.previewCommand(
                                context, new WhatIfRequest("Q0", Action.OPEN, false, null, false)))
                .outcome();
    }
}
