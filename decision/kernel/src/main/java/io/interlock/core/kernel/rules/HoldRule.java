package io.interlock.core.kernel.rules;

import static io.interlock.core.kernel.logic.Formula.allOf;
import static io.interlock.core.kernel.logic.Formula.anyOf;
import static io.interlock.core.kernel.logic.Formula.not;
import static io.interlock.core.kernel.network.Feature.EARTH;
import static io.interlock.core.kernel.network.Feature.HOLD;
import static io.interlock.core.kernel.network.Feature.LOAD;
import static io.interlock.core.kernel.network.Feature.SOURCE;
import static io.interlock.core.kernel.network.Feature.VOLTAGE;

import io.interlock.core.kernel.logic.Formula;
import io.interlock.core.kernel.logic.Frame;
import io.interlock.core.kernel.logic.Mode;
import io.interlock.core.kernel.logic.Movement;
import io.interlock.core.kernel.logic.View;
import io.interlock.core.model.IdIndex;
import io.interlock.core.model.SwitchKind;
import java.util.function.IntFunction;

/**
 * A hold protects a crew. It is violated if a close joins the held section, which no modeled source reaches, to a
 * separate, energized side; or the section is isolated, and a switch other than a breaker closes at its zone; or the
 * section is isolated, and opening a switch separates it from a closed earth.
 */
record HoldRule() implements Rule {
    /** For a load-breaking device, the loss of an earth counts only if it holds at both extremes of the unknown readings. */
    @Override
    public Formula defineViolation(Movement movement, RuleScope scope) {
        return movement.isOpening()
                ? allOf(
                        removesEarth(movement, scope, Mode.UNKNOWN_INACTIVE),
                        removesEarth(movement, scope, Mode.UNKNOWN_ACTIVE))
                : defineEndangerment(movement, scope);
    }

    @Override
    public Formula defineEndangerment(Movement movement, RuleScope scope) {
        if (!movement.isClose()) {
            return removesEarth(movement, scope, Mode.WORLD);
        }
        if (movement.isEarthing()) {
            return Formula.of(false);
        }
        Frame before = movement.getFrameBefore();
        Frame zone = before.withView(View.ISOLATION);
        // A live sensor does not count as supply of the held side, so induced voltage cannot defeat a hold.
        Formula energizesHold = movement.matchEitherSide((near, far) -> allOf(
                reachesHold(before, far, scope),
                before.reaches(near, VOLTAGE),
                not(before.reaches(far, SOURCE)),
                not(before.connects(near, far))));
        return movement.kind() == SwitchKind.BREAKER
                ? energizesHold
                : anyOf(
                        energizesHold,
                        movement.matchEitherSide((near, far) -> reachesIsolatedHold(zone, zone, near, scope)));
    }

    private static Formula removesEarth(Movement movement, RuleScope scope, Mode mode) {
        Frame after = movement.getFrameAfter().withMode(mode);
        Frame zone = movement.getFrameBefore().withView(View.ISOLATION).withMode(mode);
        return movement.isEarthingSwitch()
                ? reachesIsolatedHold(after, zone, movement.node1(), scope)
                : movement.matchEitherSide((near, far) -> allOf(
                        after.reaches(far, EARTH),
                        not(after.connects(near, far)),
                        reachesIsolatedHold(after, zone, near, scope)));
    }

    /** A section is isolated if its zone has no modeled source, and no load that a switch could separate from it. */
    private static Formula reachesIsolatedHold(Frame frame, Frame zone, int node, RuleScope scope) {
        IntFunction<Formula> lacksSeparableLoad = held -> allOf(
                frame.connects(node, held), not(zone.reachesExcept(node, LOAD, scope.findBoundaryLoadNodes(held))));
        return allOf(
                reachesHold(frame, node, scope),
                not(zone.reaches(node, SOURCE)),
                scope.heldNode() == IdIndex.ABSENT
                        ? frame.exists(node, HOLD, SOURCE, lacksSeparableLoad)
                        : lacksSeparableLoad.apply(scope.heldNode()));
    }

    private static Formula reachesHold(Frame frame, int node, RuleScope scope) {
        return scope.heldNode() == IdIndex.ABSENT ? frame.reaches(node, HOLD) : frame.connects(node, scope.heldNode());
    }
}
