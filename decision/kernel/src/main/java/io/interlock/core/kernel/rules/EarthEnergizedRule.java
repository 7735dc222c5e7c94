package io.interlock.core.kernel.rules;

import static io.interlock.core.kernel.network.Feature.VOLTAGE;

import io.interlock.core.kernel.logic.Formula;
import io.interlock.core.kernel.logic.SwitchMovement;

/** An earthing switch closes on an energized section. */
record EarthEnergizedRule() implements Rule {
    @Override
    public Formula defineViolation(SwitchMovement movement, RuleScope scope) {
        return movement.isEarthing()
                ? movement.getFrameBefore().reaches(movement.node1(), scope.addFollowingSources(VOLTAGE))
                : Formula.of(false);
    }
}
