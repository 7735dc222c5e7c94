package io.interlock.systemtests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Movement;
import io.interlock.core.api.Reading;
import io.interlock.core.api.RuleModes;
import io.interlock.core.api.StationLink;
import io.interlock.core.model.Action;
import io.interlock.core.state.InterlockState;
import io.interlock.protocol.simulator.ControlMessages;
import io.interlock.simulator.rtu.OutstationBehavior;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs each kind of outstation under random faults while a breaker trips and recloses, and prints the table of journal/field-path.md. It is
 * no part of the test suite: select it with {@code -Dtest=FieldPathComparison}.
 */
class FieldPathComparison {
    private static final long FIRST_SEED = Long.getLong("simulation.firstSeed", 1);
    private static final String BREAKER = "A.FEEDER";
    private static final long FAULT_DURATION_MS = 60_000;
    private static final long SAMPLE_INTERVAL_MS = 20;

    @TempDir
    Path directory;

    enum Rtu {
        PER_CONNECTION_WITHOUT_CACHE(Set.of(), Map.of()),
        EXCLUSIVE_WITH_LAGGING_IMAGE(
                Set.of(OutstationBehavior.STATION_WIDE_CACHE, OutstationBehavior.LAGGING_IMAGE), Map.of()),
        DEFAULT_PROFILE(
                Set.of(OutstationBehavior.LAGGING_IMAGE, OutstationBehavior.SHARED_QUEUE),
                Map.of("eventQueue", "shared", "maxCacheAgeMs", 10_000));

        @SuppressWarnings("ImmutableEnumChecker")
        final Set<OutstationBehavior> behaviors;

        @SuppressWarnings("ImmutableEnumChecker")
        final Map<String, ?> settings;

        Rtu(Set<OutstationBehavior> behaviors, Map<String, ?> settings) {
            this.behaviors = behaviors;
            this.settings = settings;
        }
    }

    private record Result(long seed, long tripCount, long recordedCount, long unknownMs, long wrongCount) {}

    @ParameterizedTest
    @EnumSource
    void measureFieldPath(Rtu rtu) {
        ((ch.qos.logback.classic.Logger) LoggerFactory.getLogger(Logger.ROOT_LOGGER_NAME))
                .setLevel(ch.qos.logback.classic.Level.OFF);

        List<Result> results = LongStream.range(FIRST_SEED, FIRST_SEED + Integer.getInteger("simulation.seedCount", 20))
                .parallel()
                .mapToObj(seed -> runSeed(seed, rtu))
                .toList();
        assertThat(results).allMatch(result -> result.tripCount() > 0);
        System.out.printf(
                "| %s | %d trips | %d lost | %d surplus | %d s unknown | %d wrong samples, in seeds %s |%n",
                rtu,
                results.stream().mapToLong(Result::tripCount).sum(),
                results.stream()
                        .mapToLong(result -> Math.max(0, result.tripCount() - result.recordedCount()))
                        .sum(),
                results.stream()
                        .mapToLong(result -> Math.max(0, result.recordedCount() - result.tripCount()))
                        .sum(),
                results.stream().mapToLong(Result::unknownMs).sum() / 1_000,
                results.stream().mapToLong(Result::wrongCount).sum(),
                results.stream()
                        .filter(result -> result.wrongCount() > 0)
                        .map(Result::seed)
                        .toList());
    }

    /** A reading is wrong if it is known, and has differed from the breaker for the last 2.1 s. */
    private Result runSeed(long seed, Rtu rtu) {
        Iec104Field field = Iec104Field.create(Map.of("A", rtu.behaviors), directory.resolve(seed + ".csv"))
                .withSettings(rtu.settings);
        SimulatedCluster cluster = new SimulatedCluster(seed, 3, RuleModes.DEFAULTS, field);
        cluster.runForMs(3_000);
        RandomGenerator random = new SplittableRandom(seed);
        FaultInjector faults = new FaultInjector(cluster, new SplittableRandom(random.nextLong()));
        long tripCount = 0;
        long unknownMs = 0;
        long wrongCount = 0;
        long lastChangeMs = 0;
        long nextChangeMs = 0;
        boolean isClosed = true;
        for (long timeMs = 0; timeMs < FAULT_DURATION_MS + 40_000; timeMs += SAMPLE_INTERVAL_MS) {
            if (timeMs == FAULT_DURATION_MS) {
                faults.repairAllFaults();
            }
            if (timeMs >= nextChangeMs && (timeMs < FAULT_DURATION_MS || !isClosed)) {
                isClosed = !isClosed;
                tripCount += isClosed ? 0 : 1;
                cluster.moveDevice(
                        BREAKER, isClosed ? ControlMessages.Indication.CLOSED : ControlMessages.Indication.OPEN);
                lastChangeMs = timeMs;
                nextChangeMs = timeMs + (isClosed ? random.nextInt(3_000, 9_000) : random.nextInt(300, 3_000));
            }
            long previousVersion = cluster.log.getState().getVersion();
            cluster.runForMs(SAMPLE_INTERVAL_MS);
            // Without a leader the log stands still, and nothing is decided.
            if (cluster.group.findLeader().isPresent()) {
                InterlockState state = cluster.log.getState();
                Reading reading = state.getPointStatus(BREAKER).reading();
                unknownMs += state.getStationLink(0).status() == StationLink.Status.FRESH ? 0 : SAMPLE_INTERVAL_MS;
                boolean isWrong =
                        reading == (isClosed ? Reading.OPEN : Reading.CLOSED) && timeMs - lastChangeMs > 2_100;
                wrongCount += isWrong && state.getVersion() != previousVersion ? 1 : 0;
            }
        }
        long recordedCount = cluster.log.listChanges(Movement.class).stream()
                .filter(movement -> movement.device().equals(BREAKER) && movement.action() == Action.OPEN)
                .count();
        return new Result(seed, tripCount, recordedCount, unknownMs, wrongCount);
    }
}
