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
import static io.interlock.core.kernel.network.Feature.VOLTAGE;

import io.interlock.core.kernel.logic.Formula;
import io.interlock.core.kernel.logic.Frame;
import io.interlock.core.kernel.logic.Mode;
import io.interlock.core.kernel.logic.Movement;
import io.interlock.core.kernel.logic.View;
import io.interlock.core.kernel.network.Feature;
import java.util.function.Function;

/**
 * A close newly puts under load a disconnector that has a fresh in-travel reading, or that is unknown and reached from a
 * terminal without passing a breaker. For a synchronizing close, the kernel takes live sensors as unknown.
 *
 * <p>The close joins its terminal {@code feeding} to {@code fed}, which lies on a side of the disconnector. It starts a
 * current in one of two ways, which are named by what that side lacks: {@code VOLTAGE}, or {@code SOURCE | LOAD}.
 */
public record DisconnectorInTravelRule() implements Rule {
    @Override
    public Formula defineViolation(Movement movement, RuleScope scope) {
        return movement.isConnecting()
                ? anyOf(loadsAdjacentDisconnector(movement, scope), loadsTravelingDisconnector(movement, scope))
                : Formula.of(false);
    }

    /** Returns the violation for the disconnectors that have a fresh in-travel reading. */
    public static Formula loadsTravelingDisconnector(Movement close, RuleScope scope) {
        Frame before = close.getFrameBefore();
        return matchAnyCurrent(
                close,
                (fed, feeding, lacking) -> Formula.withShortcut(
                        feedsSide(before, fed, feeding, lacking),
                        before.exists(
                                fed,
                                TRAVELING_DISCONNECTOR,
                                lacking,
                                device -> lacksBypassAnd(
                                        close, scope, device, duty -> startsCurrent(duty, fed, feeding, lacking)))));
    }

    /** Returns the violation for the unknown disconnectors that a terminal reaches without passing a breaker. */
    public static Formula loadsAdjacentDisconnector(Movement close, RuleScope scope) {
        Frame before = close.getFrameBefore();
        Frame bay = before.withView(View.WITHOUT_BREAKERS);
        return Formula.withShortcut(
                matchAnyCurrent(close, (fed, feeding, lacking) -> feedsSide(before, fed, feeding, lacking)),
                close.matchEitherSide((near, far) -> bay.exists(
                        near,
                        UNKNOWN_DISCONNECTOR,
                        Feature.NONE,
                        device -> lacksBypassAnd(
                                close,
                                scope,
                                device,
                                duty -> allOf(
                                        matchAnyCurrent(
                                                close,
                                                (fed, feeding, lacking) -> startsCurrent(duty, fed, feeding, lacking)),
                                        bay.withPosition(device, true).connects(near, duty.node1()))))));
    }

    @Override
    public boolean namesDisconnectors() {
        return true;
    }

    private interface CurrentFormula {
        Formula createFormula(int fed, int feeding, int lacking);
    }

    private static Formula matchAnyCurrent(Movement close, CurrentFormula formula) {
        return close.matchEitherSide((fed, feeding) -> anyOf(
                formula.createFormula(fed, feeding, VOLTAGE), formula.createFormula(fed, feeding, SOURCE | LOAD)));
    }

    /** Follows from {@link #startsCurrent} for every disconnector, since the certain graph has none that is unknown. */
    private static Formula feedsSide(Frame before, int fed, int feeding, int lacking) {
        return allOf(
                not(before.withMode(Mode.CERTAIN).reaches(fed, lacking)), before.reaches(feeding, lacking | VOLTAGE));
    }

    /** {@code current} implies that each side of the disconnector has an infeed after the close. */
    private static Formula lacksBypassAnd(
            Movement close, RuleScope scope, int device, Function<DisconnectorDuty, Formula> current) {
        DisconnectorDuty duty = DisconnectorDuty.of(scope, device, close.getFrameBefore());
        Frame after = close.getFrameAfter().withPosition(device, false);
        return scope.waivedElements().contains(device)
                ? Formula.of(false)
                : allOf(
                        not(duty.isBypassed(after)),
                        Formula.withShortcut(
                                allOf(after.reaches(duty.node1(), INFEED), after.reaches(duty.node2(), INFEED)),
                                Formula.defer(() -> current.apply(duty))));
    }

    /**
     * Either both sides are dead, and the close brings voltage for a load or a loop. Or the far side is energized, and the
     * close brings the first source or load to the near side, whose live sensors the closed disconnector must explain.
     */
    private static Formula startsCurrent(DisconnectorDuty duty, int fed, int feeding, int lacking) {
        Frame open = duty.getOpenFrame();
        // Without a bypass, only the disconnector itself joins its terminals.
        Formula isClosed = duty.before().withView(View.SWITCHES_ONLY).connects(duty.node1(), duty.node2());
        Formula closesCircuit = duty.matchEitherSide((near, far) -> allOf(
                not(open.reaches(near, lacking)),
                lacking == VOLTAGE
                        ? allOf(
                                not(open.reaches(far, VOLTAGE)),
                                anyOf(open.reaches(far, LOAD), open.connects(near, far)))
                        : anyOf(
                                allOf(not(open.reaches(near, LIVE_SENSOR)), open.reaches(far, VOLTAGE)),
                                allOf(open.reaches(far, SOURCE), isClosed)),
                open.connects(fed, near)));
        return allOf(closesCircuit, open.reaches(feeding, lacking | VOLTAGE), not(open.connects(fed, feeding)));
    }
}
