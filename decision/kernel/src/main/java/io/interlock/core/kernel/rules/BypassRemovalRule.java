package io.interlock.core.kernel.rules;

import static io.interlock.core.kernel.logic.Formula.allOf;
import static io.interlock.core.kernel.logic.Formula.anyOf;
import static io.interlock.core.kernel.logic.Formula.not;
import static io.interlock.core.kernel.network.Feature.INFEED;
import static io.interlock.core.kernel.network.Feature.LIVE_SENSOR;
import static io.interlock.core.kernel.network.Feature.LOAD;
import static io.interlock.core.kernel.network.Feature.SOURCE;
import static io.interlock.core.kernel.network.Feature.TRAVELING_DISCONNECTOR;

import io.interlock.core.kernel.logic.Domain;
import io.interlock.core.kernel.logic.Formula;
import io.interlock.core.kernel.logic.Frame;
import io.interlock.core.kernel.logic.Mode;
import io.interlock.core.kernel.logic.SwitchMovement;
import io.interlock.core.kernel.logic.View;
import io.interlock.core.kernel.network.Feature;

/**
 * For every value of the unknown readings, an opening newly puts under load a disconnector that has a fresh in-travel
 * reading. An opening only removes paths, so it can do that only by removing the last bypass.
 */
public record BypassRemovalRule() implements Rule {
    @Override
    public Formula defineViolation(SwitchMovement movement, RuleScope scope) {
        if (!movement.isOpening()) {
            return Formula.of(false);
        }
        // A bypass and its disconnector form a loop of switches.
        Frame switchyard = movement.getFrameAfter().withView(View.SWITCHES_ONLY).withMode(Mode.POSSIBLE);
        return Formula.withShortcut(
                switchyard.connects(movement.node1(), movement.node2()),
                new Formula.Quantifier(
                        false,
                        getDomain(movement),
                        device -> scope.waivedElements().contains(device)
                                ? Formula.of(false)
                                : Mode.requireForAllUnknowns(mode -> newlyLoads(movement, scope, device, mode))));
    }

    /** Returns the traveling disconnectors whose bypass may include the device of {@code opening}. */
    public static Domain getDomain(SwitchMovement opening) {
        return new Domain(
                opening.getFrameBefore().withView(View.SWITCHES_ONLY),
                opening.node1(),
                TRAVELING_DISCONNECTOR,
                Feature.NONE);
    }

    /** Returns the violation for the disconnector {@code device} in one world. */
    public static Formula newlyLoads(SwitchMovement opening, RuleScope scope, int device, Mode mode) {
        DisconnectorDuty duty =
                DisconnectorDuty.of(scope, device, opening.getFrameBefore().withMode(mode));
        Frame after = opening.getFrameAfter().withPosition(device, false).withMode(mode);
        Frame switchyard = after.withView(View.SWITCHES_ONLY);
        // An opening's own rules take each grid-following source as running.
        int source = SOURCE | scope.selectFollowingFeatures(Feature.FOLLOWING_SOURCE);
        // The bypass joined both sides, so a source on either side explains all live sensors.
        Formula lacksSource = allOf(not(after.reaches(duty.node1(), source)), not(after.reaches(duty.node2(), source)));
        return allOf(
                // Without another bypass, one existed only if the opening's device completes it.
                opening.matchEitherSide((near, far) ->
                        allOf(switchyard.connects(duty.node1(), near), switchyard.connects(duty.node2(), far))),
                not(duty.isBypassed(after)),
                anyOf(
                        duty.carriesLoad(
                                node -> after.reaches(node, source), node -> after.reaches(node, source | LOAD)),
                        allOf(
                                duty.carriesLoad(
                                        node -> after.reaches(node, LIVE_SENSOR), node -> after.reaches(node, INFEED)),
                                lacksSource)));
    }

    @Override
    public boolean namesDisconnectors() {
        return true;
    }

    @Override
    public boolean isDefinedOnOneWorld() {
        return false;
    }
}
