package io.interlock.core.kernel.rules;

import static io.interlock.core.kernel.logic.Formula.allOf;
import static io.interlock.core.kernel.logic.Formula.not;

import io.interlock.core.kernel.logic.Formula;
import io.interlock.core.kernel.logic.SwitchMovement;
import io.interlock.core.model.SwitchKind;

/** A disconnector moves, it has no bypass, one side is energized, and the other reaches a source or load. */
record DisconnectorUnderLoadRule() implements Rule {
    @Override
    public Formula defineViolation(SwitchMovement movement, RuleScope scope) {
        if (movement.kind() != SwitchKind.DISCONNECTOR) {
            return Formula.of(false);
        }
        DisconnectorDuty duty = DisconnectorDuty.of(scope, movement.device(), movement.getFrameBefore());
        return allOf(duty.carriesLoad(duty::isEnergized, duty::hasSourceOrLoad), not(duty.isBypassed(duty.before())));
    }
}
