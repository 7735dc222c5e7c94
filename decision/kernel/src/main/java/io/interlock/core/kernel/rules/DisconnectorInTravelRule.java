package io.interlock.core.kernel.rules;

import static io.interlock.core.kernel.logic.Formula.allOf;
import static io.interlock.core.kernel.logic.Formula.anyOf;
import static io.interlock.core.kernel.logic.Formula.not;
import static io.interlock.core.kernel.network.Feature.INFEED;
import static io.interlock.core.kernel.network.Feature.LIVE_SENSOR;
import static io.interlock.core.kernel.network.Feature.LOAD;
import static io.interlock.core.kernel.network.Feature.NONE;
import static io.interlock.core.kernel.network.Feature.SOURCE;
import static io.interlock.core.kernel.network.Feature.TRAVELING_DISCONNECTOR;
import static io.interlock.core.kernel.network.Feature.UNKNOWN_DISCONNECTOR;
import static io.interlock.core.kernel.network.Feature.VOLTAGE;

import io.interlock.core.kernel.logic.Formula;
import io.interlock.core.kernel.logic.Frame;
import io.interlock.core.kernel.logic.Mode;
import io.interlock.core.kernel.logic.SwitchMovement;
import io.interlock.core.kernel.logic.View;
import java.util.function.Function;
import java.util.function.IntFunction;

/**
 * A close newly puts under load a disconnector that has a fresh in-travel reading, or that is unknown and reached from a
 * terminal without passing a breaker. For a synchronizing close, the kernel takes live sensors as unknown.
 */
public record DisconnectorInTravelRule() implements Rule {
    @Override
    public Formula defineViolation(SwitchMovement movement, RuleScope scope) {
        return movement.isConnecting()
                ? anyOf(loadsAdjacentDisconnector(movement, scope), loadsTravelingDisconnector(movement, scope))
                : Formula.of(false);
    }

    /** Returns the violation for the disconnectors that have a fresh in-travel reading. */
    public static Formula loadsTravelingDisconnector(SwitchMovement close, RuleScope scope) {
        Frame before = close.getFrameBefore();
        return matchAnyCurrent(close, scope, current -> {
            IntFunction<Formula> isLoaded = device -> lacksBypassAnd(close, scope, device, current::startsThrough);
            Formula loadsAny = before.exists(
                    current.fed(), TRAVELING_DISCONNECTOR, scope.addFollowingSources(current.lacking()), isLoaded);
            return Formula.withShortcut(current.feedsSide(before), loadsAny);
        });
    }

    /** Returns the violation for the unknown disconnectors that a terminal reaches without passing a breaker. */
    public static Formula loadsAdjacentDisconnector(SwitchMovement close, RuleScope scope) {
        Frame bay = close.getFrameBefore().withView(View.WITHOUT_BREAKERS);
        Formula loadsAny = close.matchEitherSide((near, far) -> {
            Function<DisconnectorDuty, Formula> isLoaded = duty ->
                    allOf(matchAnyCurrent(close, scope, current -> current.startsThrough(duty)), isBeside(duty, near));
            return bay.exists(
                    near, UNKNOWN_DISCONNECTOR, NONE, device -> lacksBypassAnd(close, scope, device, isLoaded));
        });
        return Formula.withShortcut(
                matchAnyCurrent(close, scope, current -> current.feedsSide(close.getFrameBefore())), loadsAny);
    }

    /** Returns the violation for the one disconnector {@code device}, whose reading must be unknown. */
    public static Formula loadsDisconnector(SwitchMovement close, RuleScope scope, int device, boolean isInTravel) {
        DisconnectorDuty disconnector = DisconnectorDuty.of(scope, device, close.getFrameBefore());
        return allOf(
                isInTravel ? Formula.of(true) : close.matchEitherSide((near, far) -> isBeside(disconnector, near)),
                lacksBypassAnd(
                        close,
                        scope,
                        device,
                        duty -> matchAnyCurrent(close, scope, current -> current.startsThrough(duty))));
    }

    @Override
    public boolean namesDisconnectors() {
        return true;
    }

