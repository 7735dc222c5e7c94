package io.interlock.core.kernel.rules;

import static io.interlock.core.kernel.logic.Formula.allOf;
import static io.interlock.core.kernel.logic.Formula.anyOf;
import static io.interlock.core.kernel.logic.Formula.not;
import static io.interlock.core.kernel.network.Feature.INFEED;
import static io.interlock.core.kernel.network.Feature.LOAD;
import static io.interlock.core.kernel.network.Feature.SOURCE;
import static io.interlock.core.kernel.network.Feature.TRAVELING_DISCONNECTOR;
import static io.interlock.core.kernel.network.Feature.VOLTAGE;

import io.interlock.core.kernel.logic.Domain;
import io.interlock.core.kernel.logic.Formula;
import io.interlock.core.kernel.logic.Frame;
import io.interlock.core.kernel.logic.Mode;
import io.interlock.core.kernel.logic.Movement;
import io.interlock.core.kernel.logic.View;
import io.interlock.core.kernel.network.Feature;

/**
 * For every value of the unknown readings, an opening newly puts under load a disconnector that has a fresh in-travel
 * reading. An opening only removes paths, so it can do that only by removing the last bypass.
 */
public record BypassRemovalRule() implements Rule {
    @Override
    public Formula defineViolation(Movement movement, RuleScope scope) {
        return movement.isOpening()
                ? new Formula.Quantifier(
                        false,
                        getDomain(movement),
                        device -> newlyLoads(movement, scope, device, Mode.UNKNOWN_INACTIVE, Mode.UNKNOWN_ACTIVE))
                : Formula.of(false);
    }

    /** Returns the traveling disconnectors whose bypass may include the device of {@code opening}. */
    public static Domain getDomain(Movement opening) {
        return new Domain(
                opening.getFrameBefore().withView(View.SWITCHES_ONLY),
                opening.node1(),
                TRAVELING_DISCONNECTOR,
                Feature.NONE);
    }

    /** The needed paths exist in mode {@code lower}, and the others are absent in {@code upper}. */
    public static Formula newlyLoads(Movement opening, RuleScope scope, int device, Mode lower, Mode upper) {
        DisconnectorDuty duty = DisconnectorDuty.of(scope, device, opening.getFrameBefore());
        Frame certain = opening.getFrameAfter().withPosition(device, false).withMode(lower);
        Frame possible = certain.withMode(upper);
        // The bypass joined both sides, so a source on one side explains the live sensors of the other.
        Movement.SidedFormula mayLoseOnlyVoltage = (near, far) -> allOf(
                not(certain.reaches(far, SOURCE | LOAD)),
                possible.reaches(near, SOURCE),
                anyOf(
                        certain.reaches(near, SOURCE),
                        not(possible.connects(near, far)),
                        allOf(not(certain.reaches(near, LOAD)), not(certain.connects(near, far)))));
        return allOf(
                duty.isBypassed(opening.getFrameBefore().withMode(lower)),
                not(duty.isBypassed(possible)),
                duty.carriesLoad(node -> certain.reaches(node, VOLTAGE), node -> certain.reaches(node, INFEED)),
                not(duty.matchEitherSide(mayLoseOnlyVoltage)));
    }

    @Override
    public boolean isDefinedOnOneWorld() {
        return false;
    }
}
