package io.interlock.core.kernel.rules;

import static io.interlock.core.kernel.logic.Formula.allOf;
import static io.interlock.core.kernel.logic.Formula.not;
import static io.interlock.core.kernel.network.Feature.BRANCH;

import io.interlock.core.kernel.logic.Formula;
import io.interlock.core.kernel.logic.Frame;
import io.interlock.core.kernel.logic.SwitchMovement;
import io.interlock.core.model.SwitchKind;

/** A disconnector moves, one side is energized, and the other reaches only lines or transformers. */
record DisconnectorChargingRule() implements Rule {
    @Override
    public Formula defineViolation(SwitchMovement movement, RuleScope scope) {
        if (movement.kind() != SwitchKind.DISCONNECTOR) {
            return Formula.of(false);
        }
        DisconnectorDuty duty = DisconnectorDuty.of(scope, movement.device(), movement.getFrameBefore());
        Frame open = duty.getOpenFrame();
        return movement.matchEitherSide((near, far) -> allOf(
                open.reaches(far, BRANCH),
                duty.isEnergized(near),
                not(duty.hasSourceOrLoad(far)),
                not(open.connects(near, far))));
    }
}
