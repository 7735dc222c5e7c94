package io.interlock.replication.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.transport.simulation.SimulatedWorld;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ConsensusWarmUpTest {
    @Test
    void completesAndLeavesNoTimer() {
        SimulatedWorld world = new SimulatedWorld(1);

        CompletableFuture<Void> warmUp = ConsensusWarmUp.runOn(world.startProcess("host"));
        world.runFor(TimeUnit.SECONDS.toNanos(1));
        long eventCount = world.getEventCount();
        world.runFor(TimeUnit.SECONDS.toNanos(1));

        assertThat(warmUp).isCompleted();
        assertThat(world.getEventCount()).isEqualTo(eventCount);
    }
}
