package io.interlock.core.kernel.rules;

import static io.interlock.core.kernel.logic.Formula.allOf;
import static io.interlock.core.kernel.logic.Formula.not;
import static io.interlock.core.kernel.network.Feature.VOLTAGE;

import io.interlock.core.kernel.logic.Formula;
import io.interlock.core.kernel.logic.Frame;
import io.interlock.core.kernel.logic.SwitchMovement;
import io.interlock.core.kernel.logic.View;

/** A close that no synchro-check relay supervises joins two energized sides that are not synchronous. */
record UnsynchronizedParallelRule() implements Rule {
    @Override
    public Formula defineViolation(SwitchMovement movement, RuleScope scope) {
        if (!movement.isConnecting() || movement.isSupervised()) {
            return Formula.of(false);
        }
        Frame before = movement.getFrameBefore().withView(View.SYNCHRONOUS);
        return allOf(
                before.reaches(movement.node1(), VOLTAGE),
                before.reaches(movement.node2(), VOLTAGE),
                not(before.connects(movement.node1(), movement.node2())));
    }
}
