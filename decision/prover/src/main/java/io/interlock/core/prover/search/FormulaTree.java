package io.interlock.core.prover.search;

import static java.util.Objects.requireNonNull;

import io.interlock.core.kernel.logic.Atom;
import io.interlock.core.kernel.logic.Domain;
import io.interlock.core.kernel.logic.Formula;
import io.interlock.core.kernel.logic.Formula.Junction;
import io.interlock.core.kernel.logic.Formula.Literal;
import io.interlock.core.kernel.logic.Formula.Quantifier;
import io.interlock.core.kernel.logic.Step;
import io.interlock.core.kernel.logic.Truth;
import io.interlock.core.kernel.network.Feature;
import io.interlock.core.model.IdIndex;
import io.interlock.core.prover.search.Bounds.Attempt;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A formula during a search: with its deferred parts and quantifiers expanded on demand, with one operand selected in
 * each disjunction that the current case splits, and evaluated by the {@link Bounds}.
 */
final class FormulaTree {
    private static final Node[] NO_NODES = {};

    /** A witness skips an undecided operand that needs a longer search, if a later one is true. */
    private static final int WITNESS_VISIT_LIMIT = 64;

    private static final int MAX_UNDECIDED_ELEMENTS = 2;

    private final Bounds bounds;
    private final Budget budget;
    private final Node root;

    private final List<Node> requiredNodes = new ArrayList<>();
    /** The held loads that worlds have reached. They are the operands of the universal quantifiers over their domain. */
    private final Map<Domain, IntList> instances = new LinkedHashMap<>();

    /** Identifies the current case in the attempts that it requires. */
    private Object currentCase = new Object();
    /** The number of the current evaluation, within which a decided value stays. */
    private int evaluationNumber;

    FormulaTree(Formula formula, Bounds bounds, Budget budget) {
        this.bounds = bounds;
        this.budget = budget;
        root = new Node(formula, null);
    }

    /** Returns the world of {@code activePoints} if it satisfies {@code formula} within {@code budget}, or else null. */
    static Solution.@Nullable Witness evaluateWorld(
            Formula formula, Bounds bounds, IntList activePoints, Budget budget) {
        try {
            return bounds.<Solution.@Nullable Witness>runSearch(budget, (scope, part) -> {
                FormulaTree tree = new FormulaTree(formula, scope, part);
                Bounds world = scope.restrictToWorld(activePoints);
                return tree.findViolatedNode(world) == null ? tree.createWitness(activePoints, world) : null;
            });
        } catch (Budget.ExhaustedException e) {
            return null;
        }
    }

    /** Returns the steps that precede all others of a proof. */
    List<Step> listInstances() {
        List<Step> steps = new ArrayList<>();
        instances.forEach((domain, nodes) -> steps.add(new Step.Instances(domain, nodes)));
        return steps;
    }

    /** Starts to evaluate the case that the selected operands give. */
    void enterCase() {
        currentCase = new Object();
        evaluationNumber++;
        requiredNodes.clear();
        root.collectRequired();
    }

    /**
     * Returns FALSE if the bounds, or a literal that is required with both signs, refute the current case, and UNCERTAIN
     * if that needs a search of more than {@code visitLimit} nodes.
     */
    Truth evaluateCase(long visitLimit) {
        // An evaluation expands nodes, which may require further literals.
        while (root.evaluateWithin(bounds, visitLimit) != Truth.FALSE) {
            int requiredCount = requiredNodes.size();
            root.collectRequired();
            if (requiredNodes.size() == requiredCount) {
                break;
            }
            evaluationNumber++;
        }
        return root.value;
    }

    /** Returns the literals that the current case requires. */
    List<Literal> listRequiredLiterals() {
        List<Literal> literals = new ArrayList<>(requiredNodes.size());
        requiredNodes.forEach(node -> literals.add((Literal) node.formula));
        return literals;
    }

    /** Returns the required positive literals. */
    List<Literal> listRequiredPaths() {
        List<Literal> literals = new ArrayList<>();
        for (Node node : requiredNodes) {
            if (node.formula instanceof Literal literal && literal.isPositive()) {
                literals.add(literal);
            }
        }
        return literals;
    }

    /** Adds the enumerations and the splits that make the literals of {@code core} required. */
    void collectPremises(Set<Literal> core, List<Attempt> steps, Set<Node> splits) {
        for (Node node : requiredNodes) {
            if (core.contains((Literal) node.formula)) {
                node.collectPremises(steps, splits);
            }
        }
    }

    /** Returns, of the undecided disjunctions that the current case requires, one with the fewest possible operands. */
    @Nullable
    Node findSmallestDisjunction() {
        return root.findSmallestDisjunction(Truth.UNCERTAIN);
    }

