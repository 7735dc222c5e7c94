package io.interlock.core.kernel.rules;

import static io.interlock.core.kernel.logic.Formula.allOf;
import static io.interlock.core.kernel.logic.Formula.anyOf;
import static io.interlock.core.kernel.logic.Formula.not;
import static io.interlock.core.kernel.network.Feature.INFEED;
import static io.interlock.core.kernel.network.Feature.LOAD;
import static io.interlock.core.kernel.network.Feature.SOURCE;
import static io.interlock.core.kernel.network.Feature.TRAVELING_DISCONNECTOR;
import static io.interlock.core.kernel.network.Feature.UNKNOWN_DISCONNECTOR;

import io.interlock.core.kernel.logic.Formula;
import io.interlock.core.kernel.logic.Frame;
import io.interlock.core.kernel.logic.Mode;
import io.interlock.core.kernel.logic.Movement;
import io.interlock.core.kernel.logic.View;
import io.interlock.core.kernel.network.Feature;

/**
 * A close newly puts under load a disconnector that has a fresh in-travel reading, or that is unknown and reached from a
 * terminal without passing a breaker.
 */
record DisconnectorInTravelRule() implements Rule {
    @Override
    public Formula defineViolation(Movement movement, RuleScope scope) {
        if (!movement.isConnecting()) {
            return Formula.of(false);
        }
        Frame before = movement.getFrameBefore();
        Frame bay = before.withView(View.WITHOUT_BREAKERS);
        // A close changes a duty only by bringing a source or load to a side that has no source.
        Movement.SidedFormula feedsSide = (near, far) -> allOf(
                before.reaches(far, INFEED), not(before.withMode(Mode.CERTAIN).reaches(near, SOURCE)));
        Formula loadsUnknown = movement.matchEitherSide((near, far) -> bay.exists(
                near,
                UNKNOWN_DISCONNECTOR,
                Feature.NONE,
                device -> allOf(
                        bay.withPosition(device, true)
                                .connects(near, scope.model().getNode1(device)),
                        movement.matchEitherSide(
                                (fed, feeding) -> newlyLoads(movement, scope, device, fed, feeding)))));
        Formula loadsTraveling = movement.matchEitherSide((near, far) -> allOf(
                feedsSide.createFormula(near, far),
                before.exists(
                        near,
                        TRAVELING_DISCONNECTOR,
                        SOURCE,
                        device -> newlyLoads(movement, scope, device, near, far))));
        return anyOf(allOf(movement.matchEitherSide(feedsSide), loadsUnknown), loadsTraveling);
    }

    /** The close joins {@code feeding} to {@code fed}, which is on a side of the disconnector that is not energized. */
    private static Formula newlyLoads(Movement close, RuleScope scope, int device, int fed, int feeding) {
        DisconnectorDuty duty = DisconnectorDuty.of(scope, device, close.getFrameBefore());
        Frame open = duty.getOpenFrame();
        Movement.SidedFormula startsCurrent = (near, far) -> {
            // The fed side gains its first source or load; or it gains a voltage, which drives a dead load or a loop.
            Formula gainsInfeed = allOf(
                    duty.hasSourceOrLoad(far),
                    duty.hasSourceOrLoad(feeding),
                    not(duty.hasSourceOrLoad(fed)),
                    anyOf(duty.isEnergized(far), duty.isEnergized(feeding)));
            Formula gainsVoltage = allOf(
                    anyOf(allOf(open.reaches(far, LOAD), not(duty.isEnergized(far))), open.connects(fed, far)),
                    duty.isEnergized(feeding));
            return allOf(anyOf(gainsInfeed, gainsVoltage), open.connects(fed, near));
        };
        return allOf(
                not(open.connects(fed, feeding)),
                not(duty.isEnergized(fed)),
                not(duty.isBypassed(close.getFrameAfter())),
                duty.matchEitherSide(startsCurrent));
    }
}
