package io.interlock.core.kernel.rules;

import static io.interlock.core.kernel.logic.Formula.allOf;
import static io.interlock.core.kernel.logic.Formula.anyOf;
import static io.interlock.core.kernel.logic.Formula.not;
import static io.interlock.core.kernel.network.Feature.EARTH;
import static io.interlock.core.kernel.network.Feature.REPORTED_LIVE_SENSOR;
import static io.interlock.core.kernel.network.Feature.SOURCE;
import static io.interlock.core.kernel.network.Feature.VOLTAGE;

import io.interlock.core.kernel.logic.Formula;
import io.interlock.core.kernel.logic.Frame;
import io.interlock.core.kernel.logic.Mode;
import io.interlock.core.kernel.logic.SwitchMovement;
import io.interlock.core.kernel.logic.View;
import io.interlock.core.kernel.network.Feature;
import java.util.function.Function;

/** A close has a terminal whose color is UNDEFINED, or only POSSIBLE. */
record UndefinedAreaRule() implements Rule {
    @Override
    public Formula defineViolation(SwitchMovement movement, RuleScope scope) {
        return hasUndefinedTerminal(movement, scope, Mode.CERTAIN, Mode.POSSIBLE);
    }

    /** The readings contradict each other, or permits alone make the color POSSIBLE. */
    @Override
    public Formula defineKnownViolation(SwitchMovement movement, RuleScope scope) {
        return hasUndefinedTerminal(movement, scope, Mode.PERMITS_INACTIVE, Mode.PERMITS_ACTIVE);
    }

    private static Formula hasUndefinedTerminal(SwitchMovement movement, RuleScope scope, Mode lower, Mode upper) {
        if (!movement.isClose()) {
            return Formula.of(false);
        }
        Frame before = movement.getFrameBefore();
        return movement.isEarthing()
                ? isUndefined(scope, before, movement.node1(), lower, upper)
                : movement.matchEitherSide((near, far) -> isUndefined(scope, before, near, lower, upper));
    }

    /** A color is POSSIBLE if a path is absent in mode {@code lower} and present in {@code upper}. */
    private static Formula isUndefined(RuleScope scope, Frame frame, int node, Mode lower, Mode upper) {
        Function<Mode, Formula> isEnergized = mode -> frame.withMode(mode).reaches(node, VOLTAGE);
        Function<Mode, Formula> isEarthed =
                mode -> frame.withMode(mode).withView(View.WITHOUT_TRANSFORMERS).reaches(node, EARTH);
        Formula mayBeEnergized = frame.withMode(upper).reaches(node, SOURCE | REPORTED_LIVE_SENSOR);
        Formula mayFeedEarth = scope.model().hasFollowingSources()
                ? allOf(isEarthed.apply(upper), frame.withMode(upper).reaches(node, Feature.FOLLOWING_SOURCE))
                : Formula.of(false);
        Formula mayBeEarthedOrLive = anyOf(isEarthed.apply(upper), isEnergized.apply(upper));
        return anyOf(
                allOf(isEnergized.apply(Mode.CERTAIN), isEarthed.apply(Mode.CERTAIN)),
                allOf(
                        not(isEnergized.apply(lower)),
                        anyOf(mayBeEnergized, mayFeedEarth, allOf(mayBeEarthedOrLive, not(isEarthed.apply(lower))))));
    }

    @Override
    public boolean isDefinedOnOneWorld() {
        return false;
    }
}
