package io.interlock.core.kernel.logic;

import static io.interlock.core.kernel.network.Feature.TRAVELING_DISCONNECTOR;
import static java.util.Objects.requireNonNullElse;

import io.interlock.core.kernel.logic.Formula.Junction;
import io.interlock.core.kernel.logic.Formula.Literal;
import io.interlock.core.kernel.logic.Formula.Quantifier;
import io.interlock.core.model.Adjacency;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Checks a proof that no world satisfies a formula. It trusts nothing in the proof. */
public final class ProofChecker {
    /** Bounds the recursion. A deeper proof is rejected. */
    public static final int MAX_DEPTH = 200;

    private static final Junction UNKNOWN_JUNCTION = new Junction(true, List.of());

    private final Traversal traversal;
    private final Iterator<Step> steps;
    private final long endStep;
    private final Map<Domain, IntList> domains = new HashMap<>();
    private final Map<Domain, IntList> instances = new HashMap<>();
    private final Map<Quantifier, Junction> expansions = new HashMap<>();

    private ProofChecker(Traversal traversal, List<Step> proof, long stepLimit) {
        this.traversal = traversal;
        endStep = traversal.getMeter().getStepCount() + Math.min(stepLimit, Integer.MAX_VALUE);
        steps = proof.iterator();
    }

    /** Returns true only if {@code formula} is false in all {@code worlds}. After {@code stepLimit} steps, it searches no further region. */
    public static boolean checkProof(
            Formula formula, WorldSet worlds, List<Step> proof, Traversal traversal, long stepLimit) {
        try {
            return new ProofChecker(traversal, proof, stepLimit).checkCase(formula, worlds, new HashSet<>(), 0);
        } catch (IndexOutOfBoundsException e) {
            // A step names a node, point or operand that does not exist.
            return false;
        }
    }

    /** {@code falseLiterals} are false in all {@code worlds}. */
    private boolean checkCase(Formula formula, WorldSet worlds, Set<Literal> falseLiterals, int depth) {
        while (steps.hasNext() && depth <= MAX_DEPTH) {
            switch (steps.next()) {
                case Step.Path(Atom atom, IntList edges)
                when checkPath(worlds, atom, edges) -> falseLiterals.add(new Literal(atom, false));
                case Step.Cut cut
                when checkCut(worlds, List.of(), cut, traversal, getRemainingSteps()) ->
                    falseLiterals.add(new Literal(cut.atom(), true));
                case Step.Enumeration(Domain domain, boolean isGridWide) ->
                    domains.computeIfAbsent(
                            domain,
                            key -> isGridWide && key.feature() == TRAVELING_DISCONNECTOR
                                    ? key.listAllTravelingDisconnectors(worlds.getFacts())
                                    : key.listElements(worlds.getFacts(), traversal, getRemainingSteps()));
                case Step.Instances(Domain domain, IntList nodes) ->
                    instances.putIfAbsent(domain, domain.listElementsAt(nodes, worlds.getFacts()));
                case Step.DisjunctionSplit(IntList operandIndices) -> {
                    return splitFormula(formula, operandIndices).stream()
                            .allMatch(part -> checkCase(part, worlds, falseLiterals, depth + 1));
                }
                case Step.PointSplit(int point) -> {
                    return Stream.of(true, false)
                            .allMatch(value -> checkCase(
                                    formula,
                                    worlds.withValues(IntList.of(point), value),
                                    new HashSet<>(falseLiterals),
                                    depth + 1));
                }
                case Step.AtomSplit(Atom atom) -> {
                    return Stream.of(false, true)
                            .map(value -> new Junction(true, List.of(formula, new Literal(atom, value))))
                            .allMatch(part -> checkCase(part, worlds, falseLiterals, depth + 1));
                }
                case Step.Contradiction() -> {
                    return isFalse(formula, falseLiterals, Set.of())
                            || isFalse(formula, falseLiterals, collectRequired(formula, new HashSet<>()));
                }
                case Step.BlockedPath(Step.Cut cut) -> {
                    Set<Literal> required = collectRequired(formula, new HashSet<>());
                    return required.stream()
                                    .anyMatch(literal -> literal.isPositive()
                                            && literal.atom().impliesAtom(cut.atom(), worlds))
                            && checkCut(worlds, required, cut, traversal, getRemainingSteps());
                }
                default -> {
                    return false;
                }
            }
        }
        return false;
    }

