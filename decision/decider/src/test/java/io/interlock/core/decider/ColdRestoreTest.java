package io.interlock.core.decider;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.model.ModelDefinition;
import io.interlock.core.model.Position;
import io.interlock.core.model.TestNetworkBuilder;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.ModelCache;
import io.interlock.core.testing.KnownBugs;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** The work between the start of a replica and its first decision, which runs in cold code. */
class ColdRestoreTest {
    @Test
    void compilesTheModelBeforeItsSnapshotIsUsable() {
        ModelDefinition definition = new TestNetworkBuilder()
                .addBreaker("Q0", "bus", "bay", Position.OPEN)
                .buildDefinition();
        InterlockState original = new TestInterlock(definition).getState();
        AtomicInteger compilationCount = new AtomicInteger();
        ModelCache models = new ModelCache(encoded -> {
            compilationCount.incrementAndGet();
            return definition;
        });

        InterlockState restored = InterlockState.fromSnapshot(original.createSnapshot(), models);

        assertThat(restored.getVersion()).isEqualTo(original.getVersion());
        KnownBugs.expectFailure(
                "known bug 26", () -> assertThat(compilationCount).hasValue(0));
    }
}
