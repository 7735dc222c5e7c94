package io.interlock.core.rules.condition;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;

/** A propositional formula in negation normal form, over facts about the terminals of the forced devices. */
sealed interface Formula {
    Formula TRUE = new Gate(true, List.of());
    Formula FALSE = new Gate(false, List.of());

    /** A conjunction or disjunction. */
    record Gate(boolean isConjunction, List<Formula> operands) implements Formula {}

    /**
     * In the frame with index {@code frame}, {@code terminal} reaches one of {@code features} or, if there are none,
     * {@code otherTerminal}. The fact is negated unless {@code holds}.
     */
    record Fact(int frame, int terminal, int otherTerminal, int features, boolean holds) implements Formula {
        boolean isConnection() {
            return features == 0;
        }

        Fact negate() {
            return new Fact(frame, terminal, otherTerminal, features, !holds);
        }
    }

    /** Translates {@code inputs} until one decides the gate. Folds constants, and puts facts before nested gates. */
    static <T> Formula createGate(boolean isConjunction, List<T> inputs, Function<T, Formula> translation) {
        Formula deciding = isConjunction ? FALSE : TRUE;
        List<Formula> operands = new ArrayList<>();
        for (T input : inputs) {
            Formula operand = translation.apply(input);
            if (operand.equals(deciding)) {
                return deciding;
            }
            operands.addAll(
                    operand instanceof Gate gate && gate.isConjunction() == isConjunction
                            ? gate.operands()
                            : List.of(operand));
        }
        operands.sort(Comparator.comparing(operand -> operand instanceof Gate));
        return operands.size() == 1 ? operands.getFirst() : new Gate(isConjunction, operands);
    }
}
