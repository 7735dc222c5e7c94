package io.interlock.core.kernel.rules;

import static io.interlock.core.kernel.logic.Formula.allOf;
import static io.interlock.core.kernel.logic.Formula.anyOf;
import static io.interlock.core.kernel.logic.Formula.not;
import static io.interlock.core.kernel.network.Feature.EARTH;
import static io.interlock.core.kernel.network.Feature.HELD_LOAD;
import static io.interlock.core.kernel.network.Feature.HELD_SOURCE;
import static io.interlock.core.kernel.network.Feature.HOLD;
import static io.interlock.core.kernel.network.Feature.LIVE_SENSOR;
import static io.interlock.core.kernel.network.Feature.LOAD;
import static io.interlock.core.kernel.network.Feature.SOURCE;
import static io.interlock.core.kernel.network.Feature.UNHELD_LOAD;
import static io.interlock.core.kernel.network.Feature.UNHELD_SOURCE;
import static io.interlock.core.kernel.network.Feature.VOLTAGE;

import io.interlock.core.kernel.logic.Formula;
import io.interlock.core.kernel.logic.Frame;
import io.interlock.core.kernel.logic.Mode;
import io.interlock.core.kernel.logic.SwitchMovement;
import io.interlock.core.kernel.logic.View;
import io.interlock.core.kernel.network.Feature;
import io.interlock.core.model.IdIndex;
import io.interlock.core.model.SwitchKind;
import it.unimi.dsi.fastutil.ints.IntSet;

/**
 * A hold protects a crew. It is violated if a close joins the held section, which no grid-forming source reaches, to a
 * separate, energized side; or the section is isolated, and a switch other than a breaker closes at its zone; or the
 * section is isolated, and opening a disconnector or earthing switch separates it from a closed earth; or no grid-forming
 * source reaches the section, and opening a load-breaking device separates it from a closed earth.
 *
 * <p>A source that no switch can separate from any held section does not count, because a tie line or a generator may be
 * switched off outside the model.
 */
public record HoldRule() implements Rule {
    /** An opening must separate them for every value of the unknown readings, and only a certain source excuses it. */
    @Override
    public Formula defineViolation(SwitchMovement movement, RuleScope scope) {
        if (movement.isOpening()) {
            Frame certain = movement.getFrameAfter().withMode(Mode.UNKNOWN_INACTIVE);
            return separatesEarth(
                    movement,
                    scope,
                    certain,
                    Mode.UNKNOWN_ACTIVE,
                    (near, far) -> Formula.defer(
                            () -> allOf(not(certain.reaches(far, SOURCE)), lacksLiveSource(certain, near, scope))));
        }
        if (!movement.isClose()) {
            return removesEarth(movement, scope);
        }
        if (movement.isEarthing()) {
            return Formula.of(false);
        }
        Frame before = movement.getFrameBefore();
        Frame zone = before.withView(View.ISOLATION);
        // A live sensor does not count as supply of the held side, so induced voltage cannot defeat a hold.
        Formula energizesHold = movement.matchEitherSide((near, far) -> allOf(
                reachesHold(before, far, scope),
                before.reaches(near, scope.addFollowingSources(VOLTAGE)),
                not(reachesSupply(before, far, scope)),
                not(before.connects(near, far))));
        return movement.kind() == SwitchKind.BREAKER
                ? energizesHold
                : anyOf(
                        energizesHold,
                        movement.matchEitherSide((near, far) -> reachesIsolatedHold(zone, zone, near, scope)));
    }

    @Override
    public Formula defineEndangerment(SwitchMovement movement, RuleScope scope) {
        return movement.isOpening()
                ? separatesEarth(movement, scope, movement.getFrameAfter(), Mode.WORLD, (near, far) -> Formula.of(true))
                : defineViolation(movement, scope);
    }

