package io.interlock.systemtests.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import io.interlock.core.api.ReasonCode;
import io.interlock.core.api.RuleMode;
import io.interlock.core.api.RuleModes;
import io.interlock.simulator.rtu.OutstationBehavior;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.slf4j.LoggerFactory;

/**
 * Runs the cluster under seeded random faults. {@code -Dsimulation.firstSeed=N -Dsimulation.seedCount=1} reproduces one
 * seed with its log.
 */
class RandomFaultSimulationTest {
    private static final long FIRST_SEED = Long.getLong("simulation.firstSeed", 1);
    private static final int SEED_COUNT = Integer.getInteger(
            "simulation.seedCount", Math.min(400, 50 * Runtime.getRuntime().availableProcessors()));

    @Test
    void keepsEveryPromiseAndResumesAfterHealing() {
        runSeeds(SEED_COUNT, seed -> SimulationRun.runSeed(seed, RuleModes.DEFAULTS));
    }

    @Test
    void keepsEveryPromiseAtThreeSites() {
        runSeeds(Integer.getInteger("simulation.seedCount", 12), SimulationRun::runSeedAtThreeSites);
    }

    /** 72 seeds cover every pair of behaviors once. */
    @Test
    void keepsEveryPromiseWithDeviatingOutstations(@TempDir Path directory) {
        runSeeds(
                Integer.getInteger("simulation.seedCount", 72),
                seed -> SimulationRun.runSeed(seed, RuleModes.DEFAULTS, Iec104Field.createMixed(seed, directory)));
    }

    /** 18 seeds cover every behavior twice. Those that evict no connection get a shared event queue, which needs the lease. */
    @Test
    void keepsEveryPromiseWithSharedEventQueues(@TempDir Path directory) {
        runSeeds(
                Integer.getInteger("simulation.seedCount", 18),
                seed -> SimulationRun.runSeed(
                        seed,
                        RuleModes.DEFAULTS,
                        Iec104Field.createMixed(seed, directory, OutstationBehavior.SHARED_QUEUE)));
    }

    /** 12 seeds cover every behavior twice, and 30 every pair once. */
    @Test
    void keepsEveryPromiseWithDnp3Outstations(@TempDir Path directory) {
        runSeeds(
                Integer.getInteger("simulation.seedCount", 12),
                seed -> SimulationRun.runSeed(seed, RuleModes.DEFAULTS, Iec104Field.createMixedDnp3(seed, directory)));
    }

    @Test
    void keepsHoldsAndOrdersThroughModelUpdatesAndTrips() {
        int seedCount = Integer.getInteger("simulation.seedCount", 40);
        LongAdder holdCount = new LongAdder();
        LongAdder reclosingCount = new LongAdder();

        runSeeds(
                seedCount,
                seed -> SimulationRun.runSeed(seed, RuleModes.DEFAULTS, Iec104Field.NONE, (cluster, operators) -> {
                    new SimulatedCrew(cluster, operators, holdCount::increment).start();
                    new SimulatedOrders(cluster, operators, reclosingCount::increment).start();
                }));

        System.out.printf("%s holds, %s released trips that an order reclosed%n", holdCount, reclosingCount);
        assertThat(List.of(holdCount.sum(), reclosingCount.sum())).allMatch(count -> count >= seedCount / 2);
    }

    /** Only a single seed writes its log. */
    static void runSeeds(int seedCount, LongFunction<SimulationRun.Summary> run) {
        Logger rootLogger = (Logger) LoggerFactory.getLogger(Logger.ROOT_LOGGER_NAME);
        Level originalLevel = rootLogger.getLevel();
        rootLogger.setLevel(seedCount == 1 ? originalLevel : Level.OFF);
        try {
            checkSeeds(seedCount, run);
        } finally {
            rootLogger.setLevel(originalLevel);
        }
    }

    private static void checkSeeds(int seedCount, LongFunction<SimulationRun.Summary> run) {
        Map<Long, Throwable> failureBySeed = Collections.synchronizedMap(new TreeMap<>());
        List<SimulationRun.Summary> summaries = LongStream.range(FIRST_SEED, FIRST_SEED + seedCount)
                .parallel()
                .boxed()
                .flatMap(seed -> {
                    try {
                        return Stream.of(run.apply(seed));
                    } catch (AssertionError | RuntimeException e) {
                        failureBySeed.put(seed, e);
                        return Stream.empty();
                    }
                })
                .toList();

        failureBySeed.forEach((seed, error) ->
                System.out.println("Seed " + seed + ": " + error.toString().replace('\n', ' ')));
        if (!failureBySeed.isEmpty()) {
            throw new AssertionError(
                    "Failed seeds: " + failureBySeed.keySet(),
                    failureBySeed.values().iterator().next());
        }
        long executedCommandCount = summaries.stream()
                .mapToLong(SimulationRun.Summary::executedCommandCount)
                .sum();
        System.out.printf(
                "%d seeds: %d terms, %d decisions, %d executed commands%n",
                seedCount,
                summaries.stream().mapToLong(SimulationRun.Summary::termCount).sum(),
                summaries.stream()
                        .mapToLong(SimulationRun.Summary::decisionCount)
                        .sum(),
                executedCommandCount);
        assertThat(executedCommandCount).isGreaterThan(5L * (seedCount - 1));
    }

    @Test
    void repeatsTheExecutionOfASeed() {
        for (long seed = 2; seed <= 4; seed++) {
            assertThat(SimulationRun.runSeed(seed, RuleModes.DEFAULTS))
                    .isEqualTo(SimulationRun.runSeed(seed, RuleModes.DEFAULTS));
        }
    }

    @Test
    void reportsAnAccidentWhenARuleIsNotChecked() {
        RuleModes rules = RuleModes.of(Map.of(ReasonCode.UNSYNCHRONIZED_PARALLEL, RuleMode.DO_NOT_CHECK));

        assertThatThrownBy(() -> LongStream.range(1, 10).forEach(seed -> SimulationRun.runSeed(seed, rules)))
                .hasMessageContaining("AccidentOccurred");
    }
}
