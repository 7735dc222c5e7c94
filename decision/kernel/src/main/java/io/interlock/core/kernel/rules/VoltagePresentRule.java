package io.interlock.core.kernel.rules;

import static io.interlock.core.kernel.network.Feature.LIVE_SENSOR;

import io.interlock.core.kernel.logic.Formula;
import io.interlock.core.kernel.logic.SwitchMovement;

/** An earthing switch closes on a section that is connected to a live sensor. */
record VoltagePresentRule() implements Rule {
    @Override
    public Formula defineViolation(SwitchMovement movement, RuleScope scope) {
        return movement.isEarthing()
                ? movement.getFrameBefore().reaches(movement.node1(), LIVE_SENSOR)
                : Formula.of(false);
    }
}
