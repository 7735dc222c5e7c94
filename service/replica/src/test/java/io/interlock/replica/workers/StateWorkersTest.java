package io.interlock.replica.workers;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.state.InterlockState;
import io.interlock.core.state.StateVersion;
import io.interlock.core.state.StateWriter;
import io.interlock.replica.commit.TestStates;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.Test;

class StateWorkersTest {
    private final InterlockState state = TestStates.createSingleBreakerState();
    private final StateVersion version = new StateWriter(state).getVersion();
    private final StateWorkers workers =
            new StateWorkers(List.<Executor>of(Runnable::run, Runnable::run), state.models);

    @Test
    void createsNoContextAfterATakeover() {
        Set<InterlockState> followerContexts = refreshContexts(false);

        var unused = workers.getContexts().takeContext();

        assertThat(refreshContexts(true)).hasSize(3).isSubsetOf(followerContexts);
    }

    private Set<InterlockState> refreshContexts(boolean isLeader) {
        Set<InterlockState> contexts = new HashSet<>();
        for (int count = 0; count < 10; count++) {
            workers.refreshContext(isLeader, () -> version, Runnable::run);
            contexts.add(workers.getContexts().runOn(version, context -> context));
        }
        return contexts;
    }
}
