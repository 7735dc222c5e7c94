package io.interlock.core.rules.condition;

import io.interlock.core.topology.Overlay;

/** Logical negation. */
record Negation(Condition operand) implements Condition {
    @Override
    public int evaluate(Assignment assignment, boolean negated) {
        return operand.evaluate(assignment, !negated);
    }

    @Override
    public Condition requireCause(Movement movement, boolean negated) {
        return operand.requireCause(movement, !negated);
    }
}
