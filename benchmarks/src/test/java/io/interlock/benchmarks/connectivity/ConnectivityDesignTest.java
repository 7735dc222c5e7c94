package io.interlock.benchmarks.connectivity;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.benchmarks.check.Grids;
import io.interlock.core.topology.TopologyState;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ConnectivityDesignTest {
    @Test
    void allDesignsGiveTheAnswersOfPowsybl() {
        int[] expected = runStream(ConnectivityDesign.POWSYBL_DTREE);
        assertThat(expected).contains(0, 1, 2);
        for (ConnectivityDesign design : ConnectivityDesign.values()) {
            assertThat(runStream(design)).as("%s", design).isEqualTo(expected);
        }
    }

    private static int[] runStream(ConnectivityDesign design) {
        TopologyState state = Grids.createNormalState(Grids.loadModel("100"));
        MixedStream stream = new MixedStream(state);
        Connectivity connectivity = design.createConnectivity(state);
        return IntStream.range(0, 20_000)
                .map(step -> stream.runStep(connectivity, 3))
                .toArray();
    }
}
