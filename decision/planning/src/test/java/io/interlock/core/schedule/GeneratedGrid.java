package io.interlock.core.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Decision;
import io.interlock.core.generator.GridGenerator;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.state.PhysicalGrid;
import io.interlock.core.state.TestInterlock;
import java.util.List;

/** A generated grid whose sensors follow the true positions, computed without the code under test. */
final class GeneratedGrid {
    private final ModelDefinition definition;
    private final TestInterlock interlock;

    GeneratedGrid(int stationCount, long seed) {
        definition = GridGenerator.generate(stationCount, seed);
        interlock = new TestInterlock(definition);
        PhysicalGrid.updateSensors(interlock);
    }

    ModelDefinition getDefinition() {
        return definition;
    }

    TestInterlock getInterlock() {
        return interlock;
    }

    Plan createPlan(PlanRequest.Goal goal, PlanRequest.Equipment equipment, String id) {
        return Planner.createPlan(interlock.getState(), new PlanRequest(goal, equipment, id));
    }

    /** Runs each step with its own permit, and asserts that none causes an accident. */
    void executePlan(Plan plan) {
        assertThat(plan.feasible()).as(plan.obstacle()).isTrue();
        for (ScheduleStep step : plan.steps()) {
            Decision decision = interlock.requestAndDispatch(step.device(), step.action(), step.synchronize());
            assertThat(PhysicalGrid.findAccident(interlock, decision)).isNull();
            interlock.executeInField(decision);
            PhysicalGrid.updateSensors(interlock);
        }
    }

    List<String> findAbnormalSwitches() {
        return definition.switches().stream()
                .filter(device -> !interlock
                        .getFieldValue(device.id())
                        .name()
                        .equals(device.normalPosition().name()))
                .map(ModelDefinition.Switch::id)
                .toList();
    }
}
