package io.interlock.core.explain;

import static io.interlock.oracle.OraclePhysics.Accident.DISCONNECTOR_MOVED_UNDER_LOAD;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.explain.oracle.PhysicalHistory;
import io.interlock.core.explain.oracle.PhysicalHistory.Decider;
import io.interlock.core.explain.oracle.RandomScenario;
import io.interlock.oracle.OraclePhysics.Accident;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Checks that no accepted commands together cause an accident, in any order of movement.
 * {@code -Dhistories.seeds=N} scales the number of histories.
 */
class PhysicalHistoryTest {
    private static final long SEED_COUNT = Long.getLong("histories.seeds", 3_000);
    private static final long CONTROL_SEED_COUNT = 1_500;

    @ParameterizedTest
    @EnumSource(names = {"EVALUATOR", "ORACLE"})
    void causesNoAccidentInAnyOrderOfMovements(Decider decider) {
        long concurrentDispatchCount = RandomScenario.streamSeeds(SEED_COUNT)
                .parallel()
                .map(seed -> {
                    PhysicalHistory history = new PhysicalHistory(seed, decider).runEvents();
                    assertThat(history.getAccidents())
                            .as(() -> "seed " + seed + "\n" + history)
                            .isEmpty();
                    return history.getConcurrentDispatchCount();
                })
                .sum();

        System.out.println(RandomScenario.streamSeeds(SEED_COUNT).count() + " histories, " + concurrentDispatchCount
                + " concurrent dispatches");
        assertThat(concurrentDispatchCount).isGreaterThan(3 * SEED_COUNT);
    }

    @Test
    void findsAccidentsUnderEveryPlantedDefect() {
        Map<Decider, Map<Accident, Long>> counts = new EnumMap<>(Decider.class);
        EnumSet.complementOf(EnumSet.of(Decider.EVALUATOR, Decider.ORACLE))
                .forEach(decider -> counts.put(decider, countAccidents(decider)));

        System.out.println(CONTROL_SEED_COUNT + " histories for each defect: " + counts);
        assertThat(counts.values()).noneMatch(Map::isEmpty);
        assertThat(counts.get(Decider.IGNORES_CONFLICTS_OF_OPENS)).containsKey(DISCONNECTOR_MOVED_UNDER_LOAD);
        assertThat(counts.get(Decider.IGNORES_DISPATCHED_COMMANDS)).containsOnlyKeys(Accident.values());
    }

    private static Map<Accident, Long> countAccidents(Decider decider) {
        boolean needsTrips =
                decider == Decider.IGNORES_TRIPS_AFTER_A_DISPATCH || decider == Decider.IGNORES_AUTO_RECLOSE;
        boolean needsFollowingSources =
                decider == Decider.IGNORES_UNPROVEN_ISLAND || decider == Decider.IGNORES_RECENT_MOVEMENTS;
        long firstSeed = needsFollowingSources
                ? RandomScenario.FIRST_FOLLOWING_SEED
                : needsTrips ? RandomScenario.FIRST_STORM_SEED : 0;
        return LongStream.range(firstSeed, firstSeed + CONTROL_SEED_COUNT)
                .parallel()
                .boxed()
                .flatMap(seed -> new PhysicalHistory(seed, decider).runEvents().getAccidents().stream())
                .collect(Collectors.groupingBy(accident -> accident, Collectors.counting()));
    }
}
