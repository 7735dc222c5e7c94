package io.interlock.core.prover;

import static java.util.Objects.requireNonNull;

import io.interlock.core.kernel.logic.Atom;
import io.interlock.core.kernel.logic.Domain;
import io.interlock.core.kernel.logic.Formula;
import io.interlock.core.kernel.logic.Formula.Junction;
import io.interlock.core.kernel.logic.Formula.Literal;
import io.interlock.core.kernel.logic.Formula.Quantifier;
import io.interlock.core.kernel.logic.Step;
import io.interlock.core.kernel.logic.Truth;
import io.interlock.core.kernel.logic.WorldSet;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Refutes a formula literal by literal, in the certain and the possible graph. All searches advance in rounds with a
 * growing limit, so the cheapest refutation is found first, and no dead end waits for a search of the whole grid.
 */
final class Bounds {
    static final int FIRST_STEP_LIMIT = 6;
    static final int LIMIT_FACTOR = 8;

    private final WorldSet worlds;
    private final Workspace workspace;
    private final Map<Literal, Attempt> literalAttempts = new HashMap<>();
    private final Map<Domain, Attempt> domainAttempts = new HashMap<>();

    /** The state of the search for the step that refutes one literal or lists one domain. */
    private static final class Attempt {
        long stepLimit;
        boolean isComplete;

        @Nullable
        Step step;

        IntList elements = IntList.of();
    }

    Bounds(WorldSet worlds, Workspace workspace) {
        this.worlds = worlds;
        this.workspace = workspace;
    }

    WorldSet getWorlds() {
        return worlds;
    }

    /** A formula with the results of the searches so far. Its operands are created on demand. */
    final class Node {
        private final Formula formula;
        private final Budget budget;
        private @Nullable List<Node> operands;
        private @Nullable Attempt attempt;

        /** FALSE if refuted, TRUE if the bounds cannot refute it, and UNCERTAIN while a search is incomplete. */
        private Truth value = Truth.UNCERTAIN;

        Node(Formula formula, Budget budget) {
            this.formula = formula;
            this.budget = budget;
        }

        /** Returns whether the bounds refute the formula, given the values of {@code assumedAtoms}. */
        boolean isRefuted(Map<Atom, Boolean> assumedAtoms) {
            long stepLimit = 0;
            while (evaluateWithin(stepLimit, assumedAtoms) == Truth.UNCERTAIN) {
                stepLimit = Math.max(FIRST_STEP_LIMIT, stepLimit * LIMIT_FACTOR);
            }
            return value == Truth.FALSE;
        }

        /** After {@link #isRefuted} returned true, adds the steps and the assumptions that the refutation needs. */
        void collectSteps(Set<Step> steps, Set<Literal> assumptions) {
            if (attempt != null && attempt.step != null) {
                steps.add(attempt.step);
            } else if (formula instanceof Literal literal) {
                assumptions.add(new Literal(literal.atom(), !literal.isPositive()));
            }
            for (Node operand : operands == null ? List.<Node>of() : operands) {
                if (operand.value == Truth.FALSE) {
                    operand.collectSteps(steps, assumptions);
                    if (isConjunction()) {
                        return;
                    }
                }
            }
        }

        /** After {@link #isRefuted} returned false, returns unrefuted literals that together satisfy the formula. */
        Set<Literal> selectImplicant() {
            Set<Literal> literals = new LinkedHashSet<>();
            Deque<Node> pending = new ArrayDeque<>(List.of(this));
            while (!pending.isEmpty()) {
                Node node = pending.removeFirst();
                if (node.formula instanceof Literal literal) {
                    literals.add(literal);
                    continue;
                }
                List<Node> open = requireNonNull(node.operands).stream()
                        .filter(operand -> operand.value == Truth.TRUE)
                        .toList();
                pending.addAll(node.isConjunction() ? open : open.subList(0, 1));
            }
            return literals;
        }

        private boolean isConjunction() {
            return formula instanceof Junction junction && junction.isAll();
        }