    /** {@code terminal} reaches the disconnector without passing a breaker. It is open in this frame, as in the other terms. */
    private static Formula isBeside(DisconnectorDuty duty, int terminal) {
        Frame bay = duty.getOpenFrame().withView(View.WITHOUT_BREAKERS);
        return anyOf(bay.connects(terminal, duty.node1()), bay.connects(terminal, duty.node2()));
    }

    private static Formula matchAnyCurrent(SwitchMovement close, RuleScope scope, Function<Current, Formula> formula) {
        return close.matchEitherSide((fed, feeding) -> anyOf(
                formula.apply(new Current(fed, feeding, VOLTAGE, scope)),
                formula.apply(new Current(fed, feeding, SOURCE | LOAD, scope))));
    }

    /** {@code current} implies that each side of the disconnector has an infeed after the close. */
    private static Formula lacksBypassAnd(
            SwitchMovement close, RuleScope scope, int device, Function<DisconnectorDuty, Formula> current) {
        DisconnectorDuty duty = DisconnectorDuty.of(scope, device, close.getFrameBefore());
        Frame after = close.getFrameAfter().withPosition(device, false);
        int infeed = scope.addFollowingSources(INFEED);
        Formula hasInfeeds = allOf(after.reaches(duty.node1(), infeed), after.reaches(duty.node2(), infeed));
        Formula isLoaded = Formula.withShortcut(hasInfeeds, Formula.defer(() -> current.apply(duty)));
        return allOf(Formula.of(!scope.waivedElements().contains(device)), not(duty.isBypassed(after)), isLoaded);
    }

    /** The close joins its terminal {@code feeding} to {@code fed}, whose side lacks VOLTAGE, or else SOURCE and LOAD. */
    private record Current(int fed, int feeding, int lacking, RuleScope scope) {
        /** Follows from {@link #startsThrough} for every disconnector, since the certain graph has none that is unknown. */
        Formula feedsSide(Frame before) {
            Frame certain = before.withMode(Mode.CERTAIN);
            return allOf(
                    not(certain.reaches(fed, scope.addFollowingSources(lacking))),
                    before.reaches(feeding, scope.addFollowingSources(lacking | VOLTAGE)),
                    not(certain.connects(fed, feeding)),
                    // The far side of the disconnector is energized, and the possible graph has that disconnector.
                    lacking == VOLTAGE
                            ? Formula.of(true)
                            : before.withMode(Mode.POSSIBLE).reaches(fed, scope.addFollowingSources(VOLTAGE)));
        }

        /**
         * Either both sides are dead, and the close brings voltage for a load or a loop. Or the far side is energized, and the
         * close brings the first source or load to the near side, whose live sensors the closed disconnector must explain.
         */
        Formula startsThrough(DisconnectorDuty duty) {
            Frame open = duty.getOpenFrame();
            // Without a bypass, only the disconnector itself joins its terminals.
            Formula isClosed = duty.before().withView(View.SWITCHES_ONLY).connects(duty.node1(), duty.node2());
            Formula closesCircuit = duty.matchEitherSide((near, far) -> {
                Formula isLive = duty.reachesWhileOpen(far, VOLTAGE);
                // One grid-following source cannot both run for the feeding side and stand still for the far side.
                Formula isSeparate =
                        scope.model().hasFollowingSources() ? not(open.connects(feeding, far)) : Formula.of(true);
                Formula farSide = lacking == VOLTAGE
                        ? allOf(
                                not(isLive),
                                anyOf(duty.reachesWhileOpen(far, LOAD), open.connects(near, far)),
                                isSeparate)
                        : anyOf(
                                allOf(not(open.reaches(near, LIVE_SENSOR)), isLive),
                                allOf(duty.reachesWhileOpen(far, SOURCE), isClosed));
                return allOf(not(duty.reachesWhileOpen(near, lacking)), farSide, open.connects(fed, near));
            });
            return allOf(
                    closesCircuit, duty.reachesWhileOpen(feeding, lacking | VOLTAGE), not(open.connects(fed, feeding)));
        }
    }
}