    /** Returns, of the disjunctions that the current case requires and has not split, one with the fewest possible operands. */
    @Nullable
    Node findOpenDisjunction() {
        return root.findSmallestDisjunction(Truth.TRUE);
    }

    /** Returns a disjunction that the current case requires, and of which only one operand is possible. */
    @Nullable
    Node findUnitDisjunction() {
        return root.findUnitDisjunction();
    }

    /** Returns null if the current case is true in {@code world}, and otherwise a part that it requires and that is false. */
    @Nullable
    Node findViolatedNode(Bounds world) {
        evaluationNumber++;
        for (long limit = Bounds.FIRST_VISIT_LIMIT;
                root.evaluateWithin(world, limit) == Truth.UNCERTAIN;
                limit *= Bounds.LIMIT_FACTOR) {
            budget.requireSteps();
        }
        if (root.value == Truth.TRUE) {
            return null;
        }
        Node node = root;
        while (!(node.formula instanceof Literal) && (node.isAll || node.selectedOperand != null)) {
            node.isExpansionEnabled = true;
            node = node.findFalseOperand();
        }
        return node;
    }

    /** Describes the world for which {@link #findViolatedNode} has just returned null. */
    Solution.Witness createWitness(IntList activePoints, Bounds world) {
        Solution.Witness witness = new Solution.Witness(activePoints, new ArrayList<>(), new IntArrayList());
        root.extendWitness(witness, world);
        return witness;
    }

    /** For a refuted case, adds the steps that refute it, and the splits that the refutation relies on. */
    void collectRefutation(List<Attempt> steps, Set<Node> splits) {
        root.collectRefutation(steps, splits);
    }

    /** One occurrence of a subformula. */
    final class Node {
        private final Formula formula;
        private final @Nullable Node parent;
        private final boolean isAll;
        private Node @Nullable [] operands;
        /** The operands that the current case leaves. */
        private Node[] caseOperands = NO_NODES;

        private @Nullable Node selectedOperand;
        private @Nullable Attempt attempt;

        /** False for a universal quantifier, which is large and rarely needed, until a world has violated it. */
        private boolean isExpansionEnabled;

        /** FALSE if refuted, TRUE if the bounds cannot refute it, and UNCERTAIN while a search is incomplete. */
        private Truth value = Truth.UNCERTAIN;

        private int valueNumber;

        /** Whether the bounds alone refute it, so that it is false in every case and world. */
        private boolean isRefuted;

        private Node(Formula formula, @Nullable Node parent) {
            this.formula = formula;
            this.parent = parent;
            isAll = formula instanceof Junction junction
                    ? junction.isAll()
                    : !(formula instanceof Quantifier quantifier) || quantifier.isAll();
            isExpansionEnabled = !(formula instanceof Quantifier && isAll);
        }

        Node[] getOperands() {
            return operands == null ? NO_NODES : operands;
        }

        boolean isRefuted() {
            return isRefuted;
        }

        /** Restricts this disjunction to {@code operand}, or with null ends that restriction. */
        void selectOperand(@Nullable Node operand) {
            selectedOperand = operand;
            caseOperands = operand == null ? getOperands() : new Node[] {operand};
        }

        /** Adds the enumerations and the splits that make this node required. */
        void collectPremises(List<Attempt> steps, Set<Node> splits) {
            for (Node node = parent; node != null; node = node.parent) {
                if (node.attempt != null) {
                    steps.add(node.attempt);
                }
                if (node.selectedOperand != null) {
                    splits.add(node);
                }
            }
        }

        IntList listOperandIndices() {
            IntList indices = parent == null ? new IntArrayList() : parent.listOperandIndices();
            if (parent != null) {
                indices.add(getIndex());
            }
            return indices;
        }

        private int getIndex() {
            return Arrays.asList(requireNonNull(parent).getOperands()).indexOf(this);
        }

        /** A shortcut only helps the bounds. A world needs no path for it. */
        private boolean isRedundant() {
            return formula instanceof Formula.Deferred deferred && deferred.isRedundant;
        }

        private void collectRequired() {
            if (formula instanceof Literal literal) {
                Attempt required = getAttempt(literal);
                if (!currentCase.equals(required.requiringCase)) {
                    required.requiringCase = currentCase;
                    required.requiringNode = this;
                    requiredNodes.add(this);
                }
            } else if (isExpansionEnabled && !isRedundant() && (isAll || selectedOperand != null)) {
                for (Node operand : caseOperands) {
                    operand.collectRequired();
                }
            }
        }

        private Attempt getAttempt(Literal literal) {
            attempt = attempt == null ? bounds.getAttempt(literal) : attempt;
            return attempt;
        }

