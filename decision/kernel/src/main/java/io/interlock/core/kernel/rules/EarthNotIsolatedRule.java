package io.interlock.core.kernel.rules;

import static io.interlock.core.kernel.logic.Formula.allOf;
import static io.interlock.core.kernel.logic.Formula.anyOf;
import static io.interlock.core.kernel.network.Feature.INFEED;
import static io.interlock.core.kernel.network.Feature.LOAD;
import static io.interlock.core.kernel.network.Feature.VOLTAGE;

import io.interlock.core.kernel.logic.Formula;
import io.interlock.core.kernel.logic.Frame;
import io.interlock.core.kernel.logic.SwitchMovement;
import io.interlock.core.kernel.logic.View;
import io.interlock.core.model.SwitchKind;

/**
 * With all breakers counted as closed: an earthing switch closes and reaches a source or a separable load; or another
 * switch, not a breaker, joins a side with a source or load to a separate, earthed side that is not evidently live.
 */
record EarthNotIsolatedRule() implements Rule {
    @Override
    public Formula defineViolation(SwitchMovement movement, RuleScope scope) {
        Frame zone = movement.getFrameBefore().withView(View.ISOLATION);
        if (movement.isEarthing()) {
            int node = movement.node1();
            return anyOf(
                    zone.reaches(node, scope.addFollowingSources(VOLTAGE)),
                    zone.reachesExcept(node, LOAD, scope.findBoundaryLoadNodes(node)));
        }
        if (!movement.isConnecting() || movement.kind() == SwitchKind.BREAKER) {
            return Formula.of(false);
        }
        return movement.matchEitherSide((near, far) -> allOf(
                zone.reaches(near, scope.addFollowingSources(INFEED)),
                EarthedSide.isSeparateAndEarthed(zone, near, far)));
    }
}
