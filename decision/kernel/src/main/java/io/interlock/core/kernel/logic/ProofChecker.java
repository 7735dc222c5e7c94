package io.interlock.core.kernel.logic;

import io.interlock.core.kernel.logic.Formula.Junction;
import io.interlock.core.kernel.logic.Formula.Literal;
import io.interlock.core.kernel.logic.Formula.Quantifier;
import io.interlock.core.kernel.network.Facts;
import io.interlock.core.model.Adjacency;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Checks a proof that no world satisfies a formula. It has no work limit, and trusts nothing in the proof. */
public final class ProofChecker {
    /** Bounds the recursion. A deeper proof is rejected. */
    public static final int MAX_DEPTH = 200;

    private final Formula formula;
    private final Facts facts;
    private final Traversal traversal;
    private final Iterator<Step> steps;
    private final Map<Domain, IntList> domains = new HashMap<>();
    private final Map<Quantifier, Formula> expansions = new HashMap<>();

    private ProofChecker(Formula formula, Facts facts, Traversal traversal, List<Step> proof) {
        this.formula = formula;
        this.facts = facts;
        this.traversal = traversal;
        steps = proof.iterator();
    }

    /** Returns true only if {@code formula} is false in all {@code worlds}. */
    public static boolean checkProof(Formula formula, WorldSet worlds, List<Step> proof, Traversal traversal) {
        try {
            return new ProofChecker(formula, worlds.getFacts(), traversal, proof)
                    .checkCase(worlds, List.of(), Map.of(), false, 0);
        } catch (IndexOutOfBoundsException e) {
            // A step names a node or point that the model lacks.
            return false;
        }
    }

    private boolean checkCase(
            WorldSet worlds,
            List<Literal> assumptions,
            Map<Atom, Boolean> inheritedValues,
            boolean wasContradictory,
            int depth) {
        Map<Atom, Boolean> values = new HashMap<>(inheritedValues);
        boolean isContradictory = wasContradictory;
        if (!assumptions.isEmpty()) {
            isContradictory |= putValue(
                    values, assumptions.getLast().atom(), assumptions.getLast().isPositive());
        }
        while (steps.hasNext() && depth <= MAX_DEPTH) {
            switch (steps.next()) {
                case Step.Path(Atom atom, IntList edges) -> {
                    if (!checkPath(worlds, atom, edges)) {
                        return false;
                    }
                    isContradictory |= putValue(values, atom, true);
                }
                case Step.Cut cut -> {
                    if (!checkCut(worlds, assumptions, cut, traversal, Long.MAX_VALUE)) {
                        return false;
                    }
                    isContradictory |= putValue(values, cut.atom(), false);
                }
                case Step.Enumeration(Domain domain) ->
                    domains.computeIfAbsent(domain, key -> key.listElements(facts, traversal, Long.MAX_VALUE));
                case Step.AtomSplit(Atom atom) -> {
                    return checkCase(worlds, appendLiteral(assumptions, atom, true), values, isContradictory, depth + 1)
                            && checkCase(
                                    worlds,
                                    appendLiteral(assumptions, atom, false),
                                    values,
                                    isContradictory,
                                    depth + 1);
                }
                case Step.PointSplit(int point) -> {
                    return checkCase(
                                    worlds.withValues(IntList.of(point), true),
                                    assumptions,
                                    values,
                                    isContradictory,
                                    depth + 1)
                            && checkCase(
                                    worlds.withValues(IntList.of(point), false),
                                    assumptions,
                                    values,
                                    isContradictory,
                                    depth + 1);
                }
                case Step.Contradiction() -> {
                    return isContradictory || isFalse(formula, values);
                }
                case Step.PermitPositions unused -> {
                    return false;
                }
            }
        }
        return false;
    }

    /** Returns whether {@code atom} had the opposite value. */
    private static boolean putValue(Map<Atom, Boolean> values, Atom atom, boolean value) {
        return Objects.equals(values.put(atom, value), !value);
    }

    private static List<Literal> appendLiteral(List<Literal> literals, Atom atom, boolean isPositive) {
        List<Literal> extended = new ArrayList<>(literals);
        extended.add(new Literal(atom, isPositive));
        return extended;
    }

    private boolean checkPath(WorldSet worlds, Atom atom, IntList edges) {
        Adjacency adjacency = facts.getModel().getAdjacency();
        int node = atom.start();
        for (int edge : edges.toIntArray()) {
            if (edge < adjacency.getFirstEdge(node)
                    || edge >= adjacency.getFirstEdge(node + 1)
                    || worlds.getEdgeValue(atom.frame(), edge) != Truth.TRUE) {
                return false;
            }
            node = adjacency.getTarget(edge);
        }
        return worlds.isTarget(atom, node, Truth.TRUE);
    }

    /** Returns true only if the atom of {@code cut} is false in all {@code worlds} that satisfy {@code assumptions}. */
    public static boolean checkCut(
            WorldSet worlds, List<Literal> assumptions, Step.Cut cut, Traversal traversal, long stepLimit) {
        Atom atom = cut.atom();
        if (cut.isFromTarget()) {
            IntList targets = atom.isConnection()
                    ? IntList.of(atom.target())
                    : worlds.getFacts().listCarrierNodes(atom.features());
            Barrier barrier =
                    atom.isConnection() ? Barrier.deriveFrom(assumptions, atom.frame(), atom.target()) : Barrier.NONE;
            return targets != null
                    && traversal.visitRegion(
                            worlds, atom.frame(), targets, barrier, stepLimit, node -> node != atom.start());
        }
        Barrier barrier = Barrier.deriveFrom(assumptions, atom.frame(), atom.start());
        if (!atom.isConnection() && (atom.features() & ~barrier.features()) == 0) {
            return true;
        }
        Atom remainder = atom.withoutFeatures(barrier.features());
        return traversal.visitRegion(
                worlds,
                atom.frame(),
                IntList.of(atom.start()),
                barrier,
                stepLimit,
                node -> !worlds.isTarget(remainder, node, Truth.UNCERTAIN));
    }

    private boolean isFalse(Formula part, Map<Atom, Boolean> values) {
        return switch (part) {
            case Literal(Atom atom, boolean isPositive) -> Objects.equals(values.get(atom), !isPositive);
            case Junction(boolean isAll, List<Formula> operands) -> {
                for (Formula operand : operands) {
                    if (isFalse(operand, values) == isAll) {
                        yield isAll;
                    }
                }
                yield !isAll;
            }
            case Quantifier quantifier -> {
                IntList elements = domains.get(quantifier.domain());
                yield elements != null
                        && isFalse(expansions.computeIfAbsent(quantifier, key -> key.expandOver(elements)), values);
            }
        };
    }
}
