package io.interlock.core.kernel;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Reading;
import io.interlock.core.explain.oracle.RandomScenario;
import io.interlock.core.explain.oracle.Scenario;
import io.interlock.core.kernel.logic.Barrier;
import io.interlock.core.kernel.logic.Frame;
import io.interlock.core.kernel.logic.Mode;
import io.interlock.core.kernel.logic.Traversal;
import io.interlock.core.kernel.logic.Truth;
import io.interlock.core.kernel.logic.WorldSet;
import io.interlock.core.kernel.network.Facts;
import io.interlock.core.kernel.network.Feature;
import io.interlock.core.kernel.network.Support;
import io.interlock.core.model.Adjacency;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.Position;
import io.interlock.core.model.TestNetworkBuilder;
import io.interlock.core.prover.search.WorkMeter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import java.util.Random;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;

/**
 * <pre>
 * z - O1 (open) - a - U (unknown) - b - C3 - c - C4 - x (barrier)
 *        s - C1 --+                 +-- C2 - w
 *                                   +-- O2 (open) - y
 * </pre>
 */
class TraversalTest {
    private final Scenario scenario = new Scenario(new TestNetworkBuilder()
                    .addBreaker("C1", "s", "a", Position.CLOSED)
                    .addBreaker("O1", "a", "z", Position.OPEN)
                    .addBreaker("U", "a", "b", Position.OPEN)
                    .addBreaker("C2", "b", "w", Position.CLOSED)
                    .addBreaker("O2", "b", "y", Position.OPEN)
                    .addBreaker("C3", "b", "c", Position.CLOSED)
                    .addBreaker("C4", "c", "x", Position.CLOSED)
                    .buildDefinition())
            .setReading("U", Reading.STALE);
    private final GridModel model = scenario.getModel();
    private final Traversal traversal = new Traversal(model, new WorkMeter());
    private final Facts facts = new Facts(scenario.getState());
    private final int start = model.getNodes().requireIndex("s");

    @Test
    void recordsOnlyTheOpenBoundaryAndThePathToTheBarrier() {
        Barrier barrier = new Barrier(Feature.NONE, IntSet.of(model.getNodes().requireIndex("x")), List.of());
        assertThat(facts.withRecorder(traversal.resetRecorder())
                        .getStatus(model.getPoints().requireIndex("O2")))
                .isZero();
        Support.Recorder recorder = traversal.resetRecorder();

        IntList region =
                traversal.listRegion(facts.withRecorder(recorder), Frame.CONDUCTING, start, barrier, Long.MAX_VALUE);

        assertThat(region.intStream().mapToObj(model.getNodes()::getId)).containsExactly("s", "a");
        assertThat(new Support(recorder).getKeys().intStream().mapToObj(model.getPoints()::getId))
                .containsExactlyInAnyOrder("O1", "C3", "C4");
    }

    @Test
    void returnsNoRegionThatExceedsTheStepLimit() {
        assertThat(traversal
                        .listRegion(facts, Frame.CONDUCTING, start, Barrier.NONE, 6)
                        .toIntArray())
                .hasSize(6);
        assertThat((Object) traversal.listRegion(facts, Frame.CONDUCTING, start, Barrier.NONE, 5))
                .isNull();
    }

    /** One traversal runs enough searches to reuse its node numbers. */
    @Test
    void visitsEachNodeOfAFloodFillOnce() {
        Random random = new Random(1);
        for (int seed = 0; seed < 100; seed++) {
            WorldSet worlds = new WorldSet(
                    new Facts(new RandomScenario(seed).getScenario().getState()));
            int nodeCount = worlds.getFacts().getModel().getNodes().size();
            Traversal reused = new Traversal(worlds.getFacts().getModel(), new WorkMeter());
            for (int search = 0; search < 200; search++) {
                IntList starts = IntArrayList.toList(random.ints(3, 0, nodeCount));
                int barrierNode = random.nextInt(nodeCount);
                IntList blocked = floodNodes(worlds, Mode.CERTAIN, IntList.of(barrierNode), node -> true);
                IntList visited = new IntArrayList();

                reused.visitRegion(
                        worlds,
                        Frame.CONDUCTING,
                        starts,
                        new Barrier(Feature.NONE, IntSet.of(barrierNode), List.of()),
                        Long.MAX_VALUE,
                        visited::add);

                assertThat(visited.toIntArray())
                        .as("seed %d, search %d", seed, search)
                        .containsExactlyInAnyOrder(
                                floodNodes(worlds, Mode.POSSIBLE, starts, node -> !blocked.contains(node))
                                        .toIntArray());
            }
        }
    }

    private static IntList floodNodes(WorldSet worlds, Mode mode, IntList starts, IntPredicate isAllowed) {
        Adjacency adjacency = worlds.getFacts().getModel().getAdjacency();
        IntList nodes = IntArrayList.toList(starts.intStream().distinct().filter(isAllowed));
        for (int index = 0; index < nodes.size(); index++) {
            int node = nodes.getInt(index);
            for (int edge = adjacency.getFirstEdge(node); edge < adjacency.getFirstEdge(node + 1); edge++) {
                int neighbor = adjacency.getTarget(edge);
                if (worlds.getEdgeValue(Frame.CONDUCTING.withMode(mode), edge) == Truth.TRUE
                        && isAllowed.test(neighbor)
                        && !nodes.contains(neighbor)) {
                    nodes.add(neighbor);
                }
            }
        }
        return nodes;
    }
}
