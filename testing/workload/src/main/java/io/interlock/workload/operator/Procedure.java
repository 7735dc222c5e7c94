package io.interlock.workload.operator;

import io.interlock.core.model.Action;
import io.interlock.core.model.ModelDefinition.Switch;
import java.util.List;

/**
 * A switching sequence. Its steps, inverted and in reverse order, restore the initial state.
 *
 * @param workArea the nodes at which no other procedure may run at the same time
 */
record Procedure(List<Step> steps, List<String> workArea) {
    record Step(Switch device, Action action) {
        Step invert() {
            return new Step(device, action == Action.OPEN ? Action.CLOSE : Action.OPEN);
        }
    }

    String getStation() {
        return steps.getFirst().device().station();
    }
}
