package io.interlock.core.explain;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Reading;
import io.interlock.core.explain.oracle.Scenario;
import io.interlock.core.model.Adjacency;
import io.interlock.core.model.EdgeKind;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.SwitchKind;
import io.interlock.core.prover.topology.ComponentLabels;
import io.interlock.core.prover.topology.TopologyState;
import io.interlock.generator.GridGenerator;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ComponentLabelsTest {
    /** The two states alternate, so each labeling starts from the parts of the other state. */
    @Test
    void labelsEqualThoseOfAPlainSearchWhateverWasLabeledBefore() {
        TopologyState first = new Scenario(GridGenerator.generate(20, 1)).getState();
        List<TopologyState> states = List.of(first, first.copy());
        GridModel model = first.getModel();
        SplittableRandom random = new SplittableRandom(1);
        List<Reading> readings = List.of(Reading.OPEN, Reading.CLOSED, Reading.CLOSED, Reading.STALE);
        for (int round = 0; round < 200; round++) {
            TopologyState state = states.get(random.nextInt(states.size()));
            for (int count = random.nextInt(20); count > 0; count--) {
                int device = random.nextInt(model.getSwitchCount());
                state.setReading(device, readings.get(random.nextInt(readings.size())));
                if (model.getSwitchKind(device) == SwitchKind.BREAKER) {
                    state.setReclosing(device, random.nextBoolean());
                }
            }
            int start = random.nextInt(model.getNodes().size());
            assertLabels(
                    ComponentLabels.labelCertain(state),
                    labelNodes(model, device -> state.getReading(device) == Reading.CLOSED),
                    start);
            assertLabels(
                    ComponentLabels.labelPossible(state),
                    labelNodes(model, device -> state.getReading(device) != Reading.OPEN),
                    start);
        }
    }

    private static void assertLabels(ComponentLabels actual, int[] expected, int start) {
        assertThat(IntStream.range(0, expected.length).map(actual::getLabel).toArray())
                .isEqualTo(expected);
        assertThat(actual.getComponentCount())
                .isEqualTo(IntStream.of(expected).max().orElseThrow() + 1);
        assertThat(actual.markReachableNodes(IntStream.of(start)).stream().toArray())
                .isEqualTo(IntStream.range(0, expected.length)
                        .filter(node -> expected[node] == expected[start])
                        .toArray());
    }

    private static int[] labelNodes(GridModel model, IntPredicate isConducting) {
        Adjacency adjacency = model.getAdjacency();
        int[] labels = new int[model.getNodes().size()];
        Arrays.fill(labels, -1);
        int count = 0;
        for (int start = 0; start < labels.length; start++) {
            if (labels[start] >= 0) {
                continue;
            }
            labels[start] = count++;
            ArrayDeque<Integer> queue = new ArrayDeque<>(List.of(start));
            while (!queue.isEmpty()) {
                int node = queue.remove();
                for (int edge = adjacency.getFirstEdge(node); edge < adjacency.getFirstEdge(node + 1); edge++) {
                    EdgeKind kind = adjacency.getKind(edge);
                    boolean isEdge =
                            kind.isSwitch() ? isConducting.test(adjacency.getElement(edge)) : kind != EdgeKind.EXTERNAL;
                    if (isEdge && labels[adjacency.getTarget(edge)] < 0) {
                        labels[adjacency.getTarget(edge)] = labels[start];
                        queue.add(adjacency.getTarget(edge));
                    }
                }
            }
        }
        return labels;
    }
}
