package io.interlock.core.kernel.logic;

import io.interlock.core.kernel.logic.Formula.Literal;
import java.util.ArrayList;
import java.util.List;

/** A summary of a formula without its nodes, from which {@link Influence} finds the nodes that matter. Immutable. */
public final class Footprint {
    /** One literal for each kind of atom and sign, those in quantifiers included. */
    final List<Literal> literals = new ArrayList<>();

    /** The features of the domains of all quantifiers. */
    int elementFeatures;

    public Footprint(Formula formula) {
        addFormula(formula);
    }

    /** Returns true for a formula that no movement can change. */
    public boolean isEmpty() {
        return literals.isEmpty();
    }

    private void addFormula(Formula formula) {
        switch (formula) {
            case Literal literal -> {
                literals.removeIf(other -> other.isPositive() == literal.isPositive()
                        && other.atom().getKind() == literal.atom().getKind());
                literals.add(literal);
            }
            case Formula.Deferred deferred -> {
                if (!deferred.isRedundant) {
                    addFormula(deferred.getFormula());
                }
            }
            case Formula.Junction junction -> junction.operands().forEach(this::addFormula);
            case Formula.Quantifier quantifier -> {
                elementFeatures |= quantifier.getDomain().feature();
                quantifier.getSampleLiterals().forEach(this::addFormula);
            }
        }
    }
}
