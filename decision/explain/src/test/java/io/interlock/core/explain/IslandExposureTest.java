package io.interlock.core.explain;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Reading;
import io.interlock.core.api.Reason;
import io.interlock.core.api.ReasonCode;
import io.interlock.core.api.RuleMode;
import io.interlock.core.explain.oracle.Scenario;
import io.interlock.core.kernel.network.OutstandingCommand.Phase;
import io.interlock.core.model.Position;
import io.interlock.core.model.TestNetworkBuilder;
import io.interlock.oracle.TestCommand;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * <pre>
 * G - Y1 (dispatched) - a0 - B1 - ... - aN -+- Y2 (command) -+- b - E (unknown)
 *                       V1 live             +- U (unknown)  -+  V2 live
 * </pre>
 */
class IslandExposureTest {
    @ParameterizedTest
    @ValueSource(ints = {2, 60})
    void protectsAPermitThatIsTheOnlyPossiblePathToASource(int breakerCount) {
        TestNetworkBuilder builder = new TestNetworkBuilder().selectStation("S").addNodes("g", "b", "a0");
        for (int index = 1; index <= breakerCount; index++) {
            builder.addNodes("a" + index).addBreaker("B" + index, "a" + (index - 1), "a" + index, Position.CLOSED);
        }
        builder.addSource("G", "g")
                .addSynchroCheckBreaker("Y1", "g", "a0", Position.OPEN)
                .addSynchroCheckBreaker("Y2", "a" + breakerCount, "b", Position.OPEN)
                .addBreaker("U", "a" + breakerCount, "b", Position.OPEN)
                .addEarthingSwitch("E", "b", Position.OPEN)
                .addSensor("V1", "a0")
                .addSensor("V2", "b");
        Scenario scenario = new Scenario(builder.buildDefinition())
                .setMode(ReasonCode.ENERGIZE_EARTHED, RuleMode.OVERRIDABLE)
                .setReading("V1", Reading.LIVE)
                .setReading("V2", Reading.LIVE);
        TestCommand first = new TestCommand("Y1", true, true);
        assertThat(scenario.checkCommand(first).reasons()).isEmpty();
        scenario.addPermit(first, Phase.DISPATCHED)
                .setReading("U", Reading.BAD_QUALITY)
                .setReading("E", Reading.BAD_QUALITY);
        TestCommand second = new TestCommand("Y2", true, true);

        assertThat(scenario.getExpectedCodes(second))
                .containsExactlyInAnyOrder(ReasonCode.ENERGIZE_EARTHED, ReasonCode.PERMIT_CONFLICT);
        assertThat(scenario.checkCommand(second).reasons())
                .map(Reason::code)
                .containsExactlyInAnyOrder(ReasonCode.ENERGIZE_EARTHED, ReasonCode.PERMIT_CONFLICT);
    }
}
