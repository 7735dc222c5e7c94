package io.interlock.core.topology;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.rules.condition.Condition;
import io.interlock.core.rules.condition.Frame;
import io.interlock.core.rules.condition.WitnessSearch;
import io.interlock.core.rules.oracle.RandomScenario;
import io.interlock.core.topology.search.Block;
import io.interlock.core.topology.search.WhatIf;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BlockTest {
    private static final long UNLIMITED_STEPS = 1_000_000_000;

    @Test
    void containsTheSwitchesWhoseTerminalsTheDeviceCanSeparate() {
        int memberCount = 0;
        for (int seed = 0; seed < 2_000; seed++) {
            GridModel model = new RandomScenario(seed).getScenario().getModel();
            int[] switches = IntStream.range(0, model.getSwitchCount())
                    .filter(point -> model.getNode2(point) != IdIndex.ABSENT)
                    .toArray();
            for (int device : switches) {
                WhatIf whatIf = new WhatIf(new TopologyState(model), device);
                if (whatIf.areCertainlyConnected(View.CONDUCTING, model.getNode1(device), model.getNode2(device))) {
                    continue;
                }
                Block exact = new Block(whatIf.getGraph(View.CONDUCTING), UNLIMITED_STEPS);
                Block coarse = new Block(whatIf.getGraph(View.CONDUCTING), seed % 20);
                for (int other : switches) {
                    boolean expected = other == device || canSeparate(whatIf, device, other);
                    assertThat(exact.mayContainSwitch(other))
                            .as("seed %d", seed)
                            .isEqualTo(expected);
                    assertThat(coarse.mayContainSwitch(other) || !expected)
                            .as("seed %d", seed)
                            .isTrue();
                    memberCount += expected && other != device ? 1 : 0;
                }
            }
        }
        assertThat(memberCount).isGreaterThan(1_000);
    }

    private static boolean canSeparate(WhatIf whatIf, int device, int other) {
        Frame frame = new Frame(whatIf.getGraph(View.CONDUCTING), Overlay.EMPTY.withPosition(other, false));
        int node1 = whatIf.getModel().getNode1(other);
        int node2 = whatIf.getModel().getNode2(other);
        Condition separates = Condition.allOf(
                frame.withPosition(device, true).connects(node1, node2),
                Condition.not(frame.withPosition(device, false).connects(node1, node2)));
        return new WitnessSearch(whatIf, UNLIMITED_STEPS, UNLIMITED_STEPS).findWitness(separates) != null;
    }
}
