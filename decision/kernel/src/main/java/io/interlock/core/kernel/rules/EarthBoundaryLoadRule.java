package io.interlock.core.kernel.rules;

import static io.interlock.core.kernel.network.Feature.LOAD;

import io.interlock.core.kernel.logic.Formula;
import io.interlock.core.kernel.logic.SwitchMovement;
import io.interlock.core.kernel.logic.View;

/** An earthing switch closes on a load that no switch in the model can separate from it. */
record EarthBoundaryLoadRule() implements Rule {
    @Override
    public Formula defineViolation(SwitchMovement movement, RuleScope scope) {
        return movement.isEarthing()
                ? movement.getFrameBefore()
                        .withView(View.WITHOUT_SWITCHES)
                        .reachesExcept(movement.node1(), LOAD, scope.waivedElements())
                : Formula.of(false);
    }

    @Override
    public boolean namesLoads() {
        return true;
    }
}
