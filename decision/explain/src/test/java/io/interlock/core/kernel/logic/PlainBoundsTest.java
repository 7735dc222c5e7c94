package io.interlock.core.kernel.logic;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Reading;
import io.interlock.core.explain.oracle.Scenario;
import io.interlock.core.kernel.network.Facts;
import io.interlock.core.kernel.network.Feature;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.model.Position;
import io.interlock.core.model.TestNetworkBuilder;
import io.interlock.core.prover.search.WorkMeter;
import io.interlock.oracle.TestCommand;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** source G -- a -(Q0, open)- b -[D1]- c -[D2]- d -- load D, with the earthing switch E and the sensor V at b */
class PlainBoundsTest {
    private final Scenario scenario = new Scenario(new TestNetworkBuilder()
                    .addSource("G", "a")
                    .addBreaker("Q0", "a", "b", Position.OPEN)
                    .addDisconnector("D1", "b", "c", Position.CLOSED)
                    .addDisconnector("D2", "c", "d", Position.CLOSED)
                    .addLoad("D", "d")
                    .addEarthingSwitch("E", "b", Position.OPEN)
                    .addSensor("V", "b")
                    .buildDefinition())
            .setReading("V", Reading.DEAD);
    private final GridModel model = scenario.getModel();

    @ParameterizedTest
    @CsvSource({"true, D1, false", "false, D1, true", "false, Q0, false"})
    void provesAQuantifierByAllOrByOneOfItsElements(boolean isAll, String trueDevice, boolean expected) {
        scenario.setReading("D1", Reading.INTERMEDIATE).setReading("D2", Reading.INTERMEDIATE);
        Domain domain = new Domain(
                Frame.CONDUCTING, model.getNodes().requireIndex("b"), Feature.TRAVELING_DISCONNECTOR, Feature.NONE);
        int truePoint = model.getPoints().requireIndex(trueDevice);

        assertThat(createBounds()
                        .provesFormula(new Formula.Quantifier(isAll, domain, point -> Formula.of(point == truePoint))))
                .isEqualTo(expected);
    }

    @Test
    void evaluatesADeferredFormula() {
        assertThat(createBounds().provesFormula(Formula.defer(() -> Formula.of(false))))
                .isFalse();
        assertThat(createBounds().provesFormula(Formula.defer(() -> Formula.of(true))))
                .isTrue();
    }

    /** The permit alone makes the voltage at b differ between worlds. */
    @ParameterizedTest
    @CsvSource({"D1, true", "V, true", "E, false"})
    void countsAnUnknownPointUnlessItIsAnEarthingSwitch(String point, boolean expected) {
        scenario.addPermit(TestCommand.closeDevice("Q0"));
        Atom hasVoltage =
                new Atom(Frame.CONDUCTING, model.getNodes().requireIndex("b"), Feature.VOLTAGE, IdIndex.ABSENT, null);
        Formula formula = new Formula.Literal(hasVoltage, true);
        assertThat(createBounds().involvesUnknownReading(formula)).isFalse();

        scenario.setReading(point, Reading.STALE);

        assertThat(createBounds().involvesUnknownReading(formula)).isEqualTo(expected);
    }

    private PlainBounds createBounds() {
        return new PlainBounds(new WorldSet(new Facts(scenario.getState())), new Traversal(model, new WorkMeter()));
    }
}