    private long getRemainingSteps() {
        return endStep - traversal.getMeter().getStepCount();
    }

    private boolean checkPath(WorldSet worlds, Atom atom, IntList edges) {
        traversal.getMeter().addSteps(edges.size());
        Adjacency adjacency = worlds.getFacts().getModel().getAdjacency();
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
            WorldSet worlds, Collection<Literal> assumptions, Step.Cut cut, Traversal traversal, long stepLimit) {
        Atom atom = cut.atom();
        Barrier barrier = Barrier.deriveFrom(assumptions, atom, worlds);
        if (cut.isFromTarget()) {
            IntList targets = atom.isConnection()
                    ? IntList.of(atom.target())
                    : worlds.getFacts().listCarrierNodes(atom.features());
            return targets != null
                    && traversal.visitRegion(
                            worlds, atom.frame(), targets, barrier, stepLimit, node -> node != atom.start());
        }
        // If no feature remains, the barrier includes the start, and no node is visited.
        Atom remainder = atom.withoutFeatures(barrier.features());
        return traversal.visitRegion(
                worlds,
                atom.frame(),
                IntList.of(atom.start()),
                barrier,
                stepLimit,
                node -> !worlds.isTarget(remainder, node, Truth.UNCERTAIN));
    }

    private boolean isFalse(Formula formula, Set<Literal> falseLiterals, Set<Literal> trueLiterals) {
        traversal.getMeter().addSteps(1);
        if (formula instanceof Literal literal) {
            return falseLiterals.contains(literal) || trueLiterals.contains(literal.negate());
        }
        Junction junction = expandFormula(formula);
        for (Formula operand : junction.operands()) {
            if (isFalse(operand, falseLiterals, trueLiterals) == junction.isAll()) {
                return junction.isAll();
            }
        }
        return !junction.isAll();
    }

    /** Adds literals that hold in every world that satisfies {@code formula}. */
    private Set<Literal> collectRequired(Formula formula, Set<Literal> literals) {
        if (formula instanceof Literal literal) {
            literals.add(literal);
            return literals;
        }
        Junction junction = expandFormula(formula);
        if (junction.isAll()
                || junction.operands().stream()
                                .filter(operand -> !operand.isConstant(false))
                                .count()
                        == 1) {
            junction.operands().forEach(operand -> collectRequired(operand, literals));
        }
        return literals;
    }

    /** Returns formulas whose disjunction follows from {@code formula}. Their operands keep their indices. */
    private List<Formula> splitFormula(Formula formula, IntList operandIndices) {
        Junction junction = expandFormula(formula);
        List<Formula> operands = junction.operands();
        if (!operandIndices.isEmpty()) {
            int index = operandIndices.getInt(0);
            return splitFormula(operands.get(index), operandIndices.subList(1, operandIndices.size())).stream()
                    .map(part -> replaceOperand(junction.isAll(), operands, index, part))
                    .toList();
        }
        // An empty disjunction is false, but the formula around it need not be.
        return junction.isAll() || operands.isEmpty()
                ? List.of(formula)
                : IntStream.range(0, operands.size())
                        .mapToObj(index -> replaceOperand(
                                false, Collections.nCopies(index + 1, Formula.of(false)), index, operands.get(index)))
                        .toList();
    }

    private static Formula replaceOperand(boolean isAll, List<Formula> operands, int index, Formula operand) {
        List<Formula> replaced = new ArrayList<>(operands);
        replaced.set(index, operand);
        return new Junction(isAll, replaced);
    }

    /** Returns a junction that follows from {@code formula}: the constant true for a quantifier without elements yet. */
    private Junction expandFormula(Formula formula) {
        return switch (formula) {
            case Junction junction -> junction;
            case Formula.Deferred deferred -> new Junction(true, List.of(deferred.getFormula()));
            case Quantifier quantifier ->
                requireNonNullElse(expansions.computeIfAbsent(quantifier, this::expandQuantifier), UNKNOWN_JUNCTION);
            case Literal unused -> UNKNOWN_JUNCTION;
        };
    }

    private @Nullable Junction expandQuantifier(Quantifier quantifier) {
        IntList listed = domains.get(quantifier.domain());
        IntList elements = quantifier.isAll() ? instances.getOrDefault(quantifier.domain(), listed) : listed;
        return elements == null
                ? null
                : new Junction(
                        quantifier.isAll(),
                        elements.intStream().mapToObj(quantifier::createBody).toList());
    }
}
