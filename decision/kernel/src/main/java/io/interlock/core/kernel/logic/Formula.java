package io.interlock.core.kernel.logic;

import io.interlock.core.kernel.network.Feature;
import it.unimi.dsi.fastutil.objects.ObjectImmutableList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A statement about one world, in negation normal form. */
public sealed interface Formula {
    /** An atom or its negation. {@link #negate} is its exact opposite, also if the atom has the mark {@link Feature#RUNNING}. */
    record Literal(Atom atom, boolean isPositive) implements Formula {
        public Literal negate() {
            return new Literal(atom, !isPositive);
        }

        @Override
        public boolean equals(Object object) {
            return object instanceof Literal other && isPositive == other.isPositive && atom.equals(other.atom);
        }

        @Override
        public int hashCode() {
            return atom.hashCode() * 2 + (isPositive ? 1 : 0);
        }
    }

    /** A conjunction or disjunction. Without operands, it is the constant {@code isAll}. */
    record Junction(boolean isAll, List<Formula> operands) implements Formula {
        private static final Junction TRUE = new Junction(true);
        private static final Junction FALSE = new Junction(false);

        /** Takes over {@code operands} without a copy. */
        Junction(boolean isAll, Formula... operands) {
            this(isAll, new ObjectImmutableList<>(operands));
        }
    }

    /**
     * The junction of {@code body} over the elements of {@code domain}. The domain only saves work: an element outside
     * it must not affect the result.
     */
    record Quantifier(boolean isAll, Domain domain, IntFunction<Formula> body) implements Formula {
        public Formula createBody(int element) {
            return body.apply(element);
        }
    }

    /** A formula that is built on demand, because a cheaper operand before it usually decides their junction. */
    final class Deferred implements Formula {
        private final Supplier<Formula> factory;
        /** Whether it follows from the other operands of the conjunctions that contain it. */
        public final boolean isRedundant;

        private volatile @Nullable Formula formula;

        Deferred(Supplier<Formula> factory, boolean isRedundant) {
            this.factory = factory;
            this.isRedundant = isRedundant;
        }

        public Formula getFormula() {
            Formula result = formula;
            if (result == null) {
                result = factory.get();
                formula = result;
            }
            return result;
        }
    }

    static Formula defer(Supplier<Formula> factory) {
        return new Deferred(factory, false);
    }

    /** Returns {@code formula}, preceded by a {@code consequence} of it that is cheaper to refute. */
    static Formula withShortcut(Formula consequence, Formula formula) {
        return allOf(new Deferred(() -> consequence, true), formula);
    }

    static Formula of(boolean value) {
        return value ? Junction.TRUE : Junction.FALSE;
    }

    static Formula allOf(Formula... operands) {
        return joinOperands(true, operands);
    }

    static Formula anyOf(Formula... operands) {
        return joinOperands(false, operands);
    }

    /**
     * Returns {@code atom} or its negation. A grid-following source may run or not, so under the mark {@link Feature#RUNNING} it
     * can end a path that a formula needs, and never one that it excludes. Each choice of the running sources that satisfies a
     * formula therefore satisfies the one with these literals, and no proof needs cases for them.
     */
    static Literal ofAtom(Atom atom, boolean isPositive) {
        if ((atom.features() & Feature.RUNNING) == 0) {
            return new Literal(atom, isPositive);
        }
        int features = (atom.features() & ~Feature.FOLLOWING_SOURCE) | (isPositive ? Feature.FOLLOWING_SOURCE : 0);
        return new Literal(
                new Atom(atom.frame(), atom.start(), features, atom.target(), atom.ignoredNodes()), isPositive);
    }

    /** Returns a formula that holds if {@code formula} is false for some choice of the running sources. */
    static Formula not(Formula formula) {
        return invertFormula(formula, literal -> ofAtom(literal.atom, !literal.isPositive));
    }

    /** Returns the exact opposite of {@code formula}, which implies that no choice of the running sources satisfies that. */
    static Formula negateExactly(Formula formula) {
        return invertFormula(formula, Literal::negate);
    }

    private static Formula invertFormula(Formula formula, UnaryOperator<Literal> inversion) {
        return switch (formula) {
            case Literal literal -> inversion.apply(literal);
            case Deferred deferred ->
                deferred.isRedundant ? of(false) : defer(() -> invertFormula(deferred.getFormula(), inversion));
            case Junction(boolean isAll, List<Formula> operands) ->
                mapOperands(!isAll, operands, operand -> invertFormula(operand, inversion));
            case Quantifier quantifier ->
                new Quantifier(
                        !quantifier.isAll,
                        quantifier.domain,
                        element -> invertFormula(quantifier.createBody(element), inversion));
        };
    }

    default boolean isConstant(boolean value) {
        return this instanceof Junction junction
                && junction.isAll() == value
                && junction.operands().isEmpty();
    }

    /** Returns the junction of the results of {@code function}. */
    static Formula mapOperands(boolean isAll, List<Formula> operands, UnaryOperator<Formula> function) {
        Formula[] results = new Formula[operands.size()];
        for (int index = 0; index < results.length; index++) {
            results[index] = function.apply(operands.get(index));
        }
        return joinOperands(isAll, results);
    }

    /** Folds constants and flattens nested junctions. */
    private static Formula joinOperands(boolean isAll, Formula[] operands) {
        int count = 0;
        for (Formula operand : operands) {
            if (operand instanceof Junction junction && junction.isAll != isAll && junction.operands.isEmpty()) {
                return operand;
            }
            count += operand instanceof Junction junction && junction.isAll == isAll ? junction.operands.size() : 1;
        }
        Formula[] results = new Formula[count];
        count = 0;
        for (Formula operand : operands) {
            if (operand instanceof Junction junction && junction.isAll == isAll) {
                for (int index = 0; index < junction.operands.size(); index++) {
                    results[count++] = junction.operands.get(index);
                }
            } else {
                results[count++] = operand;
            }
        }
        return count == 0 ? of(isAll) : count == 1 ? results[0] : new Junction(isAll, results);
    }
}
