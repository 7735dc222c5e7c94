package io.interlock.core.kernel.rules;

import static io.interlock.core.kernel.logic.Formula.allOf;
import static io.interlock.core.kernel.logic.Formula.anyOf;
import static io.interlock.core.kernel.logic.Formula.not;
import static io.interlock.core.kernel.network.Feature.CUSTOMER;
import static io.interlock.core.kernel.network.Feature.LIVE_SENSOR;
import static io.interlock.core.kernel.network.Feature.SOURCE;
import static io.interlock.core.kernel.network.Feature.VOLTAGE;

import io.interlock.core.kernel.logic.Formula;
import io.interlock.core.kernel.logic.Frame;
import io.interlock.core.kernel.logic.Mode;
import io.interlock.core.kernel.logic.SwitchMovement;

/**
 * An opening de-energizes a customer for every value of the unknown readings; or the customer is energized and connected
 * to the device for every value, and loses its last possible path to a modeled source.
 */
record LoadInterruptionRule() implements Rule {
    @Override
    public Formula defineViolation(SwitchMovement movement, RuleScope scope) {
        if (!movement.isOpening()) {
            return Formula.of(false);
        }
        Frame certain = movement.getFrameAfter().withMode(Mode.UNKNOWN_INACTIVE);
        Frame possible = movement.getFrameAfter().withMode(Mode.UNKNOWN_ACTIVE);
        return movement.matchEitherSide((near, far) -> {
            Formula losesSource = allOf(
                    anyOf(certain.reaches(near, VOLTAGE), certain.reaches(far, LIVE_SENSOR)),
                    possible.reaches(near, SOURCE));
            // The first term is implied, but lets one cut around a dead grid refute both alternatives.
            Formula losesSensor = allOf(
                    certain.reaches(near, VOLTAGE),
                    certain.reaches(near, LIVE_SENSOR),
                    not(possible.reaches(far, LIVE_SENSOR)));
            return allOf(
                    certain.reachesExcept(far, CUSTOMER, scope.waivedElements()),
                    not(possible.reaches(far, SOURCE)),
                    not(possible.connects(near, far)),
                    anyOf(losesSource, losesSensor));
        });
    }

    @Override
    public boolean namesLoads() {
        return true;
    }

    @Override
    public boolean isDefinedOnOneWorld() {
        return false;
    }
}
