package io.interlock.replica.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Outcome;
import io.interlock.core.state.InterlockState;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReplicaWarmUpTest {
    @Test
    void reachesEveryOutcome() {
        List<InterlockState> states = new ArrayList<>();
        assertThat(ReplicaWarmUp.exerciseCommandPath(states::add)).containsOnlyKeys(Outcome.values());
        assertThat(states).isNotEmpty();
    }
}
