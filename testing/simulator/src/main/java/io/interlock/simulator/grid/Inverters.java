package io.interlock.simulator.grid;

import io.interlock.generator.physics.PhysicalGrid;
import io.interlock.simulator.link.SimulatorEnvironment;
import io.interlock.transport.EventLoop;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import java.util.random.RandomGenerator;

/** The grid-following sources that have lost the grid. Each stops within 2 s, or rarely keeps an island with a load alive. */
final class Inverters {
    private static final long MAX_RUN_ON_NS = TimeUnit.SECONDS.toNanos(2);
    private static final double ISLANDING_PROBABILITY = 0.02;

    /** An island lasts for up to this many further periods of {@link #MAX_RUN_ON_NS}. */
    private static final int MAX_ISLAND_PERIOD_COUNT = 30;

    private final PhysicalGrid physics;
    private final EventLoop loop;
    private final RandomGenerator random;
    private final IntConsumer nodeListener;

    /** {@code nodeListener} gets each node that turns dead when a source stops. */
    Inverters(PhysicalGrid physics, SimulatorEnvironment environment, IntConsumer nodeListener) {
        this.physics = physics;
        this.nodeListener = nodeListener;
        loop = environment.loop();
        random = environment.random();
    }

    /** Lets the sources at {@code deadNodes}, which an opening has just de-energized, run on. Returns whether there is any. */
    boolean sustainVoltage(List<Integer> deadNodes) {
        List<Integer> sourceNodes =
                deadNodes.stream().filter(physics::hasFollowingSource).toList();
        for (int node : sourceNodes) {
            physics.setRunning(node, true, unused -> {});
            int periodCount =
                    random.nextDouble() < ISLANDING_PROBABILITY ? 1 + random.nextInt(MAX_ISLAND_PERIOD_COUNT) : 0;
            loop.schedule(random.nextLong(MAX_RUN_ON_NS), () -> endPeriod(node, periodCount));
        }
        return !sourceNodes.isEmpty();
    }

    private void endPeriod(int node, int remainingCount) {
        if (remainingCount > 0 && physics.isLoadedIsland(node)) {
            loop.schedule(MAX_RUN_ON_NS, () -> endPeriod(node, remainingCount - 1));
        } else {
            physics.setRunning(node, false, nodeListener);
        }
    }
}
