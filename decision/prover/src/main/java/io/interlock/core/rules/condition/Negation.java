package io.interlock.core.rules.condition;

/** Logical negation. */
record Negation(Condition operand) implements Condition {
    @Override
    public int evaluate(Assignment assignment, boolean negated) {
        return operand.evaluate(assignment, !negated);
    }
}
