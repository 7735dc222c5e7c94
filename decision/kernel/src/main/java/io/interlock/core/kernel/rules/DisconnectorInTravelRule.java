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
import java.util.function.Supplier;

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
        Formula loadsUnknown =
                movement.matchEitherSide((near, far) -> bay.exists(near, UNKNOWN_DISCONNECTOR, Feature.NONE, device -> {
                    DisconnectorDuty duty = DisconnectorDuty.of(scope, device, before);
                    return scope.waivedElements().contains(device)
                            ? Formula.of(false)
                            : lacksBypassAnd(
                                    movement,
                                    duty,
                                    () -> allOf(
                                            bay.withPosition(device, true).connects(near, duty.node1()),
                                            movement.matchEitherSide(
                                                    (fed, feeding) -> startsCurrent(duty, fed, feeding))));
                }));
        Formula loadsTraveling = movement.matchEitherSide((fed, feeding) -> Formula.withShortcut(
                feedsSide.createFormula(fed, feeding), before.exists(fed, TRAVELING_DISCONNECTOR, SOURCE, device -> {
                    DisconnectorDuty duty = DisconnectorDuty.of(scope, device, before);
                    return scope.waivedElements().contains(device)
                            ? Formula.of(false)
                            : lacksBypassAnd(movement, duty, () -> startsCurrent(duty, fed, feeding));
                })));
        return anyOf(Formula.withShortcut(movement.matchEitherSide(feedsSide), loadsUnknown), loadsTraveling);
    }

    @Override
    public boolean namesDisconnectors() {
        return true;
    }

    /** {@code current} implies that each side of the disconnector has an infeed after the close. */
    private static Formula lacksBypassAnd(Movement close, DisconnectorDuty duty, Supplier<Formula> current) {
        Frame after = close.getFrameAfter().withPosition(duty.device(), false);
        return allOf(
                not(duty.isBypassed(after)),
                Formula.withShortcut(
                        allOf(after.reaches(duty.node1(), INFEED), after.reaches(duty.node2(), INFEED)),
                        Formula.defer(current)));
    }

    /** The close joins {@code feeding} to {@code fed}, which is on a side of the disconnector that is not energized. */
    private static Formula startsCurrent(DisconnectorDuty duty, int fed, int feeding) {
        Frame open = duty.getOpenFrame();
        Movement.SidedFormula completesCircuit = (near, far) -> {
            // The feeding side brings a voltage for a dead load or a loop; or the first source or load for a live far
            // side.
            Formula bringsVoltage = allOf(
                    duty.isEnergized(feeding),
                    anyOf(allOf(open.reaches(far, LOAD), not(duty.isEnergized(far))), open.connects(fed, far)));
            Formula bringsLoad = allOf(
                    duty.isEnergized(far),
                    not(open.reaches(fed, LOAD)),
                    anyOf(open.reaches(feeding, LOAD), duty.isEnergized(feeding)));
            return allOf(anyOf(bringsVoltage, bringsLoad), open.connects(fed, near));
        };
        return allOf(
                not(open.connects(fed, feeding)), not(duty.isEnergized(fed)), duty.matchEitherSide(completesCircuit));
    }
}
