package io.interlock.replica.monitoring;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.transport.simulation.SimulatedProcess;
import io.interlock.transport.simulation.SimulatedWorld;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class StateLoopWatchdogTest {
    @Test
    void reportsAStuckLeaderThatHasTransferredItsLeadership() {
        SimulatedWorld world = new SimulatedWorld(1);
        SimulatedProcess stateLoop = world.startProcess("state");
        AtomicBoolean hasStalled = new AtomicBoolean();
        StateLoopWatchdog.start(
                world.startProcess("consensus"),
                stateLoop,
                () -> world.getTimeNs() < 1_900_000_000,
                () -> hasStalled.set(true));
        world.runFor(1_100_000_000);

        stateLoop.pause();
        world.runFor(SECONDS.toNanos(StateLoopWatchdog.MAX_STALL_SECONDS + 2));

        assertThat(hasStalled).isTrue();
    }

    @Test
    void reportsAStuckStateLoopButNotAPausedProcess() {
        SimulatedWorld world = new SimulatedWorld(1);
        List<SimulatedProcess> loops = List.of(world.startProcess("consensus"), world.startProcess("state"));
        AtomicBoolean hasStalled = new AtomicBoolean();
        StateLoopWatchdog.start(loops.getFirst(), loops.getLast(), () -> true, () -> hasStalled.set(true));

        loops.forEach(SimulatedProcess::pause);
        world.runFor(SECONDS.toNanos(60));
        loops.forEach(SimulatedProcess::resume);
        world.runFor(SECONDS.toNanos(60));
        assertThat(hasStalled).isFalse();

        loops.getLast().pause();
        world.runFor(SECONDS.toNanos(StateLoopWatchdog.MAX_STALL_SECONDS + 2));
        assertThat(hasStalled).isTrue();
    }
}
