package io.interlock.core.kernel.logic;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;

/** A statement about one world, in negation normal form. */
public sealed interface Formula {
    /** An atom or its negation. */
    record Literal(Atom atom, boolean isPositive) implements Formula {}

    /** A conjunction or disjunction. Without operands, it is the constant {@code isAll}. */
    record Junction(boolean isAll, List<Formula> operands) implements Formula {}

    /**
     * The junction of {@code body} over the elements of {@code domain}. The domain only saves work: an element outside
     * it must not affect the result. For all elements, the body must be the same formula except for their own nodes.
     */
    record Quantifier(boolean isAll, Domain domain, IntFunction<Formula> body) implements Formula {
        public Formula expandOver(IntList elements) {
            List<Formula> operands = new ArrayList<>();
            elements.forEach(element -> operands.add(body.apply(element)));
            return joinOperands(isAll, operands);
        }
    }

    static Formula of(boolean value) {
        return new Junction(value, List.of());
    }

    static Formula allOf(Formula... operands) {
        return joinOperands(true, Arrays.asList(operands));
    }

    static Formula anyOf(Formula... operands) {
        return joinOperands(false, Arrays.asList(operands));
    }

    static Formula not(Formula formula) {
        return switch (formula) {
            case Literal(Atom atom, boolean isPositive) -> new Literal(atom, !isPositive);
            case Junction(boolean isAll, List<Formula> operands) -> mapOperands(!isAll, operands, Formula::not);
            case Quantifier(boolean isAll, Domain domain, IntFunction<Formula> body) ->
                new Quantifier(!isAll, domain, element -> not(body.apply(element)));
        };
    }

    static Formula mapOperands(boolean isAll, List<Formula> operands, UnaryOperator<Formula> function) {
        List<Formula> results = new ArrayList<>(operands);
        results.replaceAll(function);
        return joinOperands(isAll, results);
    }

    default boolean isConstant(boolean value) {
        return this instanceof Junction junction
                && junction.isAll() == value
                && junction.operands().isEmpty();
    }

    private static Formula joinOperands(boolean isAll, List<Formula> operands) {
        List<Formula> flattened = new ArrayList<>(operands.size());
        for (Formula operand : operands) {
            if (operand.isConstant(!isAll)) {
                return operand;
            } else if (operand instanceof Junction junction && junction.isAll() == isAll) {
                flattened.addAll(junction.operands());
            } else {
                flattened.add(operand);
            }
        }
        return flattened.size() == 1 ? flattened.getFirst() : new Junction(isAll, List.copyOf(flattened));
    }
}
