package io.interlock.core.kernel.rules;

import static io.interlock.core.kernel.logic.Formula.allOf;
import static io.interlock.core.kernel.logic.Formula.not;
import static io.interlock.core.kernel.network.Feature.EARTH;

import io.interlock.core.kernel.logic.Formula;
import io.interlock.core.kernel.logic.Frame;
import io.interlock.core.kernel.logic.SwitchMovement;
import io.interlock.core.kernel.logic.View;

/** A close joins an earthed side to one that is not. */
record EarthSpreadRule() implements Rule {
    @Override
    public Formula defineViolation(SwitchMovement movement, RuleScope scope) {
        if (!movement.isConnecting()) {
            return Formula.of(false);
        }
        Frame before = movement.getFrameBefore().withView(View.WITHOUT_TRANSFORMERS);
        return movement.matchEitherSide((near, far) ->
                allOf(before.reaches(near, EARTH), not(before.reaches(far, EARTH)), not(before.connects(near, far))));
    }
}