    /**
     * The paths to the hold and the earth exist in {@code after}, and none between them in mode {@code upper}. The
     * terminals on the sides of the hold and the earth, in that order, satisfy {@code condition}.
     */
    private static Formula separatesEarth(
            SwitchMovement opening, RuleScope scope, Frame after, Mode upper, SwitchMovement.SidedFormula condition) {
        return allOf(
                not(reachesSupply(after, opening.node1(), scope)),
                not(reachesSupply(after, opening.node2(), scope)),
                opening.matchEitherSide((near, far) -> allOf(
                        reachesHold(after, near, scope),
                        after.reaches(far, EARTH),
                        condition.createFormula(near, far))),
                not(after.withMode(upper).connects(opening.node1(), opening.node2())));
    }

    /** {@code node} reaches no source, or only those of one held section that has no inseparable live sensor. */
    private static Formula lacksLiveSource(Frame frame, int node, RuleScope scope) {
        return anyOf(
                not(frame.reaches(node, SOURCE)),
                frame.exists(
                        node,
                        HELD_SOURCE,
                        UNHELD_SOURCE,
                        source -> allOf(
                                frame.connects(node, source),
                                not(frame.withView(View.WITHOUT_SWITCHES).reaches(source, LIVE_SENSOR)),
                                not(frame.reachesExcept(node, SOURCE, scope.findBoundarySourceNodes(source))))));
    }

    private static Formula reachesSupply(Frame frame, int node, RuleScope scope) {
        return reachesUnheldSource(frame, node, UNHELD_SOURCE, scope);
    }

    /** {@code node} reaches one of {@code sources} that a switch can separate from every held section. */
    private static Formula reachesUnheldSource(Frame frame, int node, int sources, RuleScope scope) {
        IntSet ignoredNodes =
                scope.heldNode() == IdIndex.ABSENT ? IntSet.of() : scope.findBoundarySourceNodes(scope.heldNode());
        return ignoredNodes.isEmpty() ? frame.reaches(node, sources) : frame.reachesExcept(node, sources, ignoredNodes);
    }

    private static Formula removesEarth(SwitchMovement movement, RuleScope scope) {
        Frame after = movement.getFrameAfter();
        Frame zone = movement.getFrameBefore().withView(View.ISOLATION);
        return movement.isEarthingSwitch()
                ? reachesIsolatedHold(after, zone, movement.node1(), scope)
                : movement.matchEitherSide((near, far) -> allOf(
                        after.reaches(far, EARTH),
                        not(after.connects(near, far)),
                        reachesIsolatedHold(after, zone, near, scope)));
    }

    /** A section is isolated if its zone has no source of either kind, and no load that a switch could separate from it. */
    public static Formula reachesIsolatedHold(Frame frame, Frame zone, int node, RuleScope scope) {
        int sources = UNHELD_SOURCE | scope.selectFollowingFeatures(Feature.UNHELD_FOLLOWING_SOURCE);
        if (scope.heldNode() != IdIndex.ABSENT) {
            return allOf(
                    frame.connects(node, scope.heldNode()),
                    not(zone.reachesExcept(node, LOAD, scope.findBoundaryLoadNodes(scope.heldNode()))),
                    not(reachesUnheldSource(zone, node, sources, scope)));
        }
        // No switch separates two held loads of the zone. The shortcut needs the path to one that is required below.
        Formula hasOneLoadGroup = zone.forAll(
                node,
                HELD_LOAD,
                sources | UNHELD_LOAD,
                held -> anyOf(
                        not(zone.connects(node, held)),
                        Formula.withShortcut(
                                frame.connects(node, held),
                                not(zone.reachesExcept(node, HELD_LOAD, scope.findBoundaryLoadNodes(held))))));
        return allOf(
                frame.reaches(node, HOLD),
                not(zone.reaches(node, sources | UNHELD_LOAD)),
                anyOf(not(zone.reaches(node, LOAD)), allOf(frame.reaches(node, HELD_LOAD), hasOneLoadGroup)));
    }

    private static Formula reachesHold(Frame frame, int node, RuleScope scope) {
        return scope.heldNode() == IdIndex.ABSENT ? frame.reaches(node, HOLD) : frame.connects(node, scope.heldNode());
    }
}
