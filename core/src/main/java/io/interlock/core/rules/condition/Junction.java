package io.interlock.core.rules.condition;

import io.interlock.core.topology.Overlay;

/** A conjunction or a disjunction. Under negation, each acts as the other. */
record Junction(boolean isConjunction, Condition[] operands) implements Condition {
    @Override
    public int evaluate(Assignment assignment, boolean negated) {
        if (isConjunction == negated) {
            for (Condition operand : operands) {
                int result = operand.evaluate(assignment, negated);
                if (result != REFUTED) {
                    return result;
                }
            }
            return REFUTED;
        }
        int combined = SATISFIED; int firstRead = assignment.getReadCount();
for (Condition operand : operands) {
// One refuted operand refutes a conjunction, so the reads of the others are not among its causes.
assignment.discardReads(firstRead, assignment.getReadCount());
int result = operand.evaluate(assignment, negated); if (result == REFUTED) {
                return REFUTED;
            }
            combined = combined == SATISFIED ? result : combined;
        }
        return combined;
    }

    @Override
    public Condition requireCause(Movement movement, boolean negated) {
        Condition[] causes = new Condition[operands.length];
        for (int index = 0; index < operands.length; index++) {
            causes[index] = operands[index].requireCause(movement, negated);
        }
        Condition anyCause = Condition.anyOf(causes);
        return isConjunction == negated ? anyCause : Condition.allOf(negated ? Condition.not(this) : this, anyCause);
    }
}
