package io.interlock.server.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Outcome;
import io.interlock.core.state.ModelCache;
import io.interlock.protocol.codec.ModelCodec;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DecisionWarmUpTest {
    @Test
    void keepsReachingEveryOutcome() {
        DecisionWarmUp warmUp = new DecisionWarmUp(
                ModelCodec.encodeModel(WarmUpGrid.createModel()), new ModelCache(ModelCodec::decodeModel));

        IntStream.range(0, 2_000).forEach(index -> warmUp.runCommand());

        assertThat(warmUp.getCountByOutcome())
                .containsOnlyKeys(Outcome.values())
                .allSatisfy((outcome, count) -> assertThat(count).isGreaterThan(100));
    }
}