        private @Nullable Node findSmallestDisjunction(Truth expectedValue) {
            if (value != expectedValue || !isExpansionEnabled || operands == null || isRedundant()) {
                return null;
            } else if (!isAll && selectedOperand == null) {
                return this;
            }
            Node smallest = null;
            for (Node operand : caseOperands) {
                Node candidate = operand.findSmallestDisjunction(expectedValue);
                if (candidate != null
                        && (smallest == null || candidate.countPossibleOperands() < smallest.countPossibleOperands())) {
                    smallest = candidate;
                }
            }
            return smallest;
        }

        private @Nullable Node findUnitDisjunction() {
            if (!isExpansionEnabled || isRedundant()) {
                return null;
            } else if (!isAll && selectedOperand == null) {
                return countPossibleOperands() == 1 ? this : null;
            }
            for (Node operand : caseOperands) {
                Node unit = operand.findUnitDisjunction();
                if (unit != null) {
                    return unit;
                }
            }
            return null;
        }

        private int countPossibleOperands() {
            int count = 0;
            for (Node operand : getOperands()) {
                count += operand.value == Truth.FALSE ? 0 : 1;
            }
            return count;
        }

        /** Adds the steps that make this node false, and the splits below it that they rely on. */
        void collectRefutation(List<Attempt> steps, Set<Node> splits) {
            if (attempt != null && (attempt.refutedLiteral != null || formula instanceof Quantifier)) {
                steps.add(attempt);
            } else if (formula instanceof Literal literal) {
                requireNonNull(getAttempt(literal).negation.requiringNode).collectPremises(steps, splits);
            }
            if (selectedOperand != null && !isRefuted) {
                splits.add(this);
            }
            for (Node operand : isRefuted ? getOperands() : caseOperands) {
                if (isRefuted ? operand.isRefuted : operand.value == Truth.FALSE) {
                    operand.collectRefutation(steps, splits);
                    if (isAll) {
                        return;
                    }
                }
            }
        }

        /** Which operand was decided first depends on the searches of earlier rules, so this completes those before it. */
        private Node findTrueOperand(Bounds world) {
            int index = 0;
            while (caseOperands[index].evaluateWithin(world, WITNESS_VISIT_LIMIT) != Truth.TRUE) {
                index++;
            }
            return caseOperands[index];
        }

        private Node findFalseOperand() {
            int index = 0;
            while (caseOperands[index].value != Truth.FALSE) {
                index++;
            }
            return caseOperands[index];
        }

        private void extendWitness(Solution.Witness witness, Bounds world) {
            if (formula instanceof Literal literal) {
                witness.literals().add(literal);
            } else if (isAll) {
                for (Node operand : getOperands()) {
                    if (!operand.isRedundant()) {
                        operand.extendWitness(witness, world);
                    }
                }
            } else {
                Node operand = findTrueOperand(world);
                if (attempt != null) {
                    witness.elements().add(attempt.elements.getInt(operand.getIndex()));
                }
                operand.extendWitness(witness, world);
            }
        }

        /** {@code scope} is the bounds of this tree, or those of one world. */
        private Truth evaluateWithin(Bounds scope, long visitLimit) {
            if (isRefuted || (valueNumber == evaluationNumber && value != Truth.UNCERTAIN)) {
                return value;
            }
            valueNumber = evaluationNumber;
            budget.addSteps(1);
            if (scope.isExact() && isRedundant() && isRequired()) {
                value = Truth.TRUE;
            } else if (formula instanceof Literal literal) {
                value = evaluateLiteral(literal, scope, visitLimit);
            } else {
                value = isExpansionEnabled || scope.isExact() ? evaluateOperands(scope, visitLimit) : Truth.TRUE;
            }
            isRefuted = value == Truth.FALSE && !scope.isExact() && isRefutedByBounds();
            return value;
        }

        private boolean isRequired() {
            return parent == null || ((parent.isAll || parent.selectedOperand != null) && parent.isRequired());
        }

        private boolean isRefutedByBounds() {
            if (formula instanceof Literal literal) {
                return getAttempt(literal).refutedLiteral != null;
            }
            for (Node operand : getOperands()) {
                if (operand.isRefuted == isAll) {
                    return isAll;
                }
            }
            return !isAll;
        }

        private Truth evaluateLiteral(Literal literal, Bounds scope, long visitLimit) {
            Attempt own = getAttempt(literal);
            if (own.refutedLiteral != null || currentCase.equals(own.negation.requiringCase)) {
                return Truth.FALSE;
            }
            if (own.negation.refutedLiteral != null || (scope.isExact() && currentCase.equals(own.requiringCase))) {
                return Truth.TRUE;
            }
            Attempt current = scope.isExact() ? scope.getAttempt(literal) : own;
            scope.searchLiteral(literal, current, visitLimit, budget);
            return current.isComplete ? Truth.of(current.refutedLiteral == null) : Truth.UNCERTAIN;
        }

