package io.interlock.core.kernel.rules;

import static io.interlock.core.kernel.logic.Formula.allOf;
import static io.interlock.core.kernel.logic.Formula.anyOf;
import static io.interlock.core.kernel.network.Feature.REPORTED_EARTH;
import static io.interlock.core.kernel.network.Feature.VOLTAGE;

import io.interlock.core.kernel.logic.Formula;
import io.interlock.core.kernel.logic.Frame;
import io.interlock.core.kernel.logic.SwitchMovement;
import io.interlock.core.kernel.logic.View;

/**
 * A close joins an energized side to a separate, earthed side that is not evidently live; or to any side that reaches,
 * without passing a breaker, an earthing switch that reads CLOSED.
 */
record EnergizeEarthedRule() implements Rule {
    @Override
    public Formula defineViolation(SwitchMovement movement, RuleScope scope) {
        if (!movement.isConnecting()) {
            return Formula.of(false);
        }
        Frame before = movement.getFrameBefore();
        return movement.matchEitherSide((near, far) -> allOf(
                before.reaches(near, scope.addFollowingSources(VOLTAGE)),
                anyOf(
                        EarthedSide.isSeparateAndEarthed(before, near, far),
                        before.withView(View.WITHOUT_BREAKERS).reaches(far, REPORTED_EARTH))));
    }
}
