package io.interlock.core.kernel.logic;

import io.interlock.core.kernel.logic.Formula.Literal;
import io.interlock.core.kernel.network.Feature;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;

/** A summary of a formula, from which {@link Influence} excludes most gains without deriving them. Immutable. */
public final class Footprint {
    /** One literal for each kind of atom and sign, those in quantifiers included. */
    final List<Literal> literals = new ArrayList<>();

    /** The ends of all atoms. */
    final IntList nodes = new IntArrayList();

    /** The features of the domains of all quantifiers. */
    final int elementFeatures;

    public Footprint(Formula formula) {
        elementFeatures = addFormula(formula);
    }

    /** Returns the features of the domains in {@code formula}. */
    private int addFormula(Formula formula) {
        return switch (formula) {
            case Literal literal -> addLiteral(literal);
            case Formula.Deferred deferred -> addFormula(deferred.getFormula());
            case Formula.Junction junction -> addFormulas(junction.operands());
            case Formula.Quantifier quantifier ->
                quantifier.getDomain().feature() | addFormulas(quantifier.getSampleLiterals());
        };
    }

    private int addFormulas(List<? extends Formula> formulas) {
        int features = Feature.NONE;
        for (Formula formula : formulas) {
            features |= addFormula(formula);
        }
        return features;
    }

    private int addLiteral(Literal literal) {
        Atom atom = literal.atom();
        if (literals.stream()
                .noneMatch(other -> other.isPositive() == literal.isPositive()
                        && other.atom().getKind() == atom.getKind())) {
            literals.add(literal);
        }
        for (int node : new int[] {atom.start(), atom.target()}) {
            if (!nodes.contains(node)) {
                nodes.add(node);
            }
        }
        return Feature.NONE;
    }
}
