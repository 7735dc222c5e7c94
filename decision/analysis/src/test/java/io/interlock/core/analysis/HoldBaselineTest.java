package io.interlock.core.analysis;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Reading;
import io.interlock.core.model.GridModel;
import io.interlock.core.prover.topology.TopologyState;
import io.interlock.core.state.HoldBaseline;
import io.interlock.generator.GridGenerator;
import java.util.EnumSet;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

class HoldBaselineTest {
    /** Format level 4 derived the baseline from the labels of the whole grid, and its entries must apply as they did. */
    @Test
    void equalsTheLabelsOfTheWholeGrid() {
        GridModel model = GridModel.compile(GridGenerator.generate(4, 1));
        Set<HoldBaseline> seenBaselines = EnumSet.noneOf(HoldBaseline.class);
        for (int seed = 0; seed < 40; seed++) {
            TopologyState topology = createRandomState(model, new Random(seed));
            Energizations grid = new Energizations(topology);
            for (int node = 0; node < model.getNodes().size(); node++) {
                HoldBaseline expected = HoldBaseline.NOT_DEAD;
                if (grid.isDead(node) || grid.reachesOnlyDeadSensors(node)) {
                    expected = grid.reachesSource(node) ? HoldBaseline.DEAD_WITH_SOURCE : HoldBaseline.DEAD;
                }
                assertThat(HoldBaseline.findBaseline(topology, node))
                        .as("seed %d, node %d", seed, node)
                        .isEqualTo(expected);
                seenBaselines.add(expected);
            }
        }
        assertThat(seenBaselines).containsExactly(HoldBaseline.values());
    }

    private static TopologyState createRandomState(GridModel model, Random random) {
        TopologyState topology = new TopologyState(model);
        double closedShare = random.nextDouble();
        double liveShare = random.nextDouble() / 2;
        for (int point = 0; point < model.getPoints().size(); point++) {
            if (random.nextInt(10) == 0) {
                topology.setReading(point, Reading.STALE);
            } else if (model.isSwitch(point)) {
                topology.setReading(point, random.nextDouble() < closedShare ? Reading.CLOSED : Reading.OPEN);
            } else {
                topology.setReading(point, random.nextDouble() < liveShare ? Reading.LIVE : Reading.DEAD);
                topology.setOutOfService(point, random.nextInt(10) == 0);
            }
        }
        return topology;
    }
}