        private Truth evaluateOperands(Bounds scope, long visitLimit) {
            if (formula instanceof Quantifier quantifier
                    && isAll
                    && quantifier.domain().feature() == Feature.HELD_LOAD) {
                if (!addInstance(quantifier, scope, visitLimit)) {
                    return Truth.UNCERTAIN;
                }
            } else if (operands == null && !createOperands(visitLimit)) {
                return Truth.UNCERTAIN;
            }
            Truth result = Truth.of(isAll);
            int undecidedCount = 0;
            for (Node operand : caseOperands) {
                // A deferred operand waits while short searches of those before it may still decide the junction.
                if (result == Truth.UNCERTAIN
                        && visitLimit <= Bounds.FIRST_VISIT_LIMIT * Bounds.LIMIT_FACTOR
                        && (operand.formula instanceof Formula.Deferred || !operand.isExpansionEnabled)
                        && operand.operands == null) {
                    continue;
                }
                // A domain can be as large as the grid, so its search stays a round behind the undecided operands
                // before it.
                boolean lags =
                        result == Truth.UNCERTAIN && operand.formula instanceof Quantifier && operand.operands == null;
                Truth operandValue =
                        operand.evaluateWithin(scope, lags ? visitLimit / Bounds.LIMIT_FACTOR : visitLimit);
                if (operandValue == Truth.of(!isAll)) {
                    return operandValue;
                }
                result = operandValue == Truth.UNCERTAIN ? operandValue : result;
                // A refutation needs every element, so the others can wait. Each has frames, and so searches, of its
                // own.
                if (!isAll
                        && formula instanceof Quantifier
                        && operandValue == Truth.UNCERTAIN
                        && ++undecidedCount == MAX_UNDECIDED_ELEMENTS) {
                    break;
                }
            }
            return result;
        }

        /**
         * A silent area has hundreds of held loads, but any one that a world reaches decides whether all are inseparable. Adds
         * that operand, or returns false if the search for it needs more than {@code visitLimit} nodes.
         */
        private boolean addInstance(Quantifier quantifier, Bounds scope, long visitLimit) {
            operands = getOperands();
            if (!scope.isExact()) {
                return true;
            }
            Domain domain = quantifier.domain();
            Atom atom = new Atom(domain.frame(), domain.start(), domain.feature(), IdIndex.ABSENT, null);
            SearchGraph graph = scope.getCache().getGraph(domain.frame(), Truth.TRUE);
            Exploration zone = graph.getExploration(domain.start());
            if (!zone.expandAll(visitLimit)) {
                return false;
            }
            // The nearest load often just satisfies a literal, and has many alternatives. A far one lies on a required
            // path.
            int number = zone.getSize() - 1;
            while (number >= 0 && !graph.isTarget(atom, zone.getNode(number))) {
                number--;
            }
            if (number >= 0) {
                int element = graph.findTargetNode(atom, zone.getNode(number));
                IntList nodes = instances.computeIfAbsent(domain, unused -> new IntArrayList());
                if (!nodes.contains(element)) {
                    nodes.add(element);
                }
                for (int index = operands.length; index < nodes.size(); index++) {
                    budget.addSteps(Budget.STEPS_PER_FORMULA);
                    caseOperands = Arrays.copyOf(caseOperands, index + 1);
                    caseOperands[index] = new Node(quantifier.createBody(nodes.getInt(index)), this);
                    operands = caseOperands;
                }
            }
            return true;
        }

        private boolean createOperands(long visitLimit) {
            Node[] nodes;
            if (formula instanceof Junction junction) {
                nodes = new Node[junction.operands().size()];
                for (int index = 0; index < nodes.length; index++) {
                    nodes[index] = new Node(junction.operands().get(index), this);
                }
            } else if (formula instanceof Quantifier quantifier) {
                attempt = bounds.searchDomain(quantifier.domain(), visitLimit, budget);
                if (!attempt.isComplete) {
                    return false;
                }
                nodes = new Node[attempt.elements.size()];
                for (int index = 0; index < nodes.length; index++) {
                    nodes[index] = new Node(quantifier.createBody(attempt.elements.getInt(index)), this);
                }
            } else {
                nodes = new Node[] {new Node(((Formula.Deferred) formula).getFormula(), this)};
            }
            budget.addSteps(Budget.STEPS_PER_FORMULA * nodes.length);
            operands = nodes;
            caseOperands = nodes;
            return true;
        }
    }
}
