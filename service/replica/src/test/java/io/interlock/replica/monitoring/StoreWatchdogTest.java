package io.interlock.replica.monitoring;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.transport.simulation.SimulatedWorld;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class StoreWatchdogTest {
    @Test
    void reportsOnlyAWriteThatExceedsTheSyncTimeout() {
        SimulatedWorld world = new SimulatedWorld(1);
        List<String> errors = new ArrayList<>();
        StoreWatchdog watchdog = new StoreWatchdog((message, cause) -> errors.add(message));
        watchdog.startChecks(world.startProcess("consensus"), 50);

        watchdog.runWrite(Path.of("archive"), () -> world.runFor(SECONDS.toNanos(59)));
        world.runFor(SECONDS.toNanos(120));
        assertThat(errors).isEmpty();

        watchdog.runWrite(Path.of("history"), () -> world.runFor(SECONDS.toNanos(61)));
        assertThat(errors).containsExactly("a store failed: a write or sync of history timed out");
    }
}
