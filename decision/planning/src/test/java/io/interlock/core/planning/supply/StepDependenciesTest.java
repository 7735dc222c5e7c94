package io.interlock.core.planning.supply;

import static io.interlock.core.model.Position.CLOSED;
import static io.interlock.core.model.Position.OPEN;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.telemetry.PointValue;
import io.interlock.core.kernel.network.Command;
import io.interlock.core.model.Action;
import io.interlock.core.model.TestNetworkBuilder;
import io.interlock.core.planning.PlanBuilder;
import io.interlock.core.planning.study.Study;
import io.interlock.core.planning.testing.SimulatedGrid;
import java.util.List;
import org.junit.jupiter.api.Test;

class StepDependenciesTest {
    /** G - g -(U0, unknown)- a -(A0)- ==== -(S0, silent)- ==== b -[B9]- load D */
    @Test
    void waitsForAnOpeningThatKeepsVoltageFromASilentStation() {
        SimulatedGrid grid = new SimulatedGrid(new TestNetworkBuilder()
                .addSource("G", "g")
                .addBreaker("U0", "g", "a", OPEN)
                .addBreaker("A0", "a", "as", CLOSED)
                .selectStation("S")
                .addBreaker("S0", "sa", "sb", CLOSED)
                .selectStation("B")
                .addDisconnector("B9", "b", "load", CLOSED)
                .addLoad("D", "load")
                .addLine("AS", "as", "sa")
                .addLine("SB", "sb", "b")
                .buildDefinition());
        grid.getInterlock().changePoint("U0", PointValue.BAD_QUALITY);
        grid.silenceStations(List.of("S"));

        assertWaitsForOpening(grid, "A0", "B9", Action.OPEN);
    }

    @Test
    void waitsForAnIsolatorBehindAnUnknownDisconnector() {
        SimulatedGrid grid = new SimulatedGrid(buildEarthedChain().buildDefinition());
        grid.getInterlock().changePoint("X1", PointValue.BAD_QUALITY);

        assertWaitsForOpening(grid, "X9", "D9", Action.CLOSE);
    }

    @Test
    void waitsForAnIsolatorBesideASourceWithoutASensor() {
        SimulatedGrid grid = new SimulatedGrid(buildEarthedChain()
                .addSource("G", "g")
                .addBreaker("G0", "g", "bus", OPEN)
                .buildDefinition());

        assertWaitsForOpening(grid, "X9", "D9", Action.CLOSE);
    }

    /** load D -[D9, open]- bus -[X1]- -(X0, open)- -[X9]- earthed by X8 */
    private static TestNetworkBuilder buildEarthedChain() {
        return new TestNetworkBuilder()
                .addLoad("D", "load")
                .addDisconnector("D9", "load", "bus", OPEN)
                .addDisconnector("X1", "bus", "bay", CLOSED)
                .addBreaker("X0", "bay", "exit", OPEN)
                .addDisconnector("X9", "exit", "earthed", CLOSED)
                .addEarthingSwitch("X8", "earthed", CLOSED);
    }

    /** Asserts that {@code action} on {@code device} is refused before {@code openedDevice} opens, and waits for that step. */
    private static void assertWaitsForOpening(SimulatedGrid grid, String openedDevice, String device, Action action) {
        PlanBuilder plan = new PlanBuilder(grid.getState());
        Command dependent = plan.getStudy().resolveCommand(device, action, false);
        assertThat(plan.addCommand(dependent)).isFalse();
        assertThat(plan.addCommand(plan.getStudy().resolveCommand(openedDevice, Action.OPEN, false)))
                .isTrue();
        assertThat(plan.addCommand(dependent)).isTrue();

        StepDependencies dependencies = new StepDependencies(new Study(grid.getState()), plan.getRestrictions());
        dependencies.addStep(plan.getStepsFrom(0).getFirst());

        assertThat(dependencies.addStep(plan.getStepsFrom(1).getFirst()).toIntArray())
                .containsExactly(0);
    }
}
