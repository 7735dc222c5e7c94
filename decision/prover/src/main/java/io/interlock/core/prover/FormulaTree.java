package io.interlock.core.prover;

import static java.util.Objects.requireNonNull;

import io.interlock.core.kernel.logic.Formula;
import io.interlock.core.kernel.logic.Formula.Junction;
import io.interlock.core.kernel.logic.Formula.Literal;
import io.interlock.core.kernel.logic.Formula.Quantifier;
import io.interlock.core.kernel.logic.Step;
import io.interlock.core.kernel.logic.Truth;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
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
    private final Bounds bounds;
    private final Budget budget;
    private final Node root;

    private final Map<Literal, Node> requiredLiterals = new LinkedHashMap<>();

    FormulaTree(Formula formula, Bounds bounds, Budget budget) {
        this.bounds = bounds;
        this.budget = budget;
        root = new Node(formula, null);
    }

    /** Returns whether the bounds, or a literal that is required with both signs, refute the current case. */
    boolean isRefuted() {
        requiredLiterals.clear();
        root.collectRequired();
        int requiredCount = -1;
        // An evaluation expands nodes, which may require further literals.
        while (requiredCount < requiredLiterals.size()) {
            requiredCount = requiredLiterals.size();
            if (!evaluateIn(bounds)) {
                return true;
            }
            root.collectRequired();
        }
        return false;
    }

    /** Returns the literals that the current case requires, with the node of each. */
    Map<Literal, Node> getRequiredLiterals() {
        return requiredLiterals;
    }

    /** Returns null if the current case is true in {@code world}, and otherwise a part that it requires and that is false. */
    @Nullable
    Node findViolatedNode(Bounds world) {
        if (evaluateIn(world)) {
            return null;
        }
        Node node = root;
        while (!(node.formula instanceof Literal) && (node.isAll || node.selectedOperand != null)) {
            node.isExpansionEnabled = true;
            node = node.findOperand(Truth.FALSE);
        }
        return node;
    }

    /** Describes the world for which {@link #findViolatedNode} has just returned null. */
    Solution.Witness createWitness(IntList activePoints) {
        Solution.Witness witness = new Solution.Witness(activePoints, new ArrayList<>(), new IntArrayList());
        root.extendWitness(witness);
        return witness;
    }

    /** All searches advance in rounds with a growing limit, so no dead end waits for a search of the whole grid. */
    private boolean evaluateIn(Bounds scope) {
        long stepLimit = Bounds.FIRST_STEP_LIMIT;
        while (root.evaluateWithin(scope, stepLimit) == Truth.UNCERTAIN) {
            budget.requireSteps();
            stepLimit *= Bounds.LIMIT_FACTOR;
        }
        return root.value == Truth.TRUE;
    }

    /** For a refuted case, adds the steps that refute it, and the splits that the refutation relies on. */
    void collectRefutation(Set<Step> steps, Set<Node> splits) {
        root.collectRefutation(steps, splits);
    }

    /** One occurrence of a subformula. */
    final class Node {
        private final Formula formula;
        private final @Nullable Node parent;
        private final boolean isAll;
        private @Nullable List<Node> operands;
        private @Nullable Node selectedOperand;
        private Bounds.@Nullable Attempt attempt;

        /** False for a universal quantifier, which is large and rarely needed, until a world has violated it. */
        private boolean isExpansionEnabled;

        /** FALSE if refuted, TRUE if the bounds cannot refute it, and UNCERTAIN while a search is incomplete. */
        private Truth value = Truth.UNCERTAIN;

        private Node(Formula formula, @Nullable Node parent) {
            this.formula = formula;
            this.parent = parent;
            isAll = formula instanceof Junction junction
                    ? junction.isAll()
                    : !(formula instanceof Quantifier quantifier) || quantifier.isAll();
            isExpansionEnabled = !(formula instanceof Quantifier && isAll);
        }

        List<Node> getOperands() {
            return operands == null ? List.of() : operands;
        }

        /** Restricts this disjunction to {@code operand}, or with null ends that restriction. */
        void selectOperand(@Nullable Node operand) {
            selectedOperand = operand;
        }

        /** Adds the enumerations and the splits that make this node required. */
        void collectPremises(Set<Step> steps, Set<Node> splits) {
            for (Node node = parent; node != null; node = node.parent) {
                if (node.attempt != null) {
                    steps.add(requireNonNull(node.attempt.step));
                }
                if (node.selectedOperand != null) {
                    splits.add(node);
                }
            }
        }

        IntList listOperandIndices() {
            IntList indices = parent == null ? new IntArrayList() : parent.listOperandIndices();
            if (parent != null) {
                indices.add(parent.getOperands().indexOf(this));
            }
            return indices;
        }

        private List<Node> getCaseOperands() {
            return selectedOperand == null ? getOperands() : List.of(selectedOperand);
        }

        private void collectRequired() {
            if (formula instanceof Literal literal) {
                requiredLiterals.putIfAbsent(literal, this);
            } else if (isExpansionEnabled && (isAll || selectedOperand != null)) {
                getCaseOperands().forEach(Node::collectRequired);
            }
        }

        private void collectRefutation(Set<Step> steps, Set<Node> splits) {
            if (attempt != null && attempt.step != null) {
                steps.add(attempt.step);
            } else if (formula instanceof Literal literal) {
                requireNonNull(requiredLiterals.get(literal.negate())).collectPremises(steps, splits);
            }
            if (selectedOperand != null) {
                splits.add(this);
            }
            for (Node operand : getCaseOperands()) {
                if (operand.value == Truth.FALSE) {
                    operand.collectRefutation(steps, splits);
                    if (isAll) {
                        return;
                    }
                }
            }
        }

        private Node findOperand(Truth expected) {
            return getCaseOperands().stream()
                    .filter(operand -> operand.value == expected)
                    .findFirst()
                    .orElseThrow();
        }

        private void extendWitness(Solution.Witness witness) {
            if (formula instanceof Literal literal) {
                witness.literals().add(literal);
            } else if (isAll) {
                getOperands().forEach(operand -> operand.extendWitness(witness));
            } else {
                Node operand = findOperand(Truth.TRUE);
                if (attempt != null) {
                    witness.elements().add(attempt.elements.getInt(getOperands().indexOf(operand)));
                }
                operand.extendWitness(witness);
            }
        }

        /** {@code scope} is the bounds of this tree, or those of one world. */
        private Truth evaluateWithin(Bounds scope, long stepLimit) {
            budget.addSteps(1);
            if (formula instanceof Literal literal) {
                value = evaluateLiteral(literal, scope, stepLimit);
            } else {
                value = isExpansionEnabled || scope.isExact() ? evaluateOperands(scope, stepLimit) : Truth.TRUE;
            }
            return value;
        }

        private Truth evaluateLiteral(Literal literal, Bounds scope, long stepLimit) {
            if (attempt == null) {
                attempt = bounds.getAttempt(literal);
            }
            if (attempt.step != null
                    || (!requiredLiterals.isEmpty() && requiredLiterals.containsKey(literal.negate()))) {
                return Truth.FALSE;
            }
            if (scope.isExact() && requiredLiterals.containsKey(literal)) {
                return Truth.TRUE;
            }
            Bounds.Attempt current = scope.isExact() ? scope.getAttempt(literal) : attempt;
            scope.searchLiteral(literal, current, stepLimit, budget);
            return current.isComplete ? Truth.of(current.step == null) : Truth.UNCERTAIN;
        }

        private Truth evaluateOperands(Bounds scope, long stepLimit) {
            if (operands == null && !createOperands(stepLimit)) {
                return Truth.UNCERTAIN;
            }
            Truth result = Truth.of(isAll);
            for (Node operand : getCaseOperands()) {
                // A deferred operand waits while short searches of those before it may still decide the junction.
                if (result == Truth.UNCERTAIN
                        && stepLimit <= Bounds.FIRST_STEP_LIMIT * Bounds.LIMIT_FACTOR
                        && (operand.formula instanceof Formula.Deferred || !operand.isExpansionEnabled)
                        && operand.operands == null) {
                    continue;
                }
                // A domain can be as large as the grid, so its search stays a round behind the undecided operands
                // before it.
                boolean lags =
                        result == Truth.UNCERTAIN && operand.formula instanceof Quantifier && operand.operands == null;
                Truth operandValue = operand.evaluateWithin(scope, lags ? stepLimit / Bounds.LIMIT_FACTOR : stepLimit);
                if (operandValue == Truth.of(!isAll)) {
                    return operandValue;
                }
                result = operandValue == Truth.UNCERTAIN ? operandValue : result;
            }
            return result;
        }

        private boolean createOperands(long stepLimit) {
            List<Node> nodes = new ArrayList<>();
            if (formula instanceof Quantifier quantifier) {
                attempt = bounds.searchDomain(quantifier.getDomain(), stepLimit, budget);
                if (!attempt.isComplete) {
                    return false;
                }
                attempt.elements.forEach(element -> nodes.add(new Node(quantifier.createBody(element), this)));
            } else if (formula instanceof Formula.Deferred deferred) {
                nodes.add(new Node(deferred.getFormula(), this));
            } else {
                ((Junction) formula).operands().forEach(operand -> nodes.add(new Node(operand, this)));
            }
            budget.addSteps(Budget.STEPS_PER_FORMULA * nodes.size());
            operands = nodes;
            return true;
        }
    }
}
