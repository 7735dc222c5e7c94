package io.interlock.server.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Outcome;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class CommandPathWarmUpTest {
    @Test
    void reachesEveryOutcome() {
        assertThat(new CommandPathWarmUp().exerciseCommandPath(Duration.ofSeconds(1)))
                .containsOnlyKeys(Outcome.values());
    }
}
