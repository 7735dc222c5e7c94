package io.interlock.core.kernel.rules;

import static io.interlock.core.kernel.logic.Formula.allOf;
import static io.interlock.core.kernel.logic.Formula.anyOf;
import static io.interlock.core.kernel.logic.Formula.not;
import static io.interlock.core.kernel.network.Feature.INFEED;
import static io.interlock.core.kernel.network.Feature.LIVE_SENSOR;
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
 * terminal without passing a breaker. For a synchronizing close, the kernel takes live sensors as unknown.
 */
public record DisconnectorInTravelRule() implements Rule {
    @Override
    public Formula defineViolation(Movement movement, RuleScope scope) {
        if (!movement.isConnecting()) {
            return Formula.of(false);
        }
        Frame before = movement.getFrameBefore();
        Formula loadsTraveling = movement.matchEitherSide((fed, feeding) -> Formula.withShortcut(
                feedsSide(before, fed, feeding), before.exists(fed, TRAVELING_DISCONNECTOR, SOURCE, device -> {
                    DisconnectorDuty duty = DisconnectorDuty.of(scope, device, before);
                    return scope.waivedElements().contains(device)
                            ? Formula.of(false)
                            : lacksBypassAnd(movement, duty, () -> startsCurrent(duty, fed, feeding));
                })));
        return anyOf(loadsAdjacentDisconnector(movement, scope), loadsTraveling);
    }

    /** Returns the violation for the unknown disconnectors that a terminal reaches without passing a breaker. */
    public static Formula loadsAdjacentDisconnector(Movement close, RuleScope scope) {
        Frame before = close.getFrameBefore();
        Frame bay = before.withView(View.WITHOUT_BREAKERS);
        return Formula.withShortcut(
                close.matchEitherSide((fed, feeding) -> feedsSide(before, fed, feeding)),
                close.matchEitherSide((near, far) -> bay.exists(near, UNKNOWN_DISCONNECTOR, Feature.NONE, device -> {
                    DisconnectorDuty duty = DisconnectorDuty.of(scope, device, before);
                    return scope.waivedElements().contains(device)
                            ? Formula.of(false)
                            : lacksBypassAnd(
                                    close,
                                    duty,
                                    () -> allOf(
                                            bay.withPosition(device, true).connects(near, duty.node1()),
                                            close.matchEitherSide(
                                                    (fed, feeding) -> startsCurrent(duty, fed, feeding))));
                })));
    }

    /**
     * Follows from {@link #startsCurrent}. The certain graph lacks the disconnector. If it has a live sensor at {@code fed},
     * that side is either energized, or supplied through the disconnector, which is then loaded already by any load there.
     */
    private static Formula feedsSide(Frame before, int fed, int feeding) {
        Frame certain = before.withMode(Mode.CERTAIN);
        return allOf(
                before.reaches(feeding, INFEED),
                not(certain.reaches(fed, SOURCE)),
                anyOf(not(certain.reaches(fed, LIVE_SENSOR)), not(certain.reaches(fed, LOAD))));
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
