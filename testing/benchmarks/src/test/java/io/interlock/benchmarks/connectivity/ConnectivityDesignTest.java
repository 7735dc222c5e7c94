package io.interlock.benchmarks.connectivity;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.benchmarks.check.Grids;
import io.interlock.core.model.GridModel;
import io.interlock.core.prover.topology.TopologyState;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ConnectivityDesignTest {
    @Test
    void allDesignsGiveTheAnswersOfPowsybl() {
        GridModel model = Grids.loadModel("100");
        int[] expected = runStream(model, ConnectivityDesign.POWSYBL_DTREE, 20_000, 3);
        assertThat(expected).contains(0, 1, 2);
        for (ConnectivityDesign design : ConnectivityDesign.values()) {
            assertThat(runStream(model, design, 20_000, 3)).as("%s", design).isEqualTo(expected);
        }
    }

    static int[] runStream(GridModel model, ConnectivityDesign design, int stepCount, int changesPerQuery) {
        TopologyState state = Grids.createNormalState(model);
        MixedStream stream = new MixedStream(state);
        Connectivity connectivity = design.createConnectivity(state);
        return IntStream.range(0, stepCount)
                .map(step -> stream.runStep(connectivity, changesPerQuery))
                .toArray();
    }
}
