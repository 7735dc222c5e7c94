package io.interlock.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.model.GridModel;
import io.interlock.core.state.supervision.Circuits;
import io.interlock.generator.GridGenerator;
import org.junit.jupiter.api.Test;

class CircuitsTest {
    @Test
    void namesOneCircuitForEachBayOfAGeneratedGrid() {
        GridModel model = GridModel.compile(GridGenerator.generate(20, 1));

        assertThat(describeCircuit(model, "S15.33.F1.Q0")).startsWith("load ").doesNotContain(" and ");
        assertThat(describeCircuit(model, "S2.132.L2.Q0")).startsWith("line ").doesNotContain(" and ");
        assertThat(describeCircuit(model, "S2.132.T1.Q0"))
                .startsWith("transformer ")
                .doesNotContain(" and ");
    }

    private static String describeCircuit(GridModel model, String breaker) {
        return Circuits.describeCircuit(model, model.getPoints().requireIndex(breaker));
    }
}
