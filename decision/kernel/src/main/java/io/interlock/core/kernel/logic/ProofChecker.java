package io.interlock.core.kernel.logic;

import static java.util.Collections.nCopies;
import static java.util.Objects.requireNonNullElse;

import io.interlock.core.kernel.contraction.Contraction.Level;
import io.interlock.core.kernel.logic.Formula.Junction;
import io.interlock.core.kernel.logic.Formula.Literal;
import io.interlock.core.kernel.logic.Formula.Quantifier;
import io.interlock.core.model.Adjacency;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.objects.Object2ObjectArrayMap;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Checks a proof that no world satisfies a formula. It trusts nothing in the proof. */
public final class ProofChecker {
    /** Bounds the recursion. A deeper proof is rejected. */
    public static final int MAX_DEPTH = 200;

    private static final Junction UNKNOWN_JUNCTION = new Junction(true);

    private final Traversal traversal;
    private final Iterator<Step> steps;
    private final long endStep;
    private final Map<Domain, IntList> domains = new HashMap<>();
    private final Map<Domain, IntList> instances = new HashMap<>();

    private final Map<Quantifier, Junction> expansions = new Object2ObjectArrayMap<>();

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
                when checkPath(SingleNodeGraph.of(worlds.getFacts()), worlds, atom, edges) ->
                    falseLiterals.add(new Literal(atom, false));
                case Step.Component(Atom atom, IntList edges)
                when checkContractedPath(worlds, atom, edges)
                        || checkComponent(worlds, atom, traversal, getRemainingSteps()) ->
                    falseLiterals.add(new Literal(atom, false));
                case Step.Cut cut
                when checkCut(worlds, List.of(), cut, traversal, getRemainingSteps()) ->
                    falseLiterals.add(new Literal(cut.atom(), true));
                case Step.Enumeration(Domain domain, boolean isGridWide) ->
                    domains.computeIfAbsent(
                            domain,
                            key -> isGridWide && key.hasGridWideList()
                                    ? key.listGridWideElements(worlds.getFacts(), traversal)
                                    : key.listElements(worlds.getFacts(), traversal, getRemainingSteps()));
                case Step.Instances(Domain domain, IntList nodes) ->
                    instances.putIfAbsent(domain, domain.listElementsAt(nodes, worlds.getFacts()));
                case Step.DisjunctionSplit(IntList operandIndices) -> {
                    return checkCases(worlds, falseLiterals, depth, splitFormula(formula, operandIndices, 0));
                }
                case Step.PointSplit(int point) -> {
                    WorldSet active = worlds.withValues(IntList.of(point), true);
                    WorldSet inactive = worlds.withValues(IntList.of(point), false);
                    return checkCase(formula, active, new HashSet<>(falseLiterals), depth + 1)
                            && checkCase(formula, inactive, new HashSet<>(falseLiterals), depth + 1);
                }
                case Step.AtomSplit(Atom atom) -> {
                    Formula absent = new Junction(true, formula, new Literal(atom, false));
                    Formula present = new Junction(true, formula, new Literal(atom, true));
                    return checkCases(worlds, falseLiterals, depth, absent, present);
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

    private boolean checkCases(WorldSet worlds, Set<Literal> falseLiterals, int depth, Formula... cases) {
        for (Formula formula : cases) {
            if (!checkCase(formula, worlds, falseLiterals, depth + 1)) {
                return false;
            }
        }
        return true;
    }

    private long getRemainingSteps() {
        return endStep - traversal.getMeter().getStepCount();
    }

    private boolean checkContractedPath(WorldSet worlds, Atom atom, IntList edges) {
        Graph graph =
                edges.isEmpty() ? null : traversal.getGraphs().selectGraph(worlds.getFacts(), atom.frame(), Level.GRID);
        return graph != null && checkPath(graph, Traversal.selectWorlds(graph, worlds), atom, edges);
    }

    /** All vertices of {@code graph} must be exact. */
    private boolean checkPath(Graph graph, WorldSet worlds, Atom atom, IntList edges) {
        traversal.getMeter().addSteps(edges.size());
        Adjacency adjacency = worlds.getFacts().getModel().getAdjacency();
        EdgeRange exits = new EdgeRange();
        int vertex = graph.findVertex(atom.start());
        for (int edge : edges.toIntArray()) {
            graph.selectExits(vertex, exits);
            if (!exits.hasEdge(edge) || worlds.getEdgeValue(atom.frame(), edge) != Truth.TRUE) {
                return false;
            }
            vertex = graph.findVertex(adjacency.getTarget(edge));
        }
        return graph.isTarget(worlds, atom, vertex, Truth.TRUE);
    }

    /** Returns true only if {@code atom} is true in all {@code worlds}. */
    static boolean checkComponent(WorldSet worlds, Atom atom, Traversal traversal, long stepLimit) {
        // No vertex is visited if the start certainly reaches the barrier.
        return traversal.acceptsRegion(
                worlds,
                atom.frame(),
                IntList.of(atom.start()),
                Barrier.ofTargets(atom),
                stepLimit,
                (graph, searched, vertex) -> false);
    }

    /** Returns true only if the atom of {@code cut} is false in all {@code worlds} that satisfy {@code assumptions}. */
    public static boolean checkCut(
            WorldSet worlds, Collection<Literal> assumptions, Step.Cut cut, Traversal traversal, long stepLimit) {
        Atom atom = cut.atom();
        Barrier barrier = Barrier.deriveFrom(assumptions, atom, worlds);
        IntList starts = (!cut.isFromTarget() || atom.isConnection())
                ? IntList.of(cut.isFromTarget() ? atom.target() : atom.start())
                : worlds.getFacts().listCarrierNodes(atom.features());
        // If no feature remains, the barrier includes the start, and no node is visited.
        Atom remainder = atom.withoutFeatures(barrier.features());
        Traversal.Visitor isAllowed = (graph, searched, vertex) -> cut.isFromTarget()
                ? vertex != graph.findVertex(atom.start())
                : !graph.isTarget(searched, remainder, vertex, Truth.UNCERTAIN);
        return starts != null && traversal.acceptsRegion(worlds, atom.frame(), starts, barrier, stepLimit, isAllowed);
    }

    private boolean isFalse(Formula formula, Set<Literal> falseLiterals, Set<Literal> trueLiterals) {
        traversal.getMeter().addSteps(1);
        if (formula instanceof Literal literal) {
            return falseLiterals.contains(literal)
                    || (!trueLiterals.isEmpty() && trueLiterals.contains(literal.negate()));
        }
        Junction junction = expandFormula(formula);
        for (int index = 0; index < junction.operands().size(); index++) {
            if (isFalse(junction.operands().get(index), falseLiterals, trueLiterals) == junction.isAll()) {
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
        int possibleCount = 0;
        for (int index = 0; !junction.isAll() && index < junction.operands().size(); index++) {
            possibleCount += junction.operands().get(index).isConstant(false) ? 0 : 1;
        }
        for (int index = 0; possibleCount <= 1 && index < junction.operands().size(); index++) {
            collectRequired(junction.operands().get(index), literals);
        }
        return literals;
    }

    /** Returns formulas whose disjunction follows from {@code formula}. Their operands keep their indices. */
    private Formula[] splitFormula(Formula formula, IntList operandIndices, int level) {
        Junction junction = expandFormula(formula);
        List<Formula> operands = junction.operands();
        if (level < operandIndices.size()) {
            int index = operandIndices.getInt(level);
            Formula[] parts = splitFormula(operands.get(index), operandIndices, level + 1);
            Arrays.setAll(parts, number -> replaceOperand(junction.isAll(), operands, index, parts[number]));
            return parts;
        }
        // An empty disjunction is false, but the formula around it need not be.
        if (junction.isAll() || operands.isEmpty()) {
            return new Formula[] {formula};
        }
        Formula[] parts = new Formula[operands.size()];
        for (int index = 0; index < parts.length; index++) {
            parts[index] = replaceOperand(false, nCopies(index + 1, Formula.of(false)), index, operands.get(index));
        }
        return parts;
    }

    private static Formula replaceOperand(boolean isAll, List<Formula> operands, int index, Formula operand) {
        Formula[] replaced = operands.toArray(new Formula[operands.size()]);
        replaced[index] = operand;
        return new Junction(isAll, replaced);
    }

    /** Returns a junction that follows from {@code formula}: the constant true for a quantifier without elements yet. */
    private Junction expandFormula(Formula formula) {
        return switch (formula) {
            case Junction junction -> junction;
            case Formula.Deferred deferred -> new Junction(true, deferred.getFormula());
            case Quantifier quantifier ->
                requireNonNullElse(expansions.computeIfAbsent(quantifier, this::expandQuantifier), UNKNOWN_JUNCTION);
            case Literal unused -> UNKNOWN_JUNCTION;
        };
    }

    private @Nullable Junction expandQuantifier(Quantifier quantifier) {
        IntList listed = domains.get(quantifier.domain());
        IntList elements = quantifier.isAll() ? instances.getOrDefault(quantifier.domain(), listed) : listed;
        if (elements == null) {
            return null;
        }
        Formula[] bodies = new Formula[elements.size()];
        Arrays.setAll(bodies, index -> quantifier.createBody(elements.getInt(index)));
        return new Junction(quantifier.isAll(), bodies);
    }
}