        private Truth evaluateWithin(long stepLimit, Map<Atom, Boolean> assumedAtoms) {
            budget.addSteps(1);
            value = formula instanceof Literal literal
                    ? evaluateLiteral(literal, stepLimit, assumedAtoms)
                    : evaluateOperands(stepLimit, assumedAtoms);
            return value;
        }

        private Truth evaluateLiteral(Literal literal, long stepLimit, Map<Atom, Boolean> assumedAtoms) {
            if (attempt == null) {
                attempt = literalAttempts.computeIfAbsent(literal, unused -> new Attempt());
            }
            Boolean assumed = assumedAtoms.isEmpty() || attempt.step != null ? null : assumedAtoms.get(literal.atom());
            if (assumed != null) {
                return Truth.of(assumed == literal.isPositive());
            }
            if (!attempt.isComplete && attempt.stepLimit < stepLimit) {
                searchLiteral(literal, attempt, stepLimit, budget);
            }
            return attempt.isComplete ? Truth.of(attempt.step == null) : Truth.UNCERTAIN;
        }

        private Truth evaluateOperands(long stepLimit, Map<Atom, Boolean> assumedAtoms) {
            if (operands == null) {
                operands = createOperands(stepLimit);
            }
            if (operands == null) {
                return Truth.UNCERTAIN;
            }
            Truth result = Truth.of(isConjunction());
            for (Node operand : operands) {
                Truth operandValue = operand.evaluateWithin(stepLimit, assumedAtoms);
                if (operandValue == Truth.of(!isConjunction())) {
                    return operandValue;
                }
                result = operandValue == Truth.UNCERTAIN ? operandValue : result;
            }
            return result;
        }

        private @Nullable List<Node> createOperands(long stepLimit) {
            if (formula instanceof Quantifier quantifier) {
                attempt = searchDomain(quantifier.domain(), stepLimit, budget);
                return attempt.isComplete ? List.of(new Node(quantifier.expandOver(attempt.elements), budget)) : null;
            }
            List<Node> nodes = new ArrayList<>();
            ((Junction) formula).operands().forEach(operand -> nodes.add(new Node(operand, budget)));
            return nodes;
        }
    }

    private void searchLiteral(Literal literal, Attempt attempt, long stepLimit, Budget budget) {
        Atom atom = literal.atom();
        // Without sensors or earthing switches in the model, the few targets are a cheaper origin than the start.
        Step.Cut reversedCut = new Step.Cut(atom, true);
        PathFinder.Result result = stepLimit > FIRST_STEP_LIMIT
                        && !atom.isConnection()
                        && budget.checkCut(worlds, List.of(), reversedCut, stepLimit) == Truth.TRUE
                ? new PathFinder.Result(PathFinder.Outcome.TARGET_EXHAUSTED)
                : budget.findPath(worlds, atom, literal.isPositive() ? Truth.UNCERTAIN : Truth.TRUE, stepLimit);
        attempt.stepLimit = stepLimit;
        attempt.isComplete = result.outcome() != PathFinder.Outcome.LIMIT_REACHED;
        if (attempt.isComplete && result.isFound() != literal.isPositive()) {
            attempt.step = result.isFound()
                    ? new Step.Path(atom, result.edges())
                    : new Step.Cut(atom, result.outcome() == PathFinder.Outcome.TARGET_EXHAUSTED);
        }
    }

    private Attempt searchDomain(Domain domain, long stepLimit, Budget budget) {
        Attempt attempt = domainAttempts.computeIfAbsent(domain, unused -> new Attempt());
        if (!attempt.isComplete && attempt.stepLimit < stepLimit) {
            IntList elements = domain.listElements(
                    worlds.getFacts(), workspace.traversal(), Math.min(stepLimit, budget.requireSteps()));
            budget.requireSteps();
            attempt.stepLimit = stepLimit;
            if (elements != null) {
                attempt.isComplete = true;
                attempt.elements = elements;
                attempt.step = new Step.Enumeration(domain);
            }
        }
        return attempt;
    }
}
