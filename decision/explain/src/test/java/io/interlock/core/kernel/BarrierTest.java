package io.interlock.core.kernel;

import static io.interlock.core.kernel.logic.Formula.not;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.explain.oracle.Scenario;
import io.interlock.core.kernel.logic.Atom;
import io.interlock.core.kernel.logic.Barrier;
import io.interlock.core.kernel.logic.Formula;
import io.interlock.core.kernel.logic.Formula.Literal;
import io.interlock.core.kernel.logic.Frame;
import io.interlock.core.kernel.logic.SingleNodeGraph;
import io.interlock.core.kernel.logic.Traversal;
import io.interlock.core.kernel.logic.Truth;
import io.interlock.core.kernel.logic.View;
import io.interlock.core.kernel.logic.WorldSet;
import io.interlock.core.kernel.network.Facts;
import io.interlock.core.kernel.network.Feature;
import io.interlock.core.model.Position;
import io.interlock.core.model.TestNetworkBuilder;
import io.interlock.core.prover.search.WorkMeter;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Derives barriers from true assumptions about one known world, in which no path may then cross them. */
class BarrierTest {
    private static final int GRAPH_SIZE = 6;
    private static final int SWITCH_COUNT = 5;
    private static final int[] FEATURES = {Feature.SOURCE, Feature.LOAD, Feature.SOURCE | Feature.LOAD, Feature.EARTH};
    private static final View[] VIEWS = {View.CONDUCTING, View.CONDUCTING, View.ISOLATION, View.WITHOUT_BREAKERS};

    private final Random random = new Random(1);

    @Test
    void excludesNothingThatThePathReaches() {
        int barrierCount = 0;
        for (int network = 0; network < 500; network++) {
            Facts facts = new Facts(createScenario().getState());
            WorldSet worlds = new WorldSet(facts);
            for (int trial = 0; trial < 100; trial++) {
                Atom atom = createAtom();
                if (!isTrue(atom, facts)) {
                    continue;
                }
                List<Literal> assumptions = Stream.generate(this::createAtom)
                        .limit(6)
                        .map(other -> new Literal(other, isTrue(other, facts)))
                        .toList();
                Barrier barrier = Barrier.deriveFrom(assumptions, atom, worlds);
                barrierCount += barrier.nodes().isEmpty() ? 0 : 1;

                assertThat(listReachedNodes(atom, facts).intStream())
                        .as("%s under %s", atom, assumptions)
                        .noneMatch(node -> barrier.nodes().contains(node.intValue())
                                || worlds.hasFeature(atom.frame(), node, barrier.features(), Truth.TRUE)
                                || SingleNodeGraph.of(worlds.getFacts())
                                        .isAnyTarget(worlds, atom.frame(), node, barrier.partialAtoms()));
            }
        }
        assertThat(barrierCount).isGreaterThan(1_000);
    }

    /** A smaller barrier would be sound, but would reject proofs. */
    @Test
    void derivesEachKindOfExclusion() {
        Frame frame = Frame.CONDUCTING;

        assertThat(deriveFromLoadPath(not(frame.connects(1, 2))).nodes().toIntArray())
                .containsExactly(2);
        assertThat(deriveFromLoadPath(not(frame.connects(0, 1))).nodes().toIntArray())
                .containsExactly(0);
        assertThat(deriveFromLoadPath(not(frame.reaches(3, Feature.INFEED)))
                        .nodes()
                        .toIntArray())
                .containsExactly(3);
        assertThat(deriveFromLoadPath(not(frame.reaches(1, Feature.SOURCE))).features())
                .isEqualTo(Feature.SOURCE | Feature.UNHELD_SOURCE);
        assertThat(deriveFromLoadPath(not(frame.reaches(3, Feature.SOURCE))).equals(Barrier.NONE))
                .isTrue();
    }

    /** Returns the barrier for a path from node 1 to a load. */
    private Barrier deriveFromLoadPath(Formula assumption) {
        return Barrier.deriveFrom(
                List.of((Literal) assumption),
                ((Literal) Frame.CONDUCTING.reaches(1, Feature.LOAD)).atom(),
                new WorldSet(new Facts(createScenario().getState())));
    }

    private Scenario createScenario() {
        TestNetworkBuilder builder = new TestNetworkBuilder().addNodes("0", "1", "2", "3", "4", "5");
        for (int index = 0; index < SWITCH_COUNT; index++) {
            int first = random.nextInt(GRAPH_SIZE);
            String second = String.valueOf((first + random.nextInt(1, GRAPH_SIZE)) % GRAPH_SIZE);
            Position position = random.nextBoolean() ? Position.CLOSED : Position.OPEN;
            if (random.nextBoolean()) {
                builder.addBreaker("Q" + index, String.valueOf(first), second, position);
            } else {
                builder.addDisconnector("Q" + index, String.valueOf(first), second, position);
            }
        }
        return new Scenario(builder.addSource("G", "0")
                .addLoad("L1", "1")
                .addLoad("L2", "2")
                .addEarthingSwitch("E", "3", Position.CLOSED)
                .buildDefinition());
    }

    private Atom createAtom() {
        Frame frame = Frame.CONDUCTING.withView(VIEWS[random.nextInt(VIEWS.length)]);
        if (random.nextInt(4) == 0) {
            frame = frame.withPosition(random.nextInt(SWITCH_COUNT), random.nextBoolean());
        }
        int start = random.nextInt(GRAPH_SIZE);
        int other = random.nextInt(GRAPH_SIZE);
        int features = FEATURES[random.nextInt(FEATURES.length)];
        return ((Literal)
                        switch (random.nextInt(3)) {
                            case 0 -> frame.connects(start, other);
                            case 1 -> frame.reaches(start, features);
                            default -> frame.reachesExcept(start, features, IntSet.of(other));
                        })
                .atom();
    }

    private static boolean isTrue(Atom atom, Facts facts) {
        WorldSet worlds = new WorldSet(facts);
        return listReachedNodes(atom, facts).intStream().anyMatch(node -> worlds.isTarget(atom, node, Truth.TRUE));
    }

    private static IntList listReachedNodes(Atom atom, Facts facts) {
        return new Traversal(facts.getModel(), new WorkMeter())
                .listRegion(facts, atom.frame(), atom.start(), Barrier.NONE, Long.MAX_VALUE);
    }
}
