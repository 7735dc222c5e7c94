package io.interlock.replica.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Outcome;
import org.junit.jupiter.api.Test;

class ReplicaWarmUpTest {
    @Test
    void reachesEveryOutcome() {
        assertThat(ReplicaWarmUp.exerciseCommandPath()).containsOnlyKeys(Outcome.values());
    }
}
