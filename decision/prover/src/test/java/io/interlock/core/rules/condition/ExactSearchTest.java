package io.interlock.core.rules.condition;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.kernel.network.Reading;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.rules.oracle.RandomScenario;
import io.interlock.core.topology.Features;
import io.interlock.core.topology.Overlay;
import io.interlock.core.topology.PointState;
import io.interlock.core.topology.TopologyState;
import io.interlock.core.topology.View;
import io.interlock.core.topology.search.WhatIf;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Compares the search with an enumeration of worlds, on random conditions. A part size of 1 gives even a small network
 * an exterior and hubs, which rules reach only in large ones. {@code -Drules.seeds=N} scales the number of networks.
 */
class ExactSearchTest {
    private static final long SEED_COUNT = Long.getLong("rules.seeds", 3_000);
    private static final int CONDITIONS_PER_SEED = 10;
    private static final int MAX_UNKNOWN_COUNT = 9;

    @Test
    void findsAWorldExactlyIfOneExists() {
        long satisfiableCount = LongStream.range(0, SEED_COUNT)
                .parallel()
                .map(seed -> new RandomCase(seed).countSatisfiable())
                .sum();
        assertThat((double) satisfiableCount / (SEED_COUNT * CONDITIONS_PER_SEED))
                .isBetween(0.1, 0.9);
    }

    private static final class RandomCase {
        private final long seed;
        private final SplittableRandom random;
        private final GridModel model;
        private final WhatIf whatIf;
        private final PathBuilder pathBuilder;
        private final int[] unknownPoints;

        RandomCase(long seed) {
            this.seed = seed;
            random = new SplittableRandom(~seed);
            TopologyState state = new RandomScenario(seed).getScenario().getState();
            model = state.getModel();
            for (int point = 0; point < model.getPoints().size(); point++) {
                if (state.getReading(point).isUnknown()) {
                    state.setReading(point, model.isSwitch(point) ? Reading.CLOSED : Reading.DEAD);
                }
            }
            unknownPoints = random.ints(30, 0, model.getPoints().size())
                    .distinct()
                    .limit(MAX_UNKNOWN_COUNT)
                    .toArray();
            IntStream.of(unknownPoints).forEach(point -> state.setReading(point, Reading.STALE));
            whatIf = new WhatIf(state, IdIndex.ABSENT);
            pathBuilder = new PathBuilder(whatIf.getPathSearch());
        }

        int countSatisfiable() {
            ExactSearch search = new ExactSearch(whatIf, 1 << random.nextInt(3), this::isSatisfied);
            int satisfiableCount = 0;
            for (int index = 0; index < CONDITIONS_PER_SEED; index++) {
                Condition condition =
                        Condition.allOf(drawLiteral(), drawLiteral(), Condition.anyOf(drawLiteral(), drawLiteral()));
                Condition sideCondition = drawLiteral();
                Condition both = Condition.allOf(condition, sideCondition);
                Witness witness = search.findWitness(condition, List.of(sideCondition));
                assertThat(
                                witness == null
                                        ? listWorlds().noneMatch(world -> isSatisfied(both, world))
                                        : witness.isProven() && isSatisfied(both, witness))
                        .as("seed %d, condition %d, witness %s", seed, index, witness)
                        .isTrue();
                satisfiableCount += witness == null ? 0 : 1;
            }
            return satisfiableCount;
        }

        private Stream<Witness> listWorlds() {
            return IntStream.range(0, 1 << unknownPoints.length)
                    .mapToObj(bits -> IntStream.range(0, unknownPoints.length)
                            .filter(index -> (bits & (1 << index)) != 0)
                            .map(index -> unknownPoints[index]))
                    .map(points -> new Witness(IntArrayList.toList(points), true));
        }

        private boolean isSatisfied(Condition condition, Overlay world) {
            return pathBuilder.buildPaths(condition, world, 0) != null;
        }

        /** Prefers an atom whose value depends on the world. */
        private Condition drawLiteral() {
            Condition atom = drawAtom();
            for (int attempt = 0;
                    attempt < 10 && isSatisfied(atom, Overlay.ALL_ACTIVE) == isSatisfied(atom, Overlay.ALL_INACTIVE);
                    attempt++) {
                atom = drawAtom();
            }
            return random.nextBoolean() ? atom : Condition.not(atom);
        }

        private Condition drawAtom() {
            View view = random.nextInt(4) > 0 ? View.CONDUCTING : View.values()[random.nextInt(View.values().length)];
            Overlay forced = Overlay.EMPTY.withPosition(unknownPoints[0], random.nextBoolean());
            Overlay overlay = switch (random.nextInt(8)) {
                case 0 -> forced;
                case 1 -> forced.withFallback(Overlay.EMPTY);
                case 2 -> point -> point % 2 == 0 ? PointState.ACTIVE : PointState.UNCERTAIN;
                default -> Overlay.EMPTY;
            };
            Frame frame = new Frame(whatIf.getGraph(view), overlay);
            int node = random.nextInt(model.getNodes().size());
            return random.nextBoolean()
                    ? frame.connects(node, random.nextInt(model.getNodes().size()))
                    : frame.reaches(node, random.nextInt(1, Features.UNCERTAIN_SHUNT));
        }
    }
}
