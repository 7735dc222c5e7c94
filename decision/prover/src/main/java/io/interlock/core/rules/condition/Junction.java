package io.interlock.core.rules.condition;

/** A conjunction or a disjunction. Under negation, each acts as the other. */
record Junction(boolean isConjunction, Condition[] operands) implements Condition {
    @Override
    public int evaluate(Assignment assignment, boolean negated) {
        if (isConjunction == negated) {
            int firstPath = REFUTED;
            for (Condition operand : operands) {
                int result = operand.evaluate(assignment, negated);
                if (result == SATISFIED) {
                    return SATISFIED;
                }
                firstPath = firstPath == REFUTED ? result : firstPath;
            }
            return firstPath;
        }
        int combined = SATISFIED;
        int firstRead = assignment.getReadCount();
        for (Condition operand : operands) {
            // One refuted operand refutes a conjunction, so the reads of the others are not among its causes.
            assignment.discardReads(firstRead, assignment.getReadCount());
            int result = operand.evaluate(assignment, negated);
            if (result == REFUTED) {
                return REFUTED;
            }
            combined = combined == SATISFIED ? result : combined;
        }
        return combined;
    }
}
