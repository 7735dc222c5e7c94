package io.interlock.core.kernel.rules;

import static io.interlock.core.kernel.logic.Formula.allOf;
import static io.interlock.core.kernel.logic.Formula.anyOf;
import static io.interlock.core.kernel.logic.Formula.not;
import static io.interlock.core.kernel.network.Feature.LIVE_SENSOR;
import static io.interlock.core.kernel.network.Feature.SOURCE;

import io.interlock.core.kernel.logic.Formula;
import io.interlock.core.kernel.logic.Frame;
import io.interlock.core.kernel.logic.Mode;
import io.interlock.core.kernel.logic.SwitchMovement;
import io.interlock.core.kernel.logic.View;

/** For every value of the unknown readings, an opening leaves two energized sides that are not synchronous. */
record NetworkSplitRule() implements Rule {
    @Override
    public Formula defineViolation(SwitchMovement movement, RuleScope scope) {
        if (!movement.isOpening()) {
            return Formula.of(false);
        }
        Frame certain = movement.getFrameAfter().withMode(Mode.UNKNOWN_INACTIVE);
        Frame possible = movement.getFrameAfter().withMode(Mode.UNKNOWN_ACTIVE);
        // A live sensor is no source of its own if a source on the other side could explain it.
        SwitchMovement.SidedFormula staysEnergized = (near, far) -> anyOf(
                certain.reaches(near, SOURCE),
                allOf(certain.reaches(near, LIVE_SENSOR), not(possible.reaches(far, SOURCE))));
        return allOf(
                staysEnergized.createFormula(movement.node1(), movement.node2()),
                staysEnergized.createFormula(movement.node2(), movement.node1()),
                not(possible.withView(View.SYNCHRONOUS).connects(movement.node1(), movement.node2())));
    }

    @Override
    public boolean isDefinedOnOneWorld() {
        return false;
    }
}
